package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestASetThatGoesBackNeedsItsWitnessesAtOnce(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putIssuer":{"id":"main","issuer":"i","audience":"a","tenants":["t"],"jwksUrl":"https://login.example"}}`))
	for i, step := range []struct {
		keeper, finds string
		witnesses     uint32
		want          string
	}{
		{"a", "old", 0, "old"}, {"a", "new", 0, "new"},
		{"b", "old", 2, "new"}, {"b", "old", 2, "new"}, // a keeper counts once
		{"c", "older", 2, "new"},                       // and only for its own set
		{"b", "new", 3, "new"}, {"a", "old", 2, "new"}, // and no longer once it has caught up
		{"c", "old", 2, "old"},
	} {
		var now Issuer
		r.view(func(v *View) { now = v.Issuer("main") })
		found := &nodev1.FetchedKeys{Issuer: "main", Jwks: step.finds, Follows: now.Version, Witnesses: step.witnesses, Retires: [][]byte{hash(now.Keys)}}
		entry := r.entry(&nodev1.Command{Kind: &nodev1.Command_FetchedKeys{FetchedKeys: found}})
		entry.Member = step.keeper
		r.apply(entry)
		if r.view(func(v *View) { now = v.Issuer("main") }); now.Keys != step.want {
			t.Fatalf("after step %d the keys are %q", i, now.Keys)
		}
	}
	retired := func() (n int) {
		r.view(func(v *View) { n = len(v.KeySetHistory("main").Retired) })
		return n
	}
	before := retired()
	if r.saves(edit("", `{"deleteIssuer":{"id":"main"}}`)); before != 3 || retired() != 0 {
		t.Errorf("%d sets were retired, and %d outlive the issuer", before, retired())
	}
}

func TestFetchedKeysOutlastTheirLastSightingByADay(t *testing.T) {
	r := open(t, vfs.NewMem())
	r.saves(edit("", `{"putIssuer":{"id":"main","issuer":"i","audience":"a","tenants":["t"],"jwksUrl":"https://login.example"}}`))
	for i, step := range []struct {
		hours       time.Duration
		finds, want string
	}{{0, "set", "set"}, {23, "", "set"}, {0, "set", "set"}, {23, "", "set"}, {2, "", ""}, {0, "set", "set"}, {0, "", "set"}} {
		r.pass(step.hours * time.Hour)
		c := r.fetched("main", step.finds)
		c.GetFetchedKeys().Unreachable = step.finds == ""
		r.saves(c)
		r.view(func(v *View) {
			if keys := v.Issuer("main").Keys; keys != step.want {
				t.Errorf("after step %d the keys are %q", i, keys)
			}
		})
	}
}
