package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// serveKeeper returns the address of a stand-in. One that is cut off answers only WhoAmI, which needs no majority.
func serveKeeper(t *testing.T, keeper tollgatev1connect.AdminServiceHandler, cutOff bool) string {
	_, handler := tollgatev1connect.NewAdminServiceHandler(keeper)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cutOff && !strings.HasSuffix(r.URL.Path, "/WhoAmI") {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New("cut off")))
			return
		}
		handler.ServeHTTP(w, r)
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func runPastACut(t *testing.T, keeper tollgatev1connect.AdminServiceHandler, args ...string) error {
	root := new(cli).root()
	root.SetArgs(append(args, "--admin", serveKeeper(t, keeper, true)+","+serveKeeper(t, keeper, false), "--token", "any"))
	return root.ExecuteContext(t.Context())
}

func TestABackupPassesAKeeperThatIsCutOff(t *testing.T) {
	if err := runPastACut(t, backupSource{}, "backup", filepath.Join(t.TempDir(), "backup")); err != nil {
		t.Error(err)
	}
}

// A tenantsKeeper takes as many revocations at once as a tenant's token may send.
type tenantsKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	revoked atomic.Int64
}

func (k *tenantsKeeper) Apply(_ context.Context, r *connect.Request[tollgatev1.ApplyRequest]) (*connect.Response[tollgatev1.ApplyResponse], error) {
	if len(r.Msg.Changes) > 1000 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("too large: send them in parts"))
	}
	k.revoked.Add(int64(len(r.Msg.Changes)))
	return connect.NewResponse(&tollgatev1.ApplyResponse{Version: 7}), nil
}

func (k *tenantsKeeper) FindUnknownKeys(context.Context, *connect.Request[tollgatev1.FindUnknownKeysRequest]) (*connect.Response[tollgatev1.FindUnknownKeysResponse], error) {
	return connect.NewResponse(new(tollgatev1.FindUnknownKeysResponse)), nil
}

func TestALongListIsRevokedInPartsPastAKeeperThatIsCutOff(t *testing.T) {
	keeper, args := new(tenantsKeeper), []string{"key", "revoke"}
	for n := range 1500 {
		args = append(args, fmt.Sprintf("%032x", n+1))
	}
	if err := runPastACut(t, keeper, args...); err != nil || keeper.revoked.Load() < 1500 {
		t.Errorf("%d keys were revoked, and the command ended with %v", keeper.revoked.Load(), err)
	}
}

// An importingKeeper has no plans. If it is cut off, it holds an import until its caller gives up.
type importingKeeper struct {
	backupSource
	cutOff bool
}

func (k importingKeeper) ListPlans(ctx context.Context, r *connect.Request[tollgatev1.ListPlansRequest]) (*connect.Response[tollgatev1.ListPlansResponse], error) {
	if k.cutOff {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("cut off"))
	}
	return k.backupSource.ListPlans(ctx, r)
}

func (k importingKeeper) Import(ctx context.Context, _ *connect.BidiStream[tollgatev1.ImportRequest, tollgatev1.ImportResponse]) error {
	if k.cutOff {
		<-ctx.Done()
	}
	return connect.NewError(connect.CodePermissionDenied, errors.New("it came to the healthy keeper"))
}

func TestAnImportPassesKeepersThatAreCutOff(t *testing.T) {
	cut, healthy := serveKeeper(t, importingKeeper{cutOff: true}, false), serveKeeper(t, importingKeeper{}, false)
	c, err := adminclient.New(adminclient.Options{Addresses: []string{cut, cut, healthy}, Timeout: 30 * time.Second})
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Import(t.Context(), &adminclient.Import{ID: "i"}); connect.CodeOf(err) != connect.CodePermissionDenied {
		t.Errorf("the import ended with %v", err)
	}
}
