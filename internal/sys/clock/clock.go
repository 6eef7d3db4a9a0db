// Package clock tells the two times that the promises rest on: a monotonic time that runs through
// a pause or a suspend, for leases, and a wall time that does not follow a stepped or stray system
// clock, for windows and expiry.
package clock

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Instant is one reading of a Clock.
type Instant struct {
	Mono time.Duration // since the clock was made; always positive
	Wall UnixNanos     // the time that this node believes, which may not be its system's
}

// Wall times are integers, as they are in the log and on the wire, and these names give their units. They are aliases,
// so the compiler does not tell them apart. A monotonic time is a time.Duration, counted from the start of its process.
type (
	UnixNanos  = int64 // a reading of a wall clock
	UnixMillis = int64 // the log's time, a horizon, or a session's expiry
)

// Clock is safe for concurrent use, and costs about as much as time.Now.
//
// Go's monotonic clock stops during a suspend, and reading the one that does not takes a system
// call. But a suspend, like a step, moves the wall clock against the monotonic one, and time.Now
// reads both. So Now makes the call only when it sees them part.
type Clock struct {
	tolerance time.Duration
	start     time.Time
	wary      bool // a forward step counts as time that passed

	mu      sync.Mutex    // held to replace setting
	asleep  time.Duration // suspended() as last read
	setting atomic.Pointer[setting]

	waking sync.Mutex // guards awake
	awake  Awake
}

type setting struct {
	slept    time.Duration // Mono less Go's monotonic time
	system   UnixNanos     // the system's wall time at Mono zero
	believed UnixNanos     // the true wall time at Mono zero, as far as we know
}

// New returns a clock that believes the system's until it is compared with others.
// Tolerance is how far honest clocks may differ.
func New(tolerance time.Duration) *Clock {
	c := &Clock{tolerance: tolerance, start: time.Now().Add(-time.Second), asleep: suspended()}
	wall := systemTime(c.start)
	c.setting.Store(&setting{system: wall, believed: wall})
	return c
}

// longestStep is the most of one step that a wary clock counts. It outlasts any lease, and steps of
// decades, if they were counted whole, would soon take Mono past the end of its range and below zero.
const longestStep = time.Hour

// NewWary returns a clock for the holder of a lease.
//
// When a hypervisor freezes a machine, every monotonic clock can stop, and the only trace is a
// forward step of the wall clock. So this one adds such a step to Mono, which at worst costs a
// moment without a lease. The believed time stays: Compare moves it, if others agree.
//
// Running fast is safe only for the holder. Whoever waits for a lease to end, or tells another how
// long it held a question, must never count time that did not pass.
func NewWary(tolerance time.Duration) *Clock {
	c := New(tolerance)
	c.wary = true
	return c
}

// Now reads the clock.
func (c *Clock) Now() Instant {
	t, s := time.Now(), c.setting.Load()
	mono := t.Sub(c.start) + s.slept
	if time.Duration(systemTime(t)-int64(mono)-s.system).Abs() > time.Millisecond {
		s = c.calibrate()
		mono = time.Since(c.start) + s.slept
	}
	return Instant{Mono: mono, Wall: s.believed + int64(mono)}
}

func (c *Clock) calibrate() *setting {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := *c.setting.Load()
	asleep := max(c.asleep, suspended())
	s.slept, c.asleep = s.slept+asleep-c.asleep, asleep

	system := int64(math.MinInt64)
	for range 3 { // being descheduled inside time.Now can only lower the result
		t := time.Now()
		system = max(system, systemTime(t)-int64(t.Sub(c.start)+s.slept))
	}
	if step := system - s.system; c.wary && step > 0 {
		step = min(step, int64(longestStep))
		s.slept, s.believed, system = s.slept+time.Duration(step), s.believed-step, system-step
	}
	s.system = system
	c.setting.Store(&s)
	return &s
}

// Sample is another clock's answer to a question of ours.
type Sample struct {
	Sent, Received time.Duration // our Mono
	Held           time.Duration // how long the other side sat on the question
	Wall           UnixNanos     // its time as it answered
}

// System returns the system clock, believed or not, as a sample.
func (c *Clock) System() Sample {
	now := c.Now()
	return Sample{Sent: now.Mono, Received: now.Mono, Wall: c.setting.Load().system + int64(now.Mono)}
}

// Compare settles what to believe, given the clocks of a keeper or of the voters.
func (c *Clock) Compare(samples ...Sample) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := *c.setting.Load()
	s.believed = believe(s.believed, s.system, samples, int64(c.tolerance))
	c.setting.Store(&s)
}

// Join is Compare for a clock that has just started, and so has no claim to be right.
//
// A long path hides an error of half its round trip, so the majority may be too far away to refute
// a clock that its neighbour does refute. One of those two is wrong for certain, and only then is it
// worth supposing that paths are as long one way as the other, to tell which.
func (c *Clock) Join(samples ...Sample) {
	believed, tolerance := c.setting.Load().believed, int64(c.tolerance)
	refutes := func(s Sample) bool {
		return believed < s.Wall-int64(s.Received)-tolerance || believed > s.Wall-int64(s.Sent+s.Held)+tolerance
	}
	if slices.ContainsFunc(samples, refutes) {
		samples = slices.Clone(samples)
		for i, s := range samples {
			middle := (s.Sent + s.Held + s.Received) / 2
			samples[i] = Sample{Sent: middle, Received: middle, Wall: s.Wall}
		}
	}
	c.Compare(samples...)
}

// Stray returns how far the system clock is ahead of the believed time.
func (c *Clock) Stray() time.Duration {
	s := c.setting.Load()
	return time.Duration(s.system - s.believed)
}

// believe keeps to the present belief or the system clock, whichever is nearer the median of the
// samples, since either is finer than a reading taken across a network. Only if the samples refute
// both does it take their word.
func believe(believed, system int64, samples []Sample, tolerance int64) int64 {
	if len(samples) == 0 {
		return believed
	}
	var lows, highs []int64
	for _, s := range samples {
		lows = append(lows, s.Wall-int64(s.Received))
		highs = append(highs, s.Wall-int64(s.Sent+s.Held))
	}
	slices.Sort(lows)
	slices.Sort(highs)
	low, high := lows[(len(lows)-1)/2], highs[len(highs)/2]
	middle := low + (high-low)/2

	plausible := func(t int64) bool { return low-tolerance <= t && t <= high+tolerance }
	off := func(t int64) int64 { return max(t-middle, middle-t) }
	switch {
	case plausible(system) && (!plausible(believed) || off(system)+(high-low)/4 < off(believed)):
		return system
	case plausible(believed):
		return believed
	default:
		return middle
	}
}
