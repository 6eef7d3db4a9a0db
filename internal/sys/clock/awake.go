package clock

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A process that is paused, or gets no processor, hears nothing from peers that are well. So whoever gives up on a peer for
// its silence counts the time with this file, which leaves out the process's own stalls. Such time runs slow by any amount:
// leases, and all else that a right answer rests on, use Clock. journal/decisions/stalls.md has the reasons.

const (
	// stallFrom is how late a reading must be to show a stall. It is also what a stall counts for, so that
	// a process which is always late still gives up on a dead peer in the end.
	stallFrom = 100 * time.Millisecond
	// longestWait is how long a Countdown goes between readings. A stall that ends before the next is due goes unseen.
	// It outlasts the time between a link's pings, or the reader of every idle lane would wake twice for each.
	longestWait = 750 * time.Millisecond
	// maxStalls is how many stalls are remembered. They span longer awake than any silence that is judged by Awake.At.
	maxStalls = 256
)

// Awake turns a monotonic time into one that stands still while this process is stalled. It sees a stall by being read late,
// so its owner reads it on a timer. The zero value is ready to use, and agrees with the monotonic time until the first stall.
type Awake struct {
	started bool
	last    time.Duration // the monotonic time at the last reading
	stalled time.Duration // all that has been left out
	stalls  []span        // the latest of it, oldest first
}

type span struct{ from, to time.Duration }

// Read returns the time awake, given the monotonic time. But for a stall, it would be no more than period since the last reading.
func (a *Awake) Read(mono, period time.Duration) time.Duration {
	if a.started && mono-a.last > period+stallFrom {
		stall := span{a.last + stallFrom, mono} // nothing tells when it began, so it is taken to be early
		a.stalled += stall.to - stall.from
		a.stalls = append(a.stalls[max(len(a.stalls)+1-maxStalls, 0):], stall)
	}
	a.started, a.last = true, mono
	return mono - a.stalled
}

// At returns the time awake at a recent monotonic time. One that is well after the last reading is taken to be in a stall.
func (a *Awake) At(mono time.Duration) time.Duration {
	if a.started {
		mono = min(mono, a.last+stallFrom)
	}
	awake := mono - a.stalled
	for i := len(a.stalls) - 1; i >= 0 && a.stalls[i].to > mono; i-- {
		awake += a.stalls[i].to - max(a.stalls[i].from, mono)
	}
	return awake
}

// AwakeEvery is how often a node must call Clock.Awake, or the time between would be taken for a stall.
const AwakeEvery = 100 * time.Millisecond

// Awake returns the time awake. It is no later than Mono.
func (c *Clock) Awake() time.Duration {
	c.waking.Lock()
	defer c.waking.Unlock()
	return c.awake.Read(c.Now().Mono, AwakeEvery)
}

// AwakeAt returns what Awake was at a reading of Mono that came before its last call.
func (c *Clock) AwakeAt(mono time.Duration) time.Duration {
	c.waking.Lock()
	defer c.waking.Unlock()
	return c.awake.At(mono)
}

// A Countdown divides a time awake into waits.
type Countdown struct {
	start time.Time
	total time.Duration
	wait  time.Duration // the one that is under way
	awake Awake
}

// NewCountdown starts to count d, and returns the first wait.
func NewCountdown(d time.Duration) (Countdown, time.Duration) {
	c := Countdown{start: time.Now(), total: d, wait: min(d, longestWait)}
	c.awake.Read(0, 0)
	return c, c.wait
}

// Next is called when a wait has ended. It returns the next, which is not positive if the time is up.
func (c *Countdown) Next() time.Duration {
	c.wait = min(c.total-c.awake.Read(time.Since(c.start), c.wait), longestWait)
	return c.wait
}

// A Timer is the time.Timer of AfterAwake.
type Timer struct {
	mu    sync.Mutex // guards the rest
	left  Countdown
	timer *time.Timer
	ended bool // it has fired, or been stopped
}

// AfterAwake is time.AfterFunc, for a time awake.
func AfterAwake(d time.Duration, f func()) *Timer {
	left, wait := NewCountdown(d)
	t := &Timer{left: left}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.timer = time.AfterFunc(wait, func() {
		if t.fires() {
			f()
		}
	})
	return t
}

func (t *Timer) fires() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended {
		return false
	}
	if wait := t.left.Next(); wait > 0 {
		t.timer.Reset(wait)
		return false
	}
	t.ended = true
	return true
}

// Stop reports whether it kept the timer from firing.
func (t *Timer) Stop() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	stopped := !t.ended
	t.ended = true
	t.timer.Stop()
	return stopped
}

// WithTimeoutAwake is context.WithTimeout, for a time awake. The context's Deadline is its parent's, since its own is not known in advance.
func WithTimeoutAwake(parent context.Context, d time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := AfterAwake(d, func() { cancel(context.DeadlineExceeded) })
	return &timeoutContext{parent, ctx}, func() { timer.Stop(); cancel(nil) }
}

// A timeoutContext hides the context that ends it, whose error is always Canceled, from contexts that are derived from it.
type timeoutContext struct {
	context.Context // the parent
	ends            context.Context
}

func (c *timeoutContext) Done() <-chan struct{} { return c.ends.Done() }

func (c *timeoutContext) Err() error {
	if errors.Is(context.Cause(c.ends), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return c.ends.Err()
}

// AfterFunc saves package context a goroutine for each derived context.
func (c *timeoutContext) AfterFunc(f func()) (stop func() bool) { return context.AfterFunc(c.ends, f) }
