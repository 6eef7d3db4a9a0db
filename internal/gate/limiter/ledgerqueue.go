package limiter

import (
	"runtime"
	"sync"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// maxQueuedSteps is minutes of a busy cluster's updates. Beyond it the feed waits, but /livez has long since failed.
	maxQueuedSteps = 1 << 15
	// stepsAtOnce is how many steps are taken before waiting calls are let at the holder.
	stepsAtOnce = 64
)

// A ledgerQueue keeps trouble in quota from costing the gate its lease.
//
// The holder may be busy, as in a cold start, or hung by a hostile peer. So the feed only queues the ledger's updates, and
// another goroutine applies them in order. Horizons go through the same queue. To quota, a long queue therefore looks
// like a slow feed, which cannot break the bound.
//
// The policy may thus name a limit that the table has yet to hear of. Calls to that limit wait for it: see Edits.
type ledgerQueue struct {
	places chan struct{} // one is taken for each step that has yet to be finished

	mu       sync.Mutex     // guards the rest, and is never held while a step runs
	steps    []ledgerStep   // those that the goroutine has yet to take
	horizon  *grant.Horizon // to be set after those steps, or nil
	draining bool           // the goroutine is running; if not, there are no steps and no horizon
}

// A ledgerStep runs on the holder. If it has more to do, others are let at the holder before it runs again.
type ledgerStep func(now clock.Instant) (more bool)

// enqueue has update run on the holder, after all earlier ones.
func (q *Limiter) enqueue(update func(now clock.Instant)) {
	q.enqueueStep(func(now clock.Instant) bool { update(now); return false })
}

func (q *Limiter) enqueueStep(step ledgerStep) {
	l := &q.ledgerQueue
	l.places <- struct{}{}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.steps = append(l.steps, step)
	if !l.draining {
		l.draining = true
		go q.drain()
	}
}

// enqueueHorizon gives the table a horizon, once it has every update that was queued before.
func (q *Limiter) enqueueHorizon(h grant.Horizon) {
	l := &q.ledgerQueue
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.draining {
		l.horizon = &h
	} else {
		q.table.SetHorizon(h)
	}
}

// drain applies what is queued until nothing is.
func (q *Limiter) drain() {
	l := &q.ledgerQueue
	for {
		l.mu.Lock()
		steps, horizon := l.steps, l.horizon
		l.steps, l.horizon = nil, nil
		idle := steps == nil && horizon == nil
		l.draining = !idle
		l.mu.Unlock()
		if idle {
			return
		}
		q.runSteps(steps)
		if horizon != nil {
			q.table.SetHorizon(*horizon)
		}
	}
}

// runSteps takes the holder's lock once for many steps, since on a busy gate it is the wait for that lock that takes the time.
func (q *Limiter) runSteps(steps []ledgerStep) {
	for len(steps) > 0 {
		q.do(func(now clock.Instant) {
			for range min(len(steps), stepsAtOnce) {
				if more := steps[0](now); more {
					return
				}
				steps = steps[1:]
				<-q.ledgerQueue.places
			}
		})
		if len(steps) > 0 {
			runtime.Gosched()
		}
	}
}
