package procs

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// slackened is set in the environment of a process that has been through SlackenTimers.
const slackened = "TOLLGATE_TIMERS_SLACKENED"

// SlackenTimers lets the kernel end each of the process's sleeps up to a millisecond late.
//
// While a goroutine waits for the disk, Go's monitor thread wakes every 20 µs to look at it, and that
// is half of all a keeper's wake-ups. A thread inherits its slack and can change only its own, and the
// monitor starts before main does. So the process sets the slack and then executes itself again, under
// the same process id. If that fails it returns, which costs only speed.
//
// The slack cannot be kept to the monitor, since that starts threads too. So it is not for a gate.
//
// Call it from an init function. Only the first thread carries the signal that a supervisor may have asked
// for at its own death, so a process that executes from another thread would outlive its supervisor.
func SlackenTimers() {
	self, err := os.Executable()
	if _, already := os.LookupEnv(slackened); already || err != nil {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) == nil {
		_ = unix.Exec(self, os.Args, append(os.Environ(), slackened+"=1"))
	}
}
