package gate

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file has a call charged by the gate that owns its limits. guest.go is that gate's side, and package hop has the rules.

// A trip is how far a call's charge has come on its way to an owner.
type trip uint8

const (
	atHome  trip = iota // it is not to be sent, or it is back
	due                 // it is to be sent
	sent                // the answer's bill belongs to the courier
	staying             // no other gate would take it, so it is charged here from now on
)

// mostDeclines is how many owners may decline one call's charge.
const mostDeclines = 3

// An errand is what an Answer needs to send charges. It is made for the first, and reused.
type errand struct {
	hop.Errand
	to *ledger.Gate

	firstDue time.Duration // of this call's first charge; zero between calls
	declines int

	bag   courier.Bag           // for a call that waits by itself
	party atomic.Pointer[party] // that waits for the first receipt, until it comes
	woken chan struct{}         // has a value for each receipt that no party has taken
}

func (e *errand) wake() {
	if p := e.party.Swap(nil); p != nil {
		p.release()
	} else {
		e.woken <- struct{}{}
	}
}

// away reports whether the call waits for an owner. Its bill may then not be read.
func (a *Answer) away() bool { return a.trip == due || a.trip == sent }

func (a *Answer) endTrip() {
	if a.trip = atHome; a.errand != nil {
		a.errand.firstDue, a.errand.declines = 0, 0
	}
}

// ownerOf returns the gate that should charge a call, or nil if this one should. only is set if no other gate may stand in.
func (g *Gate) ownerOf(a *Answer) (to *ledger.Gate, only bool) {
	if some, enforced := a.subjectLimits(); some {
		if to = g.counterOf(a); to != nil || g.front == nil {
			return to, enforced
		}
	}
	if g.front != nil {
		return g.ownerForFront(a), false
	}
	to, _ = g.quota.OwnerOf(&a.Verdict, a.At)
	return to, false
}

// leaveToOwner reports whether another gate is to charge a call, and if so makes its charge due, or repeats that gate's refusal.
func (g *Gate) leaveToOwner(a *Answer) bool {
	if a.isGuest() || a.trip == staying {
		return false
	}
	to, only := g.ownerOf(a)
	if to == nil {
		return false
	}
	if a.errand == nil {
		a.errand = &errand{woken: make(chan struct{}, 2)}
		a.errand.Bill, a.errand.Wake = &a.bill, a.errand.wake
	}
	e := a.errand
	if a.trip, e.to, e.Only = due, to, only; e.firstDue == 0 {
		e.firstDue = a.At.Mono
	}
	e.LeasedUntil = a.leasedUntil
	if g.describe(a, &e.Charge); g.floods.Refuses(&e.Errand, a.At, g.quota.Table().Tolerance()) {
		a.endTrip()
		g.readBill(a)
	}
	return true
}

// describe fills in the charge for a call.
func (g *Gate) describe(a *Answer, c *hop.Charge) {
	table := g.quota.Table()
	c.Begin(table)
	c.Made = account.TimeOf(a.At.Wall)
	c.Version, c.Edited, c.Waited = a.Version, min(g.quota.Edits().LastOf(a.Limits), a.Version), a.At.Mono-a.arrived
	for i := range a.Limits {
		l := &a.Limits[i]
		c.Add(table, hop.Item{Item: itemOf(l), Slot: l.Slot, WaitMs: l.WaitMs})
	}
}

// dispatch puts a charge that is due into a bag, for its owner or else for the next in rank. It reports whether any took it.
func (g *Gate) dispatch(a *Answer, bag *courier.Bag, now clock.Instant) bool {
	e := a.errand
	if a.trip = sent; e.Fits() && g.courier.Add(bag, e.to.Incarnation, &e.Errand, now.Mono) {
		return true
	}
	if e.Fits() && !e.Only && g.dispatchByRank(a, bag, now) {
		return true
	}
	e.Result, e.Deferred, e.declines = hop.Declined, false, mostDeclines
	return false
}

func (g *Gate) dispatchByRank(a *Answer, bag *courier.Bag, now clock.Instant) bool {
	e, table := a.errand, g.quota.Table()
	for next := range table.Deal().Owners(e.to.Region, account.ShardOf(a.Tenant), account.TimeOf(now.Wall)) {
		if next.Incarnation == table.Incarnation() {
			return false
		} else if g.courier.Add(bag, next.Incarnation, &e.Errand, now.Mono) {
			return true
		}
	}
	return false
}

// awaitOwner returns once a call is no longer away.
func (g *Gate) awaitOwner(c *Call, a *Answer) {
	for e := a.errand; a.away(); {
		if a.trip == due && g.dispatch(a, &e.bag, g.clock.Now()) {
			g.courier.Send(&e.bag)
			<-e.woken
		}
		if !g.takeReceipt(c, a) {
			g.takeLateReceipt(c, a)
		}
	}
}

// takeReceipt goes on with a call that has had its first receipt, if that takes no waiting.
func (g *Gate) takeReceipt(c *Call, a *Answer) (taken bool) {
	e, now := a.errand, g.clock.Now()
	switch {
	case e.Deferred:
		return false
	case e.Result != hop.Billed:
		g.judge((*policy.Policy).Decide, c, now, a)
		g.goWithoutBill(a)
	case e.Stands(now.Mono) && !isMoving(&a.bill):
		a.trip, a.At = atHome, now
		g.floods.Note(&e.Errand)
		g.readBill(a)
	default:
		return false
	}
	return true
}

// isMoving reports whether a bill says that its limits are changing owners, and will have one in a moment.
func isMoving(b *grant.Bill) bool { return b.Outcome == grant.Unavailable && b.RetryIn > 0 }

// takeLateReceipt waits for a call's last receipt, and decides the call again under the present lease and policy.
// If that gives it other limits, it is charged again, and what the owner has spent stays spent.
func (g *Gate) takeLateReceipt(c *Call, a *Answer) {
	e := a.errand
	if e.Deferred {
		<-e.woken
	}
	again := e.Result == hop.Billed && isMoving(&a.bill) && g.pauseForCounts(a)
	switch g.judgeAside(c, a); {
	case e.Result != hop.Billed:
		g.goWithoutBill(a)
	case a.Reason == policy.Allowed && !again && g.hasLimitsOf(a, &e.Charge):
		a.trip = atHome
		g.readBill(a)
	case again:
		a.trip = atHome
		g.charge(a, true)
	default:
		g.courier.CountLost()
		g.chargeAgain(a)
	}
}

// hasLimitsOf reports whether a call has the limits that a charge was made for, with no edit since.
func (g *Gate) hasLimitsOf(a *Answer, c *hop.Charge) bool {
	same := func(l policy.Limit, item hop.Item) bool { return l.Account == item.Account && l.Shadow == item.Shadow }
	return slices.EqualFunc(a.Limits, c.Items, same) && g.quota.Edits().LastOf(a.Limits) <= c.Version
}

// goWithoutBill goes on with a call that has been decided again, after its charge was declined or lost.
func (g *Gate) goWithoutBill(a *Answer) {
	if a.errand.Result == hop.Declined {
		if a.At.Mono-a.errand.firstDue > a.errand.Wait()/2 {
			a.errand.declines = mostDeclines
		}
		g.chargeAgain(a)
		return
	}
	g.courier.CountLost()
	if some, enforced := a.subjectLimits(); some && !enforced { // it was sent there only for a shadow, which must not change its answer
		g.chargeAgain(a)
		return
	}
	a.trip = atHome
	g.chargeNowhere(a)
}

// chargeAgain charges a call whose last charge came to nothing. After a few of those, it sends no more.
func (g *Gate) chargeAgain(a *Answer) {
	a.trip = atHome
	if a.errand.declines++; a.errand.declines >= mostDeclines {
		a.trip = staying
	}
	g.charge(a, true)
}

// chargeNowhere answers a call that nobody can charge. Shadow limits never refuse one.
func (g *Gate) chargeNowhere(a *Answer) {
	a.bill.Outcome = grant.Paid
	if a.Reason == policy.Allowed && slices.ContainsFunc(a.Limits, func(l policy.Limit) bool { return !l.Shadow }) {
		a.Reason, a.RetryAfter = policy.QuotaUnavailable, 1
	}
}
