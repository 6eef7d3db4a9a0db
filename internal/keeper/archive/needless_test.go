package archive

import (
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// These tests are about bills that are refused or doubted though no count is missing.

// The copy is from while a gate ran. That gate then stopped cleanly, long before the backup.
func TestAnOldCopyOfTheFolderHoldsUpNoBillAfterARestore(t *testing.T) {
	play := func(t *testing.T, isPutBack bool) {
		r := newRig(t)
		r.runs(1)
		list := r.rosterPath(r.position.History)
		copied, err := os.ReadFile(list)
		check(t, err)
		r.stops(1)
		r.expectAwaited("after the stop")
		r.restore()
		r.expectAwaited("after the restore")
		if isPutBack {
			check(t, os.WriteFile(list, copied, 0o600))
		}
		r.restart()
		r.expectAwaited("at the end")
	}
	t.Run("left out", func(t *testing.T) { play(t, false) })
	t.Run("put back", func(t *testing.T) {
		play(t, true)
	})
}

func TestABillLacksNothingOnceARetiredGateHasHandedOverItsCounts(t *testing.T) {
	play := func(t *testing.T, startsAgain bool) {
		r := newRig(t)
		first := r.fallsBehind()
		r.retire()
		r.expectShort("after the retirement", first, true)
		r.pass(time.Minute)
		last := &nodev1.UsageClaim{Start: 1, Last: true}
		if startsAgain {
			last.Start, last.AnswersFor = 2, []uint64{1}
		}
		r.claim("a/gate", last)
		r.turn()
		r.expectShort("after the hand-over", first, false)
	}
	t.Run("by the same start", func(t *testing.T) { play(t, false) })
	t.Run("by the next start", func(t *testing.T) {
		play(t, true)
	})
}
