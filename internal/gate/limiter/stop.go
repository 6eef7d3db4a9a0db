package limiter

import (
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// DrainDelay returns for how long a gate that is told to stop goes on deciding. If it is its region's last, and another has only just
// gone, a deploy is most likely starting that one again. It then stays in the roster for long enough that no second is dealt to neither.
func (q *Limiter) DrainDelay(configured time.Duration) time.Duration {
	const justGone, joinsWithin = 10 * time.Second, 1500 * time.Millisecond
	q.do(func(now clock.Instant) {
		if ns := &q.neighbours; ns.lastGone != 0 && now.Mono-ns.lastGone < justGone && !q.holder.HasSuccessor() && q.leased() {
			configured = max(configured, account.Lead+joinsWithin)
		}
	})
	return configured
}

// AnnounceStop tells the keepers that this gate is about to stop. Any that are stopping too then stay for its hand-over.
//
// The gate's last call is about so long from now. It leaves the roster early enough to be dealt nothing after that.
func (q *Limiter) AnnounceStop(lastCallIn time.Duration) {
	q.do(func(now clock.Instant) {
		q.life.drain(now.Mono + lastCallIn)
		q.greet(now)
	})
}

// HandOver has the log record the gate's marks of long windows. It gives the gate's units of other windows to
// its neighbours, or leaves them in the log if it has none.
// Call it after the last check, and before Run ends. It takes a few seconds.
func (q *Limiter) HandOver() {
	q.do(func(now clock.Instant) {
		q.life.departure = leaving
		q.greet(now)
		q.neighbours.sendAll(&nodev1.QuotaBatch{Hello: q.hello()})
	})
	var marks sync.WaitGroup
	defer marks.Wait()
	marks.Go(q.handOverMarks)
	lendUntil := time.Now().Add(dealtOutWithin)
	hasLent := func(now clock.Instant) bool { return !q.holder.HasSuccessor() || q.holder.DealtOut(now) }
	q.until(dealtOutWithin, hasLent)
	q.awaitLastWindows(lendUntil)
	for next := uint32(1); next != 0; {
		q.do(func(now clock.Instant) {
			if !q.life.mayBeListed && q.table.Deal().Known(q.table.Incarnation()) == nil { // no roster can come to list it
				next = 0
				return
			}
			next = q.holder.HandOver(next, now)
			q.post(q.holder.Flush())
		})
	}
	handedOver := q.until(handedOverWithin, func(clock.Instant) bool {
		return q.neighbours.sent() && !q.holder.Unsent() && (!q.holder.Unacknowledged() || len(q.keepers) == 0)
	})
	handedOver = q.closeHolder(handedOver)
	q.until(time.Until(lendUntil), hasLent) // a gate that has started meanwhile counts on this one as its lender
	q.mu.Lock()
	links := q.neighbours.all()
	q.mu.Unlock()
	finishAll(links, time.Second)
	if !handedOver {
		q.log.Warn("stopping before this gate's units of quota were taken over; they may be forfeited")
	}
}

// awaitLastWindows waits if a window is about to begin, until the gate can hand over its part of that or knows that it has none.
// A gate that has only just asked to leave is still dealt windows that begin a little beyond its horizon.
func (q *Limiter) awaitLastWindows(deadline time.Time) {
	const leavesWithin = 2 * time.Second // the log's two entries for a change of roster
	var edges []account.Time
	known := func(clock.Instant) bool {
		edges = slices.DeleteFunc(edges, q.holder.KnowsItsPartAt)
		return len(edges) == 0 || !q.leased()
	}
	var done bool
	q.do(func(now clock.Instant) {
		edges = q.holder.Edges(now, account.TimeOf(now.Wall).Add(account.Lead+leavesWithin))
		done = known(now)
	})
	if !done {
		q.until(min(time.Until(deadline), leavesWithin+time.Second/2), known)
	}
}

// until waits for a condition on the holder, and reports whether it came true in time.
func (q *Limiter) until(timeout time.Duration, done func(clock.Instant) bool) (ok bool) {
	for deadline := time.Now().Add(timeout); !ok && time.Now().Before(deadline); {
		time.Sleep(2 * tuning.TickEvery) // first, so that neighbours which are stopping too have time to say so
		q.do(func(now clock.Instant) { ok = done(now) })
	}
	return ok
}
