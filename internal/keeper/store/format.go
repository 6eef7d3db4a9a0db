package store

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/known"
)

// migrations has, for each format that needs one, the step that rewrites the rows of the format before it.
//
// A step runs inside the log entry that raises the format, so every keeper takes it at the same index, and a
// crash leaves it whole or not begun. Proofs wait meanwhile, so it may take no longer than a large edit does.
var migrations = map[uint32]func(*txn){}

// Format returns the cluster's format, as of the last Apply. An empty keeper cannot know it, and assumes the oldest.
func (s *Store) Format() uint32 {
	if head := s.head.Load(); head.Position != nil {
		return head.Format
	}
	return release.OldestFormat
}

// Check fails if a payload would stop a keeper that knows only the cluster's format. The log calls it before it takes one.
func (s *Store) Check(payload []byte) error {
	c := new(nodev1.Command)
	if err := proto.Unmarshal(payload, c); err != nil {
		return err
	}
	if c.GetRaiseFormat() > release.Format {
		return fmt.Errorf("format %d is %w", c.GetRaiseFormat(), known.ErrUnknown)
	}
	if s.Format() == release.Format {
		return known.CheckDecoded(payload, c)
	}
	return known.CheckIn(s.Format(), c)
}

// raiseFormat takes the cluster to a format. To ask for one that it has reached changes nothing, so a request may be sent again.
func (t *txn) raiseFormat(author *nodev1.Author, to uint32) Result {
	from := t.head.Format
	if to <= from {
		return Result{Version: t.head.Version}
	}
	if to > release.Format {
		t.check(fmt.Errorf("format %d is %w", to, known.ErrUnknown))
		return Result{}
	}
	t.enterFormat(to)
	t.raised = to
	return t.addToAudit(author, "", fmt.Sprintf("raise the cluster's format from %d to %d", from, to))
}

func (t *txn) enterFormat(to uint32) {
	for t.head.Format < to {
		t.head.Format++
		if migrate := migrations[t.head.Format]; migrate != nil {
			migrate(t)
		}
	}
}
