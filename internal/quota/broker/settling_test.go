package broker_test

import (
	"testing"
	"time"
)

// eachLowering plays a story for a tenant's own limit and for a plan's. The limit begins at 1,000, of which each region has 200.
func eachLowering(t *testing.T, story func(t *testing.T, w *world, edit func(limit int64))) {
	for name, edit := range map[string]func(*world, int64){
		"its own limit": func(w *world, limit int64) { w.put(0, terms{limit: limit}) },
		"its plan":      func(w *world, limit int64) { w.putPlan(1, terms{limit: limit}) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.putPlan(1, terms{limit: 1000})
			w.join(0, 1)
			w.run(time.Second)
			story(t, w, func(limit int64) { edit(w, limit); w.run(5 * time.Second) })
		})
	}
}

func (w *world) callInTheEast() {
	for range 40 {
		w.named("east/gate-0").calls(0, 50)
		w.run(500 * time.Millisecond)
	}
}

// spendInTheEast calls for 20 s, and fails unless the window is then at the given total.
func (w *world) spendInTheEast(t *testing.T, want int64) {
	t.Helper()
	w.callInTheEast()
	if got := w.record(0, day.At(w.now())).allowed; got != want {
		t.Fatalf("the window is at %d, and not %d\n%s", got, want, w.describe(0))
	}
}

// spendUnheard has the west allow some calls, of which the log has yet to hear.
func (w *world) spendUnheard(calls int) {
	w.named("west/gate-0").calls(0, calls)
	w.stalledUntil = w.mono + time.Second
	w.run(50 * time.Millisecond)
}

func TestALoweringHoldsWhileARegionIsSilent(t *testing.T) {
	eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
		w.spendUnheard(150)
		w.cut["west"] = true
		w.run(time.Second)
		edit(500)
		w.spendInTheEast(t, 150+300) // the west can have spent 200
		clear(w.cut)
		w.spendInTheEast(t, 500)
	})
}

func TestALoweringHoldsAfterARegionHasLostPower(t *testing.T) {
	eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
		w.spendUnheard(200)
		w.killRegion("west")
		edit(500)
		w.spendInTheEast(t, 500)
	})
}

func TestARegionThatHasSettledOneLoweringIsHeldOnlyToThatAtTheNext(t *testing.T) {
	eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
		edit(100)
		w.cut["west"] = true
		edit(50)
		w.spendInTheEast(t, 50-20)
	})
}

func TestAReopeningMakesUpForWhatALoweringHoldsBack(t *testing.T) {
	for _, fault := range []func(*world){func(w *world) { w.cut["west"] = true }, func(w *world) { w.killRegion("west") }} {
		eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
			fault(w)
			edit(100)
			w.spendInTheEast(t, 0)
			w.reopen(0)
			w.spendInTheEast(t, 100)
		})
	}
}

// The broker hears of the lowering, and dies before it has recorded the marks of a dead gate.
func TestALoweringIsNotSettledWhileAGateMayHaveSpentMore(t *testing.T) {
	eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
		w.spendUnheard(200)
		w.named("west/gate-0").kill()
		w.stalledUntil = 0
		w.after(1500*time.Millisecond, w.named("west/keeper").kill)
		edit(500)
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.run(10 * time.Second)
		lost := w.Ledger.Long().Account(1).Lost(day.At(w.now())) // with what the region was sent meanwhile
		w.spendInTheEast(t, min(200+500-lost, 500))
	})
}

// One broker lacks the marks of a dead gate as the limit is lowered, and the next records its loss.
func TestALoweringIsNotSettledWhileMarksAreMissing(t *testing.T) {
	eachLowering(t, func(t *testing.T, w *world, edit func(int64)) {
		w.startGate("west/gate-1")
		w.run(time.Second)
		w.spendUnheard(200)
		w.killWest()
		w.startKeeper("west/keeper")
		w.run(10 * time.Second)
		edit(500)
		w.named("west/keeper").kill()
		w.startKeeper("west/keeper")
		w.startGate("west/gate-0")
		w.spendInTheEast(t, 500)
	})
}

// Had the broker said that the lowering was settled, its crash would forfeit only the west's new share of 200.
func TestALoweringIsNotSettledWhileTheLogLacksADeadGatesSeat(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 1_000_000})
	w.run(time.Second)
	w.named("east/gate-0").allows(1)
	w.named("west/gate-0").allows(500) // which earns it a seat of 500
	w.run(3 * time.Minute)
	w.named("west/gate-0").calls(0, 450)
	w.named("west/gate-0").kill()
	w.put(0, terms{limit: 1000})
	w.run(time.Second)
	w.named("west/keeper").kill()
	w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	w.run(10 * time.Second)
	w.spendInTheEast(t, 951)
}

// The entry is dated ten minutes before the window in which it is committed. But no broker could open that window while the log stood still.
func TestALongLimitHoldsWhenItsEditIsCommittedMinutesLate(t *testing.T) {
	for name, edit := range map[string]func(*world){
		"lowered": func(w *world) { w.put(0, terms{limit: 100}) },
		"deleted": func(w *world) { w.delete(0) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 5, 1)
			w.put(0, terms{limit: 1000})
			w.leap(day.At(w.now()).End.Add(-10 * time.Minute))
			w.run(5 * time.Second)
			dated := w.now()
			w.stalledUntil = w.mono + time.Hour
			w.leap(day.At(w.now()).End.Add(5 * time.Minute))
			w.named("west/gate-0").calls(0, 200)
			w.callInTheEast()
			w.stalledUntil, w.lag = 0, w.now().Sub(dated)
			edit(w)
			w.lag = 0
			w.put(0, terms{limit: 100})
			w.run(5 * time.Second)
			w.spendInTheEast(t, 100)
		})
	}
}
