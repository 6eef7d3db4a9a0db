package e2e

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// nginx keeps only the last try's answer. A gate that is down must not hide the 503 of one that is up, whichever is asked first.
func TestNginxGivesALiveGatesReasonThoughAnotherIsDown(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	ahead := w.standIn(func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/nginx/empty-credential" {
			rw.WriteHeader(http.StatusNotFound)
			return
		}
		body, _ := io.ReadAll(r.Body)
		if got := r.Method + " " + r.RequestURI + " " + string(body); got != "GET /v1/check " && got != "POST /v1/sessions {}" || r.URL.Path == "/v1/check" && r.Header.Get("Tollgate-Amount") != "" {
			t.Errorf("the gate got %s with %v", got, r.Header)
		}
		rw.Header().Set("Tollgate-Reason", "version_ahead")
		rw.Header().Set("Retry-After", "1")
		rw.WriteHeader(http.StatusServiceUnavailable)
	})
	down := w.standIn(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	p, none := w.startProxy("nginx/tollgate.conf", nginx, []string{ahead, down}), w.startProxy("nginx/tollgate.conf", nginx, []string{down})
	for _, path := range []string{"/", "/tollgate/sessions"} {
		for range 16 { // so that each gate is asked first
			header := as(newKey()).with("Tollgate-Amount", "0")
			if a := p.raw("POST", path, header, "{}"); a.status != http.StatusServiceUnavailable || a.Get("Tollgate-Reason") != "version_ahead" || a.Get("Retry-After") != "1" {
				t.Errorf("%s got %v with %v", path, a, a.Header)
			}
			if a := none.raw("POST", path, header, "{}"); a.status != http.StatusBadGateway {
				t.Errorf("with no gate up, %s got %v", path, a)
			}
		}
	}
}

// The first three gates that are asked say nothing, so the healthy one is always the last.
func TestNginxGetsPastThreeSilentGates(t *testing.T) {
	t.Parallel()
	for _, path := range []string{"/", "/tollgate/sessions"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			w := world{T: t}
			var asked atomic.Int32
			var gates []string
			for range 4 {
				gates = append(gates, w.standIn(func(rw http.ResponseWriter, r *http.Request) {
					if r.Header.Get("Authorization") != "" && asked.Add(1) <= 3 {
						<-r.Context().Done()
					}
					allowAll(rw, r)
				}))
			}
			p := w.startProxy("nginx/tollgate.conf", nginx, gates)
			if a := p.raw("POST", path, as(newKey()), ""); a.status != http.StatusOK {
				t.Errorf("nginx asked %d gates, and answered %v", asked.Load(), a)
			}
		})
	}
}

func TestNginxTakesAnUploadAsLargeAsItsLocationAllows(t *testing.T) {
	eachOf(t, "nginx", func(w world, s shipped) {
		p := s.between(w, allowAcme, func(rw http.ResponseWriter, r *http.Request) {
			n, _ := io.Copy(io.Discard, r.Body)
			fmt.Fprint(rw, n)
		}, strings.NewReplacer("    location / {", "    location / { client_max_body_size 20m;").Replace)
		body := strings.Repeat("x", 2_000_000)
		if a := p.raw("POST", "/", as("key"), body); a.body != fmt.Sprint(len(body)) {
			w.Errorf("got %v", a)
		}
		if a := p.raw("POST", "/", as("revoked"), body); a.status != http.StatusUnauthorized {
			w.Errorf("a revoked key got %v", a)
		}
	})
}

func TestNginxChecksACallOnceThoughItIsRedirected(t *testing.T) {
	eachOf(t, "nginx", func(w world, s shipped) {
		var checks atomic.Int32
		p := s.between(w, func(rw http.ResponseWriter, r *http.Request) {
			checks.Add(1)
			allowAcme(rw, r)
		}, func(rw http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/download" {
				rw.Header().Set("X-Accel-Redirect", "/file")
			}
			fmt.Fprint(rw, r.URL.Path, r.Header["Tollgate-Tenant"])
		}, strings.NewReplacer("error_page 401 403 = @refused;", "error_page 401 = /sorry; error_page 403 = @refused;").Replace)
		checks.Store(0)
		if a := p.raw("GET", "/download", as("key"), ""); a.body != "/file[acme]" || a.Get("RateLimit") != `"api";r=7` || checks.Load() != 1 {
			w.Errorf("after %d checks, got %v with %v", checks.Load(), a, a.Header)
		}
		if a := p.raw("GET", "/download", as("revoked"), ""); a.status != http.StatusForbidden || checks.Load() != 2 {
			w.Errorf("a refused call that was redirected got %v, after %d checks in all", a, checks.Load())
		}
	})
}
