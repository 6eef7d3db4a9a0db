// Package ride lets a connection be read when the process is awake anyway.
//
// To wake a process for a message costs its sender and itself more than all else that the message does. A busy gate wakes
// about once a millisecond for its calls. So while it does, a [Rider] has the kernel wake nobody, and reads at each of those stops.
// A message then waits for the next stop, and never for more than [Longest]. journal/decisions/banks-under-load.md has the figures.
package ride

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Longest is how long a rider waits for a stop, before it listens for itself again.
	Longest = 2 * time.Millisecond
	// shortestGap is the least time between two stops that count, so that many paced readers cost no more than two.
	shortestGap = 400 * time.Microsecond
)

var (
	began    = time.Now()
	lastStop atomic.Int64 // since began

	mu      sync.Mutex
	waiting []chan struct{} // each has room for a value
)

func sinceStop() time.Duration { return time.Since(began) - time.Duration(lastStop.Load()) }

// Stop lets the riders read, and has them run before it returns if they can. The caller expects to call it again in about a millisecond.
func Stop() {
	if sinceStop() < shortestGap {
		return
	}
	lastStop.Store(int64(time.Since(began)))
	mu.Lock()
	riders := len(waiting)
	for _, called := range waiting {
		called <- struct{}{}
	}
	waiting = waiting[:0]
	mu.Unlock()
	if riders > 0 {
		runtime.Gosched()
	}
}

func areStopsRegular() bool { return lastStop.Load() != 0 && sinceStop() < Longest }

// A waiter is one goroutine's place at the stop.
type waiter struct {
	called chan struct{}
	timer  *time.Timer
}

func newWaiter() waiter { return waiter{make(chan struct{}, 1), time.NewTimer(Longest)} }

// await reports whether a stop came in time.
func (w waiter) await() bool {
	mu.Lock()
	waiting = append(waiting, w.called)
	mu.Unlock()
	w.timer.Reset(Longest - sinceStop())
	select {
	case <-w.called:
		return true
	case <-w.timer.C:
	}
	mu.Lock()
	defer mu.Unlock()
	i := slices.Index(waiting, w.called)
	if i < 0 {
		<-w.called
		return true
	}
	waiting = slices.Delete(waiting, i, i+1)
	return false
}
