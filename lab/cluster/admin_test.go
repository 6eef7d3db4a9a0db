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
	return connect.NewResponse(&tollgatev1.StatusResponse{Current: true, Keepers: []*tollgatev1.KeeperStatus{{Name: "a/keeper-0", Standing: "current", Leader: "a/keeper-0"}}}), nil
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

// RemoveMember takes effect, but never in time to say so.
func (k *slowKeeper) RemoveMember(_ context.Context, r *connect.Request[tollgatev1.RemoveMemberRequest]) (*connect.Response[tollgatev1.RemoveMemberResponse], error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	i := slices.Index(k.members, r.Msg.Name)
	if i < 0 {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("no such member"))
	}
	k.members = slices.Delete(k.members, i, i+1)
	return nil, connect.NewError(connect.CodeUnavailable, errors.New("the outcome is unknown"))
}

// clusterOf returns a cluster of three keepers, for all of which one answers.
func clusterOf(t *testing.T, slow *slowKeeper) *Cluster {
	_, handler := tollgatev1connect.NewAdminServiceHandler(slow)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	var region Region
	for _, name := range []string{"a/keeper-0", "a/keeper-1", "a/keeper-2"} {
		region.Keepers = append(region.Keepers, Keeper{Node: Node{Name: name}, Admin: server.URL})
	}
	return &Cluster{Regions: []Region{region}}
}

func TestOnlyARepeatedRemovalMayFindNoMember(t *testing.T) {
	c, removal := clusterOf(t, &slowKeeper{members: []string{"a/keeper-1"}}), Fault{Verb: Remove, Target: "a/keeper-1"}
	if err := c.changeMember(t.Context(), removal); err != nil {
		t.Errorf("a removal whose first try took effect got %v", err)
	}
	if err := c.changeMember(t.Context(), removal); connect.CodeOf(err) != connect.CodeNotFound {
		t.Errorf("the removal of a keeper that was no member got %v", err)
	}
}

func TestNewKeepersBecomeMembersOfASlowCluster(t *testing.T) {
	slow := new(slowKeeper)
	err := clusterOf(t, slow).enroll(t.Context())
	slow.mu.Lock()
	defer slow.mu.Unlock()
	if want := []string{"a/keeper-1", "a/keeper-2"}; err != nil || !slices.Equal(slow.members, want) {
		t.Errorf("it added %v and ended with %v, want %v", slow.members, err, want)
	}
}
