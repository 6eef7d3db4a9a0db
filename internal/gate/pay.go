package gate

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/banklink"
)

// This file pays for a call from the gate's purse, or has the region's bank pay for it (package bank).
// A call that has been paid for, or may have been, is allowed or gets 503. It is never denied, since nothing is refunded.

// A payment is what an Answer needs to be charged.
type payment struct {
	bank.Charge
	items [policy.UsualLimits]bank.Item // behind Items until that outgrows them

	heldUntil      time.Duration // in onHold: when it is tried again
	heldAtEdge     bool
	lastHeldAtEdge bool          // and not for units
	hopped         chan struct{} // for a call that hops by itself
	wake           func()        // sends on that
}

// lookAgainIn is how often a call that is held for units is tried again.
const lookAgainIn = 20 * time.Millisecond

var outcomeReasons = [...]policy.Reason{
	bank.Paid: policy.Allowed, bank.Empty: policy.ShareEmpty, bank.Reached: policy.LimitReached, bank.Unavailable: policy.QuotaUnavailable,
}

// chargeAtOnce is charge, for a call that has found no place to wait in.
func (g *Gate) chargeAtOnce(a *Answer) {
	if a.state == onHold {
		g.tallies.crowdedOut.Add(1)
	}
	g.charge(a, false)
}

// charge is the last test. It sets the call's state, which is ready unless it may wait. It goes by the instant at which the lease was checked.
func (g *Gate) charge(a *Answer, mayWait bool) {
	if a.state = ready; a.Reason != policy.Allowed || len(a.Limits) == 0 {
		return
	}
	p := &a.payment
	if p.Items == nil {
		p.Items, a.Windows = p.items[:0], a.windows[:0]
	}
	p.Items = slices.Grow(p.Items[:0], len(a.Limits))[:len(a.Limits)]
	for i := range a.Limits {
		l, item := &a.Limits[i], &p.Items[i]
		item.Account, item.Shadow, item.Cost, item.Limit = l.Account, l.Shadow, max(l.Cost, 1), int64(l.Units)
		item.PerSubject, item.Subject = l.PerSubject, l.Subject
	}
	g.pay(a, mayWait)
}

// pay goes on with a call whose items have been filled in.
func (g *Gate) pay(a *Answer, mayWait bool) {
	p := &a.payment
	a.state = ready
	switch g.bank.Node.Charge(&p.Charge, banklink.Wall(a.At)); {
	case p.Outcome != bank.Hops:
		g.takeOutcome(a, mayWait)
	case mayWait:
		a.state = dueAtBank
	case slices.ContainsFunc(p.Items, func(item bank.Item) bool { return !item.Shadow }):
		a.refuse(policy.QuotaUnavailable, nil)
	}
}

// takeOutcome answers a call by its charge, or holds it.
func (g *Gate) takeOutcome(a *Answer, mayWait bool) {
	p := &a.payment
	if a.state = ready; p.Outcome != bank.Paid {
		if p.Outcome == bank.Empty && mayWait && a.holdsOn() {
			a.state = onHold
			return
		}
		a.Reason, a.RetryAfter = outcomeReasons[p.Outcome], 1
		switch p.Outcome {
		case bank.Unavailable:
			return
		case bank.Reached:
			a.RetryAfter = uint32((p.RetryIn + time.Second - 1) / time.Second)
		}
	}
	refused := false
	a.Windows = slices.Grow(a.Windows[:0], len(p.Items))
	for i := range p.Items {
		item := &p.Items[i]
		if refused = refused || item.Refused; item.Shadow && item.Refused && p.Outcome == bank.Paid {
			g.tallies.shadowLimited.Add(1)
		}
		if item.Shadow || p.Outcome != bank.Paid && !item.Refused {
			continue
		}
		a.Windows = a.Windows[:len(a.Windows)+1]
		w := &a.Windows[len(a.Windows)-1]
		w.Name, w.Start, w.Limit, w.NextRefill = a.Limits[i].Name, int64(item.Window.Start/1000), uint64(item.Limit+item.Raise), uint32((item.RefillIn+999)/1000)
		if w.Seconds, w.Remaining = uint32(item.Period), remainingOf(item); item.Period == 0 {
			w.Seconds = uint32((item.Window.End - item.Window.Start) / 1000)
		}
	}
	if refused && g.bank.Node.CountRefusals(&p.Charge) {
		g.tallies.of(a).withRoom.Add(1)
	}
	if p.Again {
		g.countHold(p)
	}
}

// remainingOf returns what a caller is told is left. If that would have paid for a call that was refused, it is out of reach.
func remainingOf(item *bank.Item) uint64 {
	if item.Refused && item.Remaining >= item.Cost {
		return 0
	}
	return uint64(item.Remaining)
}

// holdsOn reports whether a call that has found its region empty should be tried again, and notes when.
// Its waits count from its arrival, so that they do not add up to more than a proxy allows.
func (a *Answer) holdsOn() bool {
	p := &a.payment
	if p.AtEdge && !p.heldAtEdge {
		p.lastHeldAtEdge = true
		p.heldAtEdge, p.heldUntil = true, a.At.Mono+p.RetryIn+time.Millisecond
		return true
	}
	wait := time.Duration(policy.MaxWaitMs) * time.Millisecond
	for i := range p.Items {
		if p.Items[i].Refused && !p.Items[i].Shadow {
			wait = min(wait, time.Duration(a.Limits[i].WaitMs)*time.Millisecond)
		}
	}
	p.heldUntil = min(a.At.Mono+lookAgainIn, a.arrived+wait)
	holds := a.At.Mono < p.heldUntil
	p.lastHeldAtEdge = p.lastHeldAtEdge && !holds
	return holds
}

// awaitHold decides a held call again from the start.
func (g *Gate) awaitHold(c *Call, a *Answer) {
	time.Sleep(a.payment.heldUntil - g.clock.Now().Mono)
	g.judgeAside(c, a)
	a.payment.Again = true
	g.charge(a, true)
}

// awaitBank has a call hop by itself.
func (g *Gate) awaitBank(c *Call, a *Answer) {
	p := &a.payment
	if p.hopped == nil {
		p.hopped = make(chan struct{}, 1)
		p.wake = func() { p.hopped <- struct{}{} }
	}
	p.Done = p.wake
	g.bank.Node.Hop([]*bank.Charge{&p.Charge}, g.bank.Now())
	<-p.hopped
	g.endHop(c, a)
}

// endHop goes on with a call whose hop has its outcome. It never waits.
func (g *Gate) endHop(c *Call, a *Answer) {
	if now := g.clock.Now(); now.Mono < a.leasedUntil {
		a.At = now
	} else if g.judge((*policy.Policy).Decide, c, now, a); !a.owesAsCharged() {
		if a.state = ready; a.Reason != policy.Stale {
			a.refuse(policy.QuotaUnavailable, nil)
		}
		return
	}
	g.takeOutcome(a, true)
}

// owesAsCharged reports whether a call that has been decided again is allowed, with the limits that it was charged to.
func (a *Answer) owesAsCharged() bool {
	return a.Reason == policy.Allowed && slices.EqualFunc(a.Limits, a.payment.Items, func(l policy.Limit, item bank.Item) bool {
		return l.Account == item.Account && l.Shadow == item.Shadow && max(l.Cost, 1) == item.Cost
	})
}
