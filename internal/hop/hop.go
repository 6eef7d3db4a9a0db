// Package hop lets one gate have a call charged by another of its region, the owner. It does no I/O.
//
// The sender decides the call, and sends a Charge. The owner spends its own units on that, as on a call of its own, and
// answers with a receipt. No unit moves, so a charge may go to any gate, and a wrong choice costs only a refusal.
//
// Six rules keep the limits and the two seconds of a revocation. lab/sim breaks each in turn.
//
//  1. The sender allows a call only if the lease that it decided under still holds when the receipt comes (Errand.Stands).
//  2. The owner charges only under a lease of its own (Charge.Admissible).
//  3. A charge has the sender's cost, and the higher of the two gates' costs is taken (Charge.Add).
//  4. A charge names the epoch, and the birth of each account, since IDs are used again (Charge.Add, Charge.Admissible).
//  5. A charge's ID is used once, so a late receipt pays for no other call (Sender.Add).
//  6. A charge that goes unanswered is not refunded, and not sent again (Sender.GiveUp).
//
// An owner never passes a charge on. Nor does it pay for a call that it has held, whose verdict may have changed meanwhile:
// it says that units have come, and the sender decides the call and sends it again (AskAgain).
package hop

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

const (
	// Timeout is the longest that a charge waits for a word from its owner, if another gate could stand in for that.
	Timeout = 100 * time.Millisecond
	// Patience is the longest that a call waits for the only gate that can charge it. To give up on that one is to refuse the call.
	Patience = 5 * Timeout
)

// A Charge asks for one call's units. Reuse one, and it allocates nothing.
type Charge struct {
	ID    uint64
	Epoch uint64 // of the sender's ledger
	// Version is that of the policy which decided the call. Edited is no later, and includes every edit of the call's limits.
	Version, Edited uint64
	Waited          time.Duration // since the call arrived, in whole milliseconds
	Made            account.Time  // by the sender's clock
	Items           []Item
}

// An Item is one of a call's limits.
type Item struct {
	grant.Item
	Slot   uint32 // of the plan whose limit it is, or zero
	WaitMs uint16
}

// Begin empties a charge, for a gate with the given table.
func (c *Charge) Begin(table *grant.Table) {
	c.Epoch, c.Items = table.Deal().Epoch, c.Items[:0]
}

// Add adds a limit, with the terms that the sender's table has for it.
func (c *Charge) Add(table *grant.Table, item Item) {
	quoted, _ := table.Quote(item.Account)
	if !item.OwnCost {
		item.Cost = max(item.Cost, quoted.Cost)
	}
	item.Quoted, item.Created = true, quoted.Created
	c.Items = append(c.Items, item)
}

// Admissible reports whether an owner may spend its units on a charge now. Ask again after any wait.
func (c *Charge) Admissible(table *grant.Table, leasedUntil, now time.Duration) bool {
	return now < leasedUntil && c.Epoch == table.Deal().Epoch
}

// Overdue reports whether a charge has arrived so late that its sender may have given up, as after a stall of the owner.
// To pay it would only lose its units. tolerance is how far off each gate's clock may be.
func (c *Charge) Overdue(now account.Time, tolerance time.Duration) bool {
	return now.Sub(c.Made) > max(Timeout*9/10, 2*tolerance+Timeout/4)
}

// longestWait is how long after the charge was sent an owner that is well has answered it for good. That
// allows for the time that the call may be held, and for a wait for the region's units before and after.
func (c *Charge) longestWait() time.Duration {
	held := Timeout
	for i := range c.Items {
		held = max(held, time.Duration(c.Items[i].WaitMs)*time.Millisecond-c.Waited)
	}
	return held + 2*Timeout
}

// A Result is what came of a charge.
type Result uint8

const (
	// Billed means that the owner has paid or refused, as the bill says.
	Billed Result = iota
	// Soon means that the owner is borrowing units from a neighbour. Another receipt will follow, and until then the errand is not woken.
	Soon
	// Later means that the owner may have to wait longer for units, and that one more receipt will follow.
	Later
	// Declined means that nothing was charged, and that another gate may be asked.
	Declined
	// Lost means that no receipt came. The units may have been spent.
	Lost
)

// AtOnce is the pause that an owner asks for when the units of a held call have come.
const AtOnce = time.Millisecond

// AskAgain makes a bill say that nothing was charged, and that the call should be decided and sent again after a pause.
func AskAgain(b *grant.Bill, pause time.Duration) {
	b.Reset()
	b.Outcome, b.RetryAfter, b.RetryIn = grant.Unavailable, 1, pause
}

// AsksAgain reports whether a bill says so. It also does while the call's subjects are passing from one gate to another.
func AsksAgain(b *grant.Bill) bool { return b.Outcome == grant.Unavailable && b.RetryIn > 0 }

// HasUnits reports whether a bill asks again because a held call's units have come.
func HasUnits(b *grant.Bill) bool { return AsksAgain(b) && b.RetryIn == AtOnce }

// An Errand is the sender's side of one charge. From Sender.Add until its last Wake it belongs to the
// Sender, and so does its bill, but Deferred may be read after the first.
type Errand struct {
	Charge
	LeasedUntil time.Duration // the end of the lease under which the call was decided
	Bill        *grant.Bill   // for the receipt
	Only        bool          // no other gate may stand in for the owner
	// Wake is for whoever drives the Sender to call, each time that it returns the errand: once, or twice if Deferred.
	Wake func()
	// Slow, if set, is called by Sender.NoteSlow, perhaps repeatedly. It must not block.
	Slow func()

	Result   Result
	Deferred bool // a receipt has said Later

	sentAt time.Duration
}

// Wait returns how long the charge waits for its first receipt.
func (e *Errand) Wait() time.Duration {
	if e.Only {
		return Patience
	}
	return Timeout
}

// Stands reports whether the call's verdict may be given with its receipt. If not, the call must be decided again.
func (e *Errand) Stands(now time.Duration) bool { return now < e.LeasedUntil }

// WasHeld reports whether the last receipt has taken longer than an owner waits for an edit and for its region's units.
func (e *Errand) WasHeld(now time.Duration) bool { return e.Deferred && now-e.sentAt > 2*Timeout }
