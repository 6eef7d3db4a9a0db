package policy

import (
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

func TestRulesSeeTheScopesInScp(t *testing.T) {
	p := withIssuer(t)
	advance(t, p, &nodev1.Update{Changes: changes{putRule("acme", "no-writes", rule("forbid", `action == Action::"POST" && principal.scopes.contains("read-only")`))}})
	for _, claim := range []string{"scope", "scp"} { // the first is the control
		if v := decideFully(p, bearing(alice.With("scope", nil).With(claim, []string{"read-only"}), method("POST"))); v.Reason != Rule {
			t.Fatalf("with read-only in %s, a POST got %d", claim, v.Reason.Status())
		}
	}
}

func TestOnlyABearersAccessTokenOpensTheAPI(t *testing.T) {
	for name, claims := range map[string]jwttest.Claims{
		"a logout token":  alice.With("sid", "s1").With("events", map[string]any{"http://schemas.openid.net/event/backchannel-logout": struct{}{}}),
		"a refresh token": alice.With("typ", "Refresh"),
		"a bound token":   alice.With("cnf", map[string]string{"jkt": strings.Repeat("A", 43)}),
	} {
		t.Run(name, func(t *testing.T) {
			p := withIssuer(t)
			c := bearing(claims)
			if v := decideFully(p, bearing(alice)); v.Reason != Allowed {
				t.Fatalf("control: an access token got %q", v.Reason)
			}
			if decideFully(p, c).Reason == Allowed {
				t.Errorf("%s was allowed", name)
			}
		})
	}
}
