package proxy

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

// patience is how long the fast path waits for the rest of a call. Many clients write a head and its body apart.
// But one may also hold its body back until the answer has begun, which only the stock path allows.
const patience = 20 * time.Millisecond

// A phase says what a shutdown is to do with a connection.
type phase = int32

const (
	idle      phase = iota // close it
	busy                   // wait for it
	lent                   // leave it to net/http
	dismissed              // it has been closed
)

// A caller is a connection to the proxy, and has a goroutine.
type caller struct {
	net.Conn // over any TLS
	socket   *conn
	server   *Server
	peer     []byte
	phase    atomic.Int32

	buffer []byte
	unread []byte // the part of buffer that no call has used yet
	strays int    // how many CRs and LFs to pass over. Old clients end a POST with a line break that its length leaves out.
}

func (s *Server) newCaller(accepted net.Conn) *caller {
	peer, _, _ := net.SplitHostPort(accepted.RemoteAddr().String())
	c := &caller{socket: s.port.admit(accepted), server: s, peer: []byte(peer)}
	c.Conn = c.socket
	if s.tls != nil {
		c.Conn = tls.Server(c.socket, s.tls)
	}
	if socket.StageOf(accepted) != socket.Silent {
		c.phase.Store(busy)
	}
	return c
}

func (c *caller) serve() {
	if secure, ok := c.Conn.(*tls.Conn); ok && !c.shakeHands(secure) {
		return
	}
	c.buffer = make([]byte, bufferSize)
	for timeout := peerTimeout; c.awaitCall(timeout) && c.serveCall(); timeout = idleTimeout {
		c.phase.Store(idle)
	}
}

func (c *caller) shakeHands(secure *tls.Conn) bool {
	c.SetDeadline(time.Now().Add(peerTimeout))
	defer c.SetDeadline(time.Time{})
	err := secure.Handshake()
	if notTLS, ok := errors.AsType[tls.RecordHeaderError](err); ok && notTLS.Conn != nil {
		io.WriteString(c.socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis gate has public_tls: use https.\n")
	}
	return err == nil
}

// awaitCall reports whether a call has begun in time.
func (c *caller) awaitCall(timeout time.Duration) bool {
	c.SetReadDeadline(time.Now().Add(timeout))
	for ; c.awaitMore() == nil; c.strays-- {
		if lineBreak := c.unread[0] == '\r' || c.unread[0] == '\n'; c.strays == 0 || !lineBreak {
			return c.phase.Swap(busy) != dismissed
		}
		c.unread = c.unread[1:]
	}
	return false
}

// awaitMore returns once something is unread.
func (c *caller) awaitMore() error {
	if len(c.unread) > 0 {
		return nil
	}
	return c.fill()
}

// awaitEnd reads ahead until the connection fails or its deadline passes. It gives up, with no error, once the buffer is full.
func (c *caller) awaitEnd() (err error) {
	for err == nil && len(c.unread) < len(c.buffer) {
		err = c.fill()
	}
	return err
}

// fill reads once, and ends every view of the buffer. The parser's limits bound how far the buffer grows.
func (c *caller) fill() error {
	if len(c.unread) == len(c.buffer) {
		c.buffer = make([]byte, 2*len(c.buffer))
	}
	held := copy(c.buffer, c.unread)
	n, err := c.Read(c.buffer[held:])
	if c.unread = c.buffer[:held+n]; n > 0 {
		return nil // the next read will fail too
	}
	return err
}

// send empties a message.
func (c *caller) send(m *message) error {
	text := *m
	if *m = text[:0]; len(text) > 0 {
		if _, err := c.Write(text); err != nil {
			return errCallerLeft
		}
	}
	return nil
}

// serveCall serves the call that has begun, and reports whether another may follow.
func (c *caller) serveCall() (more bool) {
	c.server.probe.Count()
	x := exchanges.Get().(*exchange)
	size, whole, err := c.frame(x)
	if err != nil {
		return false
	}
	r := &x.parsed
	if c.strays = 0; string(r.Method) == http.MethodPost {
		c.strays = 4 // as in net/http
	}
	// net/http is to refuse a call with too many headers, and what follows an upgrade may be no call.
	if len(r.Headers) > maxHeaders || r.Value("upgrade") != nil {
		size, whole = 0, false
	}
	if !whole || !isPlain(r) {
		exchanges.Put(x)
		c.phase.Store(lent)
		return c.server.lender.lend(c, size) && !c.server.stopping.Load()
	}
	defer exchanges.Put(x)
	defer c.socket.endCall()
	c.unread = c.unread[size:]
	x.call = c.callOf(r)
	relay := relay{caller: c, exchange: x, read: time.Now(), headOnly: string(r.Method) == http.MethodHead, last: r.Last()}
	if c.server.admit(c.socket, x) {
		err = relay.pass()
	} else {
		err = relay.refuse()
	}
	return err == nil && !relay.last
}

func (c *caller) callOf(r *http1.Request) call {
	return call{
		method: r.Method, host: r.Value("host"), target: r.Target, headers: r.Headers, body: r.Body,
		peer: c.peer, secure: c.server.tls != nil, bare: len(r.Body) == 0 && !r.Chunked(),
		weight: fastWeight + bufferCopies*len(c.buffer),
	}
}

// frame reads the call for as long as the fast path might take it.
func (c *caller) frame(x *exchange) (size int64, whole bool, err error) {
	for first := true; ; first = false {
		size, whole, short := x.parsed.Frame(c.unread)
		longHead := x.parsed.HeadSize() == 0 && len(c.unread) >= largeHead
		if !short || longHead || len(x.parsed.Headers) > maxHeaders {
			return size, whole, nil
		}
		if first {
			c.SetReadDeadline(time.Now().Add(patience))
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return size, false, nil
		} else if err != nil {
			return 0, false, err
		}
		err = c.fill()
	}
}

// refuse answers a call that was not allowed. Its caller has only so long to take the answer.
func (r *relay) refuse() error {
	r.caller.SetWriteDeadline(time.Now().Add(peerTimeout))
	defer r.caller.SetWriteDeadline(time.Time{})
	r.writer.ForPages = r.caller.server.trust.Preflights
	r.out.status(r.public.Reason.Status())
	r.tell()
	return r.conclude(reply.ProblemType, r.writer.Problem(&r.public, r.answer.Detail()))
}
