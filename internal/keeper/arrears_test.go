package keeper

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Calls wait for each notice, and have no time for two commits. Here no commit ends, as the other keepers are down.
func TestANoticeDoesNotWaitForTheCommitOfAnother(t *testing.T) {
	if virtual.Runs(t, TestANoticeDoesNotWaitForTheCommitOfAnother) {
		return
	}
	nodes := up(plan(t, three...)...)
	n := nodes[0]
	n.apply(`{"putTenant":{"id":"t"}}`)
	nodes[1].stop()
	nodes[2].stop()

	before, gate := n.quotaEntries(), n.dial("a/gate", link.Proof)
	go gate.Drain()
	for notices := 1; notices <= 2*maxNoticeEntries; notices++ {
		notice := &nodev1.ArrearsRow{Incarnation: 7, Until: time.Now().Add(time.Minute).UnixMilli()}
		for range 3 { // a gate repeats it
			must(t, gate.Send(&nodev1.Ask{Arrears: notice}))
			time.Sleep(lease.AskEvery)
		}
		if got, want := n.quotaEntries()-before, min(notices, maxNoticeEntries); got != want {
			t.Fatalf("%d notices made %d entries; want %d", notices, got, want)
		}
	}
}
