package cluster

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"connectrpc.com/connect"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/api/tollgate/v1/tollgatev1connect"
)

// A slowKeeper answers the first request to add each member as one does whose majority was too slow.
type slowKeeper struct {
	tollgatev1connect.UnimplementedAdminServiceHandler

	mu             sync.Mutex
	asked, members []string
}

func (*slowKeeper) Status(context.Context, *connect.Request[tollgatev1.StatusRequest]) (*connect.Response[tollgatev1.StatusResponse], error) {
	return connect.NewResponse(&tollgatev1.StatusResponse{Current: true, Keepers: []*tollgatev1.KeeperStatus{{Name: "a/keeper-0", Standing: "current"}}}), nil
}

func (k *slowKeeper) AddMember(_ context.Context, r *connect.Request[tollgatev1.AddMemberRequest]) (*connect.Response[tollgatev1.AddMemberResponse], error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.asked, r.Msg.Name) {
		k.asked = append(k.asked, r.Msg.Name)
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the outcome is unknown"))
	}
	k.members = append(k.members, r.Msg.Name)
	return connect.NewResponse(new(tollgatev1.AddMemberResponse)), nil
}

func TestNewKeepersBecomeMembersOfASlowCluster(t *testing.T) {
	slow := new(slowKeeper)
	_, handler := tollgatev1connect.NewAdminServiceHandler(slow)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	var region Region
	for _, name := range []string{"a/keeper-0", "a/keeper-1", "a/keeper-2"} {
		region.Keepers = append(region.Keepers, Keeper{Node: Node{Name: name}, Admin: server.URL})
	}

	err := (&Cluster{Regions: []Region{region}}).enroll(t.Context())
	slow.mu.Lock()
	defer slow.mu.Unlock()
	if want := []string{"a/keeper-1", "a/keeper-2"}; err != nil || !slices.Equal(slow.members, want) {
		t.Errorf("it added %v and ended with %v, want %v", slow.members, err, want)
	}
}
