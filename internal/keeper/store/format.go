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
var migrations = map[uint32]func(*txn){10: (*txn).beginStamps}

// inFormat8 reports whether the cluster may have keepers that know nothing of format 9, and must write the same rows as this one.
func (t *txn) inFormat8() bool { return t.head.Format < 9 }

// InFormat8 reports whether the cluster may have nodes that know nothing of format 9, as of the last Apply.
func (s *Store) InFormat8() bool { return s.Format() < 9 }

// beforeFormat10 reports whether the cluster may have keepers that know nothing of format 10, and must write the same rows as this one.
func (t *txn) beforeFormat10() bool { return t.head.Format < 10 }

// BeforeFormat10 reports whether the cluster may have nodes that know nothing of format 10, as of the last Apply.
func (s *Store) BeforeFormat10() bool { return s.Format() < 10 }

// formatInUpdates returns what an update says of the format. Older gates would refuse one that said anything.
func formatInUpdates(head *nodev1.Head) uint32 {
	if head.Format < 10 {
		return 0
	}
	return head.Format
}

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
	if from < 9 && to > 9 {
		t.set(skippedFormat9Row, number(uint64(1)))
	}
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

var skippedFormat9Row = usageNodes.row([]byte("s"))

// SkippedFormat9 reports whether the cluster was raised straight from format 8, which is then the only older format that it can go back to.
func (v *View) SkippedFormat9() bool { return v.readNumber(skippedFormat9Row) != 0 }
