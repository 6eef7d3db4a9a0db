package procs

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pulseWithin is how long after a pulse the processor is let go, unless there has been another.
	pulseWithin = 2100 * time.Microsecond
	// pulseGap is the least time between two pulses that count, so that many readers cost no more than one.
	pulseGap = 400 * time.Microsecond
	// The runtime interrupts a goroutine that has run for 10 ms, which costs more than yielding does.
	yieldEvery = 9 * time.Millisecond
)

// A standby keeps one processor from the scheduler, for as long as the others keep up.
//
// A gate cannot simply run on one. A collection, a round of usage or a slow disk would hold up its calls for 10 ms, and to
// add a processor then would have to stop the world. So a goroutine sleeps in the kernel without telling the runtime, which
// takes its processor for busy, and wakes no thread for it. What ends that sleep is a timer of the kernel's, which each
// pulse puts off. So whatever keeps the other processors, for whatever reason, this one is free a moment later.
type standby struct {
	allowed atomic.Bool

	mu     sync.Mutex // guards the rest, so that no pulse comes after the timer has been closed
	pulsed time.Time
	timer  int
	hold   chan struct{} // unbuffered, and nil unless the timer is open
}

var spare standby

// Pulse says that calls are being answered on time, and that the caller will say so again in about a millisecond.
// While pulses come, a gate that has a processor to spare keeps it standing by.
func Pulse() {
	if spare.allowed.Load() {
		spare.pulse()
	}
}

// open does nothing if the process has no file descriptor to spare, which costs only speed.
func (s *standby) open() (shut func()) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return func() {}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer, s.hold = timer, make(chan struct{})
	go func(hold <-chan struct{}) {
		defer unix.Close(timer)
		for range hold {
			keepProcessorUntil(timer)
		}
	}(s.hold)
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		close(s.hold)
		s.hold = nil
	}
}

func (s *standby) pulse() {
	if !s.mu.TryLock() { // another pulse will do as well
		return
	}
	defer s.mu.Unlock()
	now := time.Now()
	since := now.Sub(s.pulsed)
	if s.hold == nil || since < pulseGap {
		return
	}
	s.pulsed = now
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pulseWithin))} // setting a timer clears its last expiry
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(s.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0); errno != 0 {
		return
	}
	if onTime := since < pulseWithin; onTime { // after a late one, whatever made it late is probably still running
		select {
		case s.hold <- struct{}{}:
		default:
		}
	}
}

// keepProcessorUntil returns when a timer has expired. A signal ends each sleep, so it does not hold up a collection.
func keepProcessorUntil(timer int) {
	for expiry := (unix.PollFd{Fd: int32(timer), Events: unix.POLLIN}); expiry.Revents == 0; {
		// This also empties the processor's own queue, and has another thread watch the network.
		runtime.Gosched()
		timeout := unix.NsecToTimespec(int64(yieldEvery))
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&expiry)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != 0 && errno != unix.EINTR {
			return
		}
	}
}
