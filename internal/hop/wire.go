package hop

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A message is charges end to end, or receipts. Every field is a varint, in the order in which it is appended here.
// The readers trust nothing, since a gate's key may be stolen.

const (
	// MaxMessage is the size of the largest message. Only a call with thousands of limits makes one of over fullMessage.
	MaxMessage = 1 << 20
	// mostItems is the most limits in a charge, with which it and its receipt each fit in a message.
	mostItems = 1 << 14

	anyNumber  = math.MaxUint64
	mostUnits  = 1 << 60 // above any cost or limit, and far from overflowing a sum
	mostWaitMs = 10_000
)

// ErrMalformed reports a message that no gate sends.
var ErrMalformed = errors.New("hop: malformed message")

// Fits reports whether the charge can be sent.
func (c *Charge) Fits() bool { return len(c.Items) <= mostItems/2 }

// Append adds the charge to a message.
func (c *Charge) Append(b []byte) []byte {
	b = appendNumbers(b, c.ID, c.Epoch, c.Version, uint64(c.Made))
	b = appendNumbers(b, c.Edited, uint64(min(max(c.Waited.Milliseconds(), 0), mostWaitMs)), uint64(len(c.Items)))
	for i := range c.Items {
		item := &c.Items[i]
		b = appendNumbers(b, uint64(item.Account), item.Created, flags(item.Shadow, item.OwnCost), uint64(item.Cost), uint64(item.Slot), uint64(item.WaitMs))
		b = appendNumbers(b, flags(item.PerSubject, item.Quoted, item.Owed), item.Subject)
	}
	return b
}

// Read fills in the charge from the start of a message, and returns the rest. It keeps no view of the message.
func (c *Charge) Read(message []byte) (rest []byte, err error) {
	r := reader{rest: message}
	c.ID, c.Epoch, c.Version = r.number(anyNumber), r.number(anyNumber), r.number(anyNumber)
	c.Made = account.Time(r.number(anyNumber))
	c.Edited, c.Waited = r.number(c.Version), time.Duration(r.number(mostWaitMs))*time.Millisecond
	c.Items = resize(c.Items, r.number(uint64(min(mostItems, len(r.rest)))))
	for i := range c.Items {
		item := &c.Items[i]
		item.Account, item.Created = uint32(r.number(math.MaxUint32)), r.number(anyNumber)
		item.Shadow, item.OwnCost = r.flags()
		item.Cost, item.Slot, item.WaitMs = int64(r.number(mostUnits)), uint32(r.number(math.MaxUint32)), uint16(r.number(mostWaitMs))
		bits := r.number(7) // the third is sent from format 10
		item.PerSubject, item.Quoted, item.Owed = bits&1 != 0, bits&2 != 0, bits&4 != 0
		item.Subject = r.number(anyNumber)
		r.failed = r.failed || item.OwnCost && (item.Cost < 1 || item.Cost > math.MaxUint32)
	}
	if r.failed || len(c.Items) == 0 {
		return nil, ErrMalformed
	}
	return r.rest, nil
}

// AppendReceipt adds a receipt to a message. Only one that is Billed has a bill, whose outcome must be final.
func AppendReceipt(b []byte, id uint64, result Result, bill *grant.Bill) []byte {
	if b = appendNumbers(b, id, uint64(result)); result != Billed {
		return b
	}
	b = appendNumbers(b, uint64(bill.Outcome), flags(bill.Shadowed, bill.HadRoom), uint64(bill.RetryAfter), uint64(bill.RetryIn), uint64(len(bill.Lines)))
	for i := range bill.Lines {
		l := &bill.Lines[i]
		b = appendNumbers(b, uint64(l.Index), uint64(l.Window.Start), uint64(l.Window.End-l.Window.Start),
			uint64(l.Limit), uint64(l.Granted), uint64(l.Remaining), uint64(l.RefillSeconds), uint64(l.NextRefill))
	}
	return b
}

// bill reads the bill of a call with so many limits.
func (r *reader) bill(bill *grant.Bill, limits int) {
	bill.Outcome = grant.Outcome(r.number(uint64(grant.Reached)))
	r.failed = r.failed || bill.Outcome != grant.Paid && bill.Outcome < grant.Unavailable
	bill.Shadowed, bill.HadRoom = r.flags()
	bill.RetryAfter, bill.RetryIn = uint32(r.number(math.MaxUint32)), time.Duration(r.number(math.MaxInt64))
	bill.Lines = resize(bill.Lines, r.number(uint64(min(limits, len(r.rest)))))
	for i := range bill.Lines {
		l := &bill.Lines[i]
		l.Index, l.Window.Start = int(r.number(uint64(limits-1))), account.Time(r.number(mostUnits))
		l.Window.End = l.Window.Start + account.Time(r.number(mostUnits))
		l.Limit, l.Granted, l.Remaining = int64(r.number(mostUnits)), int64(r.number(mostUnits)), int64(r.number(mostUnits))
		l.RefillSeconds, l.NextRefill = uint32(r.number(math.MaxUint32)), uint32(r.number(math.MaxUint32))
	}
}

func resize[T any](list []T, n uint64) []T { return slices.Grow(list[:0], int(n))[:n] }

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func flags(all ...bool) (bits uint64) {
	for i, set := range all {
		if set {
			bits |= 1 << i
		}
	}
	return bits
}

// A reader gives zeros for what is missing or too large, and remembers that it failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) number(most uint64) uint64 {
	n, size := binary.Uvarint(r.rest)
	if size <= 0 || n > most {
		r.rest, r.failed = nil, true
		return 0
	}
	r.rest = r.rest[size:]
	return n
}

func (r *reader) flags() (first, second bool) {
	bits := r.number(3)
	return bits&1 != 0, bits&2 != 0
}
