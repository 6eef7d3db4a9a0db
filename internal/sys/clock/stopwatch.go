package clock

import (
	"sync/atomic"
	"time"
)

// A Stopwatch lets any goroutine see how long another has been at its present step.
type Stopwatch struct {
	started atomic.Int64 // in monotonic time, plus one; zero between steps
}

// Start begins a step.
func (s *Stopwatch) Start(now time.Duration) { s.started.Store(int64(now) + 1) }

// Stop ends the step.
func (s *Stopwatch) Stop() { s.started.Store(0) }

// Elapsed returns zero between steps.
func (s *Stopwatch) Elapsed(now time.Duration) time.Duration {
	started := s.started.Load()
	if started == 0 {
		return 0
	}
	return now - time.Duration(started)
}
