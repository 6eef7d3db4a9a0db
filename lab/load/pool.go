package load

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tollgate/tollgate/lab/record"
)

// A pool is a line of many connections, each with one request at a time, as a proxy's are.
//
// The client's goroutine writes, which on an idle connection never blocks, and at each tick reads
// what has come. So an answer is stamped up to a tick late. A goroutine for each connection stamped
// it on time, but waking those was a third of the generator's cost.
type pool struct {
	*client
	address string
	spare   int
	write   func([]byte, *pending) []byte
	read    func(*bufio.Reader, *answer) (closing bool, err error)
	failed  atomic.Bool

	epoll    int
	conns    map[int32]*poolConn
	idle     []*poolConn
	dialling int
	pruned   int64
	lost     []answer // for the next poll, since a send may be under way

	events [maxConns]unix.EpollEvent
	buf    []byte
	source bytes.Reader
	reader *bufio.Reader
	answer answer

	mu      sync.Mutex
	dialled []int // sockets that are yet to be adopted
	closed  bool
}

type poolConn struct {
	fd   int
	call uint64 // the id of the one in flight, or zero
	sent int64
	got  []byte // of its answer, so far
}

const (
	spareConns = 64 // it dials ahead of need, to have this many idle
	maxConns   = 512
	maxAnswer  = 8192
)

func newPool(c *client, address string, spare int, write func([]byte, *pending) []byte, read func(*bufio.Reader, *answer) (bool, error)) *pool {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	h := &pool{
		client: c, address: address, spare: spare, write: write, read: read,
		epoll: epoll, conns: map[int32]*poolConn{}, buf: make([]byte, maxAnswer), reader: bufio.NewReader(nil),
	}
	h.failed.Store(err != nil)
	h.flush()
	return h
}

func (h *pool) broken() bool { return h.failed.Load() }

func (h *pool) close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closed = true
	for _, conn := range h.conns {
		unix.Close(conn.fd)
	}
	for _, fd := range append(h.dialled, h.epoll) {
		unix.Close(fd)
	}
}

func (h *pool) send(p *pending) bool {
	n := len(h.idle) - 1
	if n < 0 {
		return false
	}
	conn, request := h.idle[n], h.write(h.buf[:0], p)
	h.idle, p.Sent = h.idle[:n], record.Now()
	conn.call, conn.sent = p.id, p.Sent
	if n, _ := wire(conn.fd).write(request); n < len(request) {
		h.lose(conn)
	}
	return true
}

// flush grows the pool if it runs short.
func (h *pool) flush() {
	for ; len(h.idle)+h.dialling < h.spare && len(h.conns)+h.dialling < maxConns; h.dialling++ {
		go h.dial()
	}
}

// poll takes in new connections and answers, and closes connections whose call has been given up.
func (h *pool) poll() {
	h.adopt()
	for i := range h.lost {
		h.answered(&h.lost[i])
	}
	h.lost = h.lost[:0]
	n, _ := unix.EpollWait(h.epoll, h.events[:], 0) // at worst interrupted
	for _, e := range h.events[:max(n, 0)] {
		if conn := h.conns[e.Fd]; conn != nil && !h.receive(conn) {
			h.lose(conn)
		}
	}
	if now := record.Now(); now-h.pruned > silence {
		h.pruned = now
		for _, conn := range h.conns {
			if conn.call != 0 && now-conn.sent > int64(h.Scenario.Clients.Timeout) {
				h.lose(conn)
			}
		}
	}
}

// receive reports whether the connection is still of use.
func (h *pool) receive(conn *poolConn) bool {
	n, err := wire(conn.fd).read(h.buf)
	if n <= 0 || conn.call == 0 {
		return errors.Is(err, unix.EAGAIN)
	}
	conn.got, h.answer = append(conn.got, h.buf[:n]...), answer{id: conn.call, at: record.Now()}
	h.source.Reset(conn.got)
	h.reader.Reset(&h.source)
	closing, err := h.read(h.reader, &h.answer)
	if err != nil {
		return errors.Is(err, io.EOF) && len(conn.got) < maxAnswer // the rest is to come
	}
	h.answered(&h.answer)
	conn.call, conn.got, h.idle = 0, conn.got[:0], append(h.idle, conn)
	return !closing
}

func (h *pool) lose(conn *poolConn) {
	unix.EpollCtl(h.epoll, unix.EPOLL_CTL_DEL, conn.fd, nil) // a child being forked may keep the socket open
	unix.Close(conn.fd)
	delete(h.conns, int32(conn.fd))
	h.idle = slices.DeleteFunc(h.idle, func(c *poolConn) bool { return c == conn })
	if conn.call != 0 {
		h.lost = append(h.lost, answer{id: conn.call, at: record.Now()})
	}
}

// dial makes a socket that the runtime's poller does not watch.
func (h *pool) dial() {
	network := "tcp"
	if strings.HasPrefix(h.address, "@") {
		network = "unix"
	}
	conn, err := net.DialTimeout(network, h.address, 2*time.Second)
	if err != nil {
		h.failed.Store(true)
		return
	}
	defer conn.Close()
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.closed {
		return
	} else if w, err := detach(conn); err == nil {
		h.dialled = append(h.dialled, int(w))
	} else {
		h.failed.Store(true)
	}
}

func (h *pool) adopt() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, fd := range h.dialled {
		conn := &poolConn{fd: fd}
		h.conns[int32(fd)], h.idle = conn, append(h.idle, conn)
		if h.dialling--; unix.EpollCtl(h.epoll, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}) != nil {
			h.failed.Store(true)
		}
	}
	h.dialled = h.dialled[:0]
}
