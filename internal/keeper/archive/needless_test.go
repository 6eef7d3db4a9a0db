package archive

import (
	"bytes"
	"encoding/binary"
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

// An operator who goes back keeps this folder. Release 0.1.0 takes a row with units for damage, and 0.2.0 must find the units.
func TestSheetsSuitTheReleaseThatAClusterCanGoBackTo(t *testing.T) {
	play := func(t *testing.T, readsUnits bool, formats ...uint32) {
		for _, isFresh := range []bool{false, true} {
			r, counts := newRigInFormat8(t), usage.Counts{Allowed: 1, Extra: 5}
			for _, format := range formats {
				r.commit(&nodev1.Command{Kind: &nodev1.Command_RaiseFormat{RaiseFormat: format}})
			}
			whole := usage.AppendRow(nil, "llm", counts)
			r.enter(isFresh, &nodev1.UsagePart{Stream: 1, Number: 1, Hour: int64(r.hour()), Rows: whole})
			r.expectBills("in this release", 1)
			if !readsUnits {
				counts.Extra = 0
			}
			files, _ := r.folder.since(0)
			for _, f := range files {
				_, data, err := r.folder.read(f.key)
				check(t, err)
				old, err := decompressor.DecodeAll(data[headerBytes:binary.BigEndian.Uint32(data[4*shards:])], nil)
				check(t, err)
				var own []byte
				check(t, r.folder.use(f.key, func(_ file, c checkedFile) (err error) { own, err = unpackShard(c, shardOf("llm")); return err }))
				if f.version == itemized {
					old, own = old[itemHeaderBytes:][:binary.BigEndian.Uint32(old[16:])], own[itemHeaderBytes:]
				}
				if !bytes.Equal(old, usage.AppendRow(nil, "llm", counts)) || !bytes.Equal(own, whole) {
					t.Errorf("after formats %v, an older release reads %q in %s, and this one %q", formats, old, f, own)
				}
			}
		}
	}
	t.Run("0.1.0", func(t *testing.T) { play(t, false, 10) })
	t.Run("0.2.0", func(t *testing.T) { play(t, true, 9, 10) })
	t.Run("0.1.0 after format 9", func(t *testing.T) {
		if knownbug.Shows(t, "OP4", "an older release reads") {
			return
		}
		play(t, false, 9, 10)
	})
}
