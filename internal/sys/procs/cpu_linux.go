package procs

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// cpuTime returns what the process has used. The call cannot block, so it need not wake the runtime's monitor.
func cpuTime() time.Duration {
	var t unix.Timespec
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_PROCESS_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}
