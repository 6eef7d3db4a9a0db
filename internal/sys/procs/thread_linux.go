package procs

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// TimeOf runs f, and returns the processor time that it took. That leaves out any time for which the
// machine was busy with other things, or the process was paused.
func TimeOf(f func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began := readClock(unix.CLOCK_THREAD_CPUTIME_ID)
	f()
	return readClock(unix.CLOCK_THREAD_CPUTIME_ID) - began
}
