package load

import (
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A client deals with the kernel directly, and keeps its processor while it sleeps. So it never
// queues in the runtime behind the thousands of goroutines that start sessions or play the network.

var processors sync.Mutex

// reserve adds processors for so many clients to keep, until release.
func reserve(clients int) (release func()) {
	add := func(n int) {
		processors.Lock()
		defer processors.Unlock()
		runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + n)
	}
	add(clients)
	return func() { add(-clients) }
}

// nap sleeps for microseconds, or until a signal. The runtime would round them up to a millisecond,
// which is a fifth of the latency that the lab has to measure.
func nap(d time.Duration) {
	if t := unix.NsecToTimespec(int64(d)); d > 0 {
		unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&t)), 0, 0)
	}
}

// A wire is a socket that never blocks, and that the runtime's poller does not watch.
type wire int

// detach returns a wire that outlives conn.
func detach(conn net.Conn) (w wire, err error) {
	raw, _ := conn.(*net.TCPConn).SyscallConn() // it is open
	closed := raw.Control(func(fd uintptr) {
		var own int
		own, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0)
		w = wire(own)
	})
	return w, errors.Join(err, closed)
}

func (w wire) read(b []byte) (n int, err error) {
	if n, err = w.transfer(unix.SYS_RECVFROM, b); n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (w wire) write(b []byte) (int, error) { return w.transfer(unix.SYS_SENDTO, b) }

func (w wire) transfer(call uintptr, b []byte) (int, error) {
	n, _, errno := unix.RawSyscall6(call, uintptr(w), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func (w wire) close() { unix.Close(int(w)) }
