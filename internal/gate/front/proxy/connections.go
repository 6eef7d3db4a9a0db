package proxy

import (
	"bytes"
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/wire/handshake"
)

const (
	// maxHeaders bounds the lines of a call's head. Parsed, each takes about 100 bytes however short it is.
	maxHeaders = 100

	// net/http reads heads into a buffer of bufferSize. It gets bufferedRead at a time, which bounds the
	// headers that it can parse before they are counted, and the calls that it can answer on one turn.
	bufferSize   = 4 << 10
	bufferedRead = 1 << 10

	// A connection whose head is longer than largeHead is a stranger's until that call has been allowed.
	largeHead = 8 << 10

	// peerTimeout is how long a caller has for a handshake, and to finish a refused call and take the answer.
	peerTimeout = 10 * time.Second
)

// A Port bounds what the callers of a proxy can take of the gate.
//
// A connection is a stranger's until a key is allowed on it, and again once it shows a key that is no good.
// Strangers' connections are in a limiter, and the others count as their tenant's.
type Port struct {
	takeTurn  func()
	reserve   int // a full port keeps this many of strangers' connections, so that a newcomer has the time to show its key
	strangers handshake.Limiter

	mu       sync.Mutex            // guards byTenant, and where each conn is counted
	byTenant map[string]*list.List // of *conn, with the one that was used longest ago first
}

// NewPort returns a port that is to have so many connections at most. takeTurn returns when the gate's other work has had a turn.
func NewPort(maxConnections int, takeTurn func()) *Port {
	return &Port{takeTurn: takeTurn, reserve: maxConnections / 16, byTenant: map[string]*list.List{}}
}

// Serve has s serve the connections of l, which may be TLS.
func (p *Port) Serve(s *http.Server, l net.Listener) error {
	s.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		return context.WithValue(ctx, connKey{}, c.(served).self())
	}
	s.ConnState = func(c net.Conn, state http.ConnState) {
		c.(served).self().expectHead(state == http.StateNew || state == http.StateIdle)
	}
	s.DisableGeneralOptionsHandler = true // net/http would answer OPTIONS * itself, with no turn and no deadline
	return s.Serve(listener{l, p})
}

// MakeRoom closes a connection for a newcomer's sake: a stranger's, or else one of the tenant that has the most.
func (p *Port) MakeRoom() {
	if p.strangers.Shed(p.reserve) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var most *list.List
	for _, conns := range p.byTenant {
		if most == nil || conns.Len() > most.Len() {
			most = conns
		}
	}
	if most != nil {
		loser := most.Front().Value.(*conn)
		loser.forget()
		loser.socket.Close()
	}
}

type listener struct {
	net.Listener
	port *Port
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: accepted, socket: accepted, port: l.port}
	defer c.distrust()
	if t, ok := accepted.(*tls.Conn); ok {
		c.socket = t.NetConn()
		return secureConn{c, t}, nil
	}
	return c, nil
}

// A conn lies over any TLS, since one record can hold hundreds of calls or thousands of headers.
type conn struct {
	net.Conn
	socket net.Conn // can be closed without a wait
	port   *Port

	// net/http may be reading ahead on one goroutine while a handler runs on another.
	inHead               atomic.Bool  // it is reading a call's head
	headLines, headBytes atomic.Int64 // in the reads that it has made for that head

	// port.mu guards these. A conn is in the limiter, in a tenant's list, or closed.
	leaveLimiter func()
	tenant       string
	place        *list.Element
	closed       bool
}

// served is a conn as the server has it.
type served interface{ self() *conn }

func (c *conn) self() *conn { return c }

type connKey struct{}

func connOf(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

func (c *conn) expectHead(expect bool) {
	c.inHead.Store(expect)
	c.headLines.Store(0)
	c.headBytes.Store(0)
}

// Read needs no parser to bound a head. If net/http wants more of one, then all that it has been given was part of it.
func (c *conn) Read(p []byte) (int, error) {
	if c.headLines.Load() > 1+maxHeaders {
		clear(p) // a line with no end, which net/http soon answers with 431
		return len(p), nil
	}
	if c.headBytes.Load() > largeHead {
		c.distrust()
	}
	if len(p) <= bufferSize {
		p = p[:min(len(p), bufferedRead)]
	}
	n, err := c.Conn.Read(p)
	if c.inHead.Load() {
		c.headLines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
		c.headBytes.Add(int64(n))
	}
	if n > 0 && c.Conn != c.socket { // the socket has taken a turn for its own read
		c.port.takeTurn()
	}
	return n, err
}

// trust makes the connection a tenant's.
func (c *conn) trust(name []byte) {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.place != nil && c.tenant == string(name) {
		p.byTenant[c.tenant].MoveToBack(c.place)
		return
	}
	if c.closed {
		return
	}
	c.forget()
	p.strangers.Remember(c.socket)
	tenant := string(name)
	if p.byTenant[tenant] == nil {
		p.byTenant[tenant] = list.New()
	}
	c.tenant, c.place = tenant, p.byTenant[tenant].PushBack(c)
}

// distrust makes the connection a stranger's.
func (c *conn) distrust() {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if c.leaveLimiter == nil && !c.closed {
		c.forget()
		c.leaveLimiter = c.port.strangers.Enter(c.socket)
	}
}

// forget stops counting the connection. port.mu must be held.
func (c *conn) forget() {
	if c.leaveLimiter != nil {
		c.leaveLimiter()
		c.leaveLimiter = nil
	}
	if c.place != nil {
		conns := c.port.byTenant[c.tenant]
		conns.Remove(c.place)
		c.place = nil
		if conns.Len() == 0 {
			delete(c.port.byTenant, c.tenant)
		}
	}
}

func (c *conn) Close() error {
	c.port.mu.Lock()
	c.forget()
	c.closed = true
	c.port.mu.Unlock() // closing TLS writes, and may wait
	return c.Conn.Close()
}

// A secureConn shows net/http the TLS that its conn hides.
type secureConn struct {
	*conn
	tls *tls.Conn
}

// ConnectionState runs the handshake. net/http calls it once, before it reads.
func (c secureConn) ConnectionState() tls.ConnectionState {
	c.SetDeadline(time.Now().Add(peerTimeout))
	defer c.SetDeadline(time.Time{})
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](c.tls.Handshake()); ok && notTLS.Conn != nil { // the first Read returns any other failure
		io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis gate has public_tls: use https.\n")
		c.socket.Close()
	}
	return c.tls.ConnectionState()
}

// CloseWrite lets net/http finish an answer to a call that it has not read to the end.
func (c secureConn) CloseWrite() error { return c.tls.CloseWrite() }
