package keeper

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/status"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// maxAsks bounds the asks that wait on one connection. At ten a second, one that is
// pushed out is too old to give a lease.
const maxAsks = 32

const (
	// maxRequestBytes bounds an Ask or a Follow, which mostly take about 30. The status tracker keeps each gate's latest Ask.
	maxRequestBytes = 1 << 10
	// asksPerSecond is ten times what a gate sends. Each ask takes the lock that every gate's proofs need.
	// Reading one late is safe: it is then answered by a later proof.
	asksPerSecond = 100
)

type ask struct {
	asked   int64         // the gate's time
	arrived time.Duration // ours

	history, index uint64 // how far the gate's feed has come
}

// serveProofs answers an ask once the log has proven a time after its arrival. The state then
// holds every change that was acknowledged before the gate asked.
func (k *keeper) serveProofs(ctx context.Context, conn *link.Conn) {
	conn.LimitMessages(maxRequestBytes)
	leases := k.cluster.Open(conn.Peer().Name)
	defer leases.Close()
	leases.SetFront(conn.Peer().Front)
	asks := make(chan ask)
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { k.readAsks(ctx, conn, leases, asks) })

	var waiting []ask
	for {
		proven, changed := k.log.Proven()
		covered := 0
		for covered < len(waiting) && waiting[covered].arrived < proven {
			covered++
		}
		if covered > 0 { // the latest gives the longest lease, so the others need no answer
			a := waiting[covered-1]
			if k.hearWitness(ctx, conn, a.history, a.index) != nil {
				conn.Close()
				return
			}
			k.prove(conn, leases, a)
			waiting = waiting[covered:]
		}
		if len(waiting) == 0 {
			changed = nil // only an ask is worth waking for
		}
		select {
		case a := <-asks:
			waiting = append(waiting[max(len(waiting)+1-maxAsks, 0):], a)
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

func (k *keeper) readAsks(ctx context.Context, conn *link.Conn, leases *status.GateLeases, asks chan<- ask) {
	pace := rate.NewLimiter(asksPerSecond, asksPerSecond)
	start := uint64(0)
	for first := true; pace.Wait(ctx) == nil; first = false {
		m := new(nodev1.Ask)
		if conn.Recv(m) != nil {
			return
		}
		if first {
			start = m.Start
		}
		if first || m.LeaseNanos > 0 || m.OwedNumber != 0 {
			k.archive.GateAsked(conn.Peer().Name, start, m.OwedStream, m.OwedNumber)
		}
		if len(m.IssuersLackingKeys) > 0 {
			k.hastenFetch(m.IssuersLackingKeys)
		}
		select {
		case asks <- ask{asked: m.Asked, arrived: leases.Heard(m), history: m.History, index: m.FeedIndex}:
		case <-ctx.Done():
			return
		}
	}
}

func (k *keeper) prove(conn *link.Conn, leases *status.GateLeases, a ask) {
	horizons := k.log.Horizons() // before the indexes, which must cover all that the horizons rest on
	history, version := leases.Prove(a.arrived, k.log.Needed())
	past, index := k.store.Tail().Past() // after the version, so the chapter is no earlier than the version's
	now := k.clock.Now()
	held := now.Mono - a.arrived
	k.metrics.proofs.Observe(held.Seconds())
	proof := &nodev1.Proof{
		Asked: a.asked, Version: version, History: history, Wall: now.Wall, HeldNanos: int64(held), Sessions: k.store.Sessions(),
		Chapter: past.Chapter(), FeedIndex: index, Epoch: horizons.Epoch, Horizon: horizons.Applied,
		Retired: k.store.Regions().Retires(pki.Region(conn.Peer().Name)), Withheld: version < k.store.ServesFrom(),
	}
	if confirmed := k.store.Tail().IndexThrough(horizons.ConfirmedIndex); confirmed < index {
		proof.ConfirmedIndex, proof.ConfirmedHorizon = confirmed, horizons.Confirmed
	}
	conn.Send(proof) // a failure closes conn
}
