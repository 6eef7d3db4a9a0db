// Package ticket writes and reads the ticket that an allow carries if it can be settled, its Tollgate-Ticket.
//
// A ticket says all that its settlement needs, so nothing is stored when one is given, it outlives its gate, and an edit of
// its limits does not change its terms. It is encrypted and authenticated under a key that only a cluster's nodes have.
//
//	ticket = base64url(nonce, AES-GCM(region (4), payee, time, tenant, holds, bills))
//	nonce  = run (8), serial (4)
package ticket

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/pbkdf2"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/tollgate/tollgate/api/cost"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// A Ticket is what a call has paid, and on what terms. It is also working space, so reuse one.
type Ticket struct {
	bank.Settlement
	Region uint32 // a hash of its name
	Tenant []byte
	Terms  []Terms // one for each hold
	Bills  []Bill

	plain []byte // behind the names, once it has been opened
}

// Terms say how a hold is settled.
type Terms struct {
	Meter      []byte // empty for the bare number
	FromAnswer bool
	Shadow     bool
	FreeOn     policy.FreeOn
}

// A Bill is what usage has counted for the call: its units, or those of one meter.
type Bill struct {
	Meter []byte
	Units int64
}

// Resolve gives each hold and each bill what the call really cost, and tells change of the bills that differ.
//
// A bill takes the cost that is given for it if an enforced limit of that meter has costFromAnswer. It is nothing if the status makes
// the call free for such a limit. One with no limit of its own is free if the call is free for any, and a named meter otherwise takes
// the cost that is given for it, even if the call had not named it.
func (t *Ticket) Resolve(status int, given *cost.Cost, change func(meter []byte, units int64)) {
	isFreeForAny := false
	for i := range t.Holds {
		h, terms := &t.Holds[i], &t.Terms[i]
		units, isGiven := unitsOf(given, terms.Meter)
		switch h.Cost = h.Units; {
		case terms.FreeOn.Has(status):
			h.Cost, isFreeForAny = 0, isFreeForAny || !terms.Shadow
		case terms.FromAnswer && isGiven:
			h.Cost = units
		}
	}
	for _, m := range given.Meters {
		if !slices.ContainsFunc(t.Bills, func(b Bill) bool { return string(b.Meter) == string(m.Name) }) {
			t.Bills = append(t.Bills, Bill{Meter: m.Name})
		}
	}
	for _, b := range t.Bills {
		var hasLimit, isFree, isFromAnswer bool
		for i := range t.Terms {
			if terms := &t.Terms[i]; !terms.Shadow && string(terms.Meter) == string(b.Meter) && (terms.FromAnswer || terms.FreeOn[0] != 0) {
				hasLimit, isFree, isFromAnswer = true, isFree || terms.FreeOn.Has(status), isFromAnswer || terms.FromAnswer
			}
		}
		units, isGiven := unitsOf(given, b.Meter)
		if isFree || !hasLimit && isFreeForAny {
			units = 0
		} else if takesGiven := isFromAnswer || !hasLimit && len(b.Meter) > 0; !takesGiven || !isGiven {
			continue
		}
		if units != b.Units {
			change(b.Meter, units-b.Units)
		}
	}
}

func unitsOf(c *cost.Cost, meter []byte) (units int64, isGiven bool) {
	for _, m := range c.Meters {
		if string(m.Name) == string(meter) {
			return m.Units, true
		}
	}
	return c.Units, c.HasUnits && len(meter) == 0
}

// A Counter gives the IDs of one process's tickets. It is safe for concurrent use.
type Counter struct {
	firstRun uint64
	given    atomic.Uint64
}

// NewCounter returns one whose IDs no other has.
func NewCounter() *Counter {
	var run [8]byte
	rand.Read(run[:])
	return &Counter{firstRun: binary.BigEndian.Uint64(run[:])}
}

// Given returns how many IDs it has given.
func (c *Counter) Given() uint64 { return c.given.Load() }

// Next returns a new ID.
func (c *Counter) Next() bank.TicketID {
	n := c.given.Add(1) - 1
	return bank.TicketID{Run: c.firstRun + n>>32, Serial: uint32(n)}
}

const (
	nonceSize = 12
	tagSize   = 12
	// stretchRounds makes each guess at a history cost about a millisecond, since a history has only 63 random bits.
	stretchRounds = 4096
	// MaxSize is above that of a ticket with all the limits that a call can have. One with a single limit has about 80 bytes.
	MaxSize = 96 << 10
)

// A Key seals and opens the tickets of one history. It is safe for concurrent use.
type Key struct{ aead cipher.AEAD }

// NewKey derives the key from a history, which is random and which only a cluster's own nodes know.
// A restore begins another history, so the tickets from before it can no longer be opened.
func NewKey(history uint64) *Key {
	secret := must(pbkdf2.Key(sha256.New, string(binary.BigEndian.AppendUint64(nil, history)), []byte("tollgate ticket"), stretchRounds, 16))
	return &Key{must(cipher.NewGCMWithTagSize(must(aes.NewCipher(secret)), tagSize))}
}

// must is for calls that fail only if a constant above is wrong.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// The low bits of a hold's flags. The rest say how many statuses make it free.
const (
	perSubject = 1 << iota
	fromAnswer
	shadow
	hasLot
	flagBits = iota
)

// Seal appends a ticket's text to dst.
func (k *Key) Seal(dst []byte, t *Ticket) []byte {
	b := binary.BigEndian.AppendUint64(t.plain[:0], t.ID.Run)
	b = binary.BigEndian.AppendUint32(b, t.ID.Serial)
	b = binary.BigEndian.AppendUint32(b, t.Region)
	b = appendNumbers(b, uint64(t.Epoch), uint64(t.Line), uint64(t.Tenure), uint64(t.At), uint64(len(t.Holds)), uint64(len(t.Bills)))
	b = appendName(b, t.Tenant)
	for i := range t.Holds {
		b = t.appendHold(b, &t.Holds[i], &t.Terms[i])
	}
	for _, bill := range t.Bills {
		b = appendNumbers(appendName(b, bill.Meter), uint64(bill.Units))
	}
	b = slices.Grow(b, tagSize)
	t.plain = k.aead.Seal(b[:nonceSize], b[:nonceSize], b[nonceSize:], nil)
	return base64.RawURLEncoding.AppendEncode(dst, t.plain)
}

func (t *Ticket) appendHold(b []byte, h *bank.Hold, terms *Terms) []byte {
	statuses := 0
	for statuses < len(terms.FreeOn) && terms.FreeOn[statuses] != 0 {
		statuses++
	}
	flags := uint64(statuses) << flagBits
	for bit, isSet := range [flagBits]bool{h.PerSubject, terms.FromAnswer, terms.Shadow, h.Lot != 0} {
		if isSet {
			flags |= 1 << bit
		}
	}
	b = appendName(appendNumbers(b, flags, uint64(h.Account), h.Created, uint64(h.Seconds), uint64(h.Units)), terms.Meter)
	if h.Lot != 0 {
		b = appendNumbers(b, uint64(h.Lot/1000-t.At/1000)) // windows end on the second
	}
	if h.PerSubject {
		b = binary.BigEndian.AppendUint64(b, h.Subject)
	}
	for _, status := range terms.FreeOn[:statuses] {
		b = appendNumbers(b, uint64(status))
	}
	return b
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func appendName(b, name []byte) []byte { return append(appendNumbers(b, uint64(len(name))), name...) }

var strictBase64 = base64.RawURLEncoding.Strict()

// Open reads a ticket's text into t, whose names are good until it is reused. It fails unless this key sealed the text.
func (k *Key) Open(text []byte, t *Ticket) (ok bool) {
	if len(text) > MaxSize {
		return false
	}
	b, err := strictBase64.AppendDecode(t.plain[:0], text)
	if t.plain = b; err != nil || len(b) < nonceSize+tagSize {
		return false
	}
	if b, err = k.aead.Open(b[:nonceSize], b[:nonceSize], b[nonceSize:], nil); err != nil {
		return false
	}
	r := reader{b: b}
	t.ID = bank.TicketID{Run: r.fixed(8), Serial: uint32(r.fixed(4))}
	t.Region = uint32(r.fixed(4))
	t.Payee, t.At = bank.Payee{Epoch: uint32(r.number()), Line: book.Line(r.number()), Tenure: uint32(r.number())}, book.Time(r.number())
	holds, bills := r.number(), r.number()
	t.Tenant, t.Holds, t.Terms, t.Bills = r.name(), t.Holds[:0], t.Terms[:0], t.Bills[:0]
	for ; holds > 0 && !r.failed; holds-- {
		t.readHold(&r)
	}
	for ; bills > 0 && !r.failed; bills-- {
		t.Bills = append(t.Bills, Bill{r.name(), int64(r.number())})
	}
	return !r.failed && len(r.b) == 0
}

func (t *Ticket) readHold(r *reader) {
	flags := r.number()
	h := bank.Hold{PerSubject: flags&perSubject != 0, Account: uint32(r.number()), Created: r.number(), Seconds: uint16(r.number()), Units: int64(r.number())}
	terms := Terms{Meter: r.name(), FromAnswer: flags&fromAnswer != 0, Shadow: flags&shadow != 0}
	if flags&hasLot != 0 {
		h.Lot = (t.At/1000 + book.Time(r.number())) * 1000
	}
	if h.PerSubject {
		h.Subject = r.fixed(8)
	}
	for i := range min(flags>>flagBits, policy.MaxFreeOn) {
		terms.FreeOn[i] = uint16(r.number())
	}
	t.Holds, t.Terms = append(t.Holds, h), append(t.Terms, terms)
}

// A reader gives only zeros once it has failed.
type reader struct {
	b      []byte
	failed bool
}

func (r *reader) take(size uint64) (b []byte) {
	if size > uint64(len(r.b)) {
		r.b, r.failed = nil, true
		return nil
	}
	b, r.b = r.b[:size:size], r.b[size:]
	return b
}

func (r *reader) fixed(size uint64) (n uint64) {
	for _, b := range r.take(size) {
		n = n<<8 | uint64(b)
	}
	return n
}

func (r *reader) number() uint64 {
	n, size := binary.Uvarint(r.b)
	if size <= 0 {
		r.b, r.failed = nil, true
		return 0
	}
	r.b = r.b[size:]
	return n
}

func (r *reader) name() []byte { return r.take(r.number()) }
