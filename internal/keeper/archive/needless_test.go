package archive

import (
	"bytes"
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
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

// Release 0.1.0 takes a zero before a tenant's name for damage, and sets the whole sheet aside. An operator who goes back keeps this folder.
func TestSheetsHaveNoRowThatTheFirstReleaseTakesForDamage(t *testing.T) {
	const extra = 5
	play := func(t *testing.T, hasUnits bool) {
		r, counts := newRig(t), usage.Counts{Allowed: 1}
		if hasUnits {
			counts.Extra = extra
		}
		r.enter(true, &nodev1.UsagePart{Stream: 1, Number: 1, Hour: int64(r.hour()), Rows: usage.AppendRow(nil, "llm", counts)})
		r.expectBills("in this release", 1)
		files, _ := r.folder.since(0)
		for _, f := range files {
			_, data, err := r.folder.read(f.key)
			check(t, err)
			if isSheet := f.kind == hourSheet || f.kind == daySheet; isSheet && bytes.Contains(data, append([]byte{0, extra}, "\x03llm"...)) {
				t.Errorf("%s has a row that begins with a zero", f)
			}
		}
	}
	t.Run("calls", func(t *testing.T) { play(t, false) })
	t.Run("calls with a cost", func(t *testing.T) {
		if knownbug.Shows(t, "OP4", "has a row that begins with a zero") {
			return
		}
		play(t, true)
	})
}
