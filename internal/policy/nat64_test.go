package policy

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

func TestCallersBehindATranslatorAreCountedApart(t *testing.T) {
	p := withIssuer(t)
	advance(t, p, &nodev1.Update{Changes: changes{putLimit(&tollgatev1.Limit{Tenant: "acme", Name: "each", Limit: 20, WindowSeconds: 60, Per: "ip", Scope: "region"})}})
	subject := func(ip string) uint64 { return want(t, p, call("key", "/", address(ip)), Allowed).Limits[0].Subject }
	for _, network := range []string{"203.0.113.", "64:ff9b::203.0.113."} { // the first is the control
		if subject(network+"1") == subject(network+"2") {
			t.Fatalf("two callers in %s0 share one count", network)
		}
	}
}
