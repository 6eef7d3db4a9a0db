package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// lowerAfterAFinish has a window see edits and deploys in some format. It then raises the format, and lowers the limit.
func lowerAfterAFinish(t *testing.T, format int, earlierLimits ...int64) {
	for seed := range uint64(10) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := newClusterIn(t, format, drawGates(r)...)
		edit := func(units int64) {
			c.put(perHalfHour, limit{units: units})
			c.settle()
		}
		edit(1000)
		spent := c.spendUnevenly(r, 600)
		for _, units := range earlierLimits {
			edit(units)
			c.run(6 * time.Second)
			c.deploy()
		}
		c.inFormat8 = false
		c.run(18 * time.Second)
		edit(700)
		c.run(5 * time.Second)
		if spent += c.spendEverywhere(10 * time.Second); spent != 700 {
			t.Errorf("seed %d: the window was lowered to 700, and allowed %d", seed, spent)
		}
	}
}

func TestALoweringHoldsInAWindowThatSawEditsAndDeploys(t *testing.T) {
	for _, format := range []int{8, 9} {
		lowerAfterAFinish(t, format, 3000)
		lowerAfterAFinish(t, format, 70, 3000, 200, 1000)
	}
}

// An upgrade is a window that begins in format 8, with a limit that is the tenant's own or its plan's.
type upgrade struct {
	*cluster
	*rand.Rand
	inPlan       bool
	units, spent int
	story        string
}

func eachUpgrade(t *testing.T, seeds uint64, test func(u *upgrade) string) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+seeds; seed++ {
		playUpgrade(t, seed, test)
	}
}

func playUpgrade(t *testing.T, seed uint64, test func(u *upgrade) string) {
	r := rand.New(rand.NewPCG(seed, 26))
	u := &upgrade{cluster: newClusterIn(t, 8, drawGates(r)...), Rand: r, inPlan: r.IntN(2) == 0}
	if failure := test(u); failure != "" {
		t.Errorf("seed %d:%s: %s", seed, u.story, failure)
	}
}

func (u *upgrade) edit(units int) {
	if !u.inPlan || u.units == 0 {
		u.put(perHalfHour, limit{units: int64(units)})
	}
	if u.inPlan {
		u.putInPlan(perHalfHour, int64(units))
	}
	u.units, u.story = units, fmt.Sprintf("%s %d (%d spent)", u.story, units, u.spent)
}

func (u *upgrade) someGate() *gate { return u.gates[u.IntN(len(u.gates))] }

// churn has calls, edits and clean restarts in any order.
func (u *upgrade) churn(moves int, limits ...int) {
	for range moves {
		switch u.IntN(5) {
		case 0:
			u.edit(limits[u.IntN(len(limits))])
			u.run(time.Duration(1+u.IntN(3000)) * time.Millisecond)
		case 1:
			u.spent += u.spendUnevenly(u.Rand, u.IntN(u.units/3+1))
		case 2:
			u.run(3 * time.Second)
			u.deploy()
		default:
			u.run(3 * time.Second)
			u.someGate().restart()
		}
	}
}

func (u *upgrade) finish() { u.inFormat8, u.story = false, u.story+" finish" }

// callsItSpent reports whether any gate says limit_reached.
func (u *upgrade) callsItSpent() bool {
	return slices.ContainsFunc(u.gates, func(g *gate) bool {
		var bill grant.Bill
		if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
			u.spent++
		}
		return bill.Outcome == grant.Reached
	})
}

// flood calls every gate for some time, and says what was wrong with the answers.
func (u *upgrade) flood(d time.Duration) string {
	for end := u.now.Add(d); u.now < end; u.run(300 * time.Millisecond) {
		before := u.spent
		u.spent += u.drain(perHalfHour)
		reached := u.callsItSpent()
		if u.spent > max(before, u.units) {
			return fmt.Sprintf("the window went from %d to %d", before, u.spent)
		} else if reached && u.spent < u.units {
			return fmt.Sprintf("limit_reached was said with %d spent", u.spent)
		}
	}
	return ""
}

func TestNoCallPassesALimitThatWasLoweredAfterAFinish(t *testing.T) {
	eachUpgrade(t, *forecasts, staysWithinItsLimit)
}

// staysWithinItsLimit raises the format in the middle of the history, and the lowering may come in the same entry. Calls and restarts go on while it settles.
func staysWithinItsLimit(u *upgrade) string {
	limits := []int{70, 700, 1000, 1500, 3000, 4500}
	u.edit(limits[1+u.IntN(5)])
	u.churn(2+u.IntN(10), limits...)
	if u.finish(); u.IntN(3) > 0 {
		u.churn(u.IntN(3), limits...)
	}
	ceiling := u.units
	for range 1 + u.IntN(3) {
		u.edit(1 + u.IntN(ceiling-1))
		busy, restartAt := u.IntN(3), u.IntN(40)
		for step := range 17 {
			if u.run(300 * time.Millisecond); step == restartAt {
				u.someGate().restart()
			}
			u.spent += u.someGate().call(perHalfHour, busy*10)
		}
		if failure := u.flood(time.Duration(u.IntN(12)) * time.Second); failure != "" {
			return failure
		}
	}
	return u.flood(15 * time.Second)
}

func TestAWindowThatSpansAFinishEndsAtItsLimit(t *testing.T) {
	eachUpgrade(t, *forecasts, endsAtItsLimit)
}

// endsAtItsLimit hands over no draw while a lowering has shrunk it, so all that the limit has is there to be spent.
func endsAtItsLimit(u *upgrade) string {
	u.edit([]int{1000, 3000, 4500}[u.IntN(3)])
	u.run(time.Second)
	u.churn(2+u.IntN(8), u.units)
	u.finish()
	u.run(time.Duration(u.IntN(20)) * time.Second)
	highest := u.units
	for range u.IntN(3) {
		u.edit(1 + u.IntN(highest))
		u.run(time.Duration(u.IntN(6000)) * time.Millisecond)
	}
	u.run(5 * time.Second)
	if failure := u.flood(30 * time.Second); failure != "" {
		return failure
	}
	if reached := u.callsItSpent(); u.spent < u.units || !reached {
		return fmt.Sprintf("the window ended at %d; told limit_reached: %v", u.spent, reached)
	}
	return ""
}

func TestALoweringFromBeforeAFinishHoldsAfterIt(t *testing.T) {
	for seed := range uint64(10) {
		playUpgrade(t, seed, func(u *upgrade) string {
			u.edit(1000)
			u.run(time.Second)
			u.spent += u.spendUnevenly(u.Rand, 600)
			u.edit(700)
			u.run(5 * time.Second)
			u.finish()
			u.run(5 * time.Second)
			return u.flood(10 * time.Second)
		})
	}
}

func TestAWindowThatOpensJustAfterARestoreEndsAtItsLoweredLimit(t *testing.T) {
	eachUpgrade(t, 20, func(u *upgrade) string {
		u.cluster = newCluster(t, drawGates(u.Rand)...)
		u.edit(1000)
		u.pass(periods[perHalfHour].At(u.now).End.Sub(u.now) - 8*time.Second)
		u.run(time.Second)
		u.restore(u.backUp())
		u.run(10 * time.Second)
		u.spent += u.spendUnevenly(u.Rand, 600)
		u.deploy()
		u.edit(700)
		u.run(5 * time.Second)
		if failure := u.flood(20 * time.Second); failure != "" || u.spent == 700 && u.callsItSpent() {
			return failure
		}
		return fmt.Sprintf("the window ended at %d, or was not called spent", u.spent)
	})
}

func TestALoweringAfterAFinishHoldsOnceFaultsAreOver(t *testing.T) {
	eachUpgrade(t, *forecasts, outlastsFaults)
}

// outlastsFaults stops regions, silences gates and loses frames, about the finish and the lowering. None of that loses what was spent.
func outlastsFaults(u *upgrade) string {
	u.edit([]int{1000, 3000, 4500}[u.IntN(3)])
	u.run(time.Second)
	u.churn(2+u.IntN(6), u.units)
	var silent []*gate
	var stopped []string
	fault := func() {
		switch g := u.someGate(); {
		case len(u.gates) <= 2:
		case u.IntN(2) == 0:
			silent, u.story = append(silent, g), u.story+" silent"
			g.kill()
		default:
			stopped, u.story = append(stopped, g.name), u.story+" stopped"
			u.run(3 * time.Second)
			g.leave()
		}
		u.run(time.Duration(u.IntN(3000)) * time.Millisecond)
	}
	if u.run(3 * time.Second); u.IntN(2) == 0 {
		fault()
	}
	u.finish()
	u.run(time.Second)
	u.loses = func(custody.Parcel) bool { return u.IntN(5) == 0 }
	for range 1 + u.IntN(2) {
		u.edit(1 + u.IntN(u.units))
		u.run(time.Duration(u.IntN(3000)) * time.Millisecond)
		fault()
	}
	if allowed := u.spendEverywhere(time.Duration(u.IntN(8)) * time.Second); allowed > u.units {
		return fmt.Sprintf("%d more calls were allowed", allowed)
	} else {
		u.spent += allowed
	}
	u.gates, u.loses = append(u.gates, silent...), nil
	for _, g := range silent {
		if u.IntN(2) == 0 {
			g.takeSnapshot()
		}
	}
	for _, name := range stopped {
		u.start(name).catchUp()
	}
	u.run(8 * time.Second)
	if failure := u.flood(30 * time.Second); failure != "" {
		return failure
	}
	if reached := u.callsItSpent(); u.spent < u.units || !reached {
		return fmt.Sprintf("the window ended at %d; told limit_reached: %v", u.spent, reached)
	}
	return ""
}

func TestWhatAKilledGateHadIsForfeitedHoweverItsWindowBegan(t *testing.T) {
	for name, begin := range map[string]func(u *upgrade){
		"no upgrade": func(u *upgrade) {
			u.cluster = newCluster(t, drawGates(u.Rand)...)
			u.edit(1000)
		},
		"just after a restore": func(u *upgrade) {
			u.cluster = newCluster(t, drawGates(u.Rand)...)
			u.edit(1000)
			u.pass(periods[perHalfHour].At(u.now).End.Sub(u.now) - 8*time.Second)
			u.run(time.Second)
			u.restore(u.backUp())
		},
		"time that was put back": func(u *upgrade) {
			u.cluster = newCluster(t, drawGates(u.Rand)...)
			u.edit(1000)
			u.run(3 * time.Second)
			u.epoch, u.closed = u.epoch+1, []int64{int64(u.now.Add(2 * time.Hour)), int64(u.now.Add(3 * time.Hour))}
			u.run(time.Second)
			for _, g := range u.gates {
				g.takeSnapshot()
			}
		},
		"the window after a finish": func(u *upgrade) {
			u.edit(1000)
			u.run(time.Second)
			u.finish()
			u.run(time.Second)
			u.pass(periods[perHalfHour].At(u.now).End.Sub(u.now) - 8*time.Second)
		},
	} {
		for seed := range uint64(5) {
			playUpgrade(t, seed, func(u *upgrade) string {
				begin(u)
				u.run(12 * time.Second)
				g := u.someGate()
				g.kill()
				u.run(time.Second)
				u.start(g.name).catchUp()
				if u.spent += u.spendEverywhere(20 * time.Second); u.spent >= u.units || !u.callsItSpent() {
					return fmt.Sprintf("%s: the window ended at %d, and nothing was forfeited", name, u.spent)
				}
				return ""
			})
		}
	}
}
