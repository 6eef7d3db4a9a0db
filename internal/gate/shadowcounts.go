package gate

import (
	"cmp"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/subject"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate does not send an enforced limit's charge away for a shadow's sake. If the receipt were lost, it could only refuse the
// call or pay twice. So it pays for the call itself, and then sends just the shadows to the gate that counts subjects.
//
// The answer waits for that count, which could otherwise arrive after the shadow had been enforced and spent.
// If the count fails, the gate owes it (arrears.go), and allows the call once the log has noted that (notice.go).

// isPaidHere reports whether a call that waits is paid for, and lacks only its shadows' count.
func (a *Answer) isPaidHere() bool { return a.errand != nil && len(a.errand.paidFor) > 0 }

// placeUncounted goes on with a call that has shadows which this gate cannot count. If any is for each subject, the call
// has yet to be paid for. It returns the gate that is to count those, or nil if this one owes them or has not paid.
func (g *Gate) placeUncounted(a *Answer, items []grant.Item, mayWait bool) (counter *ledger.Gate) {
	b := &a.bill
	if b.Outcome != grant.Paid {
		if mayWait && !a.isGuest() && a.mayTravel() {
			counter = g.counterOf(a)
		}
		if counter == nil {
			g.chargeInArrears(a, items, mayWait)
			return nil
		}
		g.chargeItems(a, items, mayWait)
	}
	for _, i := range b.Uncounted {
		if !items[i].PerSubject {
			g.owe(hop.Item{Item: items[i], Slot: a.Limits[i].Slot}, a.At)
		}
	}
	if !slices.ContainsFunc(b.Uncounted, func(i int) bool { return items[i].PerSubject }) {
		return nil
	}
	return counter
}

// chargeInArrears charges a call and owes its subjects' counts, if the log has noted that. Until then the bill asks again.
func (g *Gate) chargeInArrears(a *Answer, items []grant.Item, mayWait bool) {
	b := &a.bill
	charged, awaitUntil := g.underNotice(a, a.At, func() {
		g.chargeItems(a, items, mayWait)
		for _, i := range b.Uncounted {
			g.oweLocked(hop.Item{Item: items[i], Slot: a.Limits[i].Slot}, a.At)
		}
	})
	if charged {
		return
	}
	if hop.AskAgain(b, subject.AskAgainIn); a.At.Mono >= awaitUntil {
		b.RetryIn = 0
	}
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
		if isRefused := e.Result == hop.Billed || e.Only; isRefused || !g.awaitOwing(a) {
			g.judgeAside(c, a)
			a.forfeit()
		} else {
			g.takeLatePayment(c, a)
		}
	}
}

// countAgain makes a count due again that was sent back, because its subjects are on the move or a shadow has been enforced.
// Once this gate knows which shadow, the call must fit that.
func (g *Gate) countAgain(a *Answer) {
	e := a.errand
	for i := range e.Items {
		if item := &e.Items[i]; g.hasEnforced([]grant.Item{item.Item}) {
			item.Shadow, e.Only = false, true
		}
	}
	a.At = g.clock.Now()
	a.state, e.to, e.Made = dueAtOwner, cmp.Or(g.counterOf(a), e.to), account.TimeOf(a.At.Wall)
}

// answerUncounted answers a call that has no room to wait for its count.
func (g *Gate) answerUncounted(a *Answer) {
	if owes, _ := g.oweShadows(a, a.At); owes {
		g.answerByBill(a)
	} else {
		a.forfeit()
	}
}

// awaitOwing is oweShadows, for a call that can wait for the log.
func (g *Gate) awaitOwing(a *Answer) (owes bool) {
	for ; ; time.Sleep(lookForNoteEvery) {
		now := g.clock.Now()
		if owes, until := g.oweShadows(a, now); owes || now.Mono >= until {
			return owes
		}
	}
}

func (g *Gate) oweShadows(a *Answer, now clock.Instant) (owes bool, awaitUntil time.Duration) {
	return g.underNotice(a, now, func() {
		for _, item := range a.errand.Items {
			g.oweLocked(item, now)
		}
	})
}
