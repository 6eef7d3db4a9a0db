package broker_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/wire/known"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// goBackToFormat8 is for a world that has no limits yet. Only a new epoch can take the format back.
func (w *world) goBackToFormat8() {
	w.inFormat8 = true
	w.backUp()()
	w.leap(day.At(w.now()).End.Add(time.Hour))
	w.run(2 * time.Second)
}

// A worldMaker is newWorld, for some format.
type worldMaker func(t quotasim.Tester, seed uint64, period account.Period, regions, gates int) *world

// withEachFormat runs a test of what each format does in a way of its own.
func withEachFormat(t *testing.T, test func(*testing.T, worldMaker)) {
	for _, format := range []int{9, 8} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			test(t, func(t quotasim.Tester, seed uint64, period account.Period, regions, gates int) *world {
				return newWorldIn(format, t, seed, period, regions, gates)
			})
		})
	}
}

// inEachFormat is withEachFormat, on five regions.
func inEachFormat(t *testing.T, test func(*testing.T, *world)) {
	withEachFormat(t, func(t *testing.T, newWorld worldMaker) { test(t, newWorld(t, 1, day, 5, 1)) })
}

func byFormat[T any](w *world, in8, in9 T) T {
	if w.inFormat8 {
		return in8
	}
	return in9
}

// playInEachFormat plays each history of raises in format 9, in format 8, and across an upgrade. The history calls mayFinish between its moves.
func playInEachFormat(t *testing.T, count uint64, regions []int, play func(a *adversary, mayFinish func())) {
	for _, formats := range []string{"9", "8", "8 to 9"} {
		t.Run("format "+formats, func(t *testing.T) {
			t.Parallel()
			playHistories(t, count, func(t quotasim.Tester, seed uint64, tell func(string)) {
				a := &adversary{world: newWorld(t, seed, day, regions[seed%uint64(len(regions))], 1), tell: tell, down: map[string]bool{}}
				if formats != "9" {
					a.goBackToFormat8()
				}
				play(a, func() {
					if formats == "8 to 9" && a.IntN(6) == 0 {
						a.inFormat8 = false
					}
				})
			})
		})
	}
}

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
		a.piecemeal = seed%2 == 1
		a.goBackToFormat8()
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
