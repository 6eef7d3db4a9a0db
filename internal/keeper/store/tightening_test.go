package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// loseShadowsCounts writes the row that a migration from format 8 or 9 leaves.
func (r *rig) loseShadowsCounts() {
	var shadows []uint32
	for _, a := range r.savedAccounts() {
		if a.Shadow {
			shadows = append(shadows, a.ID)
		}
	}
	lost := &nodev1.ArrearsRow{Until: r.time, NotedIn: r.index, Accounts: ledger.JoinAccounts(shadows, shadows)}
	row, err := proto.Marshal(&nodev1.LedgerRow{Kind: &nodev1.LedgerRow_Arrears{Arrears: lost}})
	must(r.t, err)
	must(r.t, r.db.Set(ledgerRows.row(ledger.LostCountsKey()), row, pebble.NoSync))
}

func TestAShadowBucketThatLacksCountsWaitsForTheLongerOfItsTwoFillTimes(t *testing.T) {
	t.Parallel()
	for _, form := range []string{
		`{"putLimit":{"tenant":"a","name":"api","limit":%d,"windowSeconds":60,"burst":%d,"shadow":%t}}`,
		`{"putPlan":{"id":"pro","limits":[{"name":"api","limit":%d,"windowSeconds":60,"burst":%d,"shadow":%t}]}}`,
	} {
		r := open(t, vfs.NewMem())
		r.saves(edit("", `{"putPlan":{"id":"pro"}},{"putTenant":{"id":"a","plan":"pro"}}`))
		r.saves(edit("", form, 600, 100, true))
		r.loseShadowsCounts()
		r.saves(edit("", `{"putTenant":{"id":"b"}}`))
		r.pass(time.Minute)
		r.saves(edit("", `{"putTenant":{"id":"c"}}`))
		for terms, want := range map[[2]int]bool{{600, 100}: false, {600, 3000}: true, {20, 100}: true} {
			r.view(func(v *View) {
				if refusal := v.VetTightenings(edit("", form, terms[0], terms[1], false).GetEdit().Changes); want != (refusal != nil) {
					t.Errorf("%s got %v", fmt.Sprintf(form, terms[0], terms[1], false), refusal)
				}
			})
		}
	}
}

func TestAShadowThatLacksCountsIsNotEnforcedInThatWindow(t *testing.T) {
	t.Parallel()
	for _, form := range []string{
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"shadow":%t}}`,
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"per":"key","scope":"region","shadow":%t}}`,
		`{"putLimit":{"tenant":"a","name":%q,"limit":9,"windowSeconds":86400,"burst":9,"shadow":%t}}`,
		`{"putPlan":{"id":"pro","limits":[{"name":%q,"limit":9,"windowSeconds":86400,"shadow":%t}]}}`,
	} {
		r := open(t, vfs.NewMem())
		wantRefused := func(name string, want bool) {
			t.Helper()
			r.view(func(v *View) {
				if refusal := v.VetTightenings(edit("", form, name, false).GetEdit().Changes); want != (refusal != nil) {
					t.Errorf("%s got %v", fmt.Sprintf(form, name, false), refusal)
				}
			})
		}
		r.saves(edit("", `{"putPlan":{"id":"pro"}},{"putTenant":{"id":"a","plan":"pro"}}`))
		r.saves(edit("", form, "old", true))
		wantRefused("old", false)
		r.loseShadowsCounts()
		r.saves(edit("", `{"putTenant":{"id":"b"}}`))
		wantRefused("old", true)
		r.saves(edit("", form, "new", true))
		wantRefused("new", false)
	}
}
