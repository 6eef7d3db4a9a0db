// Package stream serves the batch stream: many checks a message, over gRPC.
//
// While a gate keeps up, a message is read, decided and answered by one goroutine, with nobody to
// wake. Otherwise work waits where its age can be seen and where it holds no core: the reader
// stamps a message and queues it, and a few workers take turns to decide it. A message that has
// waited too long is answered "overloaded", which is much cheaper than deciding. And with no more
// turns than there are cores, a proof never waits behind more than one, however many streams there
// are: the gate keeps its lease.
package stream

import (
	"cmp"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tollgate/tollgate/internal/front/rpc"
	"github.com/tollgate/tollgate/internal/gate"
)

const (
	maxStreams = 1024
	maxQueued  = 64 << 20 // bytes, over all streams
	overhead   = 128      // is charged for each message, so that tiny ones are bounded too
	maxWorkers = 4        // for each stream
)

var errCrowded = status.Error(codes.ResourceExhausted, "the gate has too many streams: use another")

// Method returns the stream. When its server stops, each answers the calls that it has begun, and ends.
func Method(g *gate.Gate, trustFacts bool) rpc.Method {
	s := &service{
		gate:       g,
		trustFacts: trustFacts,
		streams:    semaphore.NewWeighted(maxStreams),
		queued:     semaphore.NewWeighted(maxQueued),
		turns:      make(chan struct{}, runtime.GOMAXPROCS(0)),
	}
	return rpc.Method{Open: s.open, Stream: true}
}

type service struct {
	gate       *gate.Gate
	trustFacts bool
	streams    *semaphore.Weighted
	queued     *semaphore.Weighted
	turns      chan struct{}
}

// A stream is one peer's.
type stream struct {
	*service
	call *rpc.Call

	mu       sync.Mutex
	queue    []*message
	workers  int
	owing    int // workers and waiting calls, and the peer until it has finished or failed
	finished bool
	err      error
}

// A message is a run of calls, and when it was read.
type message struct {
	calls   []byte
	arrived time.Duration
	charged int64 // to maxQueued; zero if there was no room
}

var messages = sync.Pool{New: func() any { return new(message) }}

func (s *service) open(call *rpc.Call) (rpc.Handler, error) {
	if !s.streams.TryAcquire(1) {
		return nil, errCrowded
	}
	return &stream{service: s, call: call, owing: 1}, nil
}

// Message answers on the spot what it can, and queues the rest.
func (st *stream) Message(calls []byte, busy bool) {
	arrived := st.gate.Now().Mono
	if !busy && st.call.HasRoom() && st.claim() {
		d := st.sit()
		calls = d.answer(calls, arrived)
		desks.Put(d)
		st.settle()
	}
	if len(calls) > 0 {
		st.enqueue(calls, arrived)
	}
}

// claim takes a turn for the reader, if one is free and nothing waits. It then owes answers.
func (st *stream) claim() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.finished || len(st.queue) > 0 || !st.tryTurn() {
		return false
	}
	st.owing++
	return true
}

func (st *stream) enqueue(calls []byte, arrived time.Duration) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.finished {
		return
	}
	if n := len(st.queue); n > 0 && st.queue[n-1].charged == 0 {
		st.queue[n-1].calls = append(st.queue[n-1].calls, calls...) // two runs of calls are one
		st.call.Throttle(true)
		return
	}
	m := messages.Get().(*message)
	m.calls, m.arrived = append(m.calls[:0], calls...), arrived
	if m.charged = int64(cap(m.calls) + overhead); !st.queued.TryAcquire(m.charged) {
		m.charged = 0 // others have filled the queues, so this stream goes on a window at a time
		st.call.Throttle(true)
	}
	// One worker would take long to catch up, since calls keep coming at most of its speed.
	if st.queue = append(st.queue, m); st.workers == 0 || st.workers < maxWorkers && len(st.turns) < cap(st.turns)-1 {
		st.workers, st.owing = st.workers+1, st.owing+1
		go st.work()
	}
}

func (st *stream) work() {
	defer st.settle()
	d := st.sit()
	defer desks.Put(d)
	for m := st.next(); m != nil; m = st.next() {
		for calls := m.calls; len(calls) > 0; calls = d.answer(calls, m.arrived) {
			if err := st.call.AwaitRoom(); err != nil {
				st.Finish(err)
				break
			}
			d.takeTurn()
		}
		st.release(m)
	}
}

// next returns a worker's next message, or dismisses it.
func (st *stream) next() (m *message) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if len(st.queue) == 0 {
		st.workers--
		return nil
	}
	m, st.queue[0], st.queue = st.queue[0], nil, st.queue[1:]
	return m
}

func (st *stream) release(m *message) {
	if m.charged == 0 {
		st.call.Throttle(false)
		st.call.Flush()
	}
	st.queued.Release(m.charged)
	messages.Put(m)
}

// Finish takes no more calls. After an error, nor does it begin those that are queued.
func (st *stream) Finish(err error) {
	st.mu.Lock()
	first, dropped := !st.finished, []*message(nil)
	if st.finished, st.err = true, cmp.Or(st.err, err); err != nil {
		dropped, st.queue = st.queue, nil
	}
	st.mu.Unlock()
	for _, m := range dropped {
		st.release(m)
	}
	if first {
		st.settle()
	}
}

// settle is called by each who was owing, and ends the stream after the last.
func (st *stream) settle() {
	st.mu.Lock()
	st.owing--
	last, err := st.owing == 0, st.err
	st.mu.Unlock()
	if last {
		st.streams.Release(1)
		st.call.End(err)
		st.call.Flush()
	}
}
