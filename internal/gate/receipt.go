package gate

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// This file goes on with a call whose charge has been sent (errand.go). A call that the owner has paid
// for, or may have, is allowed or gets 503. It is never denied, since nothing is refunded.

// longestTrip is for how long after its first charge a call is sent again for units that have come. No call is held for half as long.
const longestTrip = 2 * time.Second

// awaitOwner sends a call's charge if that is due, and goes on by its last receipt.
func (g *Gate) awaitOwner(c *Call, a *Answer) {
	e := a.errand
	if a.state == dueAtOwner && g.dispatch(a, &e.bag, g.clock.Now()) {
		g.courier.Send(&e.bag)
		<-e.woken
	} else if e.leftParty {
		<-e.woken
		e.leftParty = false
	}
	if g.takeReceipt(a) {
		return
	}
	if e.Deferred {
		<-e.woken
	}
	switch {
	case a.isPaidHere():
		g.takeLateCount(c, a)
	case e.Result == hop.Declined:
		g.takeDecline(c, a)
	case e.Result == hop.Lost:
		g.goWithoutReceipt(c, a)
	case a.bill.Outcome == grant.Paid:
		g.takeLatePayment(c, a)
	default:
		g.takeLateRefusal(c, a)
	}
}

// takeReceipt answers a call that has had its first receipt, if that is final and in time. It never waits.
func (g *Gate) takeReceipt(a *Answer) (taken bool) {
	e, now := a.errand, g.clock.Now()
	if a.isPaidHere() {
		return g.takeCount(a, now)
	}
	if isFinal := !e.Deferred && e.Result == hop.Billed && !hop.AsksAgain(&a.bill); !isFinal || !e.Stands(now.Mono) {
		return false
	}
	a.At = now
	g.floods.Note(&e.Errand)
	g.answerByBill(a)
	return true
}

func (g *Gate) answerByBill(a *Answer) {
	a.state = ready
	if hasSubjects, _ := a.subjectLimits(); hasSubjects && a.bill.Outcome == grant.Paid && !a.isPaidHere() {
		g.notePaidElsewhere(a)
	}
	g.readBill(a)
}

// notePaidElsewhere keeps RateLimit exact at a gate that pays for some of a tenant's calls itself.
func (g *Gate) notePaidElsewhere(a *Answer) {
	for i := 0; i < len(a.bill.Lines) && g.front == nil; i++ {
		line := &a.bill.Lines[i]
		g.quota.Table().NotePaidElsewhere(&a.errand.Items[line.Index].Item, line, account.TimeOf(a.At.Wall))
	}
}

// takeLatePayment answers a call that was paid for after a wait, or whose receipt has outlasted its lease.
func (g *Gate) takeLatePayment(c *Call, a *Answer) {
	if e, now := a.errand, g.clock.Now(); e.Stands(now.Mono) && !e.WasHeld(now.Mono) {
		a.At = now
	} else if g.judgeAside(c, a); !g.isAsCharged(a) {
		g.courier.CountLost()
		a.forfeit()
		return
	}
	g.answerByBill(a)
}

// takeLateRefusal decides a call again that the owner has not paid for. The refusal holds if nothing has changed.
func (g *Gate) takeLateRefusal(c *Call, a *Answer) {
	again := hop.HasUnits(&a.bill) && g.clock.Now().Mono-a.errand.firstDue < longestTrip
	if !again && hop.AsksAgain(&a.bill) {
		if again = g.pauseForCounts(a, a.bill.RetryIn); again && a.mayOweSubjects() {
			a.endTrip() // the owner may decline again and again, while the gate that stands in waits for the log
		}
	}
	switch g.judgeAside(c, a); {
	case again:
		g.charge(a, true)
	case g.isAsCharged(a):
		g.answerByBill(a)
	default:
		g.chargeAgain(a)
	}
}

// isAsCharged reports whether a call that has been decided again is allowed, with the limits of its charge and no edit of them since.
func (g *Gate) isAsCharged(a *Answer) bool {
	same := func(l policy.Limit, item hop.Item) bool { return l.Account == item.Account && l.Shadow == item.Shadow }
	charged := a.errand.Items
	if a.isPaidHere() {
		charged = a.errand.paidFor
	}
	return a.Reason == policy.Allowed && slices.EqualFunc(a.Limits, charged, same) && g.quota.Edits().LastOf(a.Limits) <= a.errand.Version
}

func (g *Gate) takeDecline(c *Call, a *Answer) {
	if g.judgeAside(c, a); a.At.Mono-a.errand.firstDue > a.errand.Wait()/2 {
		a.errand.declines = mostDeclines
	}
	g.chargeAgain(a)
}

// goWithoutReceipt goes on with a call whose charge was lost.
func (g *Gate) goWithoutReceipt(c *Call, a *Answer) {
	g.courier.CountLost()
	mayBePaid := a.hasEnforcedLimit()
	if g.judgeAside(c, a); mayBePaid {
		a.forfeit()
	} else if g.needsNotice() { // another gate answers sooner than the log
		g.chargeAgain(a)
	} else {
		g.chargeNowhere(a, true)
	}
}

// forfeit gives 503 to a call that may have been paid for, and cannot be allowed.
func (a *Answer) forfeit() {
	if a.state = ready; a.Reason != policy.Stale {
		a.refuse(policy.QuotaUnavailable, nil)
	}
}

// chargeAgain charges a call whose last charge came to nothing. After a few of those, it sends no more.
func (g *Gate) chargeAgain(a *Answer) {
	a.errand.declines++
	g.charge(a, true)
}

// chargeNowhere answers a call that nobody can charge. Shadow limits count it later.
func (g *Gate) chargeNowhere(a *Answer, mayWait bool) {
	a.state, a.bill.Outcome = ready, grant.Paid
	switch {
	case a.Reason != policy.Allowed:
	case a.hasEnforcedLimit():
		a.Reason, a.RetryAfter = policy.QuotaUnavailable, 1
	default:
		g.allowShadows(a, mayWait, func() {
			for i := range a.Limits {
				g.oweLocked(hop.Item{Item: itemOf(&a.Limits[i]), Slot: a.Limits[i].Slot}, a.At)
			}
		})
	}
}

func (a *Answer) hasEnforcedLimit() bool {
	return slices.ContainsFunc(a.Limits, func(l policy.Limit) bool { return !l.Shadow })
}
