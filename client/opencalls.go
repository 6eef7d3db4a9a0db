package client

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/felixge/httpsnoop"

	"github.com/tollgate/tollgate/api/batch"
)

const (
	verifyEvery = 500 * time.Millisecond
	// To verify spends nothing, so a silent gate need not be given up before the next is asked.
	askNextAfter = 100 * time.Millisecond
	// longestDoubt is how long a call's bytes are held back while no gate vouches for it, so that a gate's restart ends no stream.
	longestDoubt = 5 * time.Second
	// pieceBytes is how much of a write may still go out after a cut, where no deadline ends it at once.
	pieceBytes = 32 << 10
	// pieceWithin is how long the caller has to take that piece. One that does gets a reset, and any other a plain close.
	pieceWithin = 5 * time.Second
)

var errWithdrawn = errors.New("tollgate: the call's key or session no longer works, or no gate can say that it does")

// A standing is what gates say of an open call's credential.
type standing int

const (
	good standing = iota
	doubted
	expired
	withdrawn
)

// An answerState is how far a handler has got with its answer.
type answerState int32

const (
	// awaited and begun answers are never cut. The handler may itself have revoked the key, and its caller must hear how that went.
	awaited answerState = iota
	begun
	lasting // it had begun by the last verification
	cutOff
	whole
)

// An openCall ends an allowed call once its credential stops working.
type openCall struct {
	client       *Client
	key, session string
	lapsed       bool      // its session has expired, and is no longer presented
	version      uint64    // that allowed the call
	vouched      time.Time // when a gate last said that the credential works
	answer       atomic.Int32
	isHTTP10     bool
	hasLength    bool         // set before the answer is begun
	body         *watchedBody // nil if there is none
	bodyIsCut    atomic.Bool
	doubt        hold

	mu       sync.Mutex // guards the rest
	timer    *time.Timer
	writer   http.ResponseWriter // nil once the handler has returned
	cancel   context.CancelCauseFunc
	hijacked *watchedConn // which may outlast the handler
}

// serveWatched serves a call that was allowed at a version.
func (c *Client) serveWatched(next http.Handler, w http.ResponseWriter, r *http.Request, call *Call, version uint64) {
	o := &openCall{client: c, key: call.Key, session: call.Session, version: version, vouched: time.Now(), isHTTP10: !r.ProtoAtLeast(1, 1)}
	defer func() { // also if the handler aborts
		if answerState(o.answer.Load()) == cutOff && o.endsWithConn() {
			reset(w)
		}
	}()
	watched := o.wrap(w, r)
	defer o.release()
	next.ServeHTTP(watched, r)
	if o.finish() == cutOff {
		panic(http.ErrAbortHandler) // so that it does not look whole
	}
}

// finish returns the last state of the answer.
func (o *openCall) finish() answerState {
	o.mu.Lock()
	defer o.mu.Unlock()
	if answerState(o.answer.Load()) != cutOff {
		o.answer.Store(int32(whole))
	}
	return answerState(o.answer.Load())
}

// endsWithConn reports whether the answer, which has begun, would look whole after a plain close.
func (o *openCall) endsWithConn() bool { return o.isHTTP10 && !o.hasLength }

// wrap changes r in place, and returns the writer to give the handler, which has no method that w lacks.
func (o *openCall) wrap(w http.ResponseWriter, r *http.Request) http.ResponseWriter {
	ctx, cancel := context.WithCancelCause(r.Context())
	if *r = *r.WithContext(ctx); r.Body != nil && r.Body != http.NoBody {
		o.body = watchBody(r, o)
		r.Body = o.body
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.writer, o.cancel, o.timer = w, cancel, time.AfterFunc(verifyEvery, o.verify)
	return httpsnoop.Wrap(o.underlay(w), httpsnoop.Hooks{
		Write: func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(b []byte) (int, error) {
				if !o.mayWrite(w) {
					return 0, errWithdrawn
				}
				if o.endsWithConn() && len(b) > pieceBytes {
					return o.writeInPieces(next, b)
				}
				return next(b)
			}
		},
		ReadFrom: func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
			return func(src io.Reader) (int64, error) {
				if !o.mayWrite(w) {
					return 0, errWithdrawn
				}
				return next(watchedSource{src, o})
			}
		},
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() {
				if o.mayWrite(w) {
					next()
				}
			}
		},
		Hijack: func(next httpsnoop.HijackFunc) httpsnoop.HijackFunc {
			return func() (net.Conn, *bufio.ReadWriter, error) { return o.hijack(next) }
		},
	})
}

func (o *openCall) hijack(next httpsnoop.HijackFunc) (net.Conn, *bufio.ReadWriter, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	conn, buffer, err := next()
	if err != nil {
		return nil, nil, err
	}
	o.hijacked = &watchedConn{Conn: conn, call: o}
	return o.hijacked, o.hijacked.rebuffer(buffer), nil
}

func (o *openCall) mayWrite(w http.ResponseWriter) bool {
	state := answerState(o.answer.Load())
	if state == awaited {
		o.hasLength = w.Header().Get("Content-Length") != ""
		o.answer.Store(int32(begun))
	} else if state == lasting {
		o.doubt.await()
	}
	return answerState(o.answer.Load()) != cutOff
}

func (o *openCall) writeInPieces(write httpsnoop.WriteFunc, b []byte) (written int, _ error) {
	for piece := range slices.Chunk(b, pieceBytes) {
		if !o.mayWrite(nil) { // the answer has begun, so its writer is not needed
			return written, errWithdrawn
		}
		n, err := write(piece)
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

func (o *openCall) release() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writer = nil; o.hijacked == nil {
		o.timer.Stop()
	}
	o.cancel(nil)
}

// isServing reports whether the handler may yet read the request's body.
func (o *openCall) isServing() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.writer != nil && o.hijacked == nil
}

func (o *openCall) verify() {
	if o.isServing() {
		o.body.readAhead()
	}
	said := make(chan standing, 1)
	go func() { said <- o.ask() }()
	var s standing
	select {
	case s = <-said:
	case <-time.After(verifyEvery):
		o.doubt.begin()
		s = <-said
	}
	if s == expired && o.session != "" { // gates will soon forget it, and could then not tell it from one that was ended
		o.session, o.lapsed = "", true
	} else if s == good && o.lapsed {
		s = expired
	}
	if s != doubted {
		o.vouched = time.Now()
	} else if time.Since(o.vouched) > longestDoubt {
		s = withdrawn
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if s == withdrawn || s == expired {
		o.cut(s)
	}
	o.answer.CompareAndSwap(int32(begun), int32(lasting))
	goesOn := o.writer != nil || o.hijacked != nil && !o.hijacked.closed.Load()
	if goesOn {
		o.timer.Reset(verifyEvery)
	}
	if goesOn && s == doubted {
		o.doubt.begin()
	} else {
		o.doubt.end()
	}
}

// A hold keeps back all that a revocation would cut, while no gate vouches for the call.
type hold struct{ over atomic.Pointer[chan struct{}] }

func (h *hold) begin() { h.over.CompareAndSwap(nil, new(make(chan struct{}))) }

func (h *hold) end() {
	if over := h.over.Swap(nil); over != nil {
		close(*over)
	}
}

func (h *hold) await() {
	if over := h.over.Load(); over != nil {
		<-*over
	}
}

func (o *openCall) cut(s standing) {
	o.bodyIsCut.Store(true)
	switch {
	case o.hijacked != nil:
		o.hijacked.Close()
		o.cancel(errWithdrawn)
	case o.writer == nil || answerState(o.answer.Load()) != lasting:
	case s == expired && o.hasLength: // or a download that takes longer than a JWT lives could never end
	default:
		o.answer.Store(int32(cutOff))
		deadline := time.Now().Add(-time.Second)
		if o.endsWithConn() { // net/http answers a failed write with a plain close
			deadline = time.Now().Add(pieceWithin)
		}
		http.NewResponseController(o.writer).SetWriteDeadline(deadline) // if it can, that ends a write in progress
		o.cancel(errWithdrawn)
	}
}

// ask returns the first word of any gate.
func (o *openCall) ask() standing {
	said, waiting := make(chan standing, len(o.client.gates)+len(o.client.backups)), 0
	await := func(patience <-chan time.Time) standing {
		for ; waiting > 0; waiting-- {
			select {
			case s := <-said:
				if s != doubted {
					return s
				}
			case <-patience:
				return doubted
			}
		}
		return doubted
	}
	for g := range o.client.inOrder(o.key) {
		waiting++
		go func() { said <- o.askOne(g) }()
		if s := await(time.After(askNextAfter)); s != doubted {
			return s
		}
	}
	return await(nil)
}

func (o *openCall) askOne(g *gate) standing {
	call := &batch.Call{Action: batch.Verify, Key: []byte(o.key), Session: []byte(o.session), MaxWait: -1}
	switch a, err := g.check(context.Background(), call, 0, o.version); {
	case err != nil || a.Reason.Decision() == "retry":
		return doubted
	case a.Allowed(), a.Reason == batch.BadRequest: // that is from a gate of 0.2.0, which cannot say
		return good
	case a.Reason == batch.KeyExpired:
		return expired
	default:
		return withdrawn
	}
}

// read gives nothing that comes after the call was cut.
func (o *openCall) read(from io.Reader, p []byte) (int, error) {
	n, err := from.Read(p)
	if o.doubt.await(); o.bodyIsCut.Load() {
		return 0, errWithdrawn
	}
	return n, err
}

// A watchedSource is what a handler copies to its answer in one step.
type watchedSource struct {
	io.Reader
	call *openCall
}

func (s watchedSource) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	if !s.call.mayWrite(nil) { // the answer has begun, so its writer is not needed
		return 0, errWithdrawn
	}
	return n, err
}

// A watchedConn carries nothing during a hold, and tells when there is no more need to verify its call.
type watchedConn struct {
	net.Conn
	call   *openCall
	closed atomic.Bool
}

// rebuffer returns buffers that go through c, and hold what the old ones did.
func (c *watchedConn) rebuffer(old *bufio.ReadWriter) *bufio.ReadWriter {
	held := old.Reader.Buffered()
	in := bufio.NewReaderSize(io.MultiReader(io.LimitReader(old, int64(held)), c), old.Reader.Size())
	_, _ = in.Peek(held) // they are there
	_ = old.Flush()      // if that fails, so will the next write
	return bufio.NewReadWriter(in, bufio.NewWriter(c))
}

func (c *watchedConn) Read(p []byte) (int, error) { return c.call.read(c.Conn, p) }

func (c *watchedConn) Write(p []byte) (int, error) {
	c.call.doubt.await()
	return c.Conn.Write(p)
}

func (c *watchedConn) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

// NetConn returns the server's own connection, as tls.Conn's does. It is for options: its bytes are not held back, and its Close goes unnoticed.
func (c *watchedConn) NetConn() net.Conn { return c.Conn }

// CloseWrite is how a reverse proxy passes on that one side has finished.
func (c *watchedConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
