package load

import (
	"context"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/lab/record"
)

// A Pause is a time in which the machine did not run a thread that was due.
type Pause struct {
	Ended  int64 // in Unix nanoseconds
	Length time.Duration
}

// leastPause is the least oversleeping that counts as a pause.
const leastPause = 2 * time.Millisecond

// Witness records the machine's pauses from one time to another, in Unix nanoseconds.
//
// It is one thread that sleeps for a millisecond at a time and notes when it oversleeps. It asks for
// real-time priority, and reports whether it got it. With that it never queues behind the cluster or the
// generator, so a pause is the doing of the host or the kernel. Without, it also sees waits for a core.
// It sees only the core that it is on: a host that takes away another one goes unnoticed.
func Witness(ctx context.Context, from, to int64) (pauses []Pause, realTime bool) {
	defer reserve(1)()
	SleepUntil(ctx, from)
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread() // and never unlocked, so that the thread ends with its priority
		realTime = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1, Flags: unix.SCHED_FLAG_RESET_ON_FORK}, 0) == nil
		var preemption unix.Sigset_t
		preemption.Val[0] = 1 << (unix.SIGURG - 1)
		unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil)
		for ctx.Err() == nil && record.Now() < to {
			if late := oversleep(time.Millisecond); late >= leastPause {
				pauses = append(pauses, Pause{record.Now(), late})
			}
		}
	}()
	<-done
	return pauses, realTime
}

// oversleep sleeps, and returns how much longer than d that took. Between its two readings of the clock
// it calls nothing at which the Go runtime can preempt it, so the runtime's own delays are not counted.
func oversleep(d time.Duration) time.Duration {
	var before, after unix.Timespec
	length := unix.NsecToTimespec(int64(d))
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&before)), 0)
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
	unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&after)), 0)
	return time.Duration(after.Nano()-before.Nano()) - d
}
