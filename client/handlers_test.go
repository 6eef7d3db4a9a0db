package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/tollgate/tollgate/api/batch"
)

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

func TestAnUploadLeavesNoFile(t *testing.T) {
	const upload = "--b\r\nContent-Disposition: form-data; name=f; filename=f\r\n\r\nlonger than the memory for it\r\n--b--\r\n"
	for _, c := range []struct {
		parser string
		reason batch.Reason
		left   int
	}{{"describe", batch.Allowed, 0}, {"describe", batch.Rule, 0}, {"next", batch.Allowed, 0}, {"an outer handler", batch.Allowed, 1}} {
		dir := t.TempDir()
		t.Setenv("TMPDIR", dir)
		synctest.Test(t, func(t *testing.T) {
			parse := func(who string, r *http.Request) {
				if who != c.parser {
					return
				}
				if err := r.ParseMultipartForm(1); err != nil {
					t.Error(err)
				}
			}
			client := &Client{gates: []*gate{scripted(t, func(*batch.Call) batch.Answer { return batch.Answer{Reason: c.reason, Tenant: []byte("acme")} })}}
			r := httptest.NewRequest("POST", "/", strings.NewReader(upload))
			r.Header.Set("Content-Type", "multipart/form-data; boundary=b")
			r.Header.Set("Authorization", "Bearer k")
			parse("an outer handler", r)
			next := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { parse("next", r) })
			client.Middleware(next, func(r *http.Request, _ *Call) { parse("describe", r) }).ServeHTTP(httptest.NewRecorder(), r)
		})
		if files, _ := os.ReadDir(dir); len(files) != c.left {
			t.Errorf("%+v: %d files are left", c, len(files))
		}
	}
}
