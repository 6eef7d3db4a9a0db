package broker_test

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// setRegion reports whether the log took the change.
func (w *world) setRegion(name string, weight uint32, state v1.RegionState) bool {
	w.heaviest[name] = max(w.heaviest[name], weight)
	return w.operate(*w.policy(), quotasim.Setting(name, weight, state))
}

// mostByWeight returns the most of a limit that weights can have dealt a region, if it shared it with so many regions in all.
func (w *world) mostByWeight(name string, limit, regions int64) int64 {
	own := int64(max(w.heaviest[name], 1))
	return limit * own / (own + regions - 1)
}

func (a *adversary) weigh() {
	region, weight := one(a, regionNames...), one[uint32](a, 0, 0, 1, 4, 100)
	if a.IntN(4) == 0 {
		a.goToEdge()
	}
	a.say("%s has weight %d", region, weight)
	a.setRegion(region, weight, quotasim.Active)
}

// retire takes a region out, whether its processes stop, die, sleep or carry on. Its name is then used again, so that the calm has every region.
func (a *adversary) retire() {
	region := a.gate().region
	fate := one(a, a.stop, a.kill, a.pause, func(*process) {})
	for _, state := range []v1.RegionState{quotasim.Retiring, quotasim.Retired} {
		a.say("%s is in %v", region, state)
		a.setRegion(region, 1, state)
		for _, p := range slices.Concat(a.gates, a.keepers) {
			if p.region == region && state == quotasim.Retiring {
				fate(p)
			}
		}
		for range a.IntN(6) {
			one(a, a.burst, a.flood, a.wait, a.wait, a.startOne)()
		}
	}
	for !a.setRegion(region, 1, quotasim.Active) {
		a.startOne()
		a.run(time.Second)
	}
	a.say("%s is back", region)
}

func TestNoHistoryOfWeightsOverspendsOrStrands(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		playMoves(t, seed, tell, seed%5 == 0, (*adversary).weigh)
	})
}

func TestNoHistoryOfRetirementsOverspendsOrStrands(t *testing.T) {
	playHistories(t, max(*histories/3, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		playMoves(t, seed, tell, false, (*adversary).retire)
	})
}

func (w *world) wantLeft(want ...int64) {
	var left []int64
	for _, region := range regionNames[:len(want)] {
		left = append(left, w.leftIn(region))
	}
	if !slices.Equal(left, want) {
		w.Fatalf("the regions have %v, want %v", left, want)
	}
}

func TestWeightsDealNewLimitsAndLaterWindows(t *testing.T) {
	w := newWorld(t, 1, day, 3, 1)
	w.setRegion(regionNames[0], 3, quotasim.Active)
	w.setRegion(regionNames[2], 0, quotasim.Active)
	w.put(0, terms{limit: 400})
	w.wantLeft(300, 100, 0)
	w.setRegion(regionNames[0], 1, quotasim.Active)
	w.reload()
	w.run(time.Minute)
	w.wantLeft(300, 100, 0)
	w.named(regionNames[2] + "/gate-0").spends(400)
	w.leap(day.At(w.now()).End.Add(time.Minute))
	w.run(time.Second)
	w.wantLeft(200, 200, 0)
}

func TestARetiredRegionThatStopsLosesNoUnit(t *testing.T) {
	w, retired := newWorld(t, 1, day, 3, 1), regionNames[2]
	w.put(0, terms{limit: 900})
	w.run(time.Second)
	w.named(retired + "/gate-0").allows(5)
	w.setRegion(retired, 1, quotasim.Retiring)
	w.named(retired + "/gate-0").stop()
	w.run(5 * time.Second)
	w.setRegion(retired, 1, quotasim.Retired)
	w.cut[retired] = true
	w.gates[0].spends(895)
}

func TestACutOffRegionsShareIsForfeitedWhenItIsRetired(t *testing.T) {
	w, retired := newWorld(t, 1, day, 3, 1), regionNames[2]
	w.put(0, terms{limit: 900})
	w.run(time.Second)
	w.cut[retired] = true
	w.named(retired + "/gate-0").allows(5)
	w.run(10 * time.Second)
	w.setRegion(retired, 1, quotasim.Retired)
	w.gates[0].spends(600)
	forfeited, _ := w.Ledger.Long().Forfeited(0)
	if silent := w.Ledger.Long().SilentHolders(); forfeited != 1 || len(silent) > 0 {
		t.Errorf("%d limits show as forfeited, and %v as silent", forfeited, silent)
	}

	delete(w.cut, retired) // its gate returns, only to stop
	w.run(time.Second)
	w.named(retired + "/gate-0").stop()
	w.run(20 * time.Second)
	w.gates[0].spends(295)
	w.leap(day.At(w.now()).End.Add(time.Minute))
	w.run(time.Second)
	w.wantLeft(513, 387, 0) // the first is now the usual region
}

// In this history a retired region's last spender is closed with nothing spent, which writes no row for any window.
func TestUnitsThatARetiredRegionProvesNotToHaveSpentAreNotSaidToBe(t *testing.T) {
	playMoves(t, 2102, func(string) {}, false, (*adversary).retire)
}

// The gate hears that its region has no broker, and is cut off from the log before it hears of the next.
func TestAGateThatMissesItsRegionsReturnLosesNoUnit(t *testing.T) {
	w, retired := newWorld(t, 1, day, 3, 2), regionNames[2]
	w.lossless = true
	w.put(0, terms{limit: 2500})
	w.run(time.Second)
	g := w.named(retired + "/gate-1")
	g.allows(40)
	w.setRegion(retired, 1, quotasim.Retired)
	w.run(300 * time.Millisecond)
	g.cutUntil = w.mono + 12*time.Second
	w.setRegion(retired, 1, quotasim.Active)
	w.run(11 * time.Second)
	if w.record(0, day.At(w.now())).lost == 0 {
		t.Fatal("what the gate had in hand was never written off")
	}
	w.run(10 * time.Second)
	w.gates[0].spends(2460)
}

// The first has that gate. In the second a window ends with a region's units abandoned, and a gate with a slow clock is still in it.
func TestHistoriesOfRetirementsThatWereMisjudged(t *testing.T) {
	for _, seed := range []uint64{4809, 4378} {
		playMoves(t, seed, func(string) {}, false, (*adversary).retire)
	}
}
