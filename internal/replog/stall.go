package replog

import (
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/replog/replica"
)

const (
	stallSteps = 60
	// longestEntry is well above what keepers admit into one entry.
	longestEntry = time.Second
	// longestTick is above the work that the log's time drives in an entry with no change.
	longestTick = 50 * time.Millisecond
)

// afterRunningFor calls f once the process has run for about d, unless stop is called first. It counts the time in steps, so
// a pause of any length is only one. A single timer would fire as the process woke, before the finished work could stop it.
func afterRunningFor(d time.Duration, f func()) (stop func()) {
	var timer atomic.Pointer[time.Timer]
	var stopped atomic.Bool
	var wait func(steps int)
	wait = func(steps int) {
		switch {
		case stopped.Load():
		case steps == 0:
			f()
		default:
			timer.Store(time.AfterFunc(d/stallSteps, func() { wait(steps - 1) }))
		}
	}
	wait(stallSteps)
	return func() {
		stopped.Store(true)
		timer.Load().Stop()
	}
}

// applyLimit is how long a batch may take. A keeper that catches up gets many entries at once, and small ones may be costly.
func applyLimit(b *replica.Batch) time.Duration {
	limit := stallLimit
	for _, e := range b.Entries {
		if len(e.Payload) > 0 {
			limit += longestEntry
		} else {
			limit += longestTick
		}
	}
	return limit
}
