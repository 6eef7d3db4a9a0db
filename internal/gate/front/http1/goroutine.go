package http1

import (
	"crypto/tls"
	"net"
	"runtime"

	sockets "github.com/tollgate/tollgate/internal/sys/socket"
)

// spawn serves a connection on a goroutine of its own.
func (s *Server) spawn(raw net.Conn) {
	c, peer := &conn{hangUp: func() { raw.Close() }}, sockets.Quiet(raw)
	if s.tls != nil {
		peer = tls.Server(peer, s.tls)
	}
	s.admit(c)
	go func() {
		defer s.forget(c)
		defer raw.Close()
		for fresh, together := make([]byte, turnSize), make([]*Exchange, 1); s.converse(c, fresh, together, peer) == nil; {
		}
	}()
}

// converse is one turn, with the waiting before and after it. It holds a scratch only from its turn
// on, so that thousands of connections share a few, which stay in the processor's cache.
func (s *Server) converse(c *conn, fresh []byte, together []*Exchange, peer net.Conn) (err error) {
	n := 0
	if !c.behind {
		if n, err = peer.Read(fresh); n == 0 {
			return err
		}
	}
	s.probe.Count()
	s.awaitTurn()
	d := s.scratches.Get().(*scratch)
	defer s.scratches.Put(d)
	d.attach(c, copy(d.fresh[:], fresh[:n]))
	s.answer([]*scratch{d}, together)
	<-s.turns
	if d.waits() {
		_ = d.send(peer) // the next one will fail too
		d.await()
	}
	d.detach(c, len(d.Response.out) > 0)
	err = d.send(peer)
	d.setDeadline(c, false)
	if half, ok := peer.(interface{ CloseWrite() error }); ok && c.ended && d.answered {
		_ = half.CloseWrite() // the next read will say
	}
	return err
}

func (d *scratch) await() {
	if d.Later == nil {
		d.Wait()
		return
	}
	done := make(chan struct{})
	d.Later(func() { close(done) })
	<-done
}

func (d *scratch) send(peer net.Conn) (err error) {
	if out := d.Response.out; len(out) > 0 {
		d.Response.out = out[:0]
		_, err = peer.Write(out)
	}
	return err
}

// awaitTurn lets all else that is ready run first, when turns are scarce. Go runs a goroutine that
// a channel has woken ahead of those that the network has.
func (s *Server) awaitTurn() {
	select {
	case s.turns <- struct{}{}:
	default:
		s.turns <- struct{}{}
		runtime.Gosched()
	}
}
