package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/custody"
)

// A region that has spent much of a window falls silent, before a lowering or just as it comes. The others may never have opened the window.
func TestALoweringHoldsWhileItsDebtorsAreSilent(t *testing.T) {
	eachCluster(t, 2**forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		before := []int{100, 1000, 4000}[r.IntN(3)]
		edit(before)
		debtor := c.gates[r.IntN(len(c.gates))]
		spent := debtor.call(perHalfHour, r.IntN(before/2))
		if r.IntN(2) == 0 {
			spent += c.spendUnevenly(r, r.IntN(before/3))
		}
		all := c.gates
		c.gates = slices.DeleteFunc(slices.Clone(all), func(g *gate) bool { return regionOf(g.name) == regionOf(debtor.name) })
		silent := slices.DeleteFunc(slices.Clone(all), func(g *gate) bool { return slices.Contains(c.gates, g) })
		limit, noticed := r.IntN(2*spent+1)%before, r.IntN(2) == 0
		if noticed {
			c.run(3 * time.Second)
			edit(limit)
		} else { // the log goes on listing the region for 2 s
			for _, g := range silent {
				g.loading, g.paused = true, true
			}
			live := c.gates
			c.gates, c.loses = all, func(p custody.Parcel) bool { return regionOf(p.To.Name) == regionOf(debtor.name) }
			edit(limit)
			c.run(2 * time.Second)
			c.gates, c.loses = live, nil
		}
		c.run(3 * time.Second)
		if r.IntN(3) == 0 {
			c.gates[r.IntN(len(c.gates))].restart()
			c.run(3 * time.Second)
		}
		during := c.spendEverywhere(time.Duration(1+r.IntN(30)) * time.Second)
		c.gates = append(c.gates, silent...)
		snapshots := r.IntN(2) == 0
		if snapshots {
			c.command(presence(c.gates...))
		}
		for _, g := range silent {
			if g.loading, g.paused = false, false; snapshots {
				g.takeSnapshot()
			}
			g.catchUp()
		}
		if after := c.spendEverywhere(20 * time.Second); spent+during+after != max(limit, spent) {
			return fmt.Sprintf("%d was lowered to %d after %d calls, and allowed %d in the silence and %d after it", before, limit, spent, during, after)
		}
		return ""
	})
}

// The silent gate can owe no more than its part of the lowering, and that is withheld once.
func TestASilentGateHoldsBackOnlyWhatItCanOwe(t *testing.T) {
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate-0", "west/gate-1", "north/gate-0", "north/gate-1")
	c.put(perHalfHour, limit{units: 600})
	c.settle()
	c.gates[5].kill()
	c.run(3 * time.Second)
	c.put(perHalfHour, limit{units: 480})
	c.run(loweringHoldsAfter)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 380 {
		t.Errorf("the silent gate can have spent 100 of 480, and the others allowed %d calls", allowed)
	}
}

// It has had time to collect, so it can have no debt that the others could pay.
func TestAGateThatFallsSilentLongAfterALoweringHoldsBackOnlyItsUnits(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 40})
	c.run(20 * time.Second)
	west.kill()
	if allowed, _ := east.spend(perHalfHour, 10*time.Second); allowed != 20 {
		t.Errorf("east has 20 units of 40, and allowed %d calls", allowed)
	}
}

func TestAShadowThatIsEnforcedHoldsCallsBackOnlyForAMoment(t *testing.T) {
	for units, wait := range map[int64]time.Duration{200: 300 * time.Millisecond, 20_000: 300 * time.Millisecond} { // the second has a reserve
		c, _, west := twoRegions(t, perHalfHour)
		c.put(perHalfHour, limit{units: units, shadow: true})
		c.run(6 * time.Second)
		c.put(perHalfHour, limit{units: units})
		west.catchUp()
		if c.run(wait); west.call(perHalfHour, 100) != 100 {
			t.Errorf("calls were refused %v after a shadow of %d was enforced", wait, units)
		}
	}
}

// A shadow's gate can be in debt by any amount, so there is no most that it can owe.
func TestAShadowThatIsEnforcedWhileItsDebtorIsSilentHolds(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 200, shadow: true})
	c.run(6 * time.Second)
	counted := east.call(perHalfHour, 150)
	east.kill()
	c.put(perHalfHour, limit{units: 200})
	c.run(loweringHoldsAfter)
	if allowed, _ := west.spend(perHalfHour, 10*time.Second); counted+allowed > 200 {
		t.Errorf("the window ended at %d of 200", counted+allowed)
	}
}

// No gate dies, so every call is held to the highest limit of the last 5 s, and the window must end at its last limit.
func TestNoCallPassesALoweredLimitThroughCutsPausesAndStops(t *testing.T) {
	t.Parallel()
	seeds := []uint64{3662, 90103, 90318} // in these, units miss the debtors in each of the three ways
	for i := range *forecasts {
		seeds = append(seeds, *firstForecast+i)
	}
	for _, seed := range seeds {
		s := usedWeather(t, seed, func(s *judgedWeather) { s.change([]int64{400, 1000, 4000}[s.IntN(3)]) })
		s.noDeaths = true
		fault := func() {
			g := s.gates[s.IntN(len(s.gates))]
			if !g.paused && !g.Leaving && s.replaced[len(s.replaced)-1].at+loweringHoldsAfter < s.now.Sub(midnight) {
				s.callAt(g, s.IntN(100))
			}
			cut := func() { s.cutUntil[regionOf(g.name)] = s.after(20 * time.Second) }
			pause := func() {
				if !g.leaving {
					s.lives[g].pausedUntil = s.after(20 * time.Second)
				}
			}
			[]func(){cut, cut, pause, pause, s.stopOne, s.cutAndForget}[s.IntN(6)]()
			s.idle(time.Duration(s.IntN([]int{300, 4000}[s.IntN(2)])) * time.Millisecond)
		}
		for range 1 + s.IntN(2) {
			for range s.IntN(3) {
				fault()
			}
			s.change(s.Int64N(int64(s.spent) * 3 / 2))
			for range s.IntN(2) {
				fault()
			}
			s.idle(loweringHoldsAfter)
			s.floodAlone(time.Duration(s.IntN(6000)) * time.Millisecond)
		}
		s.floodAlone(35 * time.Second)
		if s.note("the end"); s.wrong != "" || int64(s.spent) < s.limits[perHalfHour].units {
			t.Errorf("seed %d: the window ended at %d of %d. %s%s", seed, s.spent, s.limits[perHalfHour].units, s.wrong, s.story)
		}
	}
}

// idle lets time pass with no calls.
func (s *judgedWeather) idle(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.step() {
		for _, l := range s.lives {
			l.busy = false
		}
	}
}

func TestALoweringOfAWindowOfTenSecondsHoldsThoughItsDebtorHasGone(t *testing.T) {
	for _, dead := range []bool{false, true} {
		c, east, west := twoRegions(t, perTenSeconds)
		c.run(periods[perTenSeconds].At(c.now).End.Sub(c.now) + 10*time.Second + 200*time.Millisecond)
		spent := west.call(perTenSeconds, 50)
		if west.kill(); dead {
			c.start(west.name)
		}
		c.put(perTenSeconds, limit{units: 70})
		c.run(loweringHoldsAfter)
		if allowed, _ := east.spend(perTenSeconds, 3*time.Second); spent+allowed != 70 {
			t.Errorf("100 was lowered to 70 after %d calls, and the window ended at %d", spent, spent+allowed)
		}
	}
}

// A gate may also die long after a lowering, with a debt that nobody could pay, and before a raise that undoes a part of it.
func TestNoCallPassesALoweredLimitThoughGatesCrash(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		s := usedWeather(t, seed, func(s *judgedWeather) { s.change([]int64{400, 1000, 4000}[s.IntN(3)]) })
		busy, most := s.gates[s.IntN(len(s.gates))], s.IntN(int(s.limits[perHalfHour].units)*3/4)
		for end := s.now.Add(5 * time.Second); s.spent < most && s.now < end; s.step() {
			s.callAt(busy, 50)
		}
		for range 2 + s.IntN(2) {
			if s.IntN(2) == 0 {
				s.crash()
				s.idle(time.Duration(s.IntN(4000)) * time.Millisecond)
			}
			s.change(s.Int64N(int64(s.spent) * 3 / 2))
			if s.IntN(4) == 0 {
				s.idle(time.Duration(s.IntN(1000)) * time.Millisecond)
				s.crash()
			}
			s.idle(loweringHoldsAfter)
			s.floodAlone(3 * time.Second)
			s.idle(time.Duration(s.IntN(2)) * 15 * time.Second)
		}
		if s.floodAlone(6 * time.Second); s.wrong != "" {
			t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
		}
	}
}

// The lowering leaves a debt that nobody can pay, and its gate dies long afterwards. Most of the raise is in the reserve.
func TestAPartialRaiseCountsTheDebtOfAGateThatHasSinceDied(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 100_000})
	c.run(time.Second)
	spent := west.call(perHalfHour, 2500)
	c.put(perHalfHour, limit{units: 100})
	c.run(30 * time.Second)
	west.kill()
	c.start(west.name)
	c.run(5 * time.Second)
	c.put(perHalfHour, limit{units: 3000})
	c.run(loweringHoldsAfter)
	if allowed, _ := east.spend(perHalfHour, 20*time.Second); spent+allowed > 3000 || allowed == 0 {
		t.Errorf("%d calls were allowed after %d, of 3000", allowed, spent)
	}
}

// The same debtor goes just before the raise or just after it, so that the log cannot tell it from a gate that is stopping.
func TestAPartialRaiseCountsTheDebtOfAGateThatGoesAsItComes(t *testing.T) {
	for _, before := range []time.Duration{-2 * time.Second, 0, time.Second, 4 * time.Second} {
		for debtor := range 3 { // one of them gathers
			c := newCluster(t, "east/gate", "west/gate", "north/gate")
			c.put(perHalfHour, limit{units: 200_000})
			c.run(time.Second)
			gone := c.gates[debtor]
			spent := gone.call(perHalfHour, 2500)
			c.put(perHalfHour, limit{units: 100})
			c.run(18 * time.Second) // before the others are told what it has spent
			if before >= 0 {
				gone.kill()
				c.run(before)
			}
			c.put(perHalfHour, limit{units: 3000})
			gone.loading, c.loses = true, func(p custody.Parcel) bool { return p.To.Name == gone.name }
			c.run(-before) // it is silent, and still in the roster
			gone.kill()
			c.run(loweringHoldsAfter)
			if allowed := c.spendEverywhere(20 * time.Second); spent+allowed > 3000 {
				t.Errorf("%s went %v before the raise: %d calls were allowed after %d, of 3000", gone.name, before, allowed, spent)
				continue
			}
			gone.loading, c.loses, c.gates = false, nil, append(c.gates, gone)
			c.run(10 * time.Second)
			c.spendEverywhere(20 * time.Second)
			if all := c.named[window{perHalfHour, periods[perHalfHour].At(c.now).Start}]; all != 3000 {
				t.Errorf("%s went %v before the raise, and came back: the window ended at %d of 3000", gone.name, before, all)
			}
		}
	}
}
