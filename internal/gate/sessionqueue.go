package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/link"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	maxSaving    = 16384                 // sessions that wait at once to start or to end
	saveTimeout  = 5 * time.Second       // outlasts an election
	sessionsPace = 10 * time.Millisecond // between batches, so that a gate writes 100 entries a second at most
)

// A sessionQueue gathers the sessions that start and end into batches for the chosen keeper.
// A batch is sent once. If no answer comes its callers try again, with new secrets; a session
// that was saved after all is known to nobody, and expires.
type sessionQueue struct {
	saving atomic.Int32
	opened chan struct{} // a batch may be open

	mu   sync.Mutex
	open *sessionBatch
}

type sessionBatch struct {
	message nodev1.SessionBatch
	ending  map[policy.SessionID]bool

	once   sync.Once
	result *nodev1.SessionResult // its version is zero if its fate is unknown
	done   chan struct{}
}

// A sessionChange starts or ends the session that a verdict names.
type sessionChange func(*sessionBatch, *policy.Verdict)

func newSessionQueue() *sessionQueue { return &sessionQueue{opened: make(chan struct{}, 1)} }

// save adds a change to the open batch, and returns the version that saved it.
func (q *sessionQueue) save(change sessionChange, v *policy.Verdict) (uint64, error) {
	defer q.saving.Add(-1)
	if q.saving.Add(1) > maxSaving {
		return 0, errBacklog
	}
	q.mu.Lock()
	if q.open == nil || q.open.settled() {
		q.open = newSessionBatch()
		select {
		case q.opened <- struct{}{}:
		default:
		}
	}
	b := q.open
	change(b, v)
	q.mu.Unlock()
	<-b.done
	switch {
	case b.result.GetVersion() == 0:
		return 0, errUnknown
	case v.SessionExpiry < b.result.LogTime:
		return 0, errExpired
	}
	return b.result.Version, nil
}

// next waits for a batch and closes it to further changes. It returns nil when ctx ends.
func (q *sessionQueue) next(ctx context.Context) *sessionBatch {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-q.opened:
		}
		q.mu.Lock()
		b := q.open
		q.open = nil
		q.mu.Unlock()
		if b != nil && !b.settled() {
			return b
		}
	}
}

func newSessionBatch() *sessionBatch {
	b := &sessionBatch{ending: map[policy.SessionID]bool{}, done: make(chan struct{})}
	b.message.Start, b.message.End = new(nodev1.Sessions), new(nodev1.Sessions)
	time.AfterFunc(saveTimeout, func() { b.settle(nil) })
	return b
}

func (b *sessionBatch) start(v *policy.Verdict) { addSession(b.message.Start, v) }

// end mentions a session once, however often it is asked to.
func (b *sessionBatch) end(v *policy.Verdict) {
	if !b.ending[v.SessionID] {
		b.ending[v.SessionID] = true
		addSession(b.message.End, v)
	}
}

func addSession(s *nodev1.Sessions, v *policy.Verdict) {
	s.Ids, s.Keys = append(s.Ids, v.SessionID[:]...), append(s.Keys, v.KeyID[:]...)
	s.Expiries = append(s.Expiries, v.SessionExpiry)
}

func (b *sessionBatch) settle(result *nodev1.SessionResult) {
	b.once.Do(func() {
		b.result = result
		close(b.done)
	})
}

func (b *sessionBatch) settled() bool {
	select {
	case <-b.done:
		return true
	default:
		return false
	}
}

// sessionLane sends batches whenever k is chosen, and takes their results whether it still is or not.
func (g *Gate) sessionLane(ctx context.Context, k *keeper, conn *link.Conn) {
	var sent sync.Map // id → *sessionBatch
	go func() {
		for r := new(nodev1.SessionResult); conn.Recv(r) == nil; r = new(nodev1.SessionResult) {
			if b, ok := sent.Load(r.Id); ok {
				b.(*sessionBatch).settle(r)
			}
		}
	}()
	for id := uint64(0); ctx.Err() == nil; {
		turn, end := g.keepers.awaitTurn(ctx, k)
		for b := g.sessions.next(turn); b != nil; b = g.sessions.next(turn) {
			id++
			b.message.Id = id
			sent.Store(id, b)
			go func() {
				select {
				case <-b.done:
				case <-ctx.Done():
					b.settle(nil)
				}
				sent.Delete(b.message.Id)
			}()
			_ = conn.Send(&b.message) // a failure ends ctx
			time.Sleep(sessionsPace)
		}
		end()
	}
}
