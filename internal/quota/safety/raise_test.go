package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These are about a raise that undoes only a part of a lowering, and so may leave gates in debt.

// loweringHoldsAfter is how long after a lowering no call may take its window above the limit.
const loweringHoldsAfter = 5 * time.Second

// A judgedWeather holds each call to the highest limit of the last 5 s. Calls come to every gate at every step.
type judgedWeather struct {
	*weather
	replaced []replacedLimit
}

type replacedLimit struct {
	units int64
	at    time.Duration // since midnight
}

func (s *judgedWeather) change(units int64) {
	s.replaced = append(s.replaced, replacedLimit{s.limits[perHalfHour].units, s.now.Sub(midnight)})
	s.edit(units)
}

func (s *judgedWeather) flood(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.step()
		before, bound := s.spent, s.limits[perHalfHour].units
		for _, g := range s.gates {
			if !g.paused && !g.Leaving {
				s.callAt(g, 40)
			}
		}
		for _, old := range s.replaced {
			if s.now.Sub(midnight) < old.at+loweringHoldsAfter {
				bound = max(bound, old.units)
			}
		}
		if s.spent > before && int64(s.spent) > bound && s.wrong == "" {
			s.note("a call passes the limit")
			s.wrong = fmt.Sprintf("calls took the window from %d to %d, of %d", before, s.spent, bound)
		}
	}
}

// restartOne stops a gate cleanly, unless that would leave its region with none that stays.
func (s *judgedWeather) restartOne() {
	g := s.gates[s.IntN(len(s.gates))]
	stays := func(other *gate) bool {
		return other != g && regionOf(other.name) == regionOf(g.name) && !other.leaving && !other.paused && other.index > 0
	}
	if !g.paused && !g.leaving && slices.ContainsFunc(s.gates, stays) && !slices.ContainsFunc(s.gates, func(g *gate) bool { return g.leaving }) {
		g.leaving, s.lives[g].stopsAt = true, s.now.Add(3*time.Second)
	}
}

func TestNoRaiseAfterALoweringPassesTheLimit(t *testing.T) { eachSeesaw(t, false) }

func TestNoRaiseAfterALoweringPassesTheLimitDuringADeploy(t *testing.T) { eachSeesaw(t, true) }

func eachSeesaw(t *testing.T, restarts bool) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		s := &judgedWeather{weather: newWeather(t, seed)}
		for _, l := range s.lives {
			l.busy = false
		}
		ceiling := []int64{100, 1000, 4000}[s.IntN(3)]
		s.change(ceiling)
		s.wait(6 * time.Second)
		for busy, calls := s.gates[s.IntN(len(s.gates))], int(ceiling)*(1+s.IntN(7))/10; s.spent < calls; s.step() {
			s.callAt(busy, min(calls-s.spent, calls/20+1))
		}
		pause := func() {
			if restarts && s.IntN(2) == 0 {
				s.restartOne()
			}
			d := time.Duration(s.IntN([]int{500, 6000, 12000}[s.IntN(3)])) * time.Millisecond
			for end := s.now.Add(d); s.now < end; s.flood(weatherStep) {
				for _, l := range s.lives {
					l.busy = false // or a gate that has just started would make calls that are not judged
				}
			}
		}
		for range 1 + s.IntN(3) {
			s.change(s.Int64N(min(int64(s.spent), s.limits[perHalfHour].units)+1) * s.Int64N(2))
			pause()
			for range 1 + s.IntN(3) {
				units := s.limits[perHalfHour].units
				s.change(units + 1 + s.Int64N(max(min(int64(s.spent)*5/4, ceiling)-units, 1)))
				pause()
			}
		}
		s.flood(25 * time.Second)
		s.note("the end")
		switch limit := s.limits[perHalfHour].units; {
		case s.wrong != "":
			t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
		case s.told == "" || int64(s.spent) < limit:
			t.Errorf("seed %d: the window ended at %d of %d, and %q%s", seed, s.spent, limit, s.told, s.story)
		}
	}
}

// inDebt returns a cluster in which east has spent 30 of 100, and the limit has then been zero for some seconds.
func inDebt(t *testing.T, name int) (c *cluster, east, west *gate) {
	c, east, west = twoRegions(t, name)
	east.call(name, 30)
	c.put(name, limit{units: 0})
	c.run(loweringHoldsAfter)
	return c, east, west
}

func TestARaiseToWhatWasSpentAllowsNoMore(t *testing.T) {
	for _, name := range []int{perTenSeconds, perMinute, perHalfHour} {
		c, _, west := inDebt(t, name)
		c.put(name, limit{units: 30})
		west.catchUp()
		west.allows(name, 0, "east has spent all 30")
	}
}

func TestARaiseThatUndoesALoweringCanBeSpentAtOnce(t *testing.T) {
	for _, name := range []int{perTenSeconds, perMinute, perHalfHour} {
		c, _, west := inDebt(t, name)
		c.put(name, limit{units: 30})
		c.put(name, limit{units: 100})
		west.catchUp()
		west.allows(name, 50, "no gate can be in debt")
	}
}

func TestARaiseAfterALoweringThatLeftUnitsCanBeSpentAtOnce(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	east.call(perHalfHour, 30)
	c.put(perHalfHour, limit{units: 40})
	c.run(6 * time.Second)
	c.put(perHalfHour, limit{units: 80})
	west.catchUp()
	if allowed := west.call(perHalfHour, plenty); allowed < 20 {
		t.Errorf("the raise gave west 20 units, and it allowed %d calls", allowed)
	}
}

func TestARaiseCostsNothingButTimeWhileDebtsAreCollected(t *testing.T) {
	c, _, west := inDebt(t, perHalfHour)
	c.put(perHalfHour, limit{units: 40})
	c.settle()
	if allowed, reached := west.spend(perHalfHour, 10*time.Second); allowed != 10 || !reached {
		t.Errorf("%d calls were allowed of the 10 that were left; told limit_reached: %v", allowed, reached)
	}
}

// The gate that starts has not been asked for the debt. It has its predecessor's opening, which the raise fills.
func TestARaiseToWhatWasSpentAllowsNoMoreAtAGateThatHasJustStarted(t *testing.T) {
	eachCluster(t, 20, func(c *cluster, r *rand.Rand, edit func(int)) string {
		ceiling := []int{1000, 8000}[r.IntN(2)]
		edit(ceiling)
		spent := c.spendUnevenly(r, ceiling/2)
		edit(0)
		c.run(12 * time.Second)
		g := c.gates[r.IntN(len(c.gates))]
		raisesFirst := r.IntN(2) == 0
		if g.Table.Holding(1, periods[perHalfHour].At(c.now)).Units < 0 {
			return "" // its debt would wait in the log for a moment
		}
		g.leave()
		if c.settle(); raisesFirst {
			edit(spent)
			c.run(time.Duration(r.IntN(8)) * time.Second)
		}
		c.start(g.name).catchUp()
		if c.settle(); !raisesFirst {
			edit(spent)
		}
		if more := c.spendEverywhere(8 * time.Second); more > 0 {
			return fmt.Sprintf("%d more calls were allowed, with all %d spent", more, spent)
		}
		return ""
	})
}

func TestARaiseToWhatWasSpentAllowsNoMoreWhileTheDebtorIsCutOff(t *testing.T) {
	c, east, west := inDebt(t, perHalfHour)
	east.kill()
	c.run(2 * time.Second)
	c.put(perHalfHour, limit{units: 30})
	c.settle()
	if allowed, _ := west.spend(perHalfHour, 10*time.Second); allowed > 0 {
		t.Errorf("%d more calls were allowed, with all 30 spent", allowed)
	}
}

func TestARaiseAfterALoweringEndsAtItsLimitWhateverACallCosts(t *testing.T) {
	for _, ceiling := range []int64{700, 70_000} { // the second has a reserve
		c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate", "north/gate")
		c.put(perHalfHour, limit{units: ceiling, cost: 7})
		c.settle()
		spent := 7 * int64(c.spendUnevenly(rand.New(rand.NewPCG(1, 0)), int(ceiling/7/3)))
		c.put(perHalfHour, limit{units: 5, cost: 7})
		c.run(6 * time.Second)
		c.put(perHalfHour, limit{units: spent + 31, cost: 3})
		c.settle()
		if more := c.spendEverywhere(20 * time.Second); more != 10 {
			t.Errorf("31 units were left of a limit that had been %d, and %d calls that cost 3 were allowed", ceiling, more)
		}
	}
}

// The gate has no lease when it hears of the raise, and so cannot open the window until the debts have been paid.
func TestAGateThatHeldItsGainsBeforeItCouldOpenAWindowLetsThemGo(t *testing.T) {
	c, east, west := inDebt(t, perHalfHour)
	west.leave()
	c.settle()
	west = c.start(west.name)
	west.follow(c.last())
	c.put(perHalfHour, limit{units: 80})
	west.follow(c.last())
	c.settle()
	if allowed, reached := east.spend(perHalfHour, 20*time.Second); allowed != 50 || !reached {
		t.Errorf("%d calls were allowed of the 50 that were left; told limit_reached: %v", allowed, reached)
	}
}

func TestALoweringOfAShadowHoldsOnceItIsEnforced(t *testing.T) {
	for seed := *firstForecast; seed < *firstForecast+*forecasts/10; seed++ {
		s := usedWeather(t, seed, func(s *judgedWeather) { s.put(perHalfHour, limit{units: 1000, shadow: true}) })
		s.put(perHalfHour, limit{units: 200, shadow: true})
		s.wait(12 * time.Second)
		s.put(perHalfHour, limit{units: 200})
		s.wait(400 * time.Millisecond) // until every gate enforces it
		if s.floodAlone(3 * time.Second); s.wrong != "" {
			t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
		}
	}
}

func TestARaiseOfAShadowToWhatWasSpentAllowsNoMoreOnceItIsEnforced(t *testing.T) {
	for _, wait := range []time.Duration{0, time.Second, 7 * time.Second} {
		c, _, west := inDebt(t, perHalfHour)
		c.put(perHalfHour, limit{units: 30, shadow: true})
		c.run(wait)
		c.put(perHalfHour, limit{units: 30})
		west.catchUp()
		west.allows(perHalfHour, 0, "east has spent all 30")
	}
}

// A shadow needs no units, so the gate that counted the burst is in debt, and the others still have their parts.
func TestAShadowThatIsEnforcedJustAfterABurstHolds(t *testing.T) {
	c, east, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 200, shadow: true})
	c.run(6 * time.Second)
	counted := east.call(perHalfHour, 150)
	c.put(perHalfHour, limit{units: 200})
	west.catchUp()
	if counted += west.call(perHalfHour, 100); counted > 200 {
		t.Errorf("the window ended at %d of 200", counted)
	}
}

// usedWeather returns a cluster in which one gate has spent 200 of the limit that put makes.
func usedWeather(t *testing.T, seed uint64, put func(*judgedWeather)) *judgedWeather {
	s := &judgedWeather{weather: newWeather(t, seed)}
	for _, l := range s.lives {
		l.busy = false
	}
	put(s)
	s.wait(6 * time.Second)
	for busy := s.gates[s.IntN(len(s.gates))]; s.spent < 200; s.step() {
		s.callAt(busy, min(200-s.spent, 10))
	}
	return s
}

// blockedWeather returns a cluster in which one gate has spent 200 of 1,000, and the limit has then been zero for 10 s.
func blockedWeather(t *testing.T, seed uint64) *judgedWeather {
	s := usedWeather(t, seed, func(s *judgedWeather) { s.change(1000) })
	s.change(0)
	s.wait(10 * time.Second)
	return s
}

// floodAlone is flood, with no calls beside those that are judged.
func (s *judgedWeather) floodAlone(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.flood(weatherStep) {
		for _, l := range s.lives {
			l.busy = false
		}
	}
}

func TestARaiseAfterALoweringBeginsToBeSpentWhileADeployGoesOn(t *testing.T) {
	t.Parallel()
	raiseDuringDeploy(t, 201)
}

// A gate may be stopped within 5 s of being handed withheld units.
func TestARaiseAfterALoweringCanBeSpentWhileADeployGoesOn(t *testing.T) {
	t.Parallel()
	raiseDuringDeploy(t, 800)
}

// raiseDuringDeploy raises a blocked limit to 900 while gates restart in any order. Its window must then reach least within 15 s.
func raiseDuringDeploy(t *testing.T, least int) {
	for seed := *firstForecast; seed < *firstForecast+max(*forecasts/4, 1); seed++ {
		s := blockedWeather(t, seed)
		raiseAt := s.now.Add(time.Duration(s.IntN(8000)) * time.Millisecond)
		for end := raiseAt.Add(15 * time.Second); s.now < end; s.floodAlone(weatherStep) {
			if !slices.ContainsFunc(s.gates, func(g *gate) bool { return s.now < s.lives[g].pausedUntil }) && s.now.Sub(s.lastStop()) > 2*time.Second {
				s.restartOne()
			}
			if s.now >= raiseAt && s.limits[perHalfHour].units == 0 {
				s.change(900)
			}
		}
		if s.note("the end"); s.wrong != "" || s.spent < least {
			t.Errorf("seed %d: %d of 900 were spent 15 s after the raise. %s%s", seed, s.spent, s.wrong, s.story)
		}
	}
}

// lastStop returns when a gate last handed over.
func (s *judgedWeather) lastStop() (at account.Time) {
	for _, l := range s.lives {
		at = max(at, l.handedOver)
	}
	return at
}

func TestARampOfRaisesAfterALoweringIsHeldOnlyOnce(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts/4; seed++ {
		s := blockedWeather(t, seed)
		for units := int64(300); units <= 550; units += 50 {
			s.change(units)
			s.floodAlone(3 * time.Second)
			if s.note("3 s later"); s.wrong != "" || units >= 400 && int64(s.spent) < units-25 {
				t.Fatalf("seed %d: %d of %d were spent. %s%s", seed, s.spent, units, s.wrong, s.story)
			}
		}
	}
}

// Each raise is less than the debt, or only just covers it. They come at any pace, while gates restart.
func TestNoRampOfRaisesAfterALoweringPassesTheLimit(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts/2; seed++ {
		s := blockedWeather(t, seed)
		restarts, pace := s.IntN(2) == 0, []int{300, 1500, 6000}[s.IntN(3)]
		for units := int64(0); units < 260; {
			if restarts {
				s.restartOne()
			}
			units += 1 + s.Int64N(int64(pace/60+5))
			s.change(units)
			s.floodAlone(time.Duration(s.IntN(pace)) * time.Millisecond)
		}
		if s.floodAlone(8 * time.Second); s.wrong != "" {
			t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
		}
	}
}

// Nobody knows what the dead gate had spent, so the most that it may owe stays withheld.
func TestAPartialRaiseAfterAKillMissesOnlyTheDeadGatesPart(t *testing.T) {
	if knownbug.Shows(t, "T10", "and the dead gate's part is") {
		return
	}
	c := newCluster(t, "east/gate", "west/gate", "north/gate", "south/gate")
	east, south := c.gates[0], c.gates[3]
	c.put(perHalfHour, limit{units: 400})
	c.settle()
	spent := east.call(perHalfHour, 20)
	south.kill()
	c.start(south.name)
	c.run(10 * time.Second)
	c.put(perHalfHour, limit{units: 0})
	c.run(10 * time.Second)
	c.put(perHalfHour, limit{units: 120})
	if spent += c.spendEverywhere(25 * time.Second); spent < 90 {
		t.Errorf("the window ended at %d of 120, and the dead gate's part is 30", spent)
	}
}

// The debtors are still heard, so no roster leaves them out.
func TestARaiseToWhatWasSpentAllowsNoMoreWhileTheDebtorsAreDeaf(t *testing.T) {
	s := blockedWeather(t, 40)
	for _, g := range s.gates {
		if g.Table.Holding(1, periods[perHalfHour].At(s.now)).Units < 0 {
			s.lives[g].deafUntil = s.now.Add(8 * time.Second)
		}
	}
	s.change(200)
	if s.floodAlone(8 * time.Second); s.wrong != "" {
		t.Error(s.wrong)
	}
}

// In each of these histories, a gate that was deaf or cut off for over 4.5 s once let a raise be spent before the debts were paid.
func TestNoRaiseAfterALoweringPassesTheLimitThoughGatesAreOutOfTouch(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{40, 700036, 700504, 700753, 701390, 801252, 801318, 801379} {
		s := blockedWeather(t, seed)
		pace := []int{1500, 3000, 6000}[s.IntN(3)]
		for units := int64(0); units < 260; {
			for range s.IntN(3) {
				[]func(){s.restartOne, s.restartOne, s.cut, s.pause, s.deafen, s.restartOne}[s.IntN(6)]()
				s.floodAlone(time.Duration(s.IntN(pace/2)) * time.Millisecond)
			}
			units += 1 + s.Int64N(200)
			s.change(units)
			s.floodAlone(time.Duration(s.IntN(pace)) * time.Millisecond)
		}
		if s.floodAlone(12 * time.Second); s.wrong != "" {
			t.Errorf("seed %d: %s%s", seed, s.wrong, s.story)
		}
	}
}
