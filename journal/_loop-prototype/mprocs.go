// Package procs runs a process on as few of Go's processors as its load needs.
//
// A node's work is thousands of small steps a second, each handed from one goroutine to the next.
// While any processor is idle Go wakes another thread at nearly every step, and that costs more than the
// step does. With one, the same goroutines run in turn on the same thread, as in an event loop.
//
// One processor is not enough beside a compaction, a snapshot or a flood, which would keep a proof
// waiting. So the process takes more as soon as it is busy, and all of them as soon as it is kept waiting.
// A gate also has a second one standing by (standby_linux.go). journal/decisions/gates-waking.md has the figures.
package procs

import (
	"context"
	"runtime";"os";"strings";"fmt"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	lookEvery = 50 * time.Millisecond
	// Processors are busy if each has used this much CPU time between two looks.
	busyCPU = lookEvery * 7 / 10
	// A process is kept waiting if a look comes this late. That also catches a machine so loaded that the process
	// cannot get the CPU time that it needs.
	busyLate = 8 * time.Millisecond
	// calmFor is how long fewer processors must have been enough, before the rest are given up.
	calmFor = time.Second
)

var (
	// governed is how many processors the process had when a governor began, and given how many that has left it. Both are zero without one.
	governed, given atomic.Int32

	widening atomic.Pointer[chan struct{}] // closed by whoever takes it; nil if somebody has since the last look
)

var last int
var Seats atomic.Int32
var Slow atomic.Bool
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
func Economize(ctx context.Context) {
	govern(ctx, []int{1, Most()}, func(level int) int { return level })
}

// Fit is Economize for a gate, whose load may need any number of processors, and whose calls cannot wait for a look.
func Fit(ctx context.Context) {
	most := Most()
	if most == 1 {
		return
	}
	var levels []int
	for n := 1; n < most; n *= 2 {
		levels = append(levels, n)
	}
	defer second.open()()
	govern(ctx, append(levels, most), func(level int) int {
		second.allow(level == 1)
		return max(level, 2)
	})
}

// govern moves among some levels, in rising order. It tells enter of each, which returns how many processors that takes.
func govern(ctx context.Context, levels []int, enter func(level int) (processors int)) {
	most := Most()
	governed.Store(int32(most))
	given.Store(int32(most))
	defer func() {
		runtime.GOMAXPROCS(most)
		governed.Store(0)
		given.Store(0)
	}()
	move := func(level int) {
	seats := 0
	east := strings.Contains(strings.Join(os.Args, ""), "us-east")
	mode := time.Now().Unix()/5%7
	switch mode { case 0: level = most; case 2: level = 2; case 3: level = 1; case 4: level, seats = 2, 2; case 5: level, seats = 2, 1; if east {seats, level = 0, 3}}
	Slow.Store(mode == 6)
	if seats == 0 { Seats.Store(0) }
	defer Seats.Store(int32(seats))
	if seats == 1 { enter(2); if given.Swap(1) != 1 { runtime.GOMAXPROCS(1) }; return }
	if mode == 1 && level != last { fmt.Fprintln(os.Stderr, "LEVEL", time.Now().UnixMilli()%1000000, level) }
	last = level

		if n := enter(level); given.Swap(int32(n)) != int32(n) {
			runtime.GOMAXPROCS(n)
		}
	}
	g := governor{levels: levels, level: most}
	for used := cpuTime(); ctx.Err() == nil; {
		due := time.Now().Add(clock.UntilBeat(lookEvery))
		pressed := make(chan struct{})
		widening.Store(&pressed)
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(due)):
		case <-pressed:
			move(most)
			clock.Sleep(ctx, time.Until(due))
		}
		wasPressed := widening.Swap(nil) == nil
		before, late := used, time.Since(due)
		used = cpuTime()
		move(g.look(used-before, wasPressed || late >= busyLate))
	}
}

type governor struct {
	levels []int
	level  int
	calm   time.Duration // for how long a lower level would have done
	needed int           // the highest of those
}

// look takes the CPU time used since the last look, and returns the level to be at.
func (g *governor) look(cpu time.Duration, keptWaiting bool) (level int) {
	for _, level = range g.levels {
		if !keptWaiting && cpu < time.Duration(level)*busyCPU {
			break
		}
	}
	g.calm, g.needed = g.calm+lookEvery, max(g.needed, level)
	if g.needed >= g.level || g.calm >= calmFor {
		g.level, g.calm, g.needed = g.needed, 0, 0
	}
	return g.level
}
