package policy

import (
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// ReplayedGrace begins the id of an edit that gives keys their grace periods again, after a restore has lost their successors.
const ReplayedGrace = "replayed-grace-"

// GracesIn returns a test of whether an expiry that a record gives a key is a rotation's grace period, and not the key's own.
func GracesIn(record *tollgatev1.AuditRecord, changes []*tollgatev1.Change) func(key string) bool {
	replaced := map[string]bool{}
	for _, c := range changes {
		replaced[strings.ToLower(c.GetPutKey().GetReplaces())] = true
	}
	return func(key string) bool { return replaced[key] || strings.HasPrefix(record.Id, ReplayedGrace) }
}
