package bank

import (
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// An Outcome is what came of a charge.
type Outcome uint8

const (
	Paid        Outcome = iota // every limit that is not a shadow has been charged
	Hops                       // the gate has too little: pass the charge to Hop
	Empty                      // the region has too little, and more may come
	Reached                    // a limit has too little in all regions together
	Unavailable                // the gate cannot tell; if its bank crashed during a hop, the call may have been charged
)

// A Charge is what one call owes. It is paid whole or not at all. Reuse one.
type Charge struct {
	Items []Item
	// Again is set if the call has been refused before and held, so that it does not count as more demand.
	Again bool
	// Done is called once a hop has its outcome. It must not block.
	Done func()

	Outcome Outcome
	At      book.Time     // the time by which it was charged
	RetryIn time.Duration // of a refusal: when units may have come, or when the limit has room again
	// AtEdge is set if only a window that has just ended refused it. It may pass after RetryIn.
	AtEdge bool
	// IsLost is set if it is Unavailable because its hop had no answer. Only then may it have been charged.
	IsLost bool
	// Holds are those of the items that have one and have been paid, in order.
	Holds []Hold
	Payee Payee

	isPrepaid bool          // its hop has only shadows, and the purse has paid the rest
	id        uint64        // of its hop
	ends      time.Duration // when that is given up
}

// lacksOnlyShadows reports whether the purse has enough for every enforced limit.
func (ch *Charge) lacksOnlyShadows() bool {
	for i := range ch.Items {
		if item := &ch.Items[i]; !item.Shadow && (item.PerSubject || item.lacks()) {
			return false
		}
	}
	return true
}

// An Item is what a call owes to one limit.
type Item struct {
	Account uint32
	Shadow  bool
	Hold    uint16 // for how many seconds a settlement may give its units back, or it has its place; zero if it cannot be settled
	Cost    int64  // zero only asks what remains
	Limit   int64  // of a window, as the call's policy has it
	// PerSubject is set if each subject has the limit for itself. Only the bank counts those.
	PerSubject bool
	Subject    uint64

	Refused   bool        // it had too little; for a shadow that changes nothing else
	Window    book.Window // that of At; for a bucket, the second
	Remaining int64       // in all regions, as far as the gate knows, so it may be too high
	Raise     int64       // of Limit, that operators have granted this window
	Period    book.Period // of a bucket, and otherwise zero
	RefillIn  book.Time   // until a bucket that is not full gains such a call

	isCovered bool // by an allowance
	isSpent   bool // its subject has too little, for RefillIn
	cell      *cell
	lots      [2]*lot // those of a window that it is charged to; the second is nil except at an edge
	gone      int64   // what the log takes to be spent or forfeited, once it is paid (reopening.go)
	has       float64 // what the purse has for it
	brought   float64 // what its hop has taken from the purse
	mark      float64 // the cell's, after that
	stays     bool    // it is left out of its hop, and the purse pays when the receipt comes
}

// isCounted reports whether a hop names an item. It leaves out a shadow that cannot be charged, or has just been refused.
func (item *Item) isCounted() bool { return item.PerSubject || item.cell != nil && !item.Refused }

// lacks reports whether the purse has too little for an item that is counted.
func (item *Item) lacks() bool { return item.isCounted() && item.has+crumb < float64(item.Cost) }

// mayStay reports whether the purse is all but sure to be able to pay for an item once the rest have been paid for.
// Most hops are for a bucket beside a month, and the month would double the bank's work.
func (item *Item) mayStay() bool {
	const spareCalls = 16
	c := item.cell
	return !c.bucket && !c.period.Fleeting() && !item.Shadow && item.Hold == 0 && item.lots[1] == nil && item.has >= spareCalls*float64(item.Cost)
}

// HopTimeout is the longest that a hop takes.
const HopTimeout = 100 * time.Millisecond
