package admin

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	rpc "github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/store"
)

func TestARequestThatAShutdownCutsShortIsUnavailable(t *testing.T) {
	state, err := store.Open(vfs.NewMem(), "state", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer state.Close()
	path, api := New(Config{Store: state, Keeper: config.Keeper{AdminTokenSHA256: config.HashToken("root")}, Metrics: prometheus.NewRegistry()}).Handler()
	ctx, stop := context.WithCancel(t.Context())
	stop()
	r, w := httptest.NewRequestWithContext(ctx, "POST", path+"Apply", strings.NewReader("{}")), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer root")
	if api.ServeHTTP(w, r); w.Code != http.StatusServiceUnavailable {
		t.Error(w.Code, w.Body)
	}
}

// This runs in virtual time. On a busy machine, the first requests would run out of readTime before the last had come.
func TestACallerCanKeepOnlySoManyRequestsWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const held, most = 1100, 1024
		api := New(Config{Store: new(store.Store), Metrics: prometheus.NewRegistry()}).handler(func(r *http.Request) (caller, error) {
			return caller{role: roleTenant, tenant: r.Header.Get("Tenant")}, nil
		})
		post := func(tenant string, body io.Reader) (status int) {
			r, w := httptest.NewRequest("POST", rpc.AdminServiceApplyProcedure, body), httptest.NewRecorder()
			r.Header.Set("Tenant", tenant)
			r.ContentLength = 100 // too small to wait for a place to be read in
			api.ServeHTTP(w, r)
			return w.Code
		}
		body, never := io.Pipe()
		defer never.Close()
		statuses := make(chan int, held)
		for range held {
			go func() { statuses <- post("greedy", body) }()
		}
		if synctest.Wait(); len(statuses) != held-most {
			t.Fatalf("%d of %d were answered", len(statuses), held)
		}
		for range held - most {
			if status := <-statuses; status != http.StatusServiceUnavailable {
				t.Fatalf("one that was turned away got %d", status)
			}
		}
		if status := post("modest", strings.NewReader("not JSON")); status != http.StatusBadRequest {
			t.Errorf("another tenant's request was not read, and got %d", status)
		}
		never.Close()
		if synctest.Wait(); post("greedy", strings.NewReader("not JSON")) != http.StatusBadRequest {
			t.Error("the places were not given back")
		}
	})
}
