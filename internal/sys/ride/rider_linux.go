package ride

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

const (
	// hush is how many unread bytes wake the process all the same.
	hush = 32 << 10
	// mostEmpty is after how many stops with nothing to read a rider gets off. A quiet connection is cheaper to wake for.
	mostEmpty = 25
)

// A Rider belongs to the one goroutine that reads a connection.
type Rider struct {
	waiter
	raw syscall.RawConn

	isHushed bool
	hasMore  bool // the last read filled its buffer

	// One read's argument and results, which a closure would have to allocate.
	try   func(fd uintptr)
	buf   []byte
	n     int
	errno syscall.Errno
}

// NewRider returns nil unless c is TCP. A nil Rider never rides.
func NewRider(c net.Conn) *Rider {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	r := &Rider{waiter: newWaiter(), raw: raw}
	r.try = func(fd uintptr) { r.n, r.errno = socket.Transfer(unix.SYS_RECVFROM, fd, r.buf) }
	return r
}

// Read reads at a stop, if wanted is set. If it returns zero, the caller must read the connection in the usual way, and so learns of its end.
func (r *Rider) Read(b []byte, wanted bool) int {
	if r == nil {
		return 0
	}
	for empty := 0; wanted && empty < mostEmpty && areStopsRegular(); empty++ {
		if r.setHushed(true); !r.hasMore && !r.await() {
			break
		}
		r.buf = b
		err := r.raw.Control(r.try)
		r.buf, r.hasMore = nil, false
		if err == nil && r.errno == 0 && r.n > 0 {
			r.hasMore = r.n == len(b)
			return r.n
		} else if err != nil || r.errno != unix.EAGAIN {
			break
		}
	}
	r.setHushed(false)
	return 0
}

func (r *Rider) setHushed(hushed bool) {
	if r.isHushed == hushed {
		return
	}
	mark := 1
	if r.isHushed = hushed; hushed {
		mark = hush
	}
	_ = r.raw.Control(func(fd uintptr) { socket.SetLowMark(fd, mark) }) // if it is closed, the read will say
}
