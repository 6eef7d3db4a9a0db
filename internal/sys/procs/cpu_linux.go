package procs

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuTime returns what the process has used.
func cpuTime() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

// readClock cannot block, so it need not wake the runtime's monitor.
func readClock(id uintptr) time.Duration {
	var t unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, id, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
