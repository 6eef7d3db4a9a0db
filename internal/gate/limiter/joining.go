package limiter

import (
	"context"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/outbox"
)

// BeginJoining makes the gate unready until it has units. It returns the timer that lets it decide calls before that.
func (q *Limiter) BeginJoining() *time.Timer {
	q.life.arrive(loading)
	q.mirror.Withhold(true)
	return time.AfterFunc(withholdFor, func() { q.mirror.Withhold(false) })
}

// ExpectLease says whether the policy that is being loaded should be ready within DealtInAfter.
func (q *Limiter) ExpectLease(soon bool) {
	if !soon {
		q.leaseExpected.Store(0)
	} else if q.leaseExpected.CompareAndSwap(0, int64(q.clock.Now().Mono)) {
		q.wake()
	}
}

// starting reports whether the gate expects its first lease soon. If that is long overdue, it no longer does.
func (q *Limiter) starting(now time.Duration) bool {
	since := time.Duration(q.leaseExpected.Load())
	isNew := q.life.arrival() < joining && q.life.departure < leaving
	return since != 0 && now-since < 2*DealtInAfter+time.Second && isNew
}

func (q *Limiter) leased() bool { return int64(q.clock.Now().Mono) < q.leasedUntil.Load() }

// greet tells the keepers whether this gate wants to be dealt units, when that changes and as a heartbeat.
func (q *Limiter) greet(now clock.Instant) {
	if q.leased() {
		q.life.noteLease(now.Mono)
	}
	dealt := q.holder.Dealt(now)
	q.dealt.Store(dealt)
	q.supplied.Store(dealt || q.holder.CanBorrow(now))
	if q.life.arrival() == joining && (q.hasUnits(dealt, now) || now.Mono-q.life.firstLeased > dealtWithin) {
		q.life.arrive(joined)
		q.mirror.Withhold(false)
	}
	s := stance{stopping: q.life.departure >= draining, leaving: q.life.departure == leaving}
	if q.neighbours.opened {
		s.serving, s.starting = q.life.serves(now.Mono), q.starting(now.Mono)
	}
	if s.serving || s.starting {
		q.life.mayBeListed = true
	}
	if s == q.told && now.Mono < q.helloDue {
		return
	}
	q.told = s
	q.helloDue = now.Mono + clock.UntilBeat(helloEvery)
	for _, out := range q.keepers {
		out.Put(&nodev1.QuotaBatch{Hello: q.hello()})
	}
}

func (q *Limiter) hello() *nodev1.Hello {
	return &nodev1.Hello{
		Incarnation: q.table.Incarnation(), Address: q.neighbours.address,
		Serving: q.told.serving, Starting: q.told.starting, Stopping: q.told.stopping, Leaving: q.told.leaving,
	}
}

// hasUnits reports whether a gate that has just started can pay for calls: with units that it is dealt, or else with its neighbours'.
func (q *Limiter) hasUnits(dealt bool, now clock.Instant) bool {
	linked := func(incarnation uint64) bool {
		return q.neighbours.linked(incarnation) && (q.charges.Reaches(incarnation) || q.table.Deal().InFormat8())
	}
	supplied := dealt || q.holder.CanBorrow(now) && q.neighbours.greetedByAll()
	return supplied && q.holder.Linked(linked) && q.attached() && !q.holder.AwaitsStatements()
}

// busyFor is how long quota's loop may be held up, before the gate lets itself be dropped from the roster.
const busyFor = 10 * time.Second

// keepHeard stands in for the heartbeat while quota's loop waits for the holder, until ctx ends. Any message tells a keeper
// that the gate is alive. Otherwise a busy gate is dropped from the roster, and every other gate is the busier for that change.
func (q *Limiter) keepHeard(ctx context.Context, out *outbox.Outbox) {
	for clock.AwaitBeat(ctx, helloEvery) {
		if held := q.round.Elapsed(q.clock.Now().Mono); held > helloEvery/2 && held < busyFor && q.leased() {
			out.Put(new(nodev1.QuotaBatch))
		}
	}
}

// Joining reports whether the gate has just started, and has neither units nor a lender.
func (q *Limiter) Joining() bool {
	at := q.life.arrival()
	return at == loading || at == joining
}
