package handshake

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
)

// maxBytes is several times what an honest peer sends in a handshake. TLS would take 256 KiB of certificates, and parse them all.
const maxBytes = 32 << 10

var errTooLong = errors.New("the TLS handshake is too long")

// Turns bounds how many of one port's handshakes compute at once. It has a value for each that does.
//
// A stranger can replay one hello on a thousand connections for almost nothing, and each costs the server a key exchange
// and a signature. Without turns they would all wait in the scheduler's queue, and every step of a proof would wait behind them.
type Turns chan struct{}

// NewTurns returns turns that leave half of the process's threads for other work.
func NewTurns() Turns { return make(Turns, max(runtime.GOMAXPROCS(0)/2, 1)) }

func (t Turns) take()    { t <- struct{}{} }
func (t Turns) release() { <-t }

// Await returns when the handshakes that are waiting have had a turn. A server calls it before it accepts a connection.
// A flood then waits in the kernel's queue, where it takes no memory and pushes no honest handshake out of the Limiter.
func (t Turns) Await() {
	t.take()
	t.release()
}

// A Conn is one end of a TLS connection. Call Complete before any Read or Write, or its handshake takes no turns.
type Conn struct {
	*tls.Conn
	socket *socket
}

// Server is tls.Server, for a connection whose handshake takes these turns.
func (t Turns) Server(conn net.Conn, config *tls.Config) *Conn {
	s := &socket{Conn: conn, turns: t}
	return &Conn{tls.Server(s, config), s}
}

// Client is the same for tls.Client.
func (t Turns) Client(conn net.Conn, config *tls.Config) *Conn {
	s := &socket{Conn: conn, turns: t}
	return &Conn{tls.Client(s, config), s}
}

// Complete runs the handshake. Call it only once.
func (c *Conn) Complete(ctx context.Context) error {
	c.socket.turns.take()
	defer c.socket.turns.release()
	c.socket.inHandshake.Store(true)
	defer c.socket.inHandshake.Store(false)
	return c.HandshakeContext(ctx)
}

// A socket lies under TLS. During the handshake it gives up its turn for each read and write, so a slow peer holds none.
type socket struct {
	net.Conn
	turns       Turns
	inHandshake atomic.Bool // Complete is running, and has a turn whenever it is outside Read and Write
	bytesRead   int         // during the handshake
}

func (s *socket) Read(p []byte) (int, error) {
	if !s.inHandshake.Load() {
		return s.Conn.Read(p)
	}
	if s.bytesRead == maxBytes {
		return 0, errTooLong
	}
	s.turns.release()
	defer s.turns.take()
	n, err := s.Conn.Read(p[:min(len(p), maxBytes-s.bytesRead)])
	s.bytesRead += n
	return n, err
}

func (s *socket) Write(p []byte) (int, error) {
	if s.inHandshake.Load() {
		s.turns.release()
		defer s.turns.take()
	}
	return s.Conn.Write(p)
}
