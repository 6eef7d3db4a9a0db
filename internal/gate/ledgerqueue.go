package gate

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	// leaseMargin is the part of its lease that the feed keeps back when it waits for quota. It is more than
	// the notice that /readyz gives, so the gate stays ready.
	leaseMargin = 500 * time.Millisecond
	// waitPerSecond is how long the feed waits for quota in any one second, in all, when it has no lease to spare.
	waitPerSecond = 200 * time.Millisecond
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
// The feed does wait for an update that changes a limit, so that the policy never names a limit that the table lacks. It waits
// only while its lease allows. If it goes on sooner, quota is behind: limited calls get quota_unavailable until that update is applied.
type ledgerQueue struct {
	overdue atomic.Int32  // updates that the feed has given up waiting for, and that have yet to be applied
	places  chan struct{} // one is taken for each step that has yet to be finished

	// Gate.feeding guards these three.
	second time.Duration // of monotonic time, in which the feed last began to wait
	waited time.Duration // in that second
	warned bool          // in that second

	mu       sync.Mutex     // guards the rest, and is never held while a step runs
	steps    []ledgerStep   // those that the goroutine has yet to take
	horizon  *grant.Horizon // to be set after those steps, or nil
	draining bool           // the goroutine is running; if not, there are no steps and no horizon
}

// A ledgerStep runs on the holder. If it has more to do, others are let at the holder before it runs again.
type ledgerStep func(now clock.Instant) (more bool)

func (l *ledgerQueue) behind() bool { return l.overdue.Load() > 0 }

// enqueue has update run on the holder, after all earlier ones.
func (q *quota) enqueue(update func(now clock.Instant)) {
	q.enqueueStep(func(now clock.Instant) bool { update(now); return false })
}

func (q *quota) enqueueStep(step ledgerStep) {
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
func (q *quota) enqueueHorizon(h grant.Horizon) {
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
func (q *quota) drain() {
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
func (q *quota) runSteps(steps []ledgerStep) {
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

// awaitQueue returns when all that is queued has been applied, or else with quota behind.
func (q *quota) awaitQueue() {
	l := &q.ledgerQueue
	if !l.behind() {
		applied := make(chan struct{})
		q.enqueue(func(clock.Instant) { close(applied) })
		if q.waitWhileLeaseAllows(applied) {
			return
		}
		if !l.warned {
			l.warned = true
			q.log.Warn("quota is behind the feed: limited calls get quota_unavailable until it has caught up")
		}
	}
	l.overdue.Add(1)
	q.enqueue(func(clock.Instant) { l.overdue.Add(-1) })
}

// waitWhileLeaseAllows reports whether done was closed in time.
func (q *quota) waitWhileLeaseAllows(done <-chan struct{}) bool {
	l, began := &q.ledgerQueue, q.gate.Now().Mono
	if second := began.Truncate(time.Second); second != l.second {
		l.second = second
		l.waited, l.warned = 0, false
	}
	defer func() { l.waited += q.gate.Now().Mono - began }()
	select {
	case <-done:
		return true
	case <-time.After(max(q.gate.LeaseLeft()-leaseMargin, waitPerSecond-l.waited)):
		return false
	}
}
