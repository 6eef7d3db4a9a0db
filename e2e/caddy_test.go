package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// withoutHealthChecks keeps a busy machine from costing Caddy its only gate, and leaves its timeouts as they are.
func withoutHealthChecks(config string) string {
	return strings.ReplaceAll(config, "health_uri /livez", "")
}

// A gate may take 5 s to save a session, which is longer than Caddy waits for a check.
func TestCaddyWaitsForASessionThatIsSlowToSave(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(string) string{"plain": strings.Clone, "affinity": withAffinity} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
				rw.Header().Set("Tollgate-Decision", "allow")
				if r.URL.Path == "/v1/sessions" {
					time.Sleep(3500 * time.Millisecond)
					rw.WriteHeader(http.StatusCreated)
				}
			}))
			defer gate.Close()
			p := world{T: t}.startProxy("caddy/Caddyfile", caddy, []string{gate.Listener.Addr().String()}, edit, withoutHealthChecks)
			if a := p.raw("POST", "/tollgate/sessions", as(newKey()), "{}"); a.status != http.StatusCreated {
				t.Errorf("got %v", a)
			}
		})
	}
}
