package main

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A tab is a limit of each subject whose gates have its allowance, and what subject 1 has paid of it.
type tab struct {
	*run
	spec         book.Spec
	paid, hopped int64
}

func newTab(spec book.Spec) *tab {
	t := &tab{run: newRun(2, []int{4}, nil), spec: spec}
	t.spec.PerSubject = true
	t.log.submit(func() { t.log.ledger.Create(1, t.spec) })
	t.runFor(time.Second)
	t.begin(t.bankOf(0), bank.Item{Cost: 1, Limit: spec.Limit, PerSubject: true, Subject: 2})
	t.runFor(100 * time.Millisecond)
	return t
}

func (t *tab) send(p *process, calls int, cost int64) (last *bank.Charge) {
	for range calls {
		c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: cost, Limit: t.spec.Limit, PerSubject: true, Subject: 1}}}
		p.charge(c, func(hopped bool) {
			if c.Outcome == bank.Paid {
				t.paid += cost
			}
			if hopped {
				t.hopped++
			}
		})
		last = c
	}
	return last
}

// drain spends all that the subject can, in ever smaller calls.
func (t *tab) drain(p *process) {
	for cost := int64(4096); cost > 0 && t.paid <= 2*max(t.spec.Limit, t.spec.Burst); {
		c := t.send(p, 1, cost)
		for c.Outcome == bank.Hops {
			t.runFor(time.Millisecond)
		}
		if c.Outcome != bank.Paid {
			cost /= 2
		}
	}
}

func TestAllowances(test *testing.T) {
	const limit, slack, part = 6400, 99, 24
	for name, spec := range map[string]book.Spec{"a window": {Period: 3600, Limit: limit}, "a bucket": {Period: 86400, Limit: 1, Burst: limit}} {
		run := func(story string, least int64, play func(*tab)) {
			test.Run(name+"/"+story, func(test *testing.T) {
				t := newTab(spec)
				if play(t); t.paid > limit {
					test.Errorf("overspent: %d of %d were paid", t.paid, limit)
				} else if t.paid < least || len(t.failures) > 0 {
					test.Errorf("%d of %d were paid, and the failures are %q", t.paid, limit, t.failures)
				}
			})
		}
		run("calls hop only from half of the limit", limit, func(t *tab) {
			for i := 0; t.paid < limit/2; i++ {
				t.send(t.seated[0][i%4], 1, 1)
				t.runFor(time.Millisecond)
			}
			if t.hopped > 0 {
				t.failf("%d calls hopped", t.hopped)
			}
			for i := range limit {
				t.send(t.seated[0][i%4], 1, 1)
				t.runFor(time.Millisecond)
			}
		})
		run("the whole limit passes at once", limit, func(t *tab) {
			for _, p := range t.seated[0] {
				t.send(p, part, 1)
			}
			t.drain(t.plainGate(0))
			for _, p := range t.seated[0] {
				t.send(p, part, 1)
			}
		})
		run("a gate is cut off, and goes on paying", limit-2*slack, func(t *tab) {
			cut := t.plainGate(0)
			cut.separate(t.bankOf(0), time.Minute, true)
			t.send(cut, limit, 1)
			t.drain(t.bankOf(0))
			t.runFor(3 * time.Second)
			t.drain(t.bankOf(0))
		})
		run("the bank crashes", limit-2*slack, func(t *tab) {
			old := t.bankOf(0)
			for _, p := range t.seated[0] {
				t.send(p, part, 1)
			}
			t.send(old, 1, slack)
			old.kill(false)
			t.runFor(3 * time.Second)
			t.drain(t.bankOf(0))
		})
		run("every gate stops cleanly, one by one", limit, func(t *tab) {
			for _, p := range slices.Clone(t.seated[0]) {
				t.begin(p, bank.Item{Cost: 1, Limit: spec.Limit, PerSubject: true, Subject: 2})
				t.runFor(100 * time.Millisecond)
				t.send(p, part, 1)
				p.stop(20*time.Second, func(bool) { p.restart() })
				t.runFor(8 * time.Second)
			}
			t.drain(t.bankOf(0))
		})
	}
}

func TestAFloodOfASpentSubjectSeldomHops(test *testing.T) {
	t := newTab(book.Spec{Period: 3600, Limit: 10})
	p := t.plainGate(0)
	var last *bank.Charge
	for range 1000 {
		last = t.send(p, 1, 1)
		t.runFor(time.Millisecond)
	}
	if t.paid != 10 || t.hopped > 50 || last.Outcome != bank.Reached || last.RetryIn < 59*time.Minute {
		test.Errorf("%d calls were paid and %d hopped, and the last got %+v", t.paid, t.hopped, last)
	}
}
