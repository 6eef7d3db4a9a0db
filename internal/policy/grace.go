package policy

import (
	"fmt"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// ReplayedGrace begins the id of an edit that gives keys their grace periods again, after a restore has lost their successors.
const ReplayedGrace = "replayed-grace-"

// replayedUndo begins the id of an edit that gives keys the expiries to which an undo of some version took them back.
const replayedUndo = "replayed-undo-%d-"

// ReplayedUndo returns the start of such an id.
func ReplayedUndo(version uint64) string { return fmt.Sprintf(replayedUndo, version) }

// UndoneBy returns the version from before which a record brings expiries back, or zero.
func UndoneBy(record *tollgatev1.AuditRecord) (version uint64) {
	if _, err := fmt.Sscanf(record.Id, replayedUndo, &version); err != nil || record.Undoes != 0 {
		return record.Undoes
	}
	return version
}

// GracesIn returns a test of whether an expiry that a record gives a key is a rotation's grace period, and not the key's own.
func GracesIn(record *tollgatev1.AuditRecord, changes []*tollgatev1.Change) func(key string) bool {
	replaced := map[string]bool{}
	for _, c := range changes {
		replaced[strings.ToLower(c.GetPutKey().GetReplaces())] = true
	}
	return func(key string) bool { return replaced[key] || strings.HasPrefix(record.Id, ReplayedGrace) }
}
