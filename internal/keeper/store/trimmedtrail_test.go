package store

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestATokenCannotPushItsOwnEditOutOfTheTrail(t *testing.T) {
	if t.Parallel(); knownbug.Shows(t, "thief-trims-its-own-trail", "the first edit is gone from the trail") {
		return
	}
	const size, putRule = 1 << 20, `{"putRule":{"tenant":"a","id":%q,"cedar":%q}}`
	r, thief := open(t, vfs.NewMem()), &nodev1.Author{Actor: "token:a", Tenant: "a"}
	r.saves(putTenant("a"))
	first := r.saves(by(thief, edit("", putRule, "harm", "permit (principal, action, resource);")))
	isKept := func() bool {
		return slices.ContainsFunc(r.trail(AuditQuery{MaxChanges: 1}), func(record *tollgatev1.AuditRecord) bool {
			return record.Version == first.Version && record.RecordsDropped == 0
		})
	}
	if !isKept() {
		t.Fatal("control: it was never recorded")
	}
	large := by(thief, edit("", putRule, "large", strings.Repeat("x", size)))
	for range tenantAuditBytes/(2*size) + 2 { // each is also charged for the rule that it replaced
		r.do(large)
	}
	if !isKept() {
		t.Error("the first edit is gone from the trail")
	}
}
