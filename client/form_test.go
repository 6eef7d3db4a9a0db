package client

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tollgate/tollgate/api/batch"
)

func TestAMethodInABodyIsDecided(t *testing.T) {
	padding := strings.Repeat("a=1&", shortForm)
	for body, want := range map[string]struct {
		arrives bool
		checks  int
	}{
		"_method=DELETE": {false, 1}, "_method=PUT": {true, 1}, padding: {true, 1}, padding + "_method=DELETE": {false, 2}, padding + "_method=PUT": {true, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			checks, arrived := 0, false
			client := &Client{gates: []*gate{scripted(t, func(call *batch.Call) batch.Answer {
				if checks++; bytes.Contains(call.URI, []byte("_method=DELETE")) {
					return batch.Answer{Reason: batch.Rule}
				}
				return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme")}
			})}}
			client.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				got, err := io.ReadAll(r.Body)
				arrived = string(got) == body && err == nil
			}), nil).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest("POST", "/", strings.NewReader(body)))
			if arrived != want.arrives || checks != want.checks {
				t.Errorf("%d bytes that end in %q: arrived is %v after %d checks", len(body), body[len(body)-9:], arrived, checks)
			}
		})
	}
}

func TestAHandlersRateLimitGoesBesideOurs(t *testing.T) {
	for _, write := range []func(http.Header, string, string){http.Header.Set, http.Header.Add} {
		synctest.Test(t, func(t *testing.T) {
			client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer {
				return batch.Answer{Reason: batch.Allowed, Tenant: []byte("acme"), Windows: []batch.Window{{Name: []byte("api"), Limit: 5, Seconds: 1}}}
			})}}
			w := httptest.NewRecorder()
			client.Middleware(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				write(w.Header(), "RateLimit", "own")
				io.WriteString(w, "done")
			}), nil).ServeHTTP(w, httptest.NewRequest("GET", "/", nil))
			if got := w.Result().Header.Values("RateLimit"); len(got) != 2 || got[1] != "own" {
				t.Errorf("got %q", got)
			}
		})
	}
}
