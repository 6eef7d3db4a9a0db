package keeper

import (
	"slices"
	"testing"
	"time"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/virtual"
)

func TestARegionThatCannotReachOnlyTheLeaderStaysDealt(t *testing.T) {
	if virtual.Runs(t, TestARegionThatCannotReachOnlyTheLeaderStaysDealt) {
		return
	}
	nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
	leader := func() int {
		var s v1.StatusResponse
		must(t, nodes[0].call(root, "Status", `{}`, &s))
		return slices.IndexFunc(nodes, func(n *node) bool { return n.cfg.Name == s.Leader })
	}
	leads := leader()
	far := nodes[(leads+1)%len(nodes)]
	far.stop()
	far.cfg.Keepers = slices.Clone(far.cfg.Keepers)
	far.cfg.Keepers[leads].Address = freeAddress(t) // where nothing listens
	far.start()
	far.eventually(func() error { return far.call(root, "Apply", `{}`, nil) })

	bank := joins(far, far.cfg.Name[:1]+"/gate", 1)
	time.Sleep(5 * undealAfter)
	b := far.book()
	if region, _ := bank.post(b); b.DealAt(bookTime()).Lines[region] == 0 || leader() != leads {
		t.Errorf("the deal is %+v, and keeper %d leads in place of %d", b.DealAt(bookTime()), leader(), leads)
	}
}
