// Package http1 serves HTTP/1.1 for requests that are small, many, and nearly always answered at
// once. It has no streaming and no upgrades, and refuses whatever is ambiguous (request.go).
//
// Connections are served in turns: one read, the answers to it, one write (conn.go). On Linux a
// few event loops give the turns (loops_linux.go). With TLS, or where they cannot, each connection
// has a goroutine that queues for them (goroutine.go). Either way no more turns run at once than
// there are cores, so no flood keeps the rest of the process waiting, and the queue's length in
// time is known (package backlog).
package http1

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/backlog"
	"github.com/tollgate/tollgate/internal/gate/front/overload"
	"github.com/tollgate/tollgate/internal/sys/procs"
)

// A Server serves one listener.
type Server struct {
	handle Handler
	most   int
	tls    *tls.Config

	began    time.Time
	seconds  atomic.Int64           // since it began
	date     atomic.Pointer[string] // the whole header
	stopping atomic.Bool
	stop     chan context.Context
	stopped  chan struct{}

	scratches sync.Pool
	turns     chan struct{} // for goroutines
	backlog   *backlog.Backlog
	probe     *overload.Probe // for goroutines

	mu     sync.RWMutex
	conns  map[int32]*conn
	lastID int32
}

// New prepares a server for so many connections. secure may be nil.
func New(handle Handler, connections int, secure *tls.Config) *Server {
	s := &Server{
		handle: handle, most: connections, tls: secure, began: time.Now(), conns: map[int32]*conn{},
		backlog: backlog.New(1),
		stop:    make(chan context.Context), stopped: make(chan struct{}), turns: make(chan struct{}, procs.Most()),
	}
	s.scratches.New = s.newScratch
	s.tick()
	return s
}

// Serve returns once Shutdown is done, or if it cannot go on. It closes the listener.
func (s *Server) Serve(l net.Listener) error {
	defer close(s.stopped)
	defer l.Close()
	loops, err := startLoops(s)
	if err != nil {
		return err
	}
	defer loops.stop()
	if s.probe, err = s.backlog.NewProbe(func() { s.awaitTurn(); <-s.turns }); err != nil {
		return err
	}
	defer s.probe.Close()
	defer s.hangUp(func(*conn) bool { return true })
	failed := make(chan error, 1)
	go func() { failed <- s.accept(l, loops) }()
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
			now := s.tick()
			s.hangUp(func(c *conn) bool { return c.deadline.Load() < now })
		case err := <-failed:
			return err
		case ctx := <-s.stop:
			l.Close()
			<-failed
			s.drain(ctx)
			return http.ErrServerClosed
		}
	}
}

// Shutdown has Serve stop listening and answer the requests that have begun, until ctx ends.
func (s *Server) Shutdown(ctx context.Context) {
	s.stopping.Store(true)
	select {
	case s.stop <- ctx:
		<-s.stopped
	case <-s.stopped:
	case <-ctx.Done():
	}
}

// drain waits a moment first, so that a connection in use is told to close by an answer.
func (s *Server) drain(ctx context.Context) {
	for left := 1; left > 0 && ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond)
		left = s.hangUp(func(c *conn) bool { return !c.busy.Load() })
	}
}

func (s *Server) tick() (seconds int64) {
	s.date.Store(new("Date: " + time.Now().UTC().Format(http.TimeFormat) + "\r\n"))
	s.seconds.Store(int64(s.now() / time.Second))
	return s.seconds.Load()
}

func (s *Server) now() time.Duration { return time.Since(s.began) }

func (s *Server) accept(l net.Listener, loops *loops) error {
	for {
		peer, err := l.Accept()
		if errno := syscall.Errno(0); errors.As(err, &errno) { // out of files or of memory
			s.makeRoom(1)
			time.Sleep(time.Millisecond)
			continue
		} else if err != nil {
			return err
		}
		s.makeRoom(s.most)
		if s.tls != nil || !loops.adopt(peer) {
			s.spawn(peer)
		}
	}
}

// makeRoom closes a connection if there are so many. To turn the newcomer away would let silent
// connections lock everyone out. Of a random few it takes one that has yet to make a request, or
// else the nearest to its deadline.
func (s *Server) makeRoom(most int) {
	var victim *conn
	s.mu.RLock()
	if sample := 16; len(s.conns) >= most {
		for _, c := range s.conns {
			if victim == nil || c.sooner(victim) {
				victim = c
			}
			if sample--; sample == 0 {
				break
			}
		}
	}
	s.mu.RUnlock()
	if victim != nil {
		s.forget(victim)
		victim.hangUp()
	}
}

func (c *conn) sooner(other *conn) bool {
	if heard := c.heard.Load(); heard != other.heard.Load() {
		return !heard
	}
	mine, theirs := c.deadline.Load(), other.deadline.Load()
	return mine < theirs || mine == theirs && c.id < other.id
}

func (s *Server) admit(c *conn) {
	c.deadline.Store(s.seconds.Load() + peerTimeout)
	s.mu.Lock()
	defer s.mu.Unlock()
	for c.id == 0 || s.conns[c.id] != nil {
		s.lastID = s.lastID%math.MaxInt32 + 1
		c.id = s.lastID
	}
	s.conns[c.id] = c
}

func (s *Server) forget(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.conns, c.id)
}

// hangUp closes the connections that meet a condition, and counts the others.
func (s *Server) hangUp(due func(*conn) bool) (left int) {
	var over []*conn
	s.mu.RLock()
	for _, c := range s.conns {
		if due(c) {
			over = append(over, c)
		}
	}
	left = len(s.conns) - len(over)
	s.mu.RUnlock()
	for _, c := range over {
		c.hangUp()
	}
	return left
}
