package limiter

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Timeout is the longest that a call waits for units of its own region.
const Timeout = holder.Timeout

// Await asks the holder, or the spender, for a call's units. It returns nil if too many calls are queued to do the same,
// or have been for too long, or if expired receives first. The call itself never waits for a lock.
//
// It asks for all of the long windows at once, or if there are none for all of the short ones. The channel is closed by the answer for the last.
func (q *Limiter) Await(all []grant.Lack, expired <-chan time.Time) <-chan struct{} {
	long := slices.ContainsFunc(all, grant.Lack.IsLong)
	lacks := slices.DeleteFunc(slices.Clone(all), func(l grant.Lack) bool { return l.IsLong() != long }) // the request may outlive the call
	if long {
		return askAside(&q.queuedMarks, maxQueuedMarks, expired, func() <-chan struct{} { return q.awaitMarks(lacks) })
	}
	if woken := q.awaitIfIdle(lacks); woken != nil {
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
			if woken = q.askHolder(lacks, now); now.Mono-queued > longestQueueing {
				q.crowdedUntil.Store(int64(now.Mono + longestQueueing))
			}
		})
		return woken
	})
}

// awaitIfIdle asks the holder if nobody else is at it, and otherwise returns nil.
func (q *Limiter) awaitIfIdle(lacks []grant.Lack) (woken <-chan struct{}) {
	if !q.callsTurn.TryLock() {
		return nil
	}
	defer q.callsTurn.Unlock()
	if q.mu.TryLock() {
		defer q.mu.Unlock()
		q.doLocked(func(now clock.Instant) { woken = q.askHolder(lacks, now) })
	}
	return woken
}

func (q *Limiter) askHolder(lacks []grant.Lack, now clock.Instant) (woken <-chan struct{}) {
	for _, l := range lacks {
		woken = q.holder.Await(l.Account, l.Window, l.Cost, now)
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
