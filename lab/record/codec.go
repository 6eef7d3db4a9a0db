package record

import "encoding/binary"

// codec turns calls into varints. Times and versions are differences from the
// call before, and a byte of flags stands for the fields that most calls lack.
type codec struct {
	scheduled int64 // microseconds
	version   uint64
}

const (
	wasSent = 1 << iota
	hasSession
	hasAmount
	hasToken
	hasWait // or a cost, which shares its varint
	hasVersion
	hasGrant  // a tenant, a session id or windows
	oddStatus // not the one that goes with the reason
)

// These are kept beside the reason, since the byte of flags is full.
const isRetry, isProbe, isUnready = 1 << 7, 1 << 6, 1 << 5

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (k *codec) append(b []byte, c *Call) []byte {
	flags := flag(c.Sent != 0, wasSent) | flag(c.Session != 0, hasSession) |
		flag(c.HasAmount, hasAmount) | flag(c.Token != 0, hasToken) |
		flag(c.MaxWait|c.Cost != 0, hasWait) | flag(c.Version != 0, hasVersion) |
		flag(c.Tenant != 0 || c.SessionID != 0 || len(c.Windows) > 0, hasGrant) |
		flag(c.Status != c.Reason.Status(), oddStatus)
	b = append(b, flags, byte(c.Reason)|flag(c.Retry, isRetry)|flag(c.Probe, isProbe)|flag(c.Unready, isUnready))

	scheduled := c.Scheduled / 1e3
	b = binary.AppendVarint(b, scheduled-k.scheduled)
	k.scheduled = scheduled
	if flags&wasSent != 0 {
		b = binary.AppendVarint(b, c.Sent/1e3-scheduled)
		b = binary.AppendUvarint(b, uint64((c.Answered+999)/1e3-c.Sent/1e3))
	}
	for _, n := range [...]uint32{c.Client, c.Gate, c.Key, c.Route, c.Address, c.Attrs} {
		b = binary.AppendUvarint(b, uint64(n))
	}
	if flags&hasSession != 0 {
		b = binary.AppendUvarint(b, uint64(c.Session))
	}
	if flags&hasAmount != 0 {
		b = binary.AppendVarint(b, c.Amount)
	}
	if flags&hasWait != 0 {
		b = binary.AppendUvarint(b, uint64(c.Cost)<<32|uint64(c.MaxWait))
	}
	if flags&oddStatus != 0 {
		b = binary.AppendUvarint(b, uint64(c.Status))
	}
	if flags&hasVersion != 0 {
		b = binary.AppendVarint(b, int64(c.Version-k.version))
		k.version = c.Version
	}
	if flags&hasToken != 0 {
		b = binary.AppendVarint(b, int64(c.Token-k.version))
	}
	if flags&hasGrant != 0 {
		b = binary.LittleEndian.AppendUint32(b, uint32(c.Tenant))
		b = binary.AppendUvarint(b, uint64(c.SessionID))
		b = binary.AppendUvarint(b, uint64(len(c.Windows)))
		for _, w := range c.Windows {
			b = binary.LittleEndian.AppendUint32(b, uint32(w.Limit))
			b = binary.AppendVarint(b, w.Start-scheduled/1e6)
		}
	}
	return b
}

// decoder reads a block whose checksum was right.
type decoder struct {
	codec
	rest []byte
}

func (d *decoder) next(c *Call) {
	flags := d.rest[0]
	*c = Call{
		Reason: Reason(d.rest[1] &^ (isRetry | isProbe | isUnready)), Windows: c.Windows[:0],
		Retry: d.rest[1]&isRetry != 0, Probe: d.rest[1]&isProbe != 0, Unready: d.rest[1]&isUnready != 0,
	}
	d.rest = d.rest[2:]

	d.scheduled += d.signed()
	c.Scheduled = d.scheduled * 1e3
	if flags&wasSent != 0 {
		c.Sent = c.Scheduled + d.signed()*1e3
		c.Answered = c.Sent + int64(d.unsigned())*1e3
	}
	for _, n := range [...]*uint32{&c.Client, &c.Gate, &c.Key, &c.Route, &c.Address, &c.Attrs} {
		*n = uint32(d.unsigned())
	}
	if flags&hasSession != 0 {
		c.Session = uint32(d.unsigned())
	}
	if flags&hasAmount != 0 {
		c.Amount, c.HasAmount = d.signed(), true
	}
	if flags&hasWait != 0 {
		both := d.unsigned()
		c.Cost, c.MaxWait = uint32(both>>32), uint32(both)
	}
	if c.Status = c.Reason.Status(); flags&oddStatus != 0 {
		c.Status = uint16(d.unsigned())
	}
	if flags&hasVersion != 0 {
		d.version += uint64(d.signed())
		c.Version = d.version
	}
	if flags&hasToken != 0 {
		c.Token = d.version + uint64(d.signed())
	}
	if flags&hasGrant != 0 {
		c.Tenant, c.SessionID = d.digest(), Digest(d.unsigned())
		for range d.unsigned() {
			c.Windows = append(c.Windows, Window{d.digest(), d.signed() + d.scheduled/1e6})
		}
	}
}

func (d *decoder) unsigned() uint64 {
	v, n := binary.Uvarint(d.rest)
	d.rest = d.rest[n:]
	return v
}

func (d *decoder) signed() int64 {
	v := d.unsigned()
	return int64(v>>1) ^ -int64(v&1)
}

func (d *decoder) digest() Digest {
	v := binary.LittleEndian.Uint32(d.rest)
	d.rest = d.rest[4:]
	return Digest(v)
}
