package check

import (
	"slices"
	"sync"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/banklink"
)

// This file pays for a call from the gate's purse, or has the region's bank pay for it (package bank).

// charge is the last test, and sets the call's state.
func (k *Checker) charge(a *Answer) {
	if a.state = ready; a.owes() {
		a.itemize()
		k.pay(a)
	}
}

func (a *Answer) owes() bool { return a.Reason == policy.Allowed && len(a.Limits) > 0 }

// itemize makes a call's charge from its limits.
func (a *Answer) itemize() {
	ch := &a.charge
	if cap(ch.Items) < len(a.Limits) {
		a.makeRoom()
	}
	ch.Items = ch.Items[:len(a.Limits)]
	limits, items := a.Limits, ch.Items
	for i := range limits {
		l, item := &limits[i], &items[i]
		item.Account, item.Shadow, item.Cost, item.Limit = l.Account, l.Shadow, max(l.Cost, 1), int64(l.Units)
		item.PerSubject, item.Subject, item.Hold = l.PerSubject, l.Subject, l.Hold
	}
}

// makeRoom makes room for an item and a window for each of a call's limits.
func (a *Answer) makeRoom() {
	if n := len(a.Limits); n <= policy.UsualLimits {
		a.charge.Items, a.Windows = a.items[:0], a.windows[:0]
	} else {
		a.charge.Items, a.Windows = make([]bank.Item, 0, 2*n), make([]batch.Window, 0, 2*n)
	}
}

// pay gives a call's charge to the purse. It goes by the instant at which the lease was checked.
func (k *Checker) pay(a *Answer) {
	k.bank.Node.Charge(&a.charge, banklink.Wall(a.At))
	k.takeOutcome(a)
}

// takeOutcome goes on with a call whose charge the purse has had.
func (k *Checker) takeOutcome(a *Answer) {
	if a.charge.Outcome == bank.Hops {
		a.state = lacksReceipt
	} else {
		k.answerOrHold(a)
	}
}

// awaitReceipt has a call hop by itself.
func (k *Checker) awaitReceipt(a *Answer) {
	if a.hopped == nil {
		hopped := make(chan struct{}, 1)
		a.hopped, a.noteHopped = hopped, func() { hopped <- struct{}{} }
	}
	a.charge.Done = a.noteHopped
	k.bank.Node.Hop([]*bank.Charge{&a.charge}, k.bank.Now())
	<-a.hopped
}

// takeReceipt goes on with a call whose hop has its outcome. If its lease has ended meanwhile, or a limit was raised, it is decided again.
func (k *Checker) takeReceipt(c *Call, a *Answer) {
	a.state = ready
	if now := k.clock.Now(); now.Mono < a.leasedUntil && !k.mayHaveSpentARaise(c, a) {
		a.At = now
	} else if !k.decideAgain(c, now, a) {
		if a.Reason != policy.Stale {
			a.Overrule(policy.QuotaUnavailable, nil)
		}
		k.abandonHolds(&a.charge)
		return
	}
	if a.charge.Outcome == bank.Unavailable && !a.charge.IsLost {
		k.payWithoutBank(a)
	} else {
		k.answerOrHold(a)
	}
}

// decideAgain decides a call whose charge has its outcome, and restates that for the version which the answer now names.
// It fails if the call no longer owes what it was charged.
func (k *Checker) decideAgain(c *Call, now clock.Instant, a *Answer) bool {
	ch, chargedAt := &a.charge, a.Version
	if k.decide((*policy.Policy).Decide, c, now, a); !a.owesAsCharged() {
		return false
	}
	if a.Version != chargedAt && ch.Outcome == bank.Reached {
		ch.Outcome = bank.Empty // this version's limit may have room
	}
	for i := range ch.Items {
		item, limit := &ch.Items[i], int64(a.Limits[i].Units)
		if item.Period == 0 {
			item.Remaining = max(item.Remaining+limit-item.Limit, 0)
		}
		item.Limit = limit
	}
	return true
}

// spareVerdicts are for a second look at a call. A new one brings a workspace, and one of those for each hop would keep the collector busy.
var spareVerdicts = sync.Pool{New: func() any { return new(policy.Verdict) }}

// mayHaveSpentARaise reports whether a call has been paid for from a limit that is higher now than at its version.
func (k *Checker) mayHaveSpentARaise(c *Call, a *Answer) bool {
	p := k.view.Load().Policy
	if a.charge.Outcome != bank.Paid || p.HasLimitsOf(a.Version) {
		return false
	}
	now := spareVerdicts.Get().(*policy.Verdict)
	defer spareVerdicts.Put(now)
	p.Decide(&c.Call, a.At.Wall, now)
	return slices.ContainsFunc(now.Limits, func(l policy.Limit) bool {
		return slices.ContainsFunc(a.Limits, func(old policy.Limit) bool { return old.Account == l.Account && old.Units < l.Units })
	})
}

// owesAsCharged reports whether a call that has been decided again is allowed, with the limits that it was charged to.
func (a *Answer) owesAsCharged() bool {
	return a.Reason == policy.Allowed && slices.EqualFunc(a.Limits, a.charge.Items, func(l policy.Limit, item bank.Item) bool {
		return l.Account == item.Account && l.Shadow == item.Shadow && l.Hold == item.Hold && max(l.Cost, 1) == item.Cost
	})
}

// payWithoutBank answers a call that has not been charged. It may have needed the bank only for its shadows, which then go uncounted.
func (k *Checker) payWithoutBank(a *Answer) {
	all := len(a.Limits)
	a.charge.Outcome = bank.Unavailable
	if a.Limits = slices.DeleteFunc(a.Limits, func(l policy.Limit) bool { return l.Shadow }); len(a.Limits) < all {
		a.itemize()
		k.bank.Node.Charge(&a.charge, banklink.Wall(a.At))
	}
	k.answerByCharge(a)
}

// answerOrHold answers a call whose charge has its outcome, unless it should be held.
func (k *Checker) answerOrHold(a *Answer) {
	if a.state = ready; a.charge.Outcome == bank.Empty {
		a.state = a.stateOfHold()
	}
	if a.state == ready {
		k.answerByCharge(a)
	}
}

// answerByCharge gives a call the reason and the windows of its charge, and counts what its limits have refused.
func (k *Checker) answerByCharge(a *Answer) {
	ch := &a.charge
	switch ch.Outcome {
	case bank.Paid:
	case bank.Empty:
		a.Reason, a.RetryAfter = policy.ShareEmpty, 1
	case bank.Reached:
		a.Reason, a.RetryAfter = policy.LimitReached, uint32((ch.RetryIn+time.Second-1)/time.Second)
	default:
		a.Reason, a.RetryAfter = policy.QuotaUnavailable, 1
		return
	}
	refused, shadowed := false, false
	a.Windows = slices.Grow(a.Windows[:0], len(ch.Items))
	for i := range ch.Items {
		item := &ch.Items[i]
		refused, shadowed = refused || item.Refused, shadowed || item.Refused && item.Shadow
		if item.Shadow || ch.Outcome != bank.Paid && !item.Refused {
			continue
		}
		a.Windows = a.Windows[:len(a.Windows)+1]
		w := &a.Windows[len(a.Windows)-1]
		w.Name, w.Start, w.Limit, w.NextRefill = a.Limits[i].Name, int64(item.Window.Start/1000), uint64(item.Limit+item.Raise), uint32((item.RefillIn+999)/1000)
		w.Open = false // until describeOpen
		if w.Seconds, w.Remaining = uint32(item.Period), remainingOf(item); item.Period == 0 && !item.Window.IsForever() {
			w.Seconds = uint32((item.Window.End - item.Window.Start) / 1000)
		}
	}
	if len(a.Holds) > 0 {
		a.describeOpen()
	}
	if refused && a.Reason != policy.TooManyOpen && k.bank.Node.CountRefusals(ch) {
		k.tallies.of(a).withRoom.Add(1)
	}
	if shadowed && ch.Outcome == bank.Paid {
		k.tallies.of(a).shadowLimited.Add(1)
	}
}

// remainingOf returns what a caller is told is left. If that would have paid for a call that was refused, it is out of reach.
func remainingOf(item *bank.Item) uint64 {
	if item.Refused && item.Remaining >= item.Cost {
		return 0
	}
	return uint64(item.Remaining)
}
