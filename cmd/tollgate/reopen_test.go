package main

import (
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
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// A grantingKeeper makes each grant at once, and may then answer late or fail.
type grantingKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	grants *atomic.Int32
	delay  time.Duration
	fails  connect.Code
	cutOff bool
	ids    *sync.Map // those that have been granted; nil if the cluster is too old to know ids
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
	} else if k.ids == nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("reopening is newer than the cluster's format"))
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
	k.grants = grants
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

func TestAReopeningFromZeroIsFinishedAtAnotherKeeperUnderTheSameID(t *testing.T) {
	grants, ids, root := new(atomic.Int32), new(sync.Map), new(cli).root()
	keepers := grantingKeeper{fails: connect.CodeUnavailable, ids: ids}.serve(t, grants) + "," + grantingKeeper{ids: ids}.serve(t, grants)
	root.SetArgs([]string{"limit", "reopen", "acme", "--from-zero", "--yes", "--admin", keepers, "--token", "any"})
	if err := root.ExecuteContext(t.Context()); err != nil || grants.Load() != 1 {
		t.Errorf("it made %d grants, and ended with %v", grants.Load(), err)
	}
}

func TestAChosenIDIsNotDroppedForAClusterThatIsTooOld(t *testing.T) {
	grants, root := new(atomic.Int32), new(cli).root()
	root.SetArgs([]string{"limit", "reopen", "acme", "--from-zero", "--yes", "--id", "mine", "--admin", grantingKeeper{}.serve(t, grants), "--token", "any"})
	if err := root.ExecuteContext(t.Context()); !adminclient.IsTooNew(err) || grants.Load() != 0 {
		t.Errorf("it made %d grants, and ended with %v", grants.Load(), err)
	}
}

// These keepers know no ids.
func TestAReopeningFromZeroGrantsOnce(t *testing.T) {
	for name, c := range map[string]struct {
		first   grantingKeeper
		unknown bool
	}{
		"slow":     {first: grantingKeeper{delay: 3500 * time.Millisecond}},
		"cut off":  {first: grantingKeeper{cutOff: true}},
		"unsure":   {first: grantingKeeper{fails: connect.CodeUnavailable}, unknown: true},
		"too busy": {first: grantingKeeper{fails: connect.CodeResourceExhausted}, unknown: true},
	} {
		t.Run(name, func(t *testing.T) {
			grants, root := new(atomic.Int32), new(cli).root()
			keepers := c.first.serve(t, grants) + "," + grantingKeeper{fails: c.first.fails}.serve(t, grants)
			root.SetArgs([]string{"limit", "reopen", "acme", "--from-zero", "--yes", "--admin", keepers, "--token", "any"})
			err := root.ExecuteContext(t.Context())
			if grants.Load() != 1 || (err != nil) != c.unknown || adminclient.IsUnknown(err) != c.unknown {
				t.Errorf("it made %d grants, and ended with %v", grants.Load(), err)
			}
		})
	}
}
