// Package host watches the machine on which the lab and the tests run, so that its faults are not taken for the product's.
package host

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// clockTolerance is how far from the record's time the verifier takes the nodes' clocks to be.
	clockTolerance = 25 * time.Millisecond
	// leastRoom is the free space under which a write may have failed between two readings.
	leastRoom = 256 << 20
	// readEvery is so short that a clock which steps and steps back within it can have spoilt few answers.
	readEvery = 10 * time.Millisecond
)

// A Condition is the worst that was seen of a machine.
type Condition struct {
	// ClockStep is the furthest that the wall clock got from the record's time, which follows no step.
	ClockStep   time.Duration
	ClockStepAt time.Time
	// LeastFree is the least room on the run's disk, in bytes. It means nothing if LeastFreeAt is zero.
	LeastFree   uint64
	LeastFreeAt time.Time
}

// Faults says why a run on the machine shows nothing about the product. It is empty if the machine was sound.
func (c Condition) Faults() (faults []string) {
	if c.ClockStep.Abs() > clockTolerance {
		faults = append(faults, fmt.Sprintf("the machine's clock was stepped by %v at %s, so windows and expiry cannot be judged",
			c.ClockStep.Round(time.Millisecond), c.ClockStepAt.UTC().Format(time.TimeOnly)))
	}
	if !c.LeastFreeAt.IsZero() && c.LeastFree < leastRoom {
		faults = append(faults, fmt.Sprintf("the machine's disk had only %d MiB free at %s, so writes may have failed",
			c.LeastFree>>20, c.LeastFreeAt.UTC().Format(time.TimeOnly)))
	}
	return faults
}

// A Watch reads a machine's wall clock and free space a hundred times a second.
type Watch struct {
	gauges
	stop, stopped chan struct{}
	worst         Condition // only the watching goroutine has it, until stopped is closed
}

type gauges struct {
	steady, wall func() int64 // in Unix nanoseconds
	free         func() (bytes uint64, err error)
}

// StartWatch compares the wall clock with steady, a clock in Unix nanoseconds that follows no step, and watches the disk that has dir.
func StartWatch(steady func() int64, dir string) *Watch {
	return start(gauges{
		steady: steady,
		wall:   func() int64 { return time.Now().UnixNano() },
		free: func() (uint64, error) {
			var disk unix.Statfs_t
			err := unix.Statfs(dir, &disk)
			return disk.Bavail * uint64(disk.Bsize), err
		},
	})
}

func start(g gauges) *Watch {
	w := &Watch{gauges: g, stop: make(chan struct{}), stopped: make(chan struct{})}
	go func() {
		defer close(w.stopped)
		defer w.read()
		tick := time.NewTicker(readEvery)
		defer tick.Stop()
		for {
			w.read()
			select {
			case <-tick.C:
			case <-w.stop:
				return
			}
		}
	}()
	return w
}

// Stop ends the watch, and may be called once.
func (w *Watch) Stop() Condition {
	close(w.stop)
	<-w.stopped
	return w.worst
}

func (w *Watch) read() {
	// The wall clock is read between two steady readings, and only what lies outside them is a step. A stall between readings is none.
	before, wall, after := w.steady(), w.wall(), w.steady()
	now := time.Unix(0, after)
	if step := time.Duration(wall - min(max(wall, before), after)); step.Abs() > w.worst.ClockStep.Abs()+time.Millisecond {
		w.worst.ClockStep, w.worst.ClockStepAt = step, now
	}
	if free, err := w.free(); err == nil && (w.worst.LeastFreeAt.IsZero() || free < w.worst.LeastFree) {
		w.worst.LeastFree, w.worst.LeastFreeAt = free, now
	}
}
