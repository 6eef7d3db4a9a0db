package proxy

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// net/http reads heads into a buffer of bufferSize. It gets bufferedRead at a time, which bounds the
// headers that it can parse before they are counted, and the calls that it can answer on one turn.
const (
	bufferSize   = 4 << 10
	bufferedRead = 1 << 10
)

// A lender is the listener from which net/http gets callers' connections.
type lender struct {
	server *http.Server
	loans  chan net.Conn
	open   context.Context
	close  func()
}

func newLender(handler http.HandlerFunc) *lender {
	l := &lender{loans: make(chan net.Conn)}
	l.open, l.close = context.WithCancel(context.Background())
	l.server = &http.Server{
		Handler: handler, ReadHeaderTimeout: peerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHead,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0),
		// net/http would answer OPTIONS * itself, with no turn and no deadline.
		DisableGeneralOptionsHandler: true,
		ConnContext: func(_ context.Context, c net.Conn) context.Context {
			lent := c.(borrowed).self()
			// A call ends with its socket. And unless httputil finds a server here, it ends a broken answer as if it were whole.
			served := context.WithValue(lent.caller.socket.open, http.ServerContextKey, l.server)
			return context.WithValue(served, loanKey{}, lent)
		},
		ConnState: func(c net.Conn, state http.ConnState) {
			c.(borrowed).self().enter(state)
		},
	}
	return l
}

func (l *lender) serve() { _ = l.server.Serve(l) } // it ends only by shutdown

func (l *lender) shutdown(ctx context.Context) {
	_ = l.server.Shutdown(ctx) // what is left is closed next
	l.server.Close()
	l.close()
}

func (l *lender) Accept() (net.Conn, error) {
	select {
	case c := <-l.loans:
		return c, nil
	case <-l.open.Done():
		return nil, net.ErrClosed
	}
}

func (l *lender) Close() error   { l.close(); return nil }
func (l *lender) Addr() net.Addr { return new(net.TCPAddr) }

// lend has net/http serve c's next call, which has so many bytes, and reports whether another may follow.
// If the size is zero, only net/http can tell where the call ends, so it keeps the connection.
func (l *lender) lend(c *caller, size int64) (returned bool) {
	lent := &loan{Conn: c.Conn, caller: c, forOneCall: size > 0, left: size, ended: make(chan bool, 1)}
	var conn net.Conn = lent
	if secure, ok := c.Conn.(*tls.Conn); ok {
		conn = secureLoan{lent, secure}
	}
	select {
	case l.loans <- conn:
		returned = <-lent.ended
		if until := lent.lingerUntil.Load(); until != nil && !returned {
			c.linger(*until)
		}
		return returned
	case <-l.open.Done():
		return false
	}
}

// A loan is a caller's connection as net/http has it. It lies over any TLS, since one record can hold hundreds of
// calls or thousands of headers.
//
// A loan for one call gives net/http no byte of the next. It is returned only if net/http has taken every byte of
// that call, has answered it, and asks for another. In every other case the connection ends.
type loan struct {
	net.Conn
	caller     *caller
	forOneCall bool
	left       int64 // of that call
	ended      chan bool
	end        sync.Once

	// net/http may be reading ahead on one goroutine while a handler runs on another.
	answered, returned   atomic.Bool
	inHead               atomic.Bool  // it is reading a call's head
	headLines, headBytes atomic.Int64 // in the reads that it has made for that head

	lingerUntil atomic.Pointer[time.Time] // set while the body of a call that was turned down may still be coming
}

type borrowed interface{ self() *loan }

func (l *loan) self() *loan { return l }

type loanKey struct{}

func loanOf(r *http.Request) *loan { return r.Context().Value(loanKey{}).(*loan) }

func (l *loan) enter(state http.ConnState) {
	l.expectHead(state == http.StateNew || state == http.StateIdle)
	if state == http.StateIdle {
		l.answered.Store(true)
		l.lingerUntil.Store(nil)
	}
}

func (l *loan) expectHead(expect bool) {
	l.inHead.Store(expect)
	l.headLines.Store(0)
	l.headBytes.Store(0)
}

func (l *loan) Read(p []byte) (int, error) {
	switch {
	case !l.forOneCall:
		return l.read(p)
	case l.answered.Load():
		l.returned.Store(l.left == 0)
		return 0, io.EOF
	case l.left > 0:
		n, err := l.read(p[:min(int64(len(p)), l.left)])
		l.left -= int64(n)
		return n, err
	}
	return 0, l.caller.awaitEnd() // net/http only wants to hear if the caller hangs up
}

// read needs no parser to bound a head. If net/http wants more of one, then all that it has been given was part of it.
func (l *loan) read(p []byte) (n int, err error) {
	c := l.caller
	if l.headLines.Load() > 2+maxHeaders { // with the request line and Host
		clear(p) // a line with no end, which net/http soon answers with 431
		return len(p), nil
	}
	if l.headBytes.Load() > largeHead {
		c.socket.distrust()
	}
	if len(p) <= bufferSize {
		p = p[:min(len(p), bufferedRead)]
	}
	fromSocket := len(c.unread) == 0 && c.server.tls == nil // which takes a turn for its own read
	if len(c.unread) > 0 {
		n = copy(p, c.unread)
		c.unread = c.unread[n:]
	} else {
		n, err = c.Read(p)
	}
	if l.inHead.Load() {
		l.headLines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
		l.headBytes.Add(int64(n))
	}
	if n > 0 && !fromSocket {
		c.socket.takeTurn()
	}
	return n, err
}

func (l *loan) Close() (err error) {
	l.end.Do(func() {
		returned := l.returned.Load()
		if !returned && l.lingerUntil.Load() == nil {
			err = l.Conn.Close()
		}
		l.ended <- returned
	})
	return err
}

// A secureLoan shows net/http the TLS that its loan hides.
type secureLoan struct {
	*loan
	tls *tls.Conn
}

func (l secureLoan) ConnectionState() tls.ConnectionState { return l.tls.ConnectionState() }

// CloseWrite lets net/http finish an answer to a call that it has not read to the end.
func (l secureLoan) CloseWrite() error { return l.tls.CloseWrite() }
