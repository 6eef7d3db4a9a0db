package pace

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Timer lets one goroutine sleep for less than a millisecond. Neither of the usual ways will do:
//   - time.Sleep ends in Go's poller, which counts in whole milliseconds, so a pause could last twice its interval.
//   - clock.Nap keeps its thread. That thread has usually just left the poller, and while it napped no other
//     would poll, so the gate's other connections would go unheard for up to 10 ms.
//
// So this is a timer of the kernel's, which the poller watches as it does a socket.
type Timer struct {
	timer *os.File
	fd    uintptr         // the timer's
	queue *os.File        // nil, or an epoll queue of the timer and a socket
	raw   syscall.RawConn // what a sleep waits for: the queue if there is one, or else the timer

	// One sleep's state, which a closure would have to allocate.
	step  func(fd uintptr) (done bool)
	spec  unix.ItimerSpec
	armed bool
	then  func()
}

// NewTimer returns nil if the process has no file descriptor to spare. A nil Timer does not sleep.
func NewTimer() *Timer {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	t := &Timer{timer: os.NewFile(uintptr(fd), "timer"), fd: uintptr(fd)}
	t.raw, _ = t.timer.SyscallConn() // it is open
	t.step = t.arm
	return t
}

// newTimerFor returns a timer whose sleeps also end when a socket becomes readable.
func newTimerFor(socket int) *Timer {
	t := NewTimer()
	if t == nil {
		return nil
	}
	queue, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return t
	}
	for _, fd := range []int{int(t.fd), socket} {
		err = errors.Join(err, unix.EpollCtl(queue, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN}))
	}
	if errors.Join(err, unix.SetNonblock(queue, true)) != nil { // which has the runtime watch it
		unix.Close(queue)
		return t
	}
	t.queue = os.NewFile(uintptr(queue), "epoll")
	t.raw, _ = t.queue.SyscallConn()
	return t
}

// Sleep returns after d, which must be positive, or when the timer is closed.
func (t *Timer) Sleep(d time.Duration) { t.sleep(d, func() {}) }

// sleep calls then once the timer is set. The kernel programs the hardware whenever its earliest timer
// changes, which is dear in a virtual machine, so that is the moment to set a later one.
func (t *Timer) sleep(d time.Duration, then func()) {
	if t != nil {
		t.spec.Value, t.armed, t.then = unix.NsecToTimespec(int64(d)), false, then
		_ = t.raw.Read(t.step)
	}
}

// arm is called once before the wait and once after. Setting a timer clears its last expiry, so it never needs to be read.
func (t *Timer) arm(uintptr) (done bool) {
	if t.armed {
		return true
	}
	t.armed = true
	_, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.fd, 0, uintptr(unsafe.Pointer(&t.spec)), 0, 0, 0)
	t.then()
	return errno != 0
}

// Close gives back the file descriptor.
func (t *Timer) Close() {
	if t != nil {
		t.queue.Close() // first, since that waits for a sleep which is setting the timer; it may be nil
		t.timer.Close()
	}
}
