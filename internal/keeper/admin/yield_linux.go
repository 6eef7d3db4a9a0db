package admin

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// atLowPriority runs work on a thread that gives way to everything else on the machine.
func atLowPriority(niceness int, work func() error) error {
	done := make(chan error)
	go func() {
		runtime.LockOSThread()                                           // for good, so that the thread ends with us
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), niceness) // if not, it only competes
		done <- work()
	}()
	return <-done
}
