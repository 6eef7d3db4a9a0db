package main

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// hold has a gate decide a call of account 1 that is held for a minute. It tries again for a second if it is told that more may come.
func (r *run) hold(p *process, item bank.Item) *bank.Charge {
	item.Hold = 60
	for end := r.now + time.Second; ; r.runFor(50 * time.Millisecond) {
		c := r.begin(p, item)
		for c.Outcome == bank.Hops {
			r.runFor(time.Millisecond)
		}
		if c.Outcome != bank.Empty || r.now > end {
			return c
		}
	}
}

// settleAt settles a call, whose ticket is named by its time, and waits for the bank's answer.
func (r *run) settleAt(p *process, c *bank.Charge, cost int64) bank.Outcomes {
	done := false
	s := &bank.Settling{Late: func() {}, Answered: func() { done = true }}
	c.Holds[0].Cost = cost
	s.Add(&bank.Settlement{ID: bank.TicketID{Run: uint64(c.At)}, Payee: c.Payee, At: c.At, Holds: c.Holds})
	for p.do(func() { p.node.Settle(s, p.instant()) }); !done; {
		r.runFor(time.Millisecond)
	}
	return s.Outcomes
}

func storyOf(gates []int, spec book.Spec) *run {
	r := story(gates)
	r.log.submit(func() { r.log.ledger.Create(1, spec) })
	r.runFor(time.Second)
	return r
}

var settlingSpecs = []book.Spec{
	{Period: 3600, Limit: 100}, {Period: 3600, Limit: 1, Burst: 100}, {Period: 3600, Limit: 100, PerSubject: true}, {Period: 3600, Limit: 1, Burst: 100, PerSubject: true},
}

func TestFreeCallsNeverUseUpALimit(t *testing.T) {
	for _, spec := range append(settlingSpecs, book.Spec{Period: book.Open, Limit: 1, PerSubject: true}) {
		r := storyOf([]int{3, 2}, spec)
		for i := range 300 {
			c := r.hold(r.seated[0][i%3], bank.Item{Cost: min(10, max(spec.Limit, spec.Burst)), Limit: spec.Limit, PerSubject: spec.PerSubject})
			if c.Outcome != bank.Paid {
				t.Fatalf("%+v: call %d got the outcome %d", spec, i+1, c.Outcome)
			}
			r.settleAt(r.seated[0][i%2], c, 0)
		}
	}
}

func TestAnExcessRefusesCallsAtOnceInItsRegionAndSoonInOthers(t *testing.T) {
	for _, spec := range settlingSpecs {
		r, item := storyOf([]int{3, 2, 2}, spec), bank.Item{Cost: 1, Limit: spec.Limit, PerSubject: spec.PerSubject}
		c := r.hold(r.seated[0][0], item)
		r.runFor(2 * time.Minute) // so it is late
		r.settleAt(r.seated[0][1], c, 400)
		refuses := func(gates ...*process) {
			for _, p := range gates {
				if got := r.hold(p, item).Outcome; got != bank.Empty && got != bank.Reached {
					t.Errorf("overspent: %+v: a call at %v got the outcome %d", spec, p, got)
				}
			}
		}
		if refuses(r.seated[0]...); !spec.PerSubject {
			r.runFor(time.Second)
			refuses(slices.Concat(r.seated[1], r.seated[2])...)
		}
	}
}

func TestALimitIsReachedOnlyOnceItsHoldsHaveEnded(t *testing.T) {
	for _, spec := range []book.Spec{settlingSpecs[0], settlingSpecs[2]} {
		r, item := storyOf([]int{2, 2}, spec), bank.Item{Cost: 50, Limit: spec.Limit, PerSubject: spec.PerSubject}
		p := r.otherGate(0)
		r.runFor(time.Minute)
		r.settleAt(p, r.hold(p, item), 50)
		late := r.hold(p, item)
		if got := r.hold(p, item).Outcome; late.Outcome != bank.Paid || got != bank.Empty {
			t.Errorf("%+v: the second call got the outcome %d, and the third %d", spec, late.Outcome, got)
		}
		r.runFor(time.Minute)
		r.settleAt(p, late, 0)
		if got := r.hold(p, item).Outcome; got != bank.Reached {
			t.Errorf("%+v: after a late refund, a call got the outcome %d", spec, got)
		}
	}
}

func TestCallersThatWaitForTheirSettlementsSeldomWaitForTheBeat(t *testing.T) {
	const callers, rounds = 64, 1000
	r := storyOf([]int{2}, settlingSpecs[0])
	p := r.otherGate(0)
	c, slow := r.hold(p, bank.Item{Cost: 1, Limit: 100}), 0
	c.Holds[0].Cost = 1
	for round := range rounds {
		began, done := r.now, false
		s := &bank.Settling{Late: func() {}, Answered: func() { done = true }}
		for i := range callers {
			s.Add(&bank.Settlement{ID: bank.TicketID{Serial: uint32(round*callers + i)}, Payee: c.Payee, At: c.At, Holds: c.Holds})
		}
		for p.do(func() { p.node.Settle(s, p.instant()) }); !done; {
			r.runFor(100 * time.Microsecond)
		}
		if r.now-began > tuning.Beat/2 {
			slow++
		}
	}
	if slow > rounds/100 {
		t.Errorf("%d of %d rounds took over half a beat", slow, rounds)
	}
}

func TestAnHeirKnowsOfEverySettlement(t *testing.T) {
	r, item := storyOf([]int{3}, settlingSpecs[0]), bank.Item{Cost: 10, Limit: 100}
	p := r.plainGate(0)
	var calls []*bank.Charge
	for range 9 {
		calls = append(calls, r.hold(p, item))
		r.runFor(time.Millisecond)
	}
	for _, c := range calls {
		r.settleAt(p, c, 1)
	}
	r.bankOf(0).kill(false)
	r.runFor(3 * time.Second)
	if got := r.settleAt(p, calls[0], 99); got != (bank.Outcomes{}) {
		t.Errorf("a repeat got %+v", got)
	}
	if item.Cost = 91; r.hold(p, item).Outcome != bank.Paid {
		t.Error("the refunds are lost")
	}
}

func TestATicketLastsAnHour(t *testing.T) {
	r := storyOf([]int{1}, book.Spec{Period: book.Month, Limit: 100})
	p, item := r.seated[0][0], bank.Item{Cost: 10, Limit: 100}
	first := r.hold(p, item)
	r.settleAt(p, first, 1)
	second := r.hold(p, item)
	r.runFor(time.Hour - time.Second)
	if again, late := r.settleAt(p, first, 50), r.settleAt(p, second, 50); again.First != 0 || late.First != 1 {
		t.Errorf("within the hour, a repeat got %+v and a first settlement %+v", again, late)
	}
	r.runFor(5 * time.Minute)
	if got := r.settleAt(p, first, 50); got != (bank.Outcomes{Old: 1}) {
		t.Errorf("after the hour, a repeat got %+v", got)
	}
}

// The second region is refused while the first holds everything, and has no call from the refunds until the holds have ended.
func TestAGlobalSubjectsHoldsAreNotTakenForSpentElsewhere(t *testing.T) {
	for _, losesItsBank := range []bool{false, true} {
		r, item := storyOf([]int{3, 2}, book.Spec{Period: book.Month, Limit: 100, PerSubject: true, Global: true}), bank.Item{Cost: 10, Limit: 100, PerSubject: true}
		var calls []*bank.Charge
		for range 10 {
			calls = append(calls, r.hold(r.otherGate(0), item))
		}
		if losesItsBank {
			r.bankOf(0).kill(false)
			r.runFor(3 * time.Second)
		}
		if got := r.hold(r.seated[1][0], item).Outcome; got != bank.Empty {
			t.Errorf("while all was held, a call got the outcome %d", got)
		}
		for _, c := range calls {
			r.settleAt(r.bankOf(0), c, 0)
		}
		r.runFor(70 * time.Second)
		if got := r.hold(r.seated[1][0], item).Outcome; got != bank.Paid {
			t.Errorf("reached early: with nothing spent, a call got the outcome %d", got)
		}
	}
}

func TestANewLineWaitsForCallsThatBeganBeforeTheirHoldWasShortened(t *testing.T) {
	withHold := func(seconds uint32) book.Spec {
		return book.SpecOf(&tollgatev1.Limit{Open: true, Limit: 1, HoldSeconds: seconds})
	}
	for _, edits := range []int{1, 5} {
		r, item := storyOf([]int{2}, withHold(0)), bank.Item{Cost: 1, Limit: 1, PerSubject: true}
		ends := r.now + time.Minute
		if got := r.hold(r.bankOf(0), item).Outcome; got != bank.Paid {
			t.Fatalf("the first call got the outcome %d", got)
		}
		for i := range edits {
			r.log.submit(func() { r.log.ledger.Edit(1, withHold(uint32(edits-i))) })
			r.runFor(6 * time.Second)
		}
		for _, p := range slices.Clone(r.processes) {
			p.kill(false)
			p.restart()
		}
		isPaidAt := func(at time.Duration) bool {
			r.runUntil(at)
			item.Hold = 1
			c := r.begin(r.bankOf(0), item)
			r.runFor(bank.HopTimeout)
			return c.Outcome == bank.Paid
		}
		if isPaidAt(ends - time.Second) {
			t.Errorf("overspent: after %d edits, two calls are open", edits)
		}
		if !isPaidAt(ends + 5*time.Second) {
			t.Errorf("after %d edits, the place is not free once the first hold has ended", edits)
		}
	}
}

// The first refund reaches the backups as a row, and the second as an adjustment. The gate reports both calls only to the heir.
func TestAnHeirDoesNotCountWhatWasRefundedBeforeItsGateReportedIt(t *testing.T) {
	const limit, cost = 1_000_000, 50
	r := storyOf([]int{3}, book.Spec{Period: 3600, Limit: limit})
	p := r.plainGate(0)
	for range 2 {
		r.settleAt(p, r.hold(p, bank.Item{Cost: cost, Limit: limit}), 0)
	}
	r.bankOf(0).kill(false)
	r.runFor(2 * time.Minute)
	s, heir := r.log.ledger.Book().Statement(1, book.Period(3600).At(r.wall())), r.bankOf(0)
	q := &nodev1.Balance{Account: 1, Created: s.Created, WindowEnd: int64(s.Window.End)}
	if heir.node.Survey(&nodev1.BankSurvey{Balances: []*nodev1.Balance{q}}, heir.instant()); q.Pool.Spent != 0 {
		t.Errorf("%d units count as spent", q.Pool.Spent)
	}
}
