package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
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
	gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		rw.Header().Set("Tollgate-Decision", "allow")
		if r.URL.Path == "/v1/sessions" {
			time.Sleep(3500 * time.Millisecond)
			rw.WriteHeader(http.StatusCreated)
		}
	}))
	defer gate.Close()
	p := world{T: t}.startProxy("caddy/Caddyfile", caddy, []string{gate.Listener.Addr().String()}, withoutHealthChecks)
	if a := p.raw("POST", "/tollgate/sessions", as(newKey()), "{}"); a.status != http.StatusCreated {
		t.Errorf("got %v", a)
	}
}

// The only healthy gate comes after dead ones and stale ones, and a dead one comes last.
func TestCaddyAsksEachGateThatIsUpOnce(t *testing.T) {
	eachOf(t, "caddy", func(w world, s shipped) {
		var refusals atomic.Int32
		stale := func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/livez" {
				refusals.Add(1)
				rw.Header().Set("Tollgate-Decision", "retry")
				rw.Header().Set("Tollgate-Reason", "stale")
				rw.Header().Set("Retry-After", "1")
				rw.WriteHeader(http.StatusServiceUnavailable)
			}
		}
		var allStale atomic.Bool
		last := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
			switch {
			case allStale.Load():
				stale(rw, r)
			case r.URL.Path == "/v1/sessions":
				rw.Header().Set("Tollgate-Decision", "allow")
				rw.WriteHeader(http.StatusCreated)
			default:
				allowAll(rw, r)
			}
		})
		gates := []string{w.unusedAddress(), w.standIn(stale), w.standIn(stale), w.unusedAddress(), w.standIn(stale), last, w.unusedAddress()}
		// No gate hangs here, so none should be given up because the machine is busy.
		p := s.start(w, gates, strings.NewReplacer("timeout 1s", "timeout 60s", "timeout 3s", "timeout 60s", "lb_retries 20", "lb_retries 200").Replace)

		refusals.Store(0)
		a := p.raw("GET", "/", as(newKey()), "")
		if _, ok := reached(a); !ok || refusals.Load() != 3 {
			w.Errorf("after %d refusals, got %v", refusals.Load(), a)
		}
		if a := p.raw("POST", "/tollgate/sessions", as(newKey()), "{}"); a.status != http.StatusCreated {
			w.Errorf("a new session got %v", a)
		}

		allStale.Store(true)
		refusals.Store(0)
		a = p.raw("GET", "/", as(newKey()), "")
		if a.status != http.StatusServiceUnavailable || a.Get("Tollgate-Reason") != "stale" || a.Get("Retry-After") != "1" || refusals.Load() != 4 {
			w.Errorf("with no healthy gate, after %d refusals, got %v", refusals.Load(), a)
		}
	})
}
