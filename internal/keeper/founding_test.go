package keeper

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAMemberThatServesAnotherClusterIsNamedAndStopsEnforce(t *testing.T) {
	if virtual.Runs(t, TestAMemberThatServesAnotherClusterIsNamedAndStopsEnforce) {
		return
	}
	nodes := up(plan(t, "a/keeper", "a/standby")...)
	ours, stray := nodes[0], nodes[1]
	stray.stop()
	stray.cfg.Data, stray.cfg.Keepers = t.TempDir(), []config.Peer{{Name: stray.cfg.Name, Address: stray.cfg.Listen}}
	up(stray)
	ours.eventually(func() error {
		var s tollgatev1.StatusResponse
		must(t, ours.call(root, "Status", `{}`, &s))
		if !slices.ContainsFunc(s.Keepers, func(k *tollgatev1.KeeperStatus) bool {
			return k.Name == stray.cfg.Name && k.Standing == "waiting" && strings.Contains(k.WaitingFor, "another cluster")
		}) {
			return fmt.Errorf("the status has %v", s.Keepers)
		}
		return nil
	})
	version := ours.apply(`{"revokeKey":{"id":%q}}`, hexID(1))
	expect(t, ours.call(root, "Enforce", fmt.Sprintf(`{"version":%d}`, version), nil), "failed_precondition", stray.cfg.Name)
}

func TestGatesAreToldThatAClusterWasFoundedEmpty(t *testing.T) {
	if virtual.Runs(t, TestGatesAreToldThatAClusterWasFoundedEmpty) {
		return
	}
	feed, first := alone(t).dial("a/gate", link.Feed), new(nodev1.Feed)
	must(t, feed.Send(new(nodev1.Follow)))
	if must(t, feed.Recv(first)); !first.GetSnapshotStart().GetFoundedEmpty() {
		t.Errorf("the feed begins with %v", first)
	}
}
