package store

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
)

// A flush writes many files, and a sweep's deletion may be cut where any of them ends.
func TestWhereFilesEndChangesNoRow(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		disk := vfs.NewCrashableMem()
		calm, r := open(t, vfs.NewMem()), open(t, disk)
		var log []replog.Entry
		some := func() *nodev1.Sessions {
			s := new(nodev1.Sessions)
			for _, n := range rapid.SliceOfN(rapid.IntRange(0, 47), 0, 12).Draw(t, "sessions") {
				s.Ids, s.Keys = append(s.Ids, id(-n)...), append(s.Keys, id(1)...)
				s.Expiries = append(s.Expiries, []int64{epoch + minute<<(n/3), epoch + int64(n)*minute, math.MaxInt64 >> (n - n%3)}[n%3])
			}
			return s
		}
		for step := range uint64(12) {
			calm.time += rapid.SampledFrom([]int64{0, 1, 5, 1000, -5, -1000}).Draw(t, "minutes") * minute
			log = append(log, calm.entry(sessionBatch(some(), some())))
			calm.apply(log[step])
			r.apply(log[r.Position().GetIndex():]...)
			if !bytes.Equal(r.dump(), calm.dump()) {
				t.Fatalf("the states differ at %d", len(log))
			}
			switch rapid.SampledFrom([]string{"flush", "compaction", "power cut", "nothing"}).Draw(t, "event") {
			case "flush":
				must(t, r.Sync())
			case "compaction":
				must(t, r.db.Compact(context.Background(), heads.row(), endOfTables.row(), false))
			case "power cut":
				_, err := r.db.AsyncFlush()
				must(t, err)
				for range rapid.IntRange(0, 8).Draw(t, "reads meanwhile") {
					r.dump()
				}
				disk = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(step, 0))})
				r = open(t, disk)
			}
			must(t, r.db.CheckLevels(nil))
		}
	})
}
