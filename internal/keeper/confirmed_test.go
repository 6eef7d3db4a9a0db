package keeper

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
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
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// unconfirming runs a keeper's log and its feed, and leaves it to the test to tell the tail what is confirmed.
func unconfirming(t *testing.T) (*node, *keeper) {
	n := plan(t, "a/keeper")[0]
	k := bare(t, n, func(s *store.Store) replog.Machine { return s }, false)
	must(t, k.log.Prove(t.Context()))
	return n, k
}

// bare runs a keeper's log, its feed and its proofs, and nothing else.
func bare(t *testing.T, n *node, machine func(*store.Store) replog.Machine, confirms bool) *keeper {
	k := &keeper{cfg: n.cfg, logger: slog.Default(), clock: clock.New(time.Second), snapshots: fair.NewPool(maxSnapshots, snapshotsPerGate, math.MaxInt)}
	k.creds = get(n.ca.Issue(pki.Identity{Name: n.cfg.Name, Role: pki.Keeper}))(t)
	k.store = get(store.Open(vfs.Default, t.TempDir(), k.logger))(t)
	k.archive = get(k.openArchive())(t) // which hears of gates' asks
	cfg := replog.Config{Name: n.cfg.Name, Dir: t.TempDir(), Keepers: peers(n.cfg), Credentials: k.creds, Clock: k.clock, Logger: k.logger}
	if confirms {
		cfg.Confirmed = k.store.Tail().Confirm
	}
	k.log = get(replog.Open(cfg, machine(k.store)))(t)
	k.spools = &spools{store: k.store, dir: t.TempDir()}
	k.cluster = status.New(status.Config{Credentials: k.creds, Clock: k.clock, Tail: k.store.Tail(), Self: func() *v1.KeeperStatus { return new(v1.KeeperStatus) }})
	k.metrics = newMetrics(k)
	lanes, listener := link.NewServer(k.creds), get(socket.Listen(n.cfg.Listen))(t)
	lanes.Handle(link.Feed, pki.Gate, k.serveFeed)
	lanes.Handle(link.Proof, pki.Gate, k.serveProofs)
	k.log.Register(lanes)
	var running sync.WaitGroup
	running.Go(func() { k.log.Run(t.Context()) })
	running.Go(func() { lanes.Serve(t.Context(), listener) })
	t.Cleanup(func() {
		running.Wait()
		listener.Close()
		k.store.Close()
	})
	return k
}

func TestAGateIsShownNoVersionUntilItIsConfirmed(t *testing.T) {
	if virtual.Runs(t, TestAGateIsShownNoVersionUntilItIsConfirmed) {
		return
	}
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

// A slowStore applies no entry that has a payload until finish is closed.
type slowStore struct {
	*store.Store
	finish <-chan struct{}
}

func (s slowStore) Apply(entries []replog.Entry, at *nodev1.Position) ([]any, error) {
	if slices.ContainsFunc(entries, func(e replog.Entry) bool { return len(e.Payload) > 0 }) {
		<-s.finish
	}
	return s.Store.Apply(entries, at)
}

// The quick keeper may not show its gates the entry, so neither their leases nor their windows must wait for it.
func TestLeasesAndWindowsGoOnThoughOneKeeperAppliesAnEditLongBeforeTheOthers(t *testing.T) {
	if virtual.Runs(t, TestLeasesAndWindowsGoOnThoughOneKeeperAppliesAnEditLongBeforeTheOthers) {
		return
	}
	nodes, finish := plan(t, "a/keeper", "b/keeper", "c/keeper"), make(chan struct{})
	defer close(finish)
	keepers := []*keeper{bare(t, nodes[0], func(s *store.Store) replog.Machine { return s }, true)}
	for _, n := range nodes[1:] {
		keepers = append(keepers, bare(t, n, func(s *store.Store) replog.Machine { return slowStore{s, finish} }, true))
	}
	for _, k := range keepers {
		nodes[0].eventually(func() error {
			if s := k.log.Status(); s.Standing != nodev1.Standing_STANDING_CURRENT {
				return fmt.Errorf("%s is %v", k.cfg.Name, s.Standing)
			}
			return nil
		})
	}
	quick, tail := keepers[0], keepers[0].store.Tail()
	history, before := tail.Latest()
	get(quick.log.Submit(get(proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: new(nodev1.SessionBatch)}}))(t)))(t)
	nodes[0].eventually(func() error {
		if _, version := tail.Latest(); version == before {
			return errors.New("the quick keeper has not applied the entry")
		}
		return nil
	})

	var leased lease.Lease
	var gate lease.Horizon
	conn, began := nodes[0].dial("a/gate", link.Proof), time.Now()
	for {
		renewed, opens := leased.Until() > lease.Length+time.Second, gate.Time() > began.Add(lease.Lead+time.Second).UnixMilli()
		if renewed && opens {
			break
		} else if time.Since(began) > 20*time.Second {
			t.Fatalf("after 20 s of proofs, the gate has renewed its lease: %v, and can open a new window: %v", renewed, opens)
		}
		var p nodev1.Proof
		must(t, conn.Send(&nodev1.Ask{Asked: int64(time.Since(began))}))
		must(t, conn.Recv(&p))
		_, shown, _, err := tail.SinceConfirmed(history, before)
		must(t, err)
		leased.Apply(shown)
		leased.Prove(time.Duration(p.Asked), p.Version)
		gate.Apply(shown)
		gate.Prove(p.Horizon, p.FeedIndex)
		gate.Prove(p.ConfirmedHorizon, p.ConfirmedIndex)
	}
}

// When keepers are short of time, each in turn is late to hear what is confirmed. See journal/bugs/k10-cold-start.md.
func TestAGateCanUseASparesProofOfAVersionThatItsOwnKeeperHasApplied(t *testing.T) {
	if knownbug.Shows(t, "K10", "its own keeper held back") {
		return
	}
	if virtual.Runs(t, TestAGateCanUseASparesProofOfAVersionThatItsOwnKeeperHasApplied) {
		return
	}
	nodes := plan(t, "a/keeper", "b/keeper", "c/keeper")
	var keepers []*keeper
	for i, n := range nodes {
		keepers = append(keepers, bare(t, n, func(s *store.Store) replog.Machine { return s }, i > 0))
	}
	own, spare := keepers[0], keepers[1]
	for _, k := range keepers {
		must(t, k.log.Prove(t.Context()))
	}
	history, before := own.store.Tail().Latest()
	get(spare.log.Propose(t.Context(), get(proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: new(nodev1.SessionBatch)}}))(t)))(t)
	var p nodev1.Proof
	conn := nodes[1].dial("a/gate", link.Proof)
	must(t, conn.Send(&nodev1.Ask{Asked: 1}))
	must(t, conn.Recv(&p))
	must(t, own.log.Prove(t.Context()))
	_, shown, _, err := own.store.Tail().SinceConfirmed(history, before)
	if must(t, err); shown < p.Version {
		t.Errorf("a gate needs version %d to use a spare's proof, and its own keeper held back all after %d", p.Version, shown)
	}
}
