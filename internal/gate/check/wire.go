package check

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/policy"
)

// This file turns the batch stream's bytes into calls, and answers into its bytes.
//
// Package batch has the whole of that format. Going through its structs was a fifth of a decision, so the usual call and the
// usual answer take a short cut here. Whatever that does not know is left to package batch, and wire_test.go holds the two equal.

// Take puts a call of the batch stream into the gate's terms. It copies no bytes.
func (c *Call) Take(w *batch.Call, trustFacts bool) {
	c.Key = w.Key
	c.BadCredential = w.BadCredential || w.Key != nil // an empty key that was sent is a credential too
	c.Session = w.Session
	c.Method = w.Method
	c.URI = w.URI
	c.Addr = w.IP
	c.Host = w.Host
	c.MinVersion = w.MinVersion
	c.MaxWait = w.MaxWait
	c.Traceparent = Sampled(w.Traceparent)
	c.ParsedAmount, c.HasParsedAmount = w.Amount, w.HasAmount
	c.Attrs, c.Cost, c.Meters = c.Attrs[:0], 0, c.Meters[:0]
	if given := w.WholeCost(); !given.IsEmpty() {
		c.SetCost(&given)
	}
	for _, a := range w.Attrs[:min(len(w.Attrs), policy.MaxAttrs+1)] {
		c.Attrs = append(c.Attrs, policy.Attr(a))
	}
	if c.Claims.Reset(); !trustFacts {
		c.Disbelieve()
	}
}

// A field's tag is its number in check.proto, shifted, and one of these.
const (
	isNumber = 0
	isBytes  = 2
)

// ReadUsual is batch.NextCall and Take in one, for a call to be decided whose fields are in their order and under 16 KiB.
// It returns the call's id and how many bytes of the message it took. For any other call that is zero, and c must be filled anew.
func (c *Call) ReadUsual(msg []byte, trustFacts bool) (id uint64, size int) {
	b, size := longField(msg, 0, 1<<3|isBytes)
	at := 0
	if has(b, at, 1<<3|isNumber) {
		id, at = number(b, at)
	}
	c.BadCredential = has(b, at, 2<<3|isBytes)
	c.Key, at = longField(b, at, 2<<3|isBytes)
	c.Method, at = shortField(b, at, 3<<3|isBytes)
	c.URI, at = longField(b, at, 4<<3|isBytes)
	ip, at := shortField(b, at, 5<<3|isBytes)
	if len(ip) == 4 {
		c.Addr = netip.AddrFrom4([4]byte(ip))
	} else {
		c.Addr, _ = netip.AddrFromSlice(ip)
	}
	c.Session, at = shortField(b, at, 6<<3|isBytes)
	c.MinVersion, c.MaxWait, c.ParsedAmount, c.HasParsedAmount, c.Cost = 0, 0, 0, false, 0
	c.Attrs, c.Meters, c.Host, c.Traceparent = c.Attrs[:0], c.Meters[:0], nil, nil
	if c.Claims.Reset(); at < len(b) {
		if at = c.readOptional(b, at); !trustFacts {
			c.Disbelieve()
		}
	}
	if at != len(b) {
		return 0, 0
	}
	return id, size
}

// readOptional goes on with the fields that many calls lack.
func (c *Call) readOptional(b []byte, at int) (next int) {
	var n uint64
	if has(b, at, 7<<3|isNumber) {
		c.MinVersion, at = number(b, at)
	}
	if has(b, at, 8<<3|isNumber) {
		n, at = number(b, at)
		c.MaxWait = batch.MaxWaitOf(uint32(n))
	}
	if has(b, at, 9<<3|isNumber) {
		n, at = number(b, at)
		c.ParsedAmount, c.HasParsedAmount = int64(n), true
	}
	for attrs := 0; attrs < policy.MaxAttrs && has(b, at, 10<<3|isBytes); attrs++ {
		attr, next := longField(b, at, 10<<3|isBytes)
		name, end := shortField(attr, 0, 1<<3|isBytes)
		value, end := longField(attr, end, 2<<3|isBytes)
		if next == at || end != len(attr) {
			return at
		}
		at, c.Attrs = next, append(c.Attrs, policy.Attr{Name: name, Value: value})
	}
	c.Host, at = shortField(b, at, 13<<3|isBytes)
	traceparent, at := shortField(b, at, 15<<3|isBytes)
	c.Traceparent = Sampled(traceparent)
	if has(b, at, 16<<3|isNumber) && has(b, at+1, 1) { // the tag takes two bytes
		n, at = number(b, at+1)
		c.Cost = policy.CostOf(n)
	}
	return at
}

func has(b []byte, at int, tag byte) bool { return uint(at) < uint(len(b)) && b[at] == tag }

// number reads the field at an offset. If that is broken, or has more than 63 bits, next is the same offset.
func number(b []byte, at int) (n uint64, next int) {
	for i, shift := uint(at+1), uint(0); i < uint(len(b)) && shift < 63; i, shift = i+1, shift+7 {
		if n |= uint64(b[i]&0x7f) << shift; b[i] < 0x80 {
			return n, int(i + 1)
		}
	}
	return 0, at
}

// shortField reads the field at an offset, if it has the tag and under 128 bytes. Otherwise next is the same offset.
func shortField(b []byte, at int, tag byte) (value []byte, next int) {
	if from := at + 2; from <= len(b) && b[at] == tag {
		if end := from + int(int8(b[at+1])); from <= end && end <= len(b) {
			return b[from:end:end], end
		}
	}
	return nil, at
}

// longField is shortField for under 16 KiB.
func longField(b []byte, at int, tag byte) (value []byte, next int) {
	from := at + 2
	if from > len(b) || b[at] != tag {
		return nil, at
	}
	size := int(b[at+1])
	if size >= 0x80 && from < len(b) {
		size, from = size&0x7f+int(int8(b[from]))<<7, from+1
	}
	if end := from + size; from <= end && end <= len(b) {
		return b[from:end:end], end
	}
	return nil, at
}

// AppendTo adds the answer to a message of the batch stream. room is space to work in, which can be reused.
func (a *Answer) AppendTo(msg []byte, id uint64, room *batch.Answer) []byte {
	if a.Reason == policy.Allowed && !a.tellsKey {
		if longer, ok := a.appendAllow(msg, id); ok {
			return longer
		}
	}
	a.Public(room)
	room.ID = id
	return batch.AppendAnswer(msg, room)
}

// A piece is the room at the end of a message. No index of one byte is outside it, so none is checked.
type piece [256]byte

// shortName is the most bytes of a name with which the head of an answer fits in a piece, and a window in 127 bytes.
const shortName = 64

func pieceAfter(msg []byte) ([]byte, *piece) {
	msg = slices.Grow(msg, len(piece{}))
	return msg, (*piece)(msg[len(msg):cap(msg)])
}

func (p *piece) number(at uint8, tag byte, n uint64) (next uint8) {
	if n == 0 {
		return at
	}
	for p[at] = tag; n >= 0x80; n >>= 7 {
		at++
		p[at] = byte(n) | 0x80
	}
	p[at+1] = byte(n)
	return at + 2
}

// putHex is hex.Encode, for eight digits at a time.
func putHex(to *[2 * policy.IDSize]byte, id *policy.SessionID) {
	const each = 0x0101010101010101
	for i := range policy.IDSize / 4 {
		n := uint64(binary.LittleEndian.Uint32(id[4*i:]))
		n = (n | n<<16) & 0x0000ffff_0000ffff
		n = (n | n<<8) & 0x00ff00ff_00ff00ff
		n = (n>>4 | n<<8) & (each * 0x0f)
		binary.LittleEndian.PutUint64(to[8*i:], n+each*'0'+(n+each*6)>>4&each*('a'-'9'-1))
	}
}

// appendAllow is AppendTo for an allow that names no key. It fails if a name is long, or a limit is on open calls.
func (a *Answer) appendAllow(msg []byte, id uint64) (_ []byte, ok bool) {
	const mostWindows, longTicket = 100, 1 << 10 // so that the answer has under 16 KiB
	if len(a.Tenant) == 0 || len(a.Tenant) > shortName || len(a.Windows) > mostWindows || len(a.Ticket) > longTicket {
		return nil, false
	}
	start := len(msg) + 2
	msg, p := pieceAfter(msg)
	p[0] = 1<<3 | isBytes
	at := p.number(2, 1<<3|isNumber, id)
	p[at], p[at+1] = 2<<3|isNumber, byte(batch.Allowed)
	at = p.number(at+2, 3<<3|isNumber, a.Version)
	p[at], p[at+1] = 4<<3|isBytes, byte(len(a.Tenant))
	at += 2 + uint8(copy(p[at+2:], a.Tenant))
	if a.HasSession {
		p[at], p[at+1] = 5<<3|isBytes, 2*policy.IDSize
		at += 2
		putHex((*[2 * policy.IDSize]byte)(p[at:]), &a.SessionID)
		at += 2 * policy.IDSize
	}
	msg = msg[:len(msg)+int(at)]
	for i := range a.Windows {
		w := &a.Windows[i]
		if len(w.Name) == 0 || len(w.Name) > shortName || w.Open {
			return nil, false
		}
		msg, p = pieceAfter(msg)
		p[0], p[2], p[3] = 7<<3|isBytes, 1<<3|isBytes, byte(len(w.Name))
		at = 4 + uint8(copy(p[4:], w.Name))
		at = p.number(at, 2<<3|isNumber, uint64(w.Start))
		at = p.number(at, 3<<3|isNumber, uint64(w.Seconds))
		at = p.number(at, 4<<3|isNumber, w.Limit)
		at = p.number(at, 5<<3|isNumber, w.Remaining)
		at = p.number(at, 6<<3|isNumber, uint64(w.NextRefill))
		p[1], msg = at-2, msg[:len(msg)+int(at)]
	}
	if len(a.Ticket) > 0 {
		msg = append(binary.AppendUvarint(append(msg, 15<<3|isBytes), uint64(len(a.Ticket))), a.Ticket...)
	}
	size := len(msg) - start
	if msg[start-1] = byte(size); size >= 0x80 { // its length takes a second byte
		msg = append(msg, 0)
		copy(msg[start+1:], msg[start:])
		msg[start-1], msg[start] = byte(size)|0x80, byte(size>>7)
	}
	return msg, true
}
