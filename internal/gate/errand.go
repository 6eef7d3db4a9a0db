package gate

import (
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// This file has a call charged by the gate that owns its limits. receipt.go has what comes of that, guest.go is that gate's side,
// and package hop has the rules.

// mostDeclines is how many owners may decline one call's charge.
const mostDeclines = 3

// An errand is what an Answer needs to send charges. It is made for the first, and reused.
type errand struct {
	hop.Errand
	to *ledger.Gate

	firstDue time.Duration // of this call's first charge; zero between calls
	declines int

	// These are for a call that was paid for here, and whose charge has only its shadows (shadowcounts.go).
	paidFor []hop.Item // all of its limits; empty for any other call
	count   grant.Bill // takes the receipt

	bag       courier.Bag           // for a call that waits by itself
	party     atomic.Pointer[party] // that waits for the first receipt, until it comes
	woken     chan struct{}         // has a value for each receipt that no party has taken
	leftParty bool                  // its party has gone on without the first receipt
}

func (e *errand) wake() {
	if p := e.party.Swap(nil); p != nil {
		p.release()
	} else {
		e.woken <- struct{}{}
	}
}

// leaveParty lets the other calls of its party go on, since they may be other tenants'.
func (e *errand) leaveParty() {
	if p := e.party.Swap(nil); p != nil {
		e.leftParty = true
		go p.release() // the caller holds a lane's lock
	}
}

// mayTravel reports whether the call's charge may still be sent. Once no other gate would take it, it is charged here.
func (a *Answer) mayTravel() bool { return a.errand == nil || a.errand.declines < mostDeclines }

func (a *Answer) endTrip() {
	if a.errand != nil {
		a.errand.firstDue, a.errand.declines, a.errand.paidFor = 0, 0, a.errand.paidFor[:0]
	}
}

// ownerOf returns the gate that should charge a call, or nil if this one should. only is set if no other gate may stand in.
func (g *Gate) ownerOf(a *Answer) (to *ledger.Gate, only bool) {
	some, enforced := a.subjectLimits()
	mayPayHere := some && !enforced && g.front == nil && a.hasEnforcedLimit() // a shadow is no reason to send that limit's charge
	if some && !mayPayHere {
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
	if a.isGuest() || !a.mayTravel() {
		return false
	}
	to, only := g.ownerOf(a)
	if to == nil {
		return false
	}
	if e := g.makeDue(a, to, only); g.floods.Refuses(&e.Errand, a.At, g.quota.Table().Tolerance()) {
		a.state = ready
		a.endTrip()
		g.readBill(a)
	}
	return true
}

// makeDue makes a call's charge due at a gate.
func (g *Gate) makeDue(a *Answer, to *ledger.Gate, only bool) *errand {
	if a.errand == nil {
		a.errand = &errand{woken: make(chan struct{}, 2)}
		a.errand.Wake, a.errand.Slow = a.errand.wake, a.errand.leaveParty
	}
	e := a.errand
	if a.state, e.to, e.Only = dueAtOwner, to, only; e.firstDue == 0 {
		e.firstDue = a.At.Mono
	}
	e.Bill, e.LeasedUntil = &a.bill, a.leasedUntil
	g.describe(a, &e.Charge)
	return e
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
	if a.state = lacksReceipt; e.Fits() && g.courier.Add(bag, e.to.Incarnation, &e.Errand, now.Mono) {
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
