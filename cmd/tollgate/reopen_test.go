package main

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

// A grantingKeeper makes each grant at once, and may then answer late or fail.
type grantingKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	grants *atomic.Int32
	delay  time.Duration
	fails  connect.Code
	cutOff bool
	ids    *sync.Map // those that have been granted
}

func (k grantingKeeper) ListPlans(context.Context, *connect.Request[tollgatev1.ListPlansRequest]) (*connect.Response[tollgatev1.ListPlansResponse], error) {
	if k.cutOff {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
	}
	return connect.NewResponse(&tollgatev1.ListPlansResponse{}), nil
}

func (k grantingKeeper) ReopenLimits(_ context.Context, req *connect.Request[tollgatev1.ReopenLimitsRequest]) (*connect.Response[tollgatev1.ReopenLimitsResponse], error) {
	if k.cutOff {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
	}
	if id := req.Msg.Id; id == "" {
		k.grants.Add(1)
	} else if _, repeat := k.ids.LoadOrStore(id, true); !repeat {
		k.grants.Add(1)
	}
	time.Sleep(k.delay)
	if k.fails != 0 {
		return nil, connect.NewError(k.fails, errors.New("it stopped half way"))
	}
	return connect.NewResponse(&tollgatev1.ReopenLimitsResponse{Limits: 1, Granted: 100, Version: 7}), nil
}

func (k grantingKeeper) serve(t *testing.T, grants *atomic.Int32) string {
	k.grants, k.ids = grants, cmp.Or(k.ids, new(sync.Map))
	_, handler := tollgatev1connect.NewAdminServiceHandler(k)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// Each of ten keepers takes longer than a first try may. Other calls get longer tries only once all have been slow.
func TestAReopeningWaitsForASlowKeeperHoweverManyAreListed(t *testing.T) {
	grants, root := new(atomic.Int32), new(cli).root()
	keepers := grantingKeeper{fails: connect.CodeUnavailable}.serve(t, new(atomic.Int32))
	for range 9 {
		keepers += "," + grantingKeeper{delay: 3500 * time.Millisecond}.serve(t, grants)
	}
	root.SetArgs([]string{"limit", "reopen", "--all", "--yes", "--admin", keepers, "--token", "any"})
	if err := root.ExecuteContext(t.Context()); err != nil || grants.Load() != 1 {
		t.Errorf("it asked the slow keepers %d times, and ended with %v", grants.Load(), err)
	}
}

func TestAReopeningFromZeroGrantsOnce(t *testing.T) {
	for name, first := range map[string]grantingKeeper{
		"slow":     {delay: 3500 * time.Millisecond},
		"cut off":  {cutOff: true},
		"unsure":   {fails: connect.CodeUnavailable},
		"too busy": {fails: connect.CodeResourceExhausted},
	} {
		t.Run(name, func(t *testing.T) {
			grants, root := new(atomic.Int32), new(cli).root()
			first.ids = new(sync.Map)
			keepers := first.serve(t, grants) + "," + grantingKeeper{ids: first.ids}.serve(t, grants)
			root.SetArgs([]string{"limit", "reopen", "acme", "--from-zero", "--yes", "--admin", keepers, "--token", "any"})
			if err := root.ExecuteContext(t.Context()); grants.Load() != 1 || err != nil {
				t.Errorf("it made %d grants, and ended with %v", grants.Load(), err)
			}
		})
	}
}
