package archive

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The thief of a gate's key asks for a proof, makes one claim and falls silent. So does an honest gate that is cut off with its last counts.
func TestAThiefThatFallsSilentHoldsUpNoBill(t *testing.T) {
	if knownbug.Shows(t, "S29", "an hour after the thief has gone, bills wait for the starts") {
		return
	}
	r := newRig(t)
	r.runs(1)
	r.expectAwaited("an hour after the thief has gone")
}

// The thief asks for proofs for five minutes after its only claim.
func TestAWriteOffEndsTheWaitForAThiefThatIsShutOut(t *testing.T) {
	r := newRig(t)
	r.runs(1)
	for range 30 {
		r.pass(10 * time.Second)
		r.came("a/gate", 1)
		r.turn()
	}
	r.pass(sightsKept + time.Second)
	r.expectWait()
	r.writeOff(time.Unix(0, 0), time.Now().AddDate(0, 0, 2))
	r.turn()
	r.expectAwaited("after the write-off")
}

// A gate asks for proofs for a while after its last claim, and is then lost. A keeper that still has the last ask would take it for
// the gate's return. An operator tries every second, at that keeper or at another, and the first write-off that succeeds must last.
func TestAWriteOffIsRefusedUntilItWouldLast(t *testing.T) {
	for _, elsewhere := range []bool{false, true} {
		for _, asks := range []int{1, 6, 19, 21, 39, 300} {
			r := newRig(t)
			r.runs(1)
			for range asks {
				r.pass(time.Second)
				r.came("a/gate", 1)
				r.turn()
			}
			for waited := time.Duration(0); ; waited += time.Second {
				members, seen := r.Members, r.writer.lanes.seen
				if elsewhere {
					r.Members = func() []*nodev1.Member { return append(members(), &nodev1.Member{Name: "a/other"}) }
					r.writer.lanes.seen = nil
				}
				var c *nodev1.UsageCommand
				var err error
				r.view(func(v *store.View) { c, _, err = r.WriteOff(v, time.Unix(0, 0), time.Now().AddDate(0, 0, 2)) })
				r.Members, r.writer.lanes.seen = members, seen
				if err == nil && slices.ContainsFunc(c.LostReporters, func(row *nodev1.UsageReporter) bool { return !row.Keeper }) {
					check(t, r.writer.propose(t.Context(), c))
					break
				} else if err != nil && !errors.Is(err, ErrLeftOut) || waited > sightsKept+noteEvery {
					t.Fatalf("after %d asks and %v of silence, a write-off gets %v", asks, waited, err)
				}
				r.pass(time.Second)
				r.turn()
			}
			r.turn()
			r.expectAwaited(fmt.Sprintf("after %d asks and a write-off (at another keeper: %v)", asks, elsewhere))
		}
	}
}
