package keeper

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/link"
	"github.com/tollgate/tollgate/internal/pki"
)

// A keeper that is shutting down serves the gates that are leaving it for handover at most, and
// waits for the log to take back its shares until leaveWithin.
const (
	handover    = 800 * time.Millisecond
	leaveWithin = 3 * time.Second
)

// quota connects the holder of the keeper's shares to the log and to gates.
type quota struct {
	*keeper
	holder                *escrow.Holder
	gates                 atomic.Int32
	queued                uint64 // the last Moves that the log has queued
	entries, moves, bytes prometheus.Counter
}

func newQuota(k *keeper) *quota {
	counter := func(name, help string) prometheus.Counter {
		return promauto.With(k.metrics.registry).NewCounter(prometheus.CounterOpts{Name: "tollgate_keeper_quota_" + name, Help: help})
	}
	return &quota{
		keeper: k, holder: k.store.Holder(),
		entries: counter("entries_total", "Log entries that this keeper has written for quota."),
		moves:   counter("moves_total", "Draws, returns and reports in those entries."),
		bytes:   counter("bytes_total", "The size of those entries."),
	}
}

// run puts the holder's moves in the log. At shutdown it gives back the shares, if there is a
// majority to take them.
func (q *quota) run(ctx context.Context, shutdown <-chan struct{}) error {
	tick := time.NewTicker(escrow.TickEvery)
	defer tick.Stop()
	for began := time.Duration(0); ; {
		select {
		case <-tick.C:
		case <-shutdown:
			shutdown, began = nil, q.clock.Now().Mono
		case <-ctx.Done():
			return nil
		}
		if began != 0 && q.leave(q.clock.Now().Mono-began) {
			return nil
		}
		for _, m := range q.holder.Tick(q.clock.Now()) {
			q.submit(m)
		}
	}
}

// leave takes a shutdown forward, and reports whether it is over.
func (q *quota) leave(since time.Duration) bool {
	if q.gates.Load() == 0 || since > handover {
		q.holder.Leave()
	}
	if q.holder.Left() {
		return true
	}
	hopeless := since > leaveWithin || q.log.Status().Leader == ""
	if hopeless {
		q.logger.Info("stopping before the log has taken back this keeper's quota shares, which are forfeited")
	}
	return hopeless
}

// submit need not see how it goes: the holder watches the ledger, and offers again what has not landed.
// The log keeps trying with what it has queued, so copies would only pile up ahead of revocations.
func (q *quota) submit(m *nodev1.Moves) {
	if m.Seq != q.queued+1 {
		return
	}
	payload, err := proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Moves{Moves: m}})
	if err == nil {
		_, err = q.log.Submit(payload)
	}
	if err != nil {
		q.logger.Debug("quota moves wait for the log", "error", err)
		return
	}
	q.queued++
	q.entries.Inc()
	q.moves.Add(float64(len(m.Moves) + len(m.Demands)))
	q.bytes.Add(float64(len(payload)))
}

// serve answers one gate, from memory and in the goroutine that read its message.
func (q *quota) serve(ctx context.Context, conn *link.Conn) {
	var wants nodev1.Wants
	if conn.Recv(&wants) != nil {
		return
	}
	gate := q.holder.Connect(pki.Region(conn.Peer().Name) == pki.Region(q.cfg.Name))
	if gate == nil {
		return
	}
	defer q.holder.Disconnect(gate)
	q.gates.Add(1)
	defer q.gates.Add(-1)
	go q.recall(ctx, conn, gate)
	for conn.Recv(&wants) == nil {
		if grants := q.holder.Serve(gate, &wants, q.clock.Now()); grants != nil {
			conn.Send(grants) // a failure closes conn
		}
	}
}

func (q *quota) recall(ctx context.Context, conn *link.Conn, gate *escrow.Gate) {
	for {
		select {
		case <-gate.Pending():
		case <-ctx.Done():
			return
		}
		if recalls := q.holder.Recalls(gate); recalls != nil {
			conn.Send(recalls)
		}
	}
}
