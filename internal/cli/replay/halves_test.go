package replay

import (
	"strings"
	"testing"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestHalfOfAnEditIsNotReplayedInSilence(t *testing.T) {
	permit := &v1.Rule{Tenant: "acme", Id: "new", Cedar: "permit (principal, action, resource);"}
	for name, c := range map[string]struct {
		take func(*restriction)
		gaps int
	}{
		"nothing":       {func(*restriction) {}, 0},
		"an old permit": {func(r *restriction) { r.compareRules(&v1.Rule{Id: "old", Cedar: permit.Cedar}, nil) }, 1},
		"allowByDefault": {func(r *restriction) {
			r.compareSettings(&v1.Tenant{AllowByDefault: true}, &tenantTrail{allowByDefault: new(false)})
		}, 1},
	} {
		var r restriction
		c.take(&r)
		r.compareRules(nil, permit)
		if r.nameReplacements(); len(r.Gaps) != c.gaps {
			t.Errorf("taking %s away leaves the gaps %q", name, r.Gaps)
		}
	}
	for planHadChanged, gaps := range map[bool]int{false: 0, true: 1} {
		var r restriction
		if r.compareLimits(&v1.Limit{Plan: "free", Limit: 50, WindowSeconds: 1}, &v1.Limit{Limit: 1000, WindowSeconds: 1}, planHadChanged); len(r.Gaps) != gaps {
			t.Errorf("a lost exception to a plan (changed: %v) leaves the gaps %q", planHadChanged, r.Gaps)
		}
	}
}

func TestAnOperatorTakesARuleOverAgain(t *testing.T) {
	const forbid = "forbid (principal, action, resource);"
	var r restriction
	if r.compareRules(&v1.Rule{Cedar: forbid, ByTenant: true}, &v1.Rule{Cedar: forbid}); len(r.changes) != 1 {
		t.Errorf("the changes are %v", r.changes)
	}
}

func TestARestoredSigningKeyThatWasWithdrawnIsNoticed(t *testing.T) {
	trail, err := Read(strings.NewReader(`{"version": "9", "summary": "fetch the keys of issuer main: EdDSA k12, EdDSA k2"}`))
	if err != nil {
		t.Fatal(err)
	}
	if !trail.hasWithdrawnKey(&v1.IssuerInfo{Issuer: &v1.Issuer{Id: "main"}, Keys: []string{"EdDSA k2"}, FetchError: "refused"}) {
		t.Error("a key is trusted by its name alone, though it cannot be fetched")
	}
	for key, want := range map[string]bool{"EdDSA k1": true, "EdDSA k2": false} {
		if got := trail.hasWithdrawnKey(&v1.IssuerInfo{Issuer: &v1.Issuer{Id: "main"}, Keys: []string{key}}); got != want {
			t.Errorf("%s is withdrawn: %v", key, got)
		}
	}
}
