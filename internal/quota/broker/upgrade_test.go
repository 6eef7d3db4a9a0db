package broker_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// checkFormat fails if a command or an update would stop a node that knows only the cluster's format.
func (w *world) checkFormat(m proto.Message) {
	if !w.inFormat8 {
		return
	}
	if err := known.CheckIn(8, m); err != nil {
		w.Fatalf("%v: %v", err, m)
	}
}

// TestNoHistoryThatIsRaisedFromFormat8OverspendsOrStrands plays histories of crashes and edits, with the raise at any point.
func TestNoHistoryThatIsRaisedFromFormat8OverspendsOrStrands(t *testing.T) {
	playHistories(t, max(*histories/6, 1), func(t quotasim.Tester, seed uint64, tell func(string)) {
		a := &adversary{world: newWorld(t, seed, day, 3, 2), tell: tell, down: map[string]bool{}}
		a.inFormat8, a.piecemeal = true, seed%2 == 1
		a.backUp()() // only a new epoch can take the format back
		a.leap(day.At(a.now()).End.Add(time.Hour))
		a.run(2 * time.Second)
		for tenant := range tenants {
			a.put(tenant, a.terms())
		}
		raiseAt := a.IntN(movesInHistory)
		for move := range movesInHistory {
			a.inFormat8 = move < raiseAt
			one(a, a.burst, a.burst, a.flood, a.wait, a.startOne, a.startOne, a.edit, a.killGate, a.killKeeper, a.pauseKeeper, a.killRegion, a.reload)()
			a.run(a.upTo(300 * time.Millisecond))
		}
		a.calm()
		a.spendEverything()
	})
}
