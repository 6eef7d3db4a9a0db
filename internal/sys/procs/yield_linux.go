package procs

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Yielder lets one goroutine give way to calls in the middle of long work. runtime.Gosched will not do: the scheduler
// runs a goroutine that has yielded before it looks at the network. So this one waits for an event in the poller, behind all that are due.
type Yielder struct {
	file *os.File
	raw  syscall.RawConn
	step func(fd uintptr) bool
	rung bool
}

// NewYielder returns nil if the process has no file descriptor to spare. A nil Yielder only calls runtime.Gosched.
func NewYielder() *Yielder {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	y := &Yielder{file: os.NewFile(uintptr(fd), "yield")}
	y.raw, _ = y.file.SyscallConn()
	y.step = y.ring
	return y
}

// Yield lets all goroutines run that are ready, or whose sockets are.
func (y *Yielder) Yield() {
	if y == nil {
		runtime.Gosched()
		return
	}
	y.rung = false
	_ = y.raw.Read(y.step)
	runtime.Gosched()
}

// ring is called once before the wait and once after. Each write is a new event, so the count never needs to be read.
func (y *Yielder) ring(fd uintptr) bool {
	if y.rung {
		return true
	}
	y.rung = true
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), 8)
	return errno != 0
}

// Close gives back the file descriptor.
func (y *Yielder) Close() {
	if y != nil {
		y.file.Close()
	}
}
