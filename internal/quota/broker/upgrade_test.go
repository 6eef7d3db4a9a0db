package broker_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// newWorldInFormat6 returns two regions in a cluster that has yet to be raised from that format.
func newWorldInFormat6(t *testing.T) *world {
	w := newWorld(t, 1, day, 2, 1)
	w.inFormat6 = true
	w.backUp()() // only a new epoch can take the format back
	w.leap(day.At(w.now()).End.Add(time.Hour))
	w.run(2 * time.Second)
	return w
}

// checkFormat fails if a command or an update would stop a node that knows only the cluster's format.
func (w *world) checkFormat(m proto.Message) {
	format := uint32(6)
	if !w.inFormat6 && !w.inFormat7 {
		return
	} else if !w.inFormat6 {
		format = 7
	}
	if err := known.CheckIn(format, m); err != nil {
		w.Fatalf("%v: %v", err, m)
	}
}

func TestALossInFormat6CostsOnlyTheRegionsPartOfALoweredLimit(t *testing.T) {
	raise := func(w *world) { w.inFormat6 = false }
	lower := func(w *world) { w.putPlan(1, terms{limit: 100}) }
	losePower := func(w *world) { w.killRegion("west") }
	restartAll := func(w *world) {
		w.reload()
		w.compact()
		w.named("east/keeper").kill()
		w.startKeeper("east/keeper")
	}
	for name, steps := range map[string][]func(*world){
		"never raised":               {lower, losePower, restartAll},
		"lowered before the loss":    {lower, losePower, raise},
		"lowered before the raise":   {losePower, lower, raise, restartAll},
		"lowered after the raise":    {losePower, raise, lower},
		"restarted after the raise":  {losePower, restartAll, raise, restartAll, lower},
		"lowered in the last format": {lower, raise, losePower},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorldInFormat6(t)
			w.putPlan(1, terms{limit: 1000})
			w.join(0, 1)
			for _, step := range steps {
				w.run(3 * time.Second)
				step(w)
			}
			w.run(3 * time.Second)
			w.named("east/gate-0").spends(50)
		})
	}
}

func TestARestoreOfABackupInFormat6GoesBackToThatFormat(t *testing.T) {
	w := newWorldInFormat6(t)
	w.put(0, terms{limit: 1000})
	restore := w.backUp()
	w.inFormat6 = false
	w.run(time.Second)
	restore()
	w.leap(ledger.Month.At(w.now()).End.Add(time.Hour))
	w.run(2 * time.Second)
	w.put(0, terms{limit: 100})
	w.killRegion("west")
	w.named("east/gate-0").spends(50)
}

func TestALossThatIsOnItsWayWhenTheFormatIsRaisedIsCountedAgain(t *testing.T) {
	w := newWorldInFormat6(t)
	w.put(0, terms{limit: 1000})
	w.put(0, terms{limit: 100})
	w.run(time.Second)
	w.named("west/gate-0").kill()
	w.named("west/keeper").kill()
	keeper := w.startKeeper("west/keeper")
	w.startGate("west/gate-0")
	if !w.runUntil(10*time.Second, func() bool { return keeper.IsBroker() && keeper.HasSentClosing() }) {
		t.Fatal("the dead gate was never closed")
	}
	w.inFormat6 = false
	w.run(3 * time.Second)
	if lost := w.record(0, day.At(w.now())).lost; lost != 500 {
		t.Errorf("the log has written off %d units, and not the dead gate's 500", lost)
	}
	w.named("east/gate-0").spends(50)
}

// TestNoHistoryThatIsRaisedFromFormat7OverspendsOrStrands plays histories of crashes and edits, with the raise at any point.
func TestNoHistoryThatIsRaisedFromFormat7OverspendsOrStrands(t *testing.T) {
	playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, 3, 2), tell: tell, down: map[string]bool{}}
		a.inFormat7, a.piecemeal = true, seed%2 == 1
		a.backUp()() // only a new epoch can take the format back
		a.leap(day.At(a.now()).End.Add(time.Hour))
		a.run(2 * time.Second)
		for tenant := range tenants {
			a.put(tenant, a.terms())
		}
		raiseAt := a.IntN(movesInHistory)
		for move := range movesInHistory {
			a.inFormat7 = move < raiseAt
			one(a, a.burst, a.burst, a.flood, a.wait, a.startOne, a.startOne, a.edit, a.killGate, a.killKeeper, a.pauseKeeper, a.killRegion, a.reload)()
			a.run(a.upTo(300 * time.Millisecond))
		}
		a.calm()
		a.spendEverything()
	})
}
