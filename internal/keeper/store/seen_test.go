package store

import (
	"bytes"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestSessionsCountOnceWhateverTheStoreRemembers(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		r := open(t, vfs.NewMem())
		r.pass(0)
		some := func() *nodev1.Sessions {
			s := new(nodev1.Sessions)
			for _, n := range rapid.SliceOfN(rapid.IntRange(0, 39), 0, 20).Draw(t, "sessions") {
				s.Ids, s.Keys = append(s.Ids, id(-n)...), append(s.Keys, id(1)...)
				s.Expiries = append(s.Expiries, epoch+int64(n%4)*minute)
			}
			return s
		}
		t.Repeat(map[string]func(*rapid.T){
			"start":         func(*rapid.T) { r.apply(r.entry(sessionBatch(some(), nil)), r.entry(sessionBatch(some(), nil))) },
			"start and end": func(*rapid.T) { r.saves(sessionBatch(some(), some())) },
			"time moves":    func(t *rapid.T) { r.pass(time.Duration(rapid.IntRange(-3, 3).Draw(t, "minutes")) * time.Minute) },
			"overflow":      func(*rapid.T) { r.seen.bytes += maxSeenBytes },
			"snapshot": func(t *rapid.T) {
				_, err := r.StageSnapshot(bytes.NewReader(r.dump()))
				must(t, err)
				r.pass(10 * time.Minute) // so that the snapshot brings back rows that the store has forgotten
				r.pass(-10 * time.Minute)
				r.saves(sessionBatch(some(), nil))
				must(t, r.InstallSnapshot())
			},
			"": func(t *rapid.T) {
				rows := uint64(0)
				r.view(func(v *View) {
					for range v.under(sessions.row()) {
						rows++
					}
				})
				if r.Sessions() != rows {
					t.Fatalf("%d sessions are counted as %d", rows, r.Sessions())
				}
			},
		})
	})
}
