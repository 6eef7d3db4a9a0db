package procs

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// slice is about as long as a turn's work. See journal/decisions/stalls-of-a-gate.md.
const slice = 300 * time.Microsecond

// ShortenSlices asks the kernel to run this process's threads sooner and more briefly. Their share of the cores stays the same.
//
// Linux may put a thread that wakes behind a running one, even while other cores are idle, and it then waits for up to 3 ms.
// From 6.12 on, a thread with a shorter slice goes first. Threads and processes that are started later inherit it.
// A thread whose policy an operator has chosen is left alone, and failure costs only speed.
func ShortenSlices() {
	threads, _ := procfs.AllThreads(unix.Getpid())
	for _, t := range threads {
		if attr, err := unix.SchedGetAttr(t.PID, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(t.PID, attr, 0)
		}
	}
}
