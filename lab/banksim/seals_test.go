package main

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// slowly commits a change, and then nothing for some time, so that its seal is late.
func (r *run) slowly(lateBy time.Duration, change func()) {
	r.log.submit(func() {
		change()
		r.log.leaderlessUntil = r.now + book.Lead + lateBy
	})
}

func (l limit) spec() book.Spec {
	if l.period == month {
		return book.Spec{Period: book.Month, Limit: l.units}
	}
	return book.Spec{Period: book.Period(l.period / time.Second), Limit: l.units, Burst: l.burst}
}

// A tenant sends a third of its limit, nearly all in one region, and the seal comes six seconds late, over the edge of a minute.
func TestALateSealRefusesNoCallThatBothTermsAllow(t *testing.T) {
	scaled := func(by float64) func(*run, limit) {
		return func(r *run, l limit) {
			l.units, l.burst = int64(by*float64(l.units)), int64(by*float64(l.burst))
			r.log.ledger.Edit(1, l.spec())
		}
	}
	changes := map[string]func(*run, limit){
		"raise":    scaled(2),
		"lowering": scaled(0.8),
		"deal":     func(r *run, _ limit) { r.log.ledger.SetWeight(regionName(2), 2) },
	}
	for name, change := range changes {
		for _, l := range []limit{window(300, time.Second), window(18_000, time.Minute), window(1_000_000, month), bucket(300, time.Second, 900)} {
			if name == "lowering" && l.period == time.Minute {
				continue // all of it is dealt, so it waits for deposits, which need the log
			}
			t.Run(fmt.Sprint(name, " ", l), func(t *testing.T) {
				t.Parallel()
				r := newRun(1, []int{2, 2, 2}, []tenant{{limits: []limit{l}, rate: 100, atHome: 1, seed: 1}})
				r.at(r.start+55*time.Second+500*time.Millisecond, func() { r.slowly(6*time.Second, func() { change(r, l) }) })
				var outcomes [bank.Unavailable + 1]int
				r.onAnswer = func(a arrival, c *bank.Charge, _ bool) {
					if a.at > 55*time.Second && a.at < 63*time.Second {
						outcomes[c.Outcome]++
					}
				}
				r.play(r.draw(70 * time.Second))
				if outcomes != [len(outcomes)]int{bank.Paid: outcomes[bank.Paid]} {
					t.Errorf("the outcomes are %v", outcomes)
				}
			})
		}
	}
}

// The bank takes a float away while a seal is late, and every call hops until the gates have another.
func TestABusyBucketHasItsFloatBackSoonAfterAnEdit(t *testing.T) {
	l := bucket(4000, time.Second, 12_000)
	r := newRun(1, []int{2, 2, 2}, []tenant{{limits: []limit{l}, rate: 2000, atHome: 1, seed: 1}})
	const editedAt, lateBy = 10 * time.Second, 500 * time.Millisecond
	r.at(r.start+editedAt, func() {
		l.units++
		r.slowly(lateBy, func() { r.log.ledger.Edit(1, l.spec()) })
	})
	var first, last time.Duration
	r.onAnswer = func(a arrival, _ *bank.Charge, hopped bool) {
		if hopped && a.at > editedAt {
			first, last = cmp.Or(first, a.at), a.at
		}
	}
	r.play(r.draw(editedAt + 7*time.Second))
	if first == 0 || last-first > lateBy+500*time.Millisecond {
		t.Errorf("calls hopped from %v to %v after the edit", first-editedAt, last-editedAt)
	}
}

func TestAWindowThatOpensBeforeASealLosesNothing(t *testing.T) {
	r := story([]int{2, 2}, window(1200, time.Minute))
	r.runUntil(r.start + 55*time.Second)
	r.slowly(6*time.Second, func() { r.log.ledger.Edit(1, window(2400, time.Minute).spec()) })
	r.runUntil(r.start + 61*time.Second)
	r.tenants[0].limits[0].units = 2400
	for _, p := range r.where((*process).takesCalls) {
		if got := r.call(p, 0, 1); got != bank.Paid {
			t.Errorf("%v gave the outcome %d", p, got)
		}
	}
	r.runFor(5 * time.Second)
	if paid, reached := r.spend(r.otherGate(0), 0); paid != 2396 || !reached {
		t.Errorf("%d of 2,396 were paid, and reached is %v", paid, reached)
	}
}

func TestSubjectsHaveTheLowerTermsUntilASeal(t *testing.T) {
	for _, spec := range []book.Spec{{Period: 3600, Limit: 1, Burst: 10, PerSubject: true}, {Period: 3600, Limit: 10, PerSubject: true}} {
		r := story([]int{2})
		r.log.submit(func() { r.log.ledger.Create(1, spec) })
		r.runFor(time.Second)
		spec.Limit, spec.Burst = (spec.Limit+1)/2, spec.Burst/2
		r.slowly(6*time.Second, func() { r.log.ledger.Edit(1, spec) })
		r.runFor(3 * time.Second)
		for i, want := range []bank.Outcome{bank.Paid, bank.Reached} {
			c := r.begin(r.otherGate(0), bank.Item{Cost: 5, Limit: spec.Limit, PerSubject: true})
			if r.runFor(100 * time.Millisecond); c.Outcome != want {
				t.Errorf("%+v: call %d got the outcome %d", spec, i+1, c.Outcome)
			}
		}
	}
}

// Proxies send a call that gets a 503 to another region, and pass a 429 on to the caller.
func TestARegionThatIsNotDealtAgainYetIsUnavailable(t *testing.T) {
	for _, l := range []limit{window(100, time.Second), bucket(100, time.Second, 300)} {
		r := story([]int{2, 2, 2}, l)
		r.cutUntil[1] = r.now + 8*time.Second
		r.runUntil(r.cutUntil[1])
		last := bank.Unavailable
		for range 100 {
			if last = r.call(r.otherGate(1), 0, 1); last == bank.Empty && !r.isDealt(1) {
				t.Fatalf("%v: a call is told to try again here, %v after the cut", l, r.now-r.cutUntil[1])
			}
			r.runFor(50 * time.Millisecond)
		}
		if last != bank.Paid {
			t.Errorf("%v: five seconds after the cut, the outcome is %d", l, last)
		}
	}
}

func (r *run) isDealt(region int) bool {
	b := r.log.ledger.Book()
	index, _ := b.Region(regionName(region))
	return b.DealAt(r.wall()).Lines[index] != 0
}

// Keepers that have lost power may have given horizons 30 s ahead, and the next seal is after those. A tenant floods every region.
func TestALoweringHoldsThoughItsSealIsFarAhead(t *testing.T) {
	for _, l := range []limit{window(200, time.Second), window(400, 2*time.Second), window(1000, 5*time.Second), bucket(200, time.Second, 400)} {
		for _, onPlan := range []bool{false, true} {
			t.Run(fmt.Sprint(l, " on a plan: ", onPlan), func(t *testing.T) {
				t.Parallel()
				r, lower := newRun(1, []int{2, 2, 2, 2, 2}, []tenant{{limits: []limit{l}, rate: 400, atHome: 0.5, seed: 1}}), l
				lower.units, lower.burst = l.units/4, l.burst/4
				put := func(l limit) { r.log.ledger.Edit(1, l.spec()) }
				if onPlan {
					put = func(l limit) { r.log.ledger.PutSlot(1, l.spec()) }
					r.log.submit(func() {
						follows := l.spec()
						follows.Slot = 1
						put(l)
						r.log.ledger.Edit(1, follows)
					})
				}
				r.at(r.start+7500*time.Millisecond, func() {
					r.log.horizon = r.wall().Add(30 * time.Second)
					r.log.submit(func() { put(lower) })
				})
				var paid int64
				r.onAnswer = func(_ arrival, c *bank.Charge, _ bool) {
					if at := c.At.Sub(r.wallAt(r.start)); c.Outcome == bank.Paid && at >= 10*time.Second && at < 30*time.Second {
						paid++
					}
				}
				r.play(r.draw(31 * time.Second))
				if allowed := lower.units * int64(20*time.Second/l.period); paid > allowed+lower.burst {
					t.Errorf("overspent: %d were paid in 20 s of %v", paid, lower)
				} else if paid < allowed*8/10 {
					t.Errorf("only %d were paid in 20 s of %v", paid, lower)
				}
			})
		}
	}
}
