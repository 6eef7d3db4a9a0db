package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Quiet returns c, with its own Read and Write if it is TCP. Deadlines and Close work as before.
func Quiet(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	q := &conn{Conn: c}
	q.in.init(unix.SYS_RECVFROM, raw.Read)
	q.out.init(unix.SYS_SENDTO, raw.Write)
	return q
}

type conn struct {
	net.Conn
	in, out direction
}

// NetConn returns the socket.
func (c *conn) NetConn() net.Conn { return c.Conn }

// CloseWrite is the socket's.
func (c *conn) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

// Waited tells the reader of a Quiet connection, or of a wrapper of one, whether its latest read had to wait for the peer.
func Waited(c net.Conn) bool {
	switch c := c.(type) {
	case *conn:
		return c.in.tries > 1
	case interface{ NetConn() net.Conn }:
		return Waited(c.NetConn())
	}
	return false
}

// most bounds a call, during which the runtime cannot stop the world.
const most = 256 << 10

func (c *conn) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	c.in.Lock()
	defer c.in.Unlock()
	if n, err = c.in.move(b); n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (c *conn) Write(b []byte) (n int, err error) {
	c.out.Lock()
	defer c.out.Unlock()
	for moved := 0; n < len(b) && err == nil; n += moved {
		moved, err = c.out.move(b[n:])
	}
	return n, err
}

// WriteNow writes as much as a Quiet connection takes without waiting. It writes nothing to any other, and leaves errors for Write to report.
func WriteNow(c net.Conn, b []byte) (n int) {
	q, ok := c.(*conn)
	if !ok || len(b) == 0 {
		return 0
	}
	q.out.Lock()
	defer q.out.Unlock()
	q.out.once = true
	n, _ = q.out.move(b)
	q.out.once = false
	return n
}

// A direction holds what a closure would, so that a call allocates nothing.
type direction struct {
	sync.Mutex
	await func(try func(fd uintptr) (done bool)) error
	try   func(fd uintptr) (done bool)

	buf   []byte
	moved int
	errno syscall.Errno
	tries int
	once  bool // it is not to wait and try again
}

func (d *direction) init(call uintptr, await func(func(uintptr) bool) error) {
	d.await, d.try = await, func(fd uintptr) bool {
		d.tries++
		d.moved, d.errno = Transfer(call, fd, d.buf)
		return d.errno != unix.EAGAIN || d.once
	}
}

func (d *direction) move(b []byte) (int, error) {
	d.buf, d.tries = b[:min(len(b), most)], 0
	err := d.await(d.try)
	d.buf = nil
	if err != nil {
		return 0, err
	} else if d.errno != 0 {
		return 0, os.NewSyscallError("socket", d.errno)
	}
	return d.moved, nil
}

// Transfer calls recvfrom or sendto on a socket that never blocks, without telling the runtime.
func Transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), unix.MSG_NOSIGNAL, 0, 0)
	return int(n), errno
}

// Reserve grows the process's table of files to hold so many, or as many as it may.
// Each time that the kernel doubles it, every accept and dial waits for tens of milliseconds.
func Reserve(files int) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(uint64(files), limit.Cur-1))); err == nil {
		unix.Close(fd)
	}
}
