package keeper

import (
	"errors"
	"io"
	"regexp"
	"strconv"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/link"
)

// Whatever gathers during an outage is ahead of the first revocation after it.
func TestAnOutageDoesNotFillTheLogsQueueWithCopiesOfMoves(t *testing.T) {
	nodes := up(plan(t, three...)...)
	n := nodes[0]
	n.apply(`{"putTenant":{"id":"t"}}, {"putLimit":{"tenant":"t","name":"api","limit":1000000,"windowSeconds":86400}}`)
	entries := func() int {
		res := get(n.web.Get(n.url("/metrics")))(t)
		defer res.Body.Close()
		line := regexp.MustCompile(`(?m)^tollgate_keeper_quota_entries_total\S* (\d+)$`).FindSubmatch(get(io.ReadAll(res.Body))(t))
		return get(strconv.Atoi(string(line[1])))(t)
	}
	nodes[1].stop()
	nodes[2].stop()

	before, gate := entries(), n.dial("a/gate", link.Quota)
	go gate.Drain()
	must(t, gate.Send(new(nodev1.Wants)))
	must(t, gate.Send(&nodev1.Wants{Seq: 1, Wants: []*nodev1.Want{{
		Account: string(escrow.NewID("t", "api", 86400)), Start: time.Now().Unix() / 86400 * 86400, Limit: 1e6, More: true, Need: 5, Rate: 1,
	}}}))
	time.Sleep(2 * time.Second)
	queued := entries() - before
	time.Sleep(5 * time.Second) // in which the holder offers them again
	if now := entries() - before; queued == 0 || now > queued {
		t.Errorf("%d entries were queued at first, and %d in the end", queued, now)
	}

	up(nodes[1:]...)
	n.eventually(func() error { // a census needs this keeper's later moves to land
		var r v1.QuotaResponse
		if err := n.call(root, "Quota", `{"tenant":"t"}`, &r); err != nil {
			return err
		}
		for _, s := range r.Windows[0].Shares {
			if s.Keeper == n.cfg.Name && s.Slices+s.Spent > 0 {
				return nil
			}
		}
		return errors.New("the ledger has not heard of the loan")
	})
}
