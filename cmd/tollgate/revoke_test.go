package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/internal/cli/adminclient"
)

// A forgetfulKeeper saves an edit, and has lost it when it is asked to enforce it.
type forgetfulKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	says connect.Code
}

func (forgetfulKeeper) Apply(context.Context, *connect.Request[tollgatev1.ApplyRequest]) (*connect.Response[tollgatev1.ApplyResponse], error) {
	return connect.NewResponse(&tollgatev1.ApplyResponse{Version: 7}), nil
}

func (k forgetfulKeeper) Enforce(context.Context, *connect.Request[tollgatev1.EnforceRequest]) (*connect.Response[tollgatev1.EnforceResponse], error) {
	return nil, connect.NewError(k.says, errors.New("there is no version 7"))
}

func TestARevocationThatTheKeepersHaveLostIsNotCalledEnforced(t *testing.T) {
	for _, says := range []connect.Code{connect.CodeFailedPrecondition, connect.CodeInvalidArgument} {
		_, handler := tollgatev1connect.NewAdminServiceHandler(forgetfulKeeper{says: says})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		defer server.Close()

		root := new(cli).root()
		root.SetArgs([]string{"key", "revoke", "--wait", "--raw", strings.Repeat("ab", 16), "--admin", server.URL, "--token", "any"})
		err := root.ExecuteContext(t.Context())
		if failed, ok := errors.AsType[*adminclient.WriteError](err); !ok || failed.Outcome != adminclient.Unknown || !strings.Contains(err.Error(), "no longer have it") {
			t.Errorf("the keeper said %v, and the command ended with %v", says, err)
		}
	}
}
