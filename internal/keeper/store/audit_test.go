package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// trail returns every page of the audit trail.
func (r *rig) trail(q AuditQuery) (all []*tollgatev1.AuditRecord) {
	for p, more := (Page{Size: 1000}), true; more; more = p.From != nil {
		r.view(func(v *View) {
			var records []*tollgatev1.AuditRecord
			records, p.From = v.Audit(q, p)
			all = append(all, records...)
		})
	}
	return all
}

func TestAFloodOfChangesPushesOutOnlyItsAuthorsOldestRecords(t *testing.T) {
	t.Parallel()
	const floods, size = 80, 1 << 20
	r := open(t, vfs.NewMem())
	r.saves(by(&nodev1.Author{Actor: "root"}, putTenant("a")))
	// Another token had the same name once.
	r.saves(by(&nodev1.Author{Actor: "token:a"}, putTenant("b")))
	flooder := &nodev1.Author{Actor: "token:a", Tenant: "a"}
	flood := by(flooder, edit("", `{"putRule":{"tenant":"a","id":"r","cedar":"%s"}}`, strings.Repeat("x", size)))
	for range floods {
		r.saves(flood)
	}

	trail := r.trail(AuditQuery{MaxChanges: 1})
	slices.Reverse(trail)
	if trail[0].Actor != "root" || trail[1].Summary != "put 1 tenant" {
		t.Errorf("the trail begins with %q and %q", trail[0].Summary, trail[1].Summary)
	}
	// Each record is charged for the rule that it put, and for the one that it replaced.
	gap, kept := trail[2], trail[3:]
	if len(kept) != tenantAuditBytes/(2*size)-1 || kept[len(kept)-1].Version != r.index {
		t.Errorf("%d records of the flood are kept", len(kept))
	}
	if int(gap.RecordsDropped) != floods-len(kept) || gap.Version != kept[0].Version-1 || gap.Actor != "token:a" || !slices.Equal(gap.Tenants, []string{"a"}) {
		t.Errorf("in place of what was dropped, the trail says %v", gap)
	}
	r.view(func(v *View) {
		details := 0
		for range v.under(auditDetails.row()) {
			details++
		}
		past := 0
		for range v.RuleEdits("a") {
			past++
		}
		if details != len(kept) || past != len(kept) {
			t.Errorf("%d records have %d details, and %d rows of the past", len(kept), details, past)
		}
	})
}

func TestAnOperatorsFullAccountDropsItsOldest(t *testing.T) {
	r := open(t, vfs.NewMem())
	root := &nodev1.Author{Actor: "root"}
	r.saves(by(root, putTenant("a")))
	second := r.saves(by(root, putTenant("b")))
	full, err := proto.Marshal(&nodev1.AuditAccount{Bytes: operatorAuditBytes})
	must(t, err)
	must(t, r.db.Set(auditAccounts.row(auditAccount(root)), full, pebble.NoSync))
	r.saves(by(root, putTenant("c")))
	if trail := r.trail(AuditQuery{}); len(trail) != 3 || trail[1].Version != second.Version || trail[1].RecordsDropped != 0 || trail[2].RecordsDropped != 1 {
		t.Error(trail)
	}
}

func TestAnImportIsFoundByEachOfItsTenants(t *testing.T) {
	const tenantCount = 20
	r := open(t, vfs.NewMem())
	for n := range tenantCount {
		r.saves(edit("", `{"putTenant":{"id":"t%[1]d"}}, {"putKey":{"id":%[2]q,"tenant":"t%[1]d"}}`, n, hexID(-n)))
	}
	imported := []int{17, 9, 19}
	for i, n := range imported {
		r.saves(importing("i", fmt.Sprint("t", n), i, i+1))
	}
	for n := range tenantCount {
		tenant := fmt.Sprint("t", n)
		latest := r.trail(AuditQuery{Tenant: tenant})[0]
		if found := latest.KeysImported > 0; found != slices.Contains(imported, n) || !slices.Contains(latest.Tenants, tenant) {
			t.Errorf("the latest record of %s is %v", tenant, latest)
		}
	}
}

func TestALateBatchOfAFinishedImportChangesNothing(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(putTenant("a"))
	r.saves(importing("i", "a", 0, 10))
	finish := &nodev1.Command{Kind: &nodev1.Command_Import{Import: &nodev1.Import{Id: "i", Finish: true}}}
	r.saves(finish)
	r.saves(edit("", `{"expireKey":{"id":%q,"expiresAt":"2001-01-01T00:00:00Z"}}`, hexID(7)))
	if r.do(importing("i", "a", 0, 10)).Refusal == nil || r.key(7).Key.ExpiresAt == nil {
		t.Error("the batch was saved again")
	}

	again := importing("i", "a", 0, 10)
	again.GetImport().Round = r.saves(importing("i", "a", 0, 0)).Round
	r.saves(again)
	if got := r.saves(finish); got.Saved != 10 || r.key(7).Key.ExpiresAt != nil {
		t.Errorf("after a second round, and a late copy of the first one's end: %+v, %v", got, r.key(7))
	}
}

// The second request waited at its keeper, or that keeper's clock is behind. The first keeper's clock is ahead.
func TestARecordIsNotDatedBeforeItWasSavedAndKnowsTheLatestTimeSoFar(t *testing.T) {
	r := open(t, vfs.NewMem())
	const hour = 3_600_000
	r.saves(by(&nodev1.Author{Actor: "root", Time: r.time + hour}, putTenant("a")))
	r.saves(by(&nodev1.Author{Actor: "root", Time: r.time - hour}, putTenant("b")))
	trail := r.trail(AuditQuery{})
	if second := trail[0]; second.Time.AsTime().UnixMilli() != r.time || !proto.Equal(second.LatestTime, trail[1].Time) {
		t.Errorf("at %d by the log, the trail is %v", r.time, trail)
	}
}
