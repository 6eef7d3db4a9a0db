package limiter

import (
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// The gate's tests use these to stage trouble in quota, with no keeper or neighbour.

// WithHolder runs f while nothing else can use the holder.
func (q *Limiter) WithHolder(f func(*holder.Holder)) { q.do(func(clock.Instant) { f(q.holder) }) }

// InTurn has f run once the holder has every update that is queued, and before any later one.
func (q *Limiter) InTurn(f func()) { q.enqueue(func(clock.Instant) { f() }) }

// CaughtUp reports whether no update or horizon is queued.
func (q *Limiter) CaughtUp() bool {
	q.ledgerQueue.mu.Lock()
	defer q.ledgerQueue.mu.Unlock()
	return !q.ledgerQueue.draining
}

// BeginEdit has every call to a limit wait until finish is called.
func (q *Limiter) BeginEdit() (finish func()) {
	edit := q.edits.beginForAll()
	return func() { q.edits.finish(edit) }
}

// AssumeDealt makes Supplied true, until the loop finds otherwise.
func (q *Limiter) AssumeDealt() { q.supplied.Store(true) }

// Greet does what each turn of the loop does for the gate's life cycle.
func (q *Limiter) Greet() { q.do(q.greet) }
