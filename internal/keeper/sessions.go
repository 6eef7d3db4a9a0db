package keeper

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/link"
	"github.com/tollgate/tollgate/internal/replog"
)

// Sizes here count sessions, each about 40 bytes in the log. At 25,000 a second and 400 ms to
// a commit, 10,000 are in flight.
const (
	logThrottle  = 64 << 10 // in flight in the log: all that a revocation can find ahead of it
	gateThrottle = 32 << 10 // unanswered for one gate, which is not read meanwhile
	roundSize    = 32 << 10 // in one entry
	gateBatches  = 1024     // unanswered for one gate

	roundGap    = 10 * time.Millisecond
	sessionWait = 3 * time.Second
)

// sessions merges the batches of all gates into rounds, one log entry each, so that the
// log's work grows with neither the number of sessions nor the number of gates.
type sessions struct {
	log    *replog.Log
	opened chan struct{} // says that open is not nil

	mu   sync.Mutex
	open *round
}

type round struct {
	batch  nodev1.SessionBatch
	done   chan struct{}
	result store.Result // once done; its version is zero if its fate is unknown
}

func newSessions(log *replog.Log) *sessions {
	return &sessions{log: log, opened: make(chan struct{}, 1)}
}

func sizeOf(b *nodev1.SessionBatch) int64 {
	return int64(len(b.Start.GetExpiries()) + len(b.End.GetExpiries()))
}

// serve takes one gate's batches. Only their sessions reach the log, inside a command
// that the keeper makes: there is no way here to write policy.
func (s *sessions) serve(ctx context.Context, conn *link.Conn) {
	type claim struct {
		id    uint64
		size  int64
		round *round
	}
	claims, throttle := make(chan claim, gateBatches), semaphore.NewWeighted(gateThrottle)
	var answers sync.WaitGroup
	defer answers.Wait()
	defer close(claims)
	answers.Go(func() {
		for c := range claims {
			r := c.round.wait(ctx)
			conn.Send(&nodev1.SessionResult{Id: c.id, Version: r.Version, LogTime: r.LogTime}) // a failure closes conn
			throttle.Release(c.size)
		}
	})
	var b nodev1.SessionBatch
	for conn.Recv(&b) == nil {
		size := min(sizeOf(&b), gateThrottle)
		if throttle.Acquire(ctx, size) != nil {
			return
		}
		claims <- claim{b.Id, size, s.join(&b)}
	}
}

// join adds a batch to the open round. It returns nil if it is malformed or there is no room.
func (s *sessions) join(b *nodev1.SessionBatch) *round {
	if !store.WellFormed(b.Start) || !store.WellFormed(b.End) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.open
	if r == nil {
		r = &round{batch: nodev1.SessionBatch{Start: new(nodev1.Sessions), End: new(nodev1.Sessions)}, done: make(chan struct{})}
	}
	if sizeOf(&r.batch)+sizeOf(b) > roundSize {
		return nil
	}
	appendSessions(r.batch.Start, b.Start)
	appendSessions(r.batch.End, b.End)
	if s.open == nil {
		s.open = r
		s.opened <- struct{}{}
	}
	return r
}

func appendSessions(to, more *nodev1.Sessions) {
	to.Ids = append(to.Ids, more.GetIds()...)
	to.Keys = append(to.Keys, more.GetKeys()...)
	to.Expiries = append(to.Expiries, more.GetExpiries()...)
}

func (r *round) wait(ctx context.Context) store.Result {
	if r == nil {
		return store.Result{}
	}
	select {
	case <-r.done:
		return r.result
	case <-ctx.Done():
		return store.Result{}
	}
}

// run submits each round at once, unless the last was a moment ago.
func (s *sessions) run(ctx context.Context) error {
	var inFlight sync.WaitGroup
	defer inFlight.Wait()
	throttle := semaphore.NewWeighted(logThrottle)
	for {
		select {
		case <-s.opened:
		case <-ctx.Done():
			return nil
		}
		s.mu.Lock()
		r := s.open
		s.open = nil
		s.mu.Unlock()

		size := sizeOf(&r.batch)
		if throttle.Acquire(ctx, size) != nil {
			return nil
		}
		pending, err := s.submit(&r.batch) // here, so that rounds keep their order
		inFlight.Go(func() {
			defer throttle.Release(size)
			defer close(r.done)
			if err == nil {
				r.result = resultOf(ctx, pending)
			}
		})
		time.Sleep(roundGap)
	}
}

func (s *sessions) submit(b *nodev1.SessionBatch) (*replog.Pending, error) {
	payload, err := proto.Marshal(&nodev1.Command{Kind: &nodev1.Command_Sessions{Sessions: b}})
	if err != nil {
		return nil, err
	}
	return s.log.Submit(payload)
}

// resultOf returns what came of a round. The version is zero if its fate is unknown.
func resultOf(ctx context.Context, p *replog.Pending) store.Result {
	ctx, cancel := context.WithTimeout(ctx, sessionWait)
	defer cancel()
	outcome, err := p.Wait(ctx)
	if err != nil {
		return store.Result{}
	}
	result, _ := outcome.Value.(store.Result)
	return result
}
