package gate

import (
	"slices"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate does not send an enforced limit's charge away for a shadow's sake. If the receipt were lost, it could only refuse the
// call or pay twice. So it pays for the call itself, and then sends just the shadows to the gate that counts subjects.
//
// The answer waits for that count, which could otherwise arrive after the shadow had been enforced and spent.
// If the count fails, the call is allowed all the same, and the gate owes it (arrears.go).

// isPaidHere reports whether a call that waits is paid for, and lacks only its shadows' count.
func (a *Answer) isPaidHere() bool { return a.errand != nil && len(a.errand.paidFor) > 0 }

// counterOfShadows returns the gate to ask for the subjects' counts that a call's bill lacks, or nil.
func (g *Gate) counterOfShadows(a *Answer) *ledger.Gate {
	isPerSubject := func(i int) bool { return a.Limits[i].PerSubject }
	if a.isGuest() || !a.mayTravel() || !slices.ContainsFunc(a.bill.Uncounted, isPerSubject) {
		return nil
	}
	return g.counterOf(a)
}

// leaveShadowsTo makes a charge due that has only those counts.
func (g *Gate) leaveShadowsTo(counter *ledger.Gate, a *Answer) {
	e := g.makeDue(a, counter, false)
	e.Bill, e.paidFor, e.Items = &e.count, e.Items, e.paidFor[:0]
	for _, i := range a.bill.Uncounted {
		if e.paidFor[i].PerSubject {
			e.Items = append(e.Items, e.paidFor[i])
		}
	}
}

// takeCount is takeReceipt, for such a charge.
func (g *Gate) takeCount(a *Answer, now clock.Instant) (taken bool) {
	e := a.errand
	if e.Deferred || !e.isCounted() || !e.Stands(now.Mono) {
		return false
	}
	a.At, a.bill.Shadowed = now, a.bill.Shadowed || e.count.Shadowed
	g.answerByBill(a)
	return true
}

func (e *errand) isCounted() bool { return e.Result == hop.Billed && e.count.Outcome == grant.Paid }

// takeLateCount goes on with a call that takeCount could not answer, by its last receipt.
func (g *Gate) takeLateCount(c *Call, a *Answer) {
	switch e := a.errand; {
	case e.isCounted():
		a.bill.Shadowed = a.bill.Shadowed || e.count.Shadowed
		g.takeLatePayment(c, a)
	case e.Result == hop.Billed && hop.AsksAgain(&e.count) && g.pauseForCounts(a, e.count.RetryIn):
		g.countAgain(a)
	default:
		if e.Result == hop.Lost {
			g.courier.CountLost()
		}
		if isEnforcedNow := e.Result == hop.Billed || e.Only; isEnforcedNow {
			g.judgeAside(c, a)
			a.forfeit()
		} else {
			g.oweShadows(a)
			g.takeLatePayment(c, a)
		}
	}
}

// countAgain makes a count due again that was sent back because a shadow has been enforced. Once this gate knows which, the call must fit that.
func (g *Gate) countAgain(a *Answer) {
	e := a.errand
	for i := range e.Items {
		if item := &e.Items[i]; g.hasEnforced([]grant.Item{item.Item}) {
			item.Shadow, e.Only = false, true
		}
	}
	a.state, e.Made = dueAtOwner, account.TimeOf(g.clock.Now().Wall)
}

// answerUncounted allows a call that has no room to wait for its count.
func (g *Gate) answerUncounted(a *Answer) {
	g.oweShadows(a)
	g.answerByBill(a)
}

func (g *Gate) oweShadows(a *Answer) {
	for _, item := range a.errand.Items {
		g.owe(item, a.At)
	}
}
