package pace

import (
	"io"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

// Conn returns c with paced reads, if it is TCP. Only one goroutine may read it.
func Conn(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	p := &conn{Conn: socket.Quiet(c), raw: raw, pacer: Pacer{Interval: Interval}, opened: time.Now(), beforeWait: func() {}}
	p.try = p.receive
	return p
}

type conn struct {
	net.Conn
	raw    syscall.RawConn
	pacer  Pacer
	opened time.Time
	timer  atomic.Pointer[Timer] // nil until the first pause, since most connections never have one

	beforeWait func()

	drained bool          // the last read left nothing behind
	read    time.Duration // when the reads since the last pause began
	amount  int           // bytes in those reads
	mark    int           // the socket's low-water mark; zero while that is as usual

	// One read's arguments and results, which a closure would have to allocate.
	try   func(fd uintptr) (done bool)
	buf   []byte
	n     int
	errno syscall.Errno
}

// NetConn returns the socket.
func (c *conn) NetConn() net.Conn { return c.Conn }

// BeforeWait has the reader of a paced connection, or of a wrapper of one, call f whenever a read is about to pause or to wait for
// the peer. A server can then answer many reads with one write. It reports whether c is such a connection.
func BeforeWait(c net.Conn, f func()) bool {
	switch c := c.(type) {
	case *conn:
		c.beforeWait = f
		return true
	case interface{ NetConn() net.Conn }:
		return BeforeWait(c.NetConn(), f)
	}
	return false
}

func (c *conn) Read(b []byte) (int, error) {
	if len(b) == 0 {
		return 0, nil
	}
	if c.drained {
		c.beforeWait()
		if pause := c.pacer.Pause(c.read, time.Since(c.opened), c.amount); pause > 0 {
			c.pause(pause)
		}
		c.drained, c.amount = false, 0
	}
	c.buf = b
	err := c.raw.Read(c.try)
	switch c.buf = nil; {
	case err != nil:
		return 0, err
	case c.errno != 0:
		return 0, os.NewSyscallError("recvfrom", c.errno)
	case c.n == 0:
		return 0, io.EOF
	case c.amount == 0:
		c.read = time.Since(c.opened)
	}
	c.drained, c.amount = c.n < len(b), c.amount+c.n
	return c.n, nil
}

// grace is how long a pause may overrun, for the message that would end it.
const grace = Interval / 4

// pause returns when enough has arrived, or a little after d.
func (c *conn) pause(d time.Duration) {
	if enough := c.pacer.Enough(); enough != c.mark {
		_ = c.raw.Control(func(fd uintptr) { // if it is closed, the read will say
			if c.setMark(fd, enough); c.timer.Load() == nil {
				c.timer.Store(newTimerFor(int(fd)))
			}
		})
	}
	c.timer.Load().sleep(d+grace, procs.Pulse)
}

// Close also closes the timer. If the reader makes one just afterwards, the collector closes that.
func (c *conn) Close() error {
	c.timer.Load().Close()
	return c.Conn.Close()
}

func (c *conn) receive(fd uintptr) (done bool) {
	c.n, c.errno = socket.Transfer(unix.SYS_RECVFROM, fd, c.buf)
	if c.errno == unix.EAGAIN && c.mark != 0 {
		c.setMark(fd, 0)
		return c.receive(fd) // for what came before that took effect
	}
	if c.errno == unix.EAGAIN {
		c.beforeWait()
	}
	return c.errno != unix.EAGAIN
}

// setMark keeps fewer bytes than the mark from waking the process, which would cost what a pause is there to save.
func (c *conn) setMark(fd uintptr, bytes int) {
	c.mark = bytes
	socket.SetLowMark(fd, min(bytes, mostMark))
}

// mostMark bounds the buffer that the kernel sets aside to reach a mark.
const mostMark = 256 << 10
