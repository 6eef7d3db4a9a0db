package safety

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// crashAndRestart returns what the gate held or owed of the half hour, and what it had drawn, which a raise gives it back.
func (g *gate) crashAndRestart() (cost int64) {
	holding := g.Table.Holding(g.accounts[perHalfHour], periods[perHalfHour].At(g.now))
	g.crash()
	g.start(g.name)
	g.run(5 * time.Second)
	return max(holding.Units, -holding.Units) + holding.Withheld + holding.Drawn
}

func TestALimitThatIsPutBackAfterALoweringAndACrashLosesOnlyThatGatesUnits(t *testing.T) {
	for _, wait := range []time.Duration{2 * time.Second, 25 * time.Second} {
		c, _, west := twoRegions(t, perHalfHour)
		c.put(perHalfHour, limit{units: 80})
		c.run(wait)
		lost := west.crashAndRestart()
		c.delete(perHalfHour)
		c.run(time.Second)
		c.put(perHalfHour, limit{units: 80})
		c.run(loweringHoldsAfter)
		if allowed := c.spendEverywhere(15 * time.Second); int64(allowed) != 80-lost {
			t.Errorf("a gate died with %d of 80 units, %v after the lowering, and the others allowed %d calls", lost, wait, allowed)
		}
	}
}

func TestALoweringDoesNotReviveTheDoubtAboutAShadowThatAllHaveAnsweredFor(t *testing.T) {
	c, _, west := twoRegions(t, perHalfHour)
	c.put(perHalfHour, limit{units: 100, shadow: true})
	c.run(time.Second)
	c.put(perHalfHour, limit{units: 100})
	c.run(2 * time.Second)
	west.crashAndRestart()
	c.put(perHalfHour, limit{units: 80})
	c.run(loweringHoldsAfter)
	if allowed := c.spendEverywhere(15 * time.Second); allowed != 30 {
		t.Errorf("the dead gate can have spent 50 of 80, and the others allowed %d calls", allowed)
	}
}

// A window has spent more than the limit that it is then given. All gates answer, some crash or stop, and the limit is raised.
func TestAGateThatHasAnsweredCostsOnlyWhatItHeldOrOwed(t *testing.T) {
	eachStory(t, playLossesAfterAnswers)
}

func eachStory(t *testing.T, play func(t quotasim.Tester, seed uint64, story *string)) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		story := ""
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { play(t, seed, &story) }); failure != "" {
			t.Errorf("seed %d: %s%s", seed, failure, story)
		}
	}
}

func playLossesAfterAnswers(t quotasim.Tester, seed uint64, story *string) {
	r := rand.New(rand.NewPCG(seed, 53))
	c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate-0", "west/gate-1")
	c.farewellsWait = true
	put := one(r, []func(int, limit){c.put, c.putLimitInPlan})
	first := one(r, []limit{{units: 100, shadow: true}, {units: 2000, shadow: true}, {units: 2000}})
	*story = fmt.Sprintf("\nfirst %+v", first)
	c.put(perHalfHour, first)
	put(perHalfHour, first)
	c.run(3 * time.Second)
	spent, cost := 0, int64(0)
	for range 3 {
		spent += one(r, c.gates).call(perHalfHour, 50)
		c.run(time.Second)
	}
	put(perHalfHour, limit{units: 100})
	c.run(one(r, []time.Duration{6 * time.Second, 25 * time.Second}))
	raised := one(r, []int64{1000, 3000})
	regained := (min(raised, first.units) - 100) / 4 // a raise gives each gate back what the lowering took, even if it is dead
	openings := int64(1)                             // the most that one gate can have
	for range 1 + r.IntN(3) {
		g, move := one(r, c.gates), r.IntN(4)
		*story += fmt.Sprintf("\nmove %d of %s", move, g.name)
		switch move {
		case 0:
			c.deploy()
			openings = 2
		case 1:
			g.restart()
			c.run(3 * time.Second)
			openings = 2
		default:
			cost += g.crashAndRestart() + regained*openings
		}
	}
	put(perHalfHour, limit{units: raised})
	if spent += c.spendEverywhere(20 * time.Second); int64(spent) > raised || int64(spent) < raised-cost {
		t.Fatalf("a window of %d ended at %d, and its dead gates held or owed %d", raised, spent, cost)
	}
}

// The same with no time between the faults, and with late frames. Every allow is judged (checkEnforced).
func TestNoHistoryOfLostDebtorsPassesARaisedLimit(t *testing.T) {
	eachStory(t, playLostDebtors)
}

func playLostDebtors(t quotasim.Tester, seed uint64, story *string) {
	r := rand.New(rand.NewPCG(seed, 54))
	c := newCluster(t, drawGates(r)...)
	c.farewellsWait = true
	put := func(l limit) {
		*story += fmt.Sprintf("\n%+v", l)
		one(r, []func(int, limit){c.put, c.putLimitInPlan})(perHalfHour, l)
	}
	c.put(perHalfHour, one(r, []limit{{units: 100, shadow: true}, {units: 4000, shadow: true}, {units: 4000}}))
	c.run(3 * time.Second)
	for range 3 {
		one(r, c.gates).call(perHalfHour, one(r, []int{20, 150, 400}))
	}
	put(limit{units: 100})
	c.run(one(r, []time.Duration{time.Second, 20 * time.Second}))
	callFor := func(d time.Duration) {
		for end := c.now.Add(d); c.now < end; c.run(300 * time.Millisecond) {
			for _, g := range c.gates {
				if !g.paused && !c.limits[perHalfHour].shadow {
					g.call(perHalfHour, 100)
				}
			}
		}
	}
	var late []custody.Parcel
	edit := func(*gate) { put(limit{units: one(r, []int64{50, 300, 600, 1000, 1500}), shadow: r.IntN(12) == 0}) }
	moves := []func(*gate){
		edit, edit,
		func(g *gate) { g.crash(); c.start(g.name) },
		func(g *gate) { g.kill(); c.start(g.name) },
		func(g *gate) { g.leaving = true; c.settle(); g.stop(); c.start(g.name); c.settle() },
		(*gate).takeSnapshot,
		func(g *gate) {
			g.paused = true
			callFor(4 * time.Second)
			edit(g)
			callFor(3 * time.Second)
			g.paused = false
		},
		func(*gate) { was := c.limits[perHalfHour]; c.delete(perHalfHour); c.put(perHalfHour, was) },
		func(*gate) { c.frames, c.loses, late = append(c.frames, late...), nil, nil },
		func(g *gate) {
			c.loses = func(p custody.Parcel) bool {
				held := p.To.Name == g.name && r.IntN(2) == 0
				if held {
					late = append(late, p)
				}
				return held
			}
		},
	}
	for range 12 {
		g, move := one(r, c.gates), r.IntN(len(moves))
		*story += fmt.Sprintf("\n%v: move %d of %s", c.now.Sub(midnight), move, g.name)
		moves[move](g)
		if wait := one(r, []time.Duration{0, 300 * time.Millisecond, 6 * time.Second}); c.limits[perHalfHour].shadow {
			c.run(wait)
			one(r, c.gates).call(perHalfHour, 100)
		} else {
			callFor(wait)
		}
	}
}

// A gate stops before it has answered. A hand-over drops the debts of a window of 10 s, and a region's last gate leaves its own in a deposit.
func TestACleanStopDoesNotShutALoweredWindow(t *testing.T) {
	for least, gates := range map[int][]string{875: {"east/gate", "west/gate-0", "west/gate-1"}, 750: {"east/gate", "west/gate"}} {
		c := newCluster(t, gates...)
		c.put(perTenSeconds, limit{units: 1000})
		c.run(periods[perTenSeconds].At(c.now).End.Sub(c.now) + 10*time.Second + 200*time.Millisecond)
		spent := c.gates[1].call(perTenSeconds, 500/(len(gates)-1))
		c.gates[1].leave()
		c.settle()
		c.put(perTenSeconds, limit{units: 900})
		c.run(loweringHoldsAfter)
		for range 10 {
			spent += c.drain(perTenSeconds)
			c.run(300 * time.Millisecond)
		}
		if spent < least || spent > 900 {
			t.Errorf("with %v, a window that was lowered to 900 ended at %d", gates, spent)
		}
	}
}

// A new gate is not ready while it awaits statements. One tenant's unpaid debt must not prolong that.
func TestANewGateAwaitsStatementsForAsLongAsTheirLackRefusesCalls(t *testing.T) {
	c, east, _ := twoRegions(t, perMinute)
	c.put(perHalfHour, limit{units: 500_000})
	c.run(3 * time.Second)
	east.call(perMinute, 50)
	c.put(perMinute, limit{units: 10})
	c.put(perHalfHour, limit{units: 400_000})
	c.run(22 * time.Second)
	c.loses = func(p custody.Parcel) bool { return p.Frame.Statement != nil }
	g := c.start("east/gate-1")
	if c.run(time.Second); !g.Holder.AwaitsStatements() || g.call(perHalfHour, 1) != 0 {
		t.Fatal("a gate that has had no statements does not wait for them")
	}
	c.loses = nil
	if c.run(3 * time.Second); g.Holder.AwaitsStatements() || g.call(perHalfHour, 1) != 1 {
		t.Fatal("a gate that has had every statement still waits")
	}
}

func TestAClockThatWasFastAtOneEditShutsNoLaterWindow(t *testing.T) {
	c, _, west := twoRegions(t, perMinute)
	c.put(perHalfHour, limit{units: 100})
	c.run(3 * time.Second)
	west.skew = 24 * time.Hour
	c.put(perMinute, limit{units: 90})
	c.run(2 * time.Second)
	west.crashAndRestart()
	c.put(perHalfHour, limit{units: 80})
	c.run(loweringHoldsAfter)
	if allowed := c.spendEverywhere(10 * time.Second); allowed != 30 {
		t.Errorf("the dead gate can have spent 50 of 80, and the others allowed %d calls", allowed)
	}
}

func TestARaiseCanBeSpentAfterACrashALoweringAndADeploy(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, deploys bool) {
		c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate-0", "west/gate-1")
		c.farewellsWait = true
		c.put(perHalfHour, limit{units: 1000, shadow: true})
		c.run(3 * time.Second)
		c.gates[0].call(perHalfHour, 180)
		c.put(perHalfHour, limit{units: 1000})
		c.run(25 * time.Second)
		c.gates[3].crashAndRestart()
		c.run(12 * time.Second)
		c.put(perHalfHour, limit{units: 800})
		if c.run(38 * time.Second); deploys {
			c.deploy()
		}
		c.put(perHalfHour, limit{units: 10_000})
		c.run(3 * time.Second)
		if got := c.spendEverywhere(15 * time.Second); got < 5000 {
			t.Errorf("the tenant got %d of a raise to 10,000", got)
		}
	})
}
