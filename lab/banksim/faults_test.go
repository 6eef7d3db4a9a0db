package main

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// These hold what a fault costs to docs/limits.md.

// killRegion ends every node of a region at once.
func (r *run) killRegion(region int) {
	for _, p := range r.where(func(p *process) bool { return p.region == region }) {
		p.kill(true)
	}
}

// spendAll is spend for as long as it takes.
func (r *run) spendAll(p *process, tenant int) (paid int64) {
	for range 20 {
		more, reached := r.spend(p, tenant)
		if paid += more; reached || more == 0 {
			break
		}
	}
	return paid
}

func TestADeadHomeTakesLittleOfALongWindow(t *testing.T) {
	const calls = 300
	for units, most := range map[int64]int64{100_000: 3000, 10_000: 1010} {
		for _, declared := range []bool{true, false} {
			r := newRun(1, slices.Repeat([]int{2}, regions), []tenant{{limits: []limit{window(units, month)}, declared: declared}})
			for i := range calls {
				r.call(r.seated[0][i%2], 0, 1)
				r.runFor(100 * time.Millisecond)
			}
			r.killRegion(0)
			r.runFor(5 * time.Second)
			if lost := units - calls - r.spendAll(r.bankOf(1), 0); lost < 0 || lost > most {
				t.Errorf("%d of %d were lost, with declared %v", lost, units, declared)
			}
		}
	}
}

// A killed gate forfeits at most ten seconds of the tenant's calls there, and the usual float.
func TestAKilledGateTakesLittleOfASmallLongWindow(t *testing.T) {
	for _, gap := range []time.Duration{2 * time.Second, 500 * time.Millisecond} {
		for calls := range int64(12) {
			r := story([]int{3}, window(100, month))
			p := r.plainGate(0)
			for range calls {
				r.call(p, 0, 1)
				r.runFor(gap)
			}
			p.kill(false)
			p.restart()
			r.runFor(5 * time.Second)
			if lost, lately := 100-calls-r.spendAll(r.bankOf(0), 0), min(calls, int64(10*time.Second/gap)); lost > lately {
				t.Errorf("after %d calls %v apart, %d units were lost", calls, gap, lost)
			}
		}
	}
}

func TestAStalledHostSetsOffNoTrainOfTakeovers(t *testing.T) {
	for stall := 200 * time.Millisecond; stall < 3*time.Second; stall += 200 * time.Millisecond {
		for name, most := range map[string]uint32{"every node": 0, "the bank": 1, "the bank and its backup": 2} {
			r := story([]int{4}, window(1000, time.Second))
			before := r.log.post(0)
			host := r.where(func(p *process) bool {
				return name == "every node" || p.self.ID == before.Bank.ID || name != "the bank" && p.role == gate && before.Lists(p.self.ID)
			})
			for _, p := range host {
				p.pause(stall, true)
			}
			r.runFor(stall + 10*time.Second)
			if after := r.log.post(0); after.Tenure-before.Tenure > most || after.Line != before.Line || after.Bank.Keeper {
				t.Errorf("%s stalled for %v, and the post %+v became %+v", name, stall, before, after)
			}
		}
	}
}

func TestAGateWaitsForTheFileOfABankThatStartsLater(t *testing.T) {
	r := story([]int{2}, window(100, month))
	gates, k, line := r.running(0, gate), r.running(0, keeper)[0], r.log.post(0).Line
	for _, p := range append(gates, k) {
		p.stop(10*time.Second, func(bool) {})
		r.runFor(5 * time.Second)
	}
	g := gates[0].restart()
	r.runFor(10 * time.Second)
	k.restart()
	r.runFor(10 * time.Second)
	if paid, _ := r.spend(g, 0); paid != 100 || r.log.post(0).Line != line {
		t.Errorf("%d of 100 were paid, and the post is %+v", paid, r.log.post(0))
	}
}

// One clock goes from as far behind as it may be to as far ahead, in the middle of a burst.
func TestABucketAllowsForTheClockToleranceThatIsSet(t *testing.T) {
	const wide = 200 * time.Millisecond
	r := story([]int{0})
	r.tolerance = wide
	p := r.world.start(0, gate)
	p.skew = -wide
	r.runFor(5 * time.Second)
	r.log.submit(func() { r.log.ledger.Create(1, book.Spec{Period: 1, Limit: 100, Burst: 300}) })
	r.runFor(5 * time.Second)
	paid := 0
	for _, p.skew = range []time.Duration{-wide, wide} {
		for range 400 {
			if r.begin(p, bank.Item{Cost: 1}).Outcome == bank.Paid {
				paid++
			}
		}
		r.runFor(time.Millisecond)
	}
	if paid > 300 || paid < 280 {
		t.Errorf("%d were paid at once of a burst of 300", paid)
	}
}

// An ID goes to another limit once its account has retired.
func TestANewAccountHasNothingOfTheLastWithItsID(t *testing.T) {
	for _, next := range []limit{window(40, time.Minute), window(40, month)} {
		r := story([]int{2, 2}, window(1000, time.Minute))
		r.call(r.otherGate(0), 0, 1)
		r.call(r.otherGate(1), 0, 600)
		var retires book.Time
		r.log.submit(func() { retires = r.log.ledger.Delete(1) })
		r.runFor(time.Second)
		r.runUntil(retires.Sub(r.origin) + time.Second)
		r.log.submit(func() { r.log.ledger.Create(1, next.spec()) })
		r.runFor(time.Second)
		r.tenants[0].limits[0] = next
		if paid, reached := r.spend(r.otherGate(0), 0); paid != 40 || !reached {
			t.Errorf("%v: %d were paid, and reached is %v", next, paid, reached)
		}
	}
}

func TestWhatAShadowHasCountedStaysSpent(t *testing.T) {
	r := story([]int{2, 2}, window(100, month))
	for i := range 60 {
		c := r.begin(r.seated[i%2][i/2%2], bank.Item{Cost: 1, Limit: 100, Shadow: true})
		if r.runFor(100 * time.Millisecond); c.Outcome != bank.Paid || c.Items[0].Refused {
			t.Fatalf("call %d is %+v", i+1, c)
		}
	}
	if paid, reached := r.spend(r.otherGate(0), 0); paid != 40 || !reached {
		t.Errorf("once it was enforced, %d were paid, and reached is %v", paid, reached)
	}
}
