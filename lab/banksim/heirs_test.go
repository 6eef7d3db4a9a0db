package main

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
)

// The bank wakes once every lease has ended, so its pool has the whole of the next second. The keeper has renewed those leases.
func TestABankThatWakesSellsNothingOfTheFloatsThatItsKeeperHasLeased(t *testing.T) {
	const limit = 100
	for phase := time.Duration(0); phase < time.Second; phase += 50 * time.Millisecond {
		r := story([]int{3}, window(limit, time.Second))
		r.runFor(phase)
		old := r.bankOf(0)
		for _, backup := range r.log.post(0).Backups {
			if !backup.Keeper {
				r.find(backup.ID).kill(false)
			}
		}
		for len(r.log.post(0).Backups) > 1 {
			r.runFor(time.Millisecond)
		}
		others := r.where(func(p *process) bool { return p != old })
		for _, p := range others {
			old.separate(p, time.Minute, true)
		}
		old.unfedUntil = r.now + time.Minute
		old.pause(1700*time.Millisecond, true)
		r.runFor(1750 * time.Millisecond)
		second, paid := r.wall()/1000, 0
		for _, p := range r.where((*process).takesCalls) {
			for r.call(p, 0, 1) == bank.Paid && r.wall()/1000 == second {
				paid++
			}
		}
		if paid > limit {
			t.Errorf("at phase %v, %d of %d were paid", phase, paid, limit)
		}
	}
}

func TestABanksDeathFailsFewCalls(t *testing.T) {
	t.Parallel()
	failed := func(fault func(*run)) (calls float64) {
		res, err := crowd{scenario: "real", gates: 10, every: 97, seed: 1, lasts: 14 * time.Second, warmUp: 10 * time.Second, fault: fault}.play()
		if err != nil {
			t.Fatal(err)
		}
		for _, n := range res.failed {
			calls += n
		}
		return calls
	}
	if more := failed(func(r *run) { r.bankOf(0).kill(false) }) - failed(nil); more > 20_000 {
		t.Errorf("%.0f more calls failed than with no fault", more)
	}
}

// Each sale is within the slack or has waited, so the heir may go on from its copy.
func TestAnHeirTakesFromASmallBucketWhatMayHaveBeenSold(t *testing.T) {
	const burst = 40
	for before := 1; before < burst; before++ {
		r := story([]int{1}, bucket(1, time.Second, burst))
		heir := r.world.start(0, gate)
		r.runFor(5 * time.Second)
		began, old := r.now, r.bankOf(0)
		r.call(heir, 0, 1)
		r.runFor(200 * time.Millisecond)
		paid := 1
		for range before {
			if r.call(old, 0, 1) == bank.Paid {
				paid++
			}
		}
		old.kill(false)
		r.runFor(500 * time.Millisecond)
		after := r.burst(heir, 0, burst)
		if most := burst + int((r.now-began)/time.Second); paid+after > most {
			t.Errorf("overspent: %d calls were paid and then %d, of %d", paid, after, most)
		}
	}
}

// An heir has the calls of two gates, and may stall as it takes over. Its keeper would make a worse bank.
func TestAnHeirThatIsSlowToBeginIsNotDeposed(t *testing.T) {
	r := story([]int{2}, bucket(100, time.Second, 300))
	heir, tenure := r.otherGate(0), r.log.post(0).Tenure
	r.bankOf(0).pause(10*time.Second, true)
	for r.log.post(0).Tenure == tenure {
		r.runFor(time.Millisecond)
	}
	heir.pause(2400*time.Millisecond, true)
	r.runFor(5 * time.Second)
	if post := r.log.post(0); post.Tenure != tenure+1 {
		t.Errorf("the post is %+v", post)
	}
}

// The gate that is left has the calls of two. A keeper in its place would serve nobody else, and begin with 2 s of empty pools.
func TestAKeeperWaitsLongerForABankThatServesOnlyItself(t *testing.T) {
	for _, c := range []struct {
		hasFront  bool
		stall     time.Duration
		isDeposed bool
	}{{false, 1500 * time.Millisecond, false}, {false, 4 * time.Second, true}, {true, time.Second, true}} {
		r := story([]int{2}, window(100, time.Second))
		if r.otherGate(0).kill(true); c.hasFront {
			r.world.start(0, front)
		}
		r.runFor(3 * time.Second)
		tenure := r.log.post(0).Tenure
		r.bankOf(0).pause(c.stall, true)
		r.runFor(c.stall + time.Second)
		if got := r.log.post(0).Tenure != tenure; got != c.isDeposed {
			t.Errorf("%+v: the bank was deposed: %v", c, got)
		}
	}
}
