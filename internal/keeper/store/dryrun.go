package store

import (
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// DryRun returns the refusal that the log would give an edit now, or nil. It runs the log's own checks, beside the log,
// so its txn has none of what only Apply may touch, and is never committed.
func (s *Store) DryRun(c *nodev1.Command) (refusal *Refusal, _ error) {
	err := s.View(func(v *View) error { // which keeps the store open
		t := &txn{batch: s.db.NewIndexedBatch(), head: proto.CloneOf(v.Head), absent: new(absentRows), allWeight: s.allWeight.Load(), isDryRun: true}
		defer t.batch.Close()
		t.lookup = t.lookUpInBatch
		if r := t.edit(c.Author, c.GetEdit()); r.Refusal != nil && r.Refusal.Kind != Unstaged { // a keeper stages plans by itself
			refusal = r.Refusal
		}
		return t.err
	})
	return refusal, err
}
