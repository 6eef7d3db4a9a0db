package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// begin has a gate start to decide a call of account 1. The outcome is Hops until it has one.
func (r *run) begin(p *process, item bank.Item) *bank.Charge {
	item.Account = 1
	c := &bank.Charge{Items: []bank.Item{item}}
	p.charge(c, func(bool) {})
	return c
}

// plainGate returns a gate that is neither the bank nor a backup, so that nothing waits for it.
func (r *run) plainGate(region int) *process {
	post := r.log.post(region)
	return r.some(func(p *process) bool {
		return p.region == region && p.role == gate && p.self.ID != post.Bank.ID && !post.Lists(p.self.ID)
	})
}

// A stall of either end outlasts a hop. Its caller gets a 503, and must be able to spend those units later.
func TestAHopThatIsGivenUpIsNotCharged(t *testing.T) {
	const stall = 120 * time.Millisecond
	stalls := map[string]func(b, p *process){
		"the receipt is late": func(b, p *process) { b.separate(p, stall, false) },
		"the hop is late":     func(b, p *process) { p.separate(b, stall, false) },
		"the hop is stale":    func(b, p *process) { p.separate(b, 2*stall, false) },
		"the bank stalls":     func(b, _ *process) { b.pause(stall, true) },
	}
	for name, strike := range stalls {
		for _, l := range []limit{window(25, time.Second), window(250, time.Minute), window(100, month)} {
			t.Run(fmt.Sprint(name, " ", l), func(t *testing.T) {
				r := story([]int{3}, l)
				b, p := r.bankOf(0), r.plainGate(0)
				r.runFor(100 * time.Millisecond)
				strike(b, p)
				cost := l.units/3 + 1 // more than its part
				if got := r.call(p, 0, cost); got != bank.Unavailable {
					t.Fatalf("the call got the outcome %d", got)
				}
				r.runFor(2 * stall)
				if paid, reached := r.spend(p, 0); paid != l.units || !reached {
					t.Errorf("%d were paid, and reached is %v", paid, reached)
				}
			})
		}
	}
}

func TestAWindowIsNotReachedWhileAReceiptMayBeGivenUp(t *testing.T) {
	for _, l := range []limit{window(3, time.Second), window(3, month)} {
		r := story([]int{4}, l)
		b, p := r.bankOf(0), r.plainGate(0)
		r.runFor(100 * time.Millisecond)
		r.call(b, 0, 2)
		b.separate(p, 150*time.Millisecond, false)
		late := r.begin(p, bank.Item{Cost: 1, Limit: 3})
		r.runFor(5 * time.Millisecond)
		if got := r.call(b, 0, 1); got != bank.Empty {
			t.Errorf("%v: with its last unit on the way, a call got the outcome %d", l, got)
		}
		r.runFor(300 * time.Millisecond)
		if paid, reached := r.spend(b, 0); late.Outcome != bank.Unavailable || paid != 1 || !reached {
			t.Errorf("%v: the late call got the outcome %d, %d more were paid, and reached is %v", l, late.Outcome, paid, reached)
		}
	}
}

func TestTheCallAfterTheLastIsReachedAtAnyGate(t *testing.T) {
	r := story([]int{4}, window(3, month))
	for i, want := range []bank.Outcome{bank.Paid, bank.Paid, bank.Paid, bank.Reached} {
		if got := r.call(r.seated[0][i], 0, 1); got != want {
			t.Errorf("call %d got the outcome %d", i+1, got)
		}
	}
}

func TestBucketsAndSubjectsGetBackWhatWasGivenUp(t *testing.T) {
	for _, spec := range []book.Spec{
		{Period: 3600, Limit: 1, Burst: 3}, {Period: 3600, Limit: 1, Burst: 3, PerSubject: true}, {Period: 3600, Limit: 3, PerSubject: true},
	} {
		r := story([]int{4})
		r.log.submit(func() { r.log.ledger.Create(1, spec) })
		r.runFor(time.Second)
		b, p := r.bankOf(0), r.plainGate(0)
		b.separate(p, 150*time.Millisecond, false)
		for i, want := range []bank.Outcome{bank.Unavailable, bank.Paid, bank.Reached} {
			c := r.begin(p, bank.Item{Cost: 2, Limit: spec.Limit, PerSubject: spec.PerSubject})
			if r.runFor(time.Second); c.Outcome != want {
				t.Errorf("%+v: call %d got the outcome %d", spec, i+1, c.Outcome)
			}
		}
	}
}

// Every call of a subject hops, so some are on their way as the bank hands over, or as a link is reset.
func TestNoHopFailsOrIsChargedTwiceAsItsSessionEnds(t *testing.T) {
	const calls = 20_000
	for name, strike := range map[string]func(b, p *process){
		"a clean stop": func(b, _ *process) { b.stop(10*time.Second, func(bool) {}) },
		"a reset":      func(b, p *process) { p.reset(b) },
	} {
		r := story([]int{4})
		r.log.submit(func() { r.log.ledger.Create(1, book.Spec{Period: 3600, Limit: calls, PerSubject: true}) })
		r.runFor(time.Second)
		b, p := r.bankOf(0), r.plainGate(0)
		r.weather.linkDelay = 2 * time.Millisecond
		r.after(time.Second, func() { strike(b, p) })
		var all []*bank.Charge
		for range calls + 1 {
			all = append(all, r.begin(p, bank.Item{Cost: 1, Limit: calls, PerSubject: true}))
			r.runFor(250 * time.Microsecond)
		}
		r.runFor(time.Second)
		var outcomes [bank.Unavailable + 1]int
		for _, c := range all {
			outcomes[c.Outcome]++
		}
		if outcomes != [len(outcomes)]int{bank.Paid: calls, bank.Reached: 1} {
			t.Errorf("%s: the outcomes are %v", name, outcomes)
		}
	}
}

// The bank hears that a hop was given up only after the bucket has filled, and been spent again.
func TestALateRefundFindsNoRoom(t *testing.T) {
	r := story([]int{4}, bucket(90, time.Minute, 3))
	b, p := r.bankOf(0), r.plainGate(0)
	b.separate(p, 2*time.Second, false)
	r.begin(p, bank.Item{Cost: 2})
	r.runFor(time.Millisecond)
	p.separate(b, 2*time.Second, false)
	r.runFor(1900 * time.Millisecond)
	if got := r.call(b, 0, 2); got != bank.Paid {
		t.Fatalf("a full bucket gave the outcome %d", got)
	}
	if r.runFor(150 * time.Millisecond); r.call(b, 0, 2) == bank.Paid {
		t.Error("overspent: 4 were paid at once of a burst of 3")
	}
}
