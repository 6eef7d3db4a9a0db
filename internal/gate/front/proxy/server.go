package proxy

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/overload"
)

// acceptsPerTurn is well under the number of strangers' connections that a port keeps. The rest of a burst
// waits in the kernel, where it cannot push out those that are in line to show their keys.
const acceptsPerTurn = 128

// A Server serves a proxy's listener.
type Server struct {
	*Proxy
	port   *Port
	tls    *tls.Config
	lender *lender
	probe  *overload.Probe

	stopping atomic.Bool
	mu       sync.Mutex // guards the rest
	listener net.Listener
	callers  map[*caller]struct{}
}

// NewServer returns a server whose connections port counts. secure may be nil.
func NewServer(p *Proxy, port *Port, secure *tls.Config) *Server {
	return &Server{Proxy: p, port: port, tls: secure, lender: newLender(p.serveStock), callers: map[*caller]struct{}{}}
}

// Serve returns once Shutdown has begun, or if it cannot go on. It closes the listener.
func (s *Server) Serve(l net.Listener) (err error) {
	defer l.Close()
	if s.probe, err = s.backlog.NewProbe(s.port.takeTurn); err != nil {
		return err
	}
	defer s.probe.Close()
	s.mu.Lock()
	s.listener = l
	s.mu.Unlock()
	go s.lender.serve()
	for accepts := 1; !s.stopping.Load(); accepts++ {
		if accepts%acceptsPerTurn == 0 {
			s.port.takeTurn()
		}
		socket, err := l.Accept()
		if err == nil {
			s.start(socket)
		} else if _, ok := errors.AsType[syscall.Errno](err); ok { // out of files or of memory
			time.Sleep(10 * time.Millisecond)
		} else if !s.stopping.Load() {
			return err
		}
	}
	return http.ErrServerClosed
}

func (s *Server) start(socket net.Conn) {
	c := s.newCaller(socket)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.callers[c] = struct{}{}
	go func() {
		defer s.end(c)
		c.serve()
	}()
}

// end must be deferred. As in net/http, a panic ends one connection and not the gate.
func (s *Server) end(c *caller) {
	if cause := recover(); cause != nil {
		s.log.Error("the proxy panicked", "cause", cause, "stack", string(debug.Stack()))
	}
	c.Close()
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.callers, c)
}

// Shutdown stops listening, and answers the calls that have begun, until ctx ends. It does not wait for WebSockets.
func (s *Server) Shutdown(ctx context.Context) {
	s.stopping.Store(true)
	s.mu.Lock()
	if s.listener != nil {
		s.listener.Close()
	}
	s.mu.Unlock()
	s.lender.server.SetKeepAlivesEnabled(false)
	for left := 1; left > 0 && ctx.Err() == nil; {
		time.Sleep(50 * time.Millisecond) // first, so that a connection in use is told to close by an answer
		left = s.hangUp(idle)
	}
	s.lender.shutdown(ctx)
	s.hangUp(idle)
	s.hangUp(busy)
	s.links.close()
	if !s.courier.IsIdle() {
		s.hangUp(lent) // a WebSocket is settled only when it ends
		s.courier.Flush()
	}
}

// hangUp closes the connections that are in a phase, and counts those that are busy.
func (s *Server) hangUp(due phase) (left int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for c := range s.callers {
		if c.phase.CompareAndSwap(due, dismissed) {
			c.socket.Close()
		} else if c.phase.Load() == busy {
			left++
		}
	}
	return left
}
