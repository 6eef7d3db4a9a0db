package wan

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// What a slow route adds to its delay, and the bytes a second that it lets each connection have.
const (
	slowDelay = 250 * time.Millisecond
	slowRate  = 256 << 10
)

// longestSleep is how soon data on its way notices that a long delay was lifted.
const longestSleep = 200 * time.Millisecond

// A route is one direction between two regions.
type route struct {
	delay time.Duration
	bytes atomic.Uint64
	slow  atomic.Bool
	added atomic.Int64 // nanoseconds that a fault has added to the delay

	mu       sync.Mutex
	healed   chan struct{} // nil unless the route is cut; closed by the heal
	healedAt time.Time
}

func (r *route) setCut(cut bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case cut && r.healed == nil:
		r.healed = make(chan struct{})
	case !cut && r.healed != nil:
		close(r.healed)
		r.healed, r.healedAt = nil, time.Now()
	}
}

// cross waits until something sent at the given time has arrived: one delay
// later, or one delay after the heal. It reports false if the sender gave up
// while the route was cut.
func (r *route) cross(giveUp context.Context, sent time.Time) bool {
	for {
		delay := r.delay + time.Duration(r.added.Load())
		if r.slow.Load() {
			delay += slowDelay
		}
		r.mu.Lock()
		healed, left := r.healed, delay-min(time.Since(sent), time.Since(r.healedAt))
		r.mu.Unlock()
		switch {
		case healed != nil:
			select {
			case <-healed:
			case <-giveUp.Done():
				return false
			}
		case left > 0:
			time.Sleep(min(left, longestSleep))
		default:
			return true
		}
	}
}

// carried counts bytes that have crossed, and takes the time that they cost.
func (r *route) carried(bytes int) {
	if r.bytes.Add(uint64(bytes)); r.slow.Load() {
		time.Sleep(time.Duration(bytes) * time.Second / slowRate)
	}
}
