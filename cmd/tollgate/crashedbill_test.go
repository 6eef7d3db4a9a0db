package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A billingKeeper has one page of usage.
type billingKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler
	page *tollgatev1.ListUsageResponse
}

func (k billingKeeper) ListUsage(context.Context, *connect.Request[tollgatev1.ListUsageRequest]) (*connect.Response[tollgatev1.ListUsageResponse], error) {
	return connect.NewResponse(k.page), nil
}

// In the control it is a retirement that gave the counts up.
func TestABillThatMayLackCallsDoesNotSucceed(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crashed bool) {
		page := &tollgatev1.ListUsageResponse{Missing: []string{"the counts of a/gate"}}
		if crashed {
			if knownbug.Shows(t, "bill-is-silent-about-a-crash", "the bill ended with <nil>") {
				return
			}
			page = &tollgatev1.ListUsageResponse{CrashHours: []*timestamppb.Timestamp{timestamppb.New(time.Date(2026, 1, 5, 9, 0, 0, 0, time.UTC))}}
		}
		_, handler := tollgatev1connect.NewAdminServiceHandler(billingKeeper{page: page})
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		defer server.Close()
		root := new(cli).root()
		root.SetArgs([]string{"usage", "--all", "--from", "2026-01-05", "--to", "2026-01-05", "--admin", server.URL, "--token", "any", "--timeout", "5m"})
		if err := root.ExecuteContext(t.Context()); !errors.Is(err, errPartial) {
			t.Errorf("the bill ended with %v", err)
		}
	})
}
