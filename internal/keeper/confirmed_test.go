package keeper

import (
	"context"
	"log/slog"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/keeper/status"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// unconfirming runs a keeper's log and its feed, and leaves it to the test to tell the tail what is confirmed.
func unconfirming(t *testing.T) (*node, *keeper) {
	n := plan(t, "a/keeper")[0]
	k := &keeper{cfg: n.cfg, logger: slog.Default(), clock: clock.New(time.Second), snapshots: fair.NewPool(maxSnapshots, snapshotsPerGate, math.MaxInt)}
	k.creds = get(n.ca.Issue(pki.Identity{Name: n.cfg.Name, Role: pki.Keeper}))(t)
	k.store = get(store.Open(vfs.Default, t.TempDir(), k.logger))(t)
	k.log = get(replog.Open(replog.Config{Name: n.cfg.Name, Dir: t.TempDir(), Keepers: peers(n.cfg), Credentials: k.creds, Clock: k.clock, Logger: k.logger}, k.store))(t)
	k.spools = &spools{store: k.store, dir: t.TempDir()}
	k.cluster = status.New(status.Config{Credentials: k.creds, Clock: k.clock, Tail: k.store.Tail(), Self: func() *v1.KeeperStatus { return new(v1.KeeperStatus) }})
	k.metrics = newMetrics(k)
	lanes, listener := link.NewServer(k.creds), get(net.Listen("tcp", n.cfg.Listen))(t)
	lanes.Handle(link.Feed, pki.Gate, k.serveFeed)
	var running sync.WaitGroup
	running.Go(func() { k.log.Run(t.Context()) })
	running.Go(func() { lanes.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		running.Wait()
		listener.Close()
		k.store.Close()
	})
	must(t, k.log.Prove(t.Context()))
	return n, k
}

func TestAGateIsShownNoVersionUntilItIsConfirmed(t *testing.T) {
	n, k := unconfirming(t)
	save := func() uint64 {
		payload := get(proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: new(nodev1.SessionBatch)}}))(t)
		return get(k.log.Propose(context.Background(), payload))(t).Index
	}
	first, second := save(), save()
	k.store.Tail().Confirm(first)
	history, _ := k.store.Tail().Latest()
	if floor := k.cluster.View().Floor; floor > first {
		t.Errorf("the keeper may still prove version %d, and says that no gate can decide below %d", first, floor)
	}

	shown := make(chan uint64, 2)
	for _, follow := range []*nodev1.Follow{{History: history, After: first}, {}} { // by an update, and by a snapshot
		conn := n.dial("a/gate", link.Feed)
		must(t, conn.Send(follow))
		go func() {
			var m nodev1.Feed
			_ = conn.Recv(&m)
			shown <- max(m.GetUpdate().GetVersion(), m.GetSnapshotStart().GetVersion())
		}()
	}
	select {
	case version := <-shown:
		t.Fatalf("a gate was sent version %d, while only %d was confirmed", version, first)
	case <-time.After(500 * time.Millisecond):
	}
	k.store.Tail().Confirm(second)
	for range 2 {
		if version := <-shown; version != second {
			t.Errorf("a gate was sent version %d, want %d", version, second)
		}
	}
}
