package procs

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Yielder lets one goroutine's long work give way to the network. runtime.Gosched does not: the scheduler
// looks at the network only when no goroutine can run. So this waits in the poller, for an event that it has just caused.
type Yielder struct {
	event  *os.File // nil if the process has no file descriptor to spare
	raw    syscall.RawConn
	step   func(fd uintptr) (done bool)
	caused bool
}

// NewYielder returns one that must be closed.
func NewYielder() *Yielder {
	y := new(Yielder)
	if fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err == nil {
		y.event, y.step = os.NewFile(uintptr(fd), "yield"), y.cause
		y.raw, _ = y.event.SyscallConn() // it is open
	}
	return y
}

// Yield returns once the goroutines that the network has made ready have had their turn, or another processor has taken them.
func (y *Yielder) Yield() {
	if y.caused = false; y.event != nil {
		_ = y.raw.Read(y.step)
	}
	runtime.Gosched() // the poller may have put this one first
}

// cause is called once before the wait and once after. Every write is an event, so the count never needs to be read.
func (y *Yielder) cause(fd uintptr) (done bool) {
	if y.caused {
		return true
	}
	y.caused = true
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	return errno != 0
}

// Close gives back the file descriptor.
func (y *Yielder) Close() { y.event.Close() }
