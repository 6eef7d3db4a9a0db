package check

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// briefWait is the time after which a wait counts as slow. With the answer's way back,
	// that is well under a round trip between regions.
	briefWait = 25 * time.Millisecond
	// manySlowWaits in one second are a sign of overload.
	manySlowWaits = 100
)

// slowWaits notices when many waits for a version are slow, so that later calls can wait less.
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
func (k *Checker) mayWaitForVersion(c *Call, a *Answer) bool {
	return c.MaxWait > 0 || c.MaxWait == 0 && !k.versionWaits.many(a.At.Mono)
}

func (k *Checker) awaitVersion(c *Call, a *Answer) {
	k.versions.Await(a.Needs, c.maxWait())
	if c.MaxWait == 0 {
		k.versionWaits.note(a.At.Mono, k.clock.Now().Mono)
	}
}
