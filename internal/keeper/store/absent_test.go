package store

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// spaced returns n sessions that expire together, whose ids are step apart.
func spaced(first, n, step int) *nodev1.Sessions {
	s := &nodev1.Sessions{Keys: make([]byte, n*idSize), Expiries: slices.Repeat([]int64{4e12}, n)}
	for i := range n {
		s.Ids = binary.BigEndian.AppendUint64(append(s.Ids, make([]byte, 8)...), uint64(first+i*step))
	}
	return s
}

// Every keeper applies these commands while proofs wait, so one tenant or one gate could make all gates stale with them.
func TestDeletedRowsDoNotSlowLaterCommands(t *testing.T) {
	const put, del = `{"putRule":{"tenant":"t","id":"r","cedar":"forbid (principal, action, resource);"}},`, `{"deleteRule":{"tenant":"t","id":"r"}}`
	ruleVersions := func(r *rig) {
		for range 10 {
			r.saves(edit("", "%s", strings.Repeat(put, 2000)+del))
		}
	}
	deleting := func(times int) *nodev1.Command {
		return edit("", "%s", strings.Repeat(del+`,{"deleteRule":{"tenant":"t","id":"a"}},`, times)+del)
	}
	// An estimate steps through a deleted rule's versions once. Its edit is large, so that once is little beside the rest.
	deletions, manyDeletions := deleting(200), deleting(10_000)
	undo := edit("", "%s", strings.Repeat(`{"deleteRule":{"tenant":"t","id":"b"}},{"deleteRule":{"tenant":"t","id":"a"}},`, 100)+del).GetEdit()
	undo.Undoes = 1 << 30
	droppedPast := func(r *rig) {
		for i := range 100_000 {
			must(t, r.db.Delete(ThingOf(undo.Changes[200]).pastRow(uint64(i)), pebble.NoSync))
		}
	}
	for name, c := range map[string]struct{ litter, probe func(*rig) }{
		"a rule that was put many times":                               {ruleVersions, func(r *rig) { r.saves(deletions) }},
		"the estimate of such an edit":                                 {ruleVersions, func(r *rig) { r.view(func(v *View) { v.StateCost(manyDeletions, time.Second) }) }},
		"an undo, ahead of past rows that the audit trail has dropped": {droppedPast, func(r *rig) { r.view(func(v *View) { v.VetUndo(nil, undo) }) }},
		"a session that was started many times": {
			func(r *rig) { r.saves(sessionBatch(spaced(1, 30_000, 0), spaced(1, 1, 0))) },
			func(r *rig) { r.saves(sessionBatch(nil, spaced(1, 200, 0))) },
		},
		"sessions on both sides of many that have ended": {
			func(r *rig) { r.saves(sessionBatch(spaced(2, 100_000, 1), spaced(2, 100_000, 1))) },
			func(r *rig) { r.saves(sessionBatch(spaced(1, 2, 1e9), spaced(1, 2, 1e9))) },
		},
	} {
		clean, littered := open(t, vfs.NewMem()), open(t, vfs.NewMem())
		clean.saves(putTenant("t"))
		littered.saves(putTenant("t"))
		c.litter(littered)
		// A busy machine only ever adds time, so the fastest of several tries is the work itself.
		fastest := func(r *rig) time.Duration {
			least := time.Hour
			for range 10 {
				began := time.Now()
				c.probe(r)
				least = min(least, time.Since(began))
			}
			return least
		}
		if usual, took := fastest(clean), fastest(littered); took > 10*usual+time.Millisecond {
			t.Errorf("%s: it took %v, and %v in a store with no deleted rows", name, took, usual)
		}
	}
}
