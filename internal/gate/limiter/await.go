package limiter

import (
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Timeout is the longest that a call waits for units of its own region.
const Timeout = holder.Timeout

// Await asks the holder, or the spender, for a call's units. It returns nil if too many calls are queued to do the same,
// or have been for too long, or if expired receives first. The call itself never waits for a lock.
func (q *Limiter) Await(id uint32, w account.Window, cost int64, expired <-chan time.Time) <-chan struct{} {
	if w.Long() {
		return askAside(&q.queuedMarks, maxQueuedMarks, expired, func() <-chan struct{} { return q.awaitMark(id, w, cost) })
	}
	if woken := q.awaitIfIdle(id, w, cost); woken != nil {
		return woken
	}
	queued := q.clock.Now().Mono
	if q.queuedCalls.Load() > 0 && int64(queued) < q.crowdedUntil.Load() {
		return nil
	}
	return askAside(&q.queuedCalls, maxQueuedCalls, expired, func() (woken <-chan struct{}) {
		q.callsTurn.Lock()
		defer q.callsTurn.Unlock()
		q.do(func(now clock.Instant) {
			if woken = q.holder.Await(id, w, cost, now); now.Mono-queued > longestQueueing {
				q.crowdedUntil.Store(int64(now.Mono + longestQueueing))
			}
		})
		return woken
	})
}

// awaitIfIdle asks the holder if nobody else is at it, and otherwise returns nil.
func (q *Limiter) awaitIfIdle(id uint32, w account.Window, cost int64) (woken <-chan struct{}) {
	if !q.callsTurn.TryLock() {
		return nil
	}
	defer q.callsTurn.Unlock()
	if q.mu.TryLock() {
		defer q.mu.Unlock()
		q.doLocked(func(now clock.Instant) { woken = q.holder.Await(id, w, cost, now) })
	}
	return woken
}

// askAside runs ask, which may wait for a lock, in one of a bounded number of goroutines. It returns nil if there is none, or if expired receives first.
func askAside(queued *atomic.Int32, most int32, expired <-chan time.Time, ask func() <-chan struct{}) <-chan struct{} {
	if queued.Add(1) > most {
		queued.Add(-1)
		return nil
	}
	asked := make(chan (<-chan struct{}), 1)
	go func() {
		woken := ask()
		queued.Add(-1)
		asked <- woken
	}()
	select {
	case woken := <-asked:
		return woken
	case <-expired:
		return nil
	}
}
