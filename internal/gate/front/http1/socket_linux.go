package http1

import (
	"bytes"
	"net"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A socket is the part of a conn that only the loops use.
//
// Any loop may be told of it at any time. The first to call tryAcquire holds it, until it yields, and nobody
// else touches its fields or its file. Later attempts are only counted, and send it round again.
type socket struct {
	fd        int
	attempts  atomic.Uint32
	doomed    atomic.Bool
	unsent    []byte // while there is any, nothing is read
	shut      bool   // for writing
	wantsRoom bool   // it is watched for room to write
}

func (s *socket) tryAcquire() (holds bool) { return s.attempts.Add(1) == 1 }

// adopt takes a connection away from the runtime's poller, which would wake for its every request.
func (l *loops) adopt(peer net.Conn) bool {
	file, ok := peer.(syscall.Conn)
	if !ok {
		return false
	}
	c := new(conn)
	raw, err := file.SyscallConn()
	if err != nil || raw.Control(func(fd uintptr) { c.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }) != nil || err != nil {
		return false
	}
	peer.Close()
	c.hangUp = func() {
		if c.doomed.Store(true); c.tryAcquire() {
			l.yield(c, false)
		}
	}
	c.tryAcquire()
	l.admit(c)
	if l.watch(unix.EPOLL_CTL_ADD, c.fd, c.id, readable) != nil {
		c.doomed.Store(true)
	}
	l.yield(c, false)
	return true
}

// yield lets go of a connection, or closes it. It queues for another turn if it has more to do, or
// may have.
func (l *loops) yield(c *conn, more bool) {
	for {
		attempts := c.attempts.Load()
		if c.doomed.Load() {
			l.forget(c)
			unix.Close(c.fd)
			return // and holds it for good
		}
		switch stuck := len(c.unsent) > 0; {
		case more || attempts > 1 || stuck && !c.wantsRoom:
			c.wantsRoom = true
			l.requeue(c.fd, c.id)
		case c.wantsRoom && !stuck:
			c.wantsRoom = false
			_ = l.watch(unix.EPOLL_CTL_MOD, c.fd, c.id, readable) // which queues it if it is readable now
		}
		if c.attempts.CompareAndSwap(attempts, 0) {
			return
		}
	}
}

// shortTurn is what is read in one turn past capacity: about one request. A peer with one to ask
// waits a turn of every other, and behind thousands who pipeline, whole turns add up to seconds.
const (
	shortTurn = 512
	longQueue = 10 * time.Millisecond // from which turns are short
)

// open begins the turn of a connection that it holds, unless its last answers are still stuck. A
// read that does not fill the buffer has left nothing behind, but for the end if the peer has finished.
func (l *loops) open(c *conn, size int, finished bool) *scratch {
	if len(c.unsent) > 0 && !c.flush() {
		l.yield(c, false)
		return nil
	}
	d, n := l.scratches.Get().(*scratch), 0
	if !c.behind {
		n = c.receive(d.fresh[:size])
	}
	d.more = c.behind || n == size || finished
	d.attach(c, n)
	return d
}

// close ends a turn, or leaves it open if a request must wait.
func (l *loops) close(d *scratch) {
	if !d.waits() {
		l.finish(d)
		return
	}
	d.conn.send(d)
	l.running.Add(1)
	done := func() {
		defer l.running.Done()
		l.finish(d)
	}
	if d.Later != nil {
		d.Later(done)
		return
	}
	go func() {
		d.Wait()
		done()
	}()
}

func (l *loops) finish(d *scratch) {
	c := d.conn
	c.send(d)
	stuck := len(c.unsent) > 0 // epoll will say when there is room
	if d.detach(c, stuck); c.ended && !stuck && !c.shut {
		c.shut = true
		_ = unix.Shutdown(c.fd, unix.SHUT_WR) // the next read will say
	}
	l.yield(c, !stuck && (d.more || c.behind))
	l.scratches.Put(d)
}

// send takes a scratch's answers, and writes as much of them as the kernel has room for.
func (s *socket) send(d *scratch) {
	out := d.Response.out
	if d.Response.out = out[:0]; len(s.unsent) > 0 {
		s.unsent = append(s.unsent, out...)
		s.flush()
	} else if s.unsent = out; !s.flush() {
		s.unsent = bytes.Clone(s.unsent)
	}
}

func (s *socket) flush() (all bool) {
	for len(s.unsent) > 0 {
		n, ok := s.transfer(unix.SYS_SENDTO, s.unsent, unix.MSG_NOSIGNAL)
		if !ok {
			return false
		}
		s.unsent = s.unsent[n:]
	}
	s.unsent = nil
	return true
}

func (s *socket) receive(b []byte) int {
	n, _ := s.transfer(unix.SYS_RECVFROM, b, 0)
	return n
}

// transfer cannot block, so the runtime need not be told. It dooms a socket that has ended or failed.
func (s *socket) transfer(call uintptr, b []byte, flags uintptr) (n int, ok bool) {
	moved, _, errno := unix.RawSyscall6(call, uintptr(s.fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	if errno == 0 && moved > 0 {
		return int(moved), true
	}
	if errno != unix.EAGAIN {
		s.doomed.Store(true)
	}
	return 0, false
}
