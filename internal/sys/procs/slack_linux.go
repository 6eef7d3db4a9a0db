package procs

import (
	"os"
	"runtime"
	"sync"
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
// Call it from an init function. Only the first thread carries the signal that a supervisor may have asked
// for at its own death, so a process that executes from another thread would outlive its supervisor.
func SlackenTimers() {
	self, err := os.Executable()
	if err != nil || os.Getenv(slackened) != "" {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(time.Millisecond), 0, 0, 0) == nil {
		_ = unix.Exec(self, os.Args, append(os.Environ(), slackened+"=1"))
	}
}

// SlackenMonitor is SlackenTimers for Go's monitor thread alone, so that no goroutine is woken late.
func SlackenMonitor() {
	const usualSlack = 50 * time.Microsecond
	SlackenTimers()
	// More goroutines than there are threads each hold one at once. So they meet all that can run a goroutine, which the monitor cannot.
	threads, _ := runtime.ThreadCreateProfile(nil)
	var tightened sync.WaitGroup
	tighten := func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(usualSlack), 0, 0, 0) // if this fails, so did the slackening
		tightened.Done()
		tightened.Wait()
	}
	tightened.Add(threads + 1)
	for range threads {
		go tighten()
	}
	tighten()
}
