package gate

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// briefWait is the time after which a wait counts as slow. With the answer's way back,
	// that is well under a round trip between regions.
	briefWait = 25 * time.Millisecond
	// manySlowWaits in one second are a sign of overload. A warm gate at 100,000 calls a second has about 25 waits for units in all.
	manySlowWaits = 100
)

// slowWaits notices when many waits of one kind are slow, as in a cold start, so that later calls can wait less.
//
// A call may usually wait limiter.Timeout for units, which outlasts a neighbour that has stopped answering. But when every
// holder is behind, thousands of calls a second wait that long, and are then refused. So their waits end at briefWait.
//
// A wait for a version is slow only if the gate is short of CPU. Each takes a goroutine, the feed queues behind those
// for a core, and so more calls find the gate behind. To end that, calls that did not ask to wait are answered at once.
type slowWaits struct {
	manyUntil atomic.Int64 // in monotonic time

	mu    sync.Mutex    // guards the rest
	since time.Duration // when the count began
	count int
}

// many reports whether manySlowWaits have been slow lately.
func (s *slowWaits) many(now time.Duration) bool { return int64(now) < s.manyUntil.Load() }

// note counts a wait that has just ended, if it was slow.
func (s *slowWaits) note(began, now time.Duration) {
	if now-began < briefWait {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if now-s.since > time.Second {
		s.since, s.count = now, 0
	}
	s.count++
	if s.count >= manySlowWaits {
		s.manyUntil.Store(int64(now + time.Second))
	}
}

// mayWaitForVersion reports whether a call that is ahead of the gate may wait for it to catch up.
func (g *Gate) mayWaitForVersion(c *Call, a *Answer) bool {
	return c.MaxWait > 0 || c.MaxWait == 0 && !g.versionWaits.many(a.At.Mono)
}

// unitsDeadline returns when a call must stop waiting for units of a short window, given how long it usually may.
func (g *Gate) unitsDeadline(a *Answer, usual time.Duration) time.Duration {
	if g.unitWaits.many(a.At.Mono) {
		return a.waitingSince() + briefWait
	}
	return a.At.Mono + usual
}
