package e2e

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestCaddyPassesACallWithLargeCookies(t *testing.T) {
	t.Parallel()
	world{T: t}.caddyPassesALarge("Cookie")
}

func TestCaddyPassesACallWithOtherLargeHeaders(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "T19", "the gate was sent too much") {
		return
	}
	world{T: t}.caddyPassesALarge("X-Claims")
}

// caddyPassesALarge wants the API to get a header that is larger than a gate takes.
func (w world) caddyPassesALarge(header string) {
	const gateTakes = 16 << 10
	gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		var headers strings.Builder
		if r.Header.Write(&headers); headers.Len() > gateTakes {
			http.Error(rw, "the gate was sent too much", http.StatusBadRequest)
			return
		}
		rw.Header().Set("Tollgate-Decision", "allow")
	}))
	defer gate.Close()
	p := w.startProxy("caddy/Caddyfile", caddy, []string{gate.Listener.Addr().String()}, withoutFailover)
	value := "a=" + strings.Repeat("v", 18_000)
	a := p.raw("GET", "/", as(newKey()).with(header, value), "")
	if e, _ := reached(a); e.Header.Get(header) != value {
		w.Errorf("got %d: %.200s", a.status, a.body)
	}
}
