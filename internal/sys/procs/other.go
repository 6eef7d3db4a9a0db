//go:build !linux

package procs

import (
	"sync/atomic"
	"syscall"
	"time"
)

// cpuTime returns what the process has used.
func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // it fails only for bad arguments
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}

// SlackenTimers does nothing here.
func SlackenTimers() {}

// ShortenSlices does nothing here.
func ShortenSlices() {}

// TimeOf runs f, and returns how long it took. Only on Linux is that the processor time alone.
func TimeOf(f func()) time.Duration {
	began := time.Now()
	f()
	return time.Since(began)
}

// Pulse does nothing here.
func Pulse() {}

type standby struct{ allowed atomic.Bool }

var spare standby

func (*standby) open() (shut func()) { return func() {} }
