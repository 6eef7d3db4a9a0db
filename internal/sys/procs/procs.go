// Package procs runs a process on as few of Go's processors as its load needs.
//
// A node's work is thousands of small steps a second, each handed from one goroutine to the next.
// While any processor is idle Go wakes another thread at nearly every step, and that costs more than the
// step does. With one, the same goroutines run in turn on the same thread, as in an event loop.
//
// One processor is not enough beside a compaction, a snapshot or a flood, which would keep a proof
// waiting. So the process takes more as soon as it is busy, and all of them as soon as it is kept waiting.
// A gate also has one standing by (standby_linux.go). journal/decisions/gates-waking.md has the figures.
package procs

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	lookEvery = 50 * time.Millisecond
	// Processors are busy, or full, if each has used this much CPU time between two looks.
	busyCPU, fullCPU = lookEvery * 7 / 10, lookEvery * 9 / 10
)

var (
	// governed is how many processors the process had when a governor began, and given how many that has left it. Both are zero without one.
	governed, given atomic.Int32

	widening atomic.Pointer[chan struct{}] // closed by whoever takes it; nil if somebody has since the last look
)

// Most returns how many processors the process has when it is busy.
func Most() int { return max(int(governed.Load()), runtime.GOMAXPROCS(0)) }

// HasAll reports whether the process has so many now.
func HasAll() bool { return given.Load() == governed.Load() }

// Widen says that work is waiting, or is about to take long. The process gets all of its processors, without waiting for the next look.
func Widen() {
	if pressed := widening.Load(); pressed != nil && widening.CompareAndSwap(pressed, nil) {
		close(*pressed)
	}
}

// Economize runs a keeper on one processor or on all, until ctx ends.
func Economize(ctx context.Context) { keepersGovernor(Most()).run(ctx) }

// A keeper's long work comes in bursts, and it has nothing standing by for them. So it is quick to change.
func keepersGovernor(most int) *governor {
	return &governor{
		levels: []level{{1, busyCPU}, {most, 0}}, has: most,
		busyLate: 8 * time.Millisecond, meanOf: 1, calmFor: 300 * time.Millisecond,
	}
}

// Fit is Economize for a gate, whose load may need any number of processors.
func Fit(ctx context.Context) {
	defer spare.open()()
	gatesGovernor(Most()).run(ctx)
}

// Each change stops the world, which a gate's calls feel. So it leaves short bursts to the processor that stands by, and is slow to give one up.
func gatesGovernor(most int) *governor {
	g := &governor{has: most, standsBy: true, busyLate: 30 * time.Millisecond, meanOf: 4, calmFor: 2 * time.Second}
	for n := 2; n <= most; n += n / 2 {
		g.levels = append(g.levels, level{n, time.Duration(n)*busyCPU - busyCPU*2/3})
	}
	g.levels, g.has = append(g.levels, level{most + 1, 0}), most+1 // all of them, and none that stands by
	return g
}

// A level is a number of processors, and the CPU time between two looks for which that is too few.
type level struct {
	processors int
	tooMuch    time.Duration
}

// A governor chooses among some levels.
type governor struct {
	levels   []level // in rising order; the last will do for any load
	standsBy bool    // one of each level's processors does
	// busyLate is how late a look must come to show that the process is kept waiting. That
	// also catches a machine so loaded that the process cannot get the CPU time that it needs.
	busyLate time.Duration
	meanOf   time.Duration // about so many looks' CPU time is averaged
	calmFor  time.Duration // how long fewer processors must have been enough, before the rest are given up

	has    int
	mean   time.Duration
	calm   time.Duration // for how long fewer would have done
	needed int           // the most of those
}

func (g *governor) run(ctx context.Context) {
	most := Most()
	governed.Store(int32(most))
	given.Store(int32(most))
	take := func(processors int) {
		spare.allowed.Store(g.standsBy && processors <= most)
		if n := min(processors, most); given.Swap(int32(n)) != int32(n) {
			runtime.GOMAXPROCS(n)
		}
	}
	defer func() {
		take(g.all())
		governed.Store(0)
		given.Store(0)
	}()
	for used := cpuTime(); ctx.Err() == nil; {
		due := time.Now().Add(clock.UntilBeat(lookEvery))
		pressed := make(chan struct{})
		widening.Store(&pressed)
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(due)):
		case <-pressed:
			take(g.all())
			clock.Sleep(ctx, time.Until(due))
		}
		wasPressed := widening.Swap(nil) == nil
		before, late := used, time.Since(due)
		used = cpuTime()
		take(g.look(used-before, wasPressed || late >= g.busyLate))
	}
}

func (g *governor) all() int { return g.levels[len(g.levels)-1].processors }

// look takes the CPU time used since the last look, and returns how many processors to have.
func (g *governor) look(cpu time.Duration, keptWaiting bool) (processors int) {
	g.mean += (cpu - g.mean) / g.meanOf
	processors = g.all()
	isFull := cpu >= time.Duration(g.has)*fullCPU
	if i := slices.IndexFunc(g.levels, func(l level) bool { return g.mean < l.tooMuch }); i >= 0 && !keptWaiting && !isFull {
		processors = g.levels[i].processors
	}
	g.calm, g.needed = g.calm+lookEvery, max(g.needed, processors)
	if g.needed >= g.has || g.calm >= g.calmFor {
		g.has, g.calm, g.needed = g.needed, 0, 0
	}
	return g.has
}
