package admin

import (
	"net/http"
	"sync"

	"github.com/tollgate/tollgate/internal/wire/handshake"
)

// unsentAnswers bounds the answers that each caller has not taken. All strangers count as one caller.
//
// An HTTP/2 client can refuse to take any, and every answer then keeps a goroutine and its buffers for
// as long as the connection lasts: 4 MiB for each connection, even if all that it gets are refusals.
// So each caller's unsent answers are bounded as handshakes are: when there are too many, the oldest loses its connection.
type unsentAnswers struct {
	mu       sync.Mutex                // guards byCaller
	byCaller map[string]*callerAnswers // only those that have any
}

type callerAnswers struct {
	handshake.Limiter
	count int // guarded by unsentAnswers.mu
}

// enter counts an answer on a connection until leave is called. An admin's are not counted.
func (u *unsentAnswers) enter(c *connection) (leave func()) {
	caller := c.caller.Load()
	if caller == nil {
		return func() {}
	}
	leaveLimiter := u.count(*caller, 1).Enter(c.socket)
	return func() {
		leaveLimiter()
		u.count(*caller, -1)
	}
}

// count adds to a caller's count, and forgets the caller when that comes to zero.
func (u *unsentAnswers) count(caller string, more int) *callerAnswers {
	u.mu.Lock()
	defer u.mu.Unlock()
	answers := u.byCaller[caller]
	if answers == nil {
		answers = new(callerAnswers)
		u.byCaller[caller] = answers
	}
	answers.count += more
	if answers.count == 0 {
		delete(u.byCaller, caller)
	}
	return answers
}

// serveCounted serves a request, and counts its answer as unsent from the first write until all of it
// has left. HTTP/1 needs none of this, since a connection has only one answer at a time.
func serveCounted(h http.Handler, w http.ResponseWriter, r *http.Request) {
	c, ok := r.Context().Value(connectionKey{}).(*connection)
	if !ok || r.ProtoMajor == 1 {
		h.ServeHTTP(w, r)
		return
	}
	counted := &countedWriter{ResponseWriter: w, connection: c}
	defer counted.end()
	h.ServeHTTP(counted, r)
	counted.Flush() // otherwise net/http would wait for the client after the count has ended
}

type countedWriter struct {
	http.ResponseWriter
	connection *connection
	leave      func() // nil until the answer begins
}

func (w *countedWriter) begin() {
	if w.leave == nil {
		w.leave = w.connection.listener.unsent.enter(w.connection)
	}
}

func (w *countedWriter) end() {
	if w.leave != nil {
		w.leave()
	}
}

func (w *countedWriter) Write(b []byte) (int, error) {
	w.begin()
	return w.ResponseWriter.Write(b)
}

func (w *countedWriter) Flush() {
	w.begin()
	_ = http.NewResponseController(w.ResponseWriter).Flush() // it fails only if the client has gone
}

// Unwrap lets http.ResponseController set deadlines.
func (w *countedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
