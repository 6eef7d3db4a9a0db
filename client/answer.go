package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/felixge/httpsnoop"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
)

// keepLimits returns a function that puts the answer's RateLimit headers back beside those with which a handler has replaced them.
// Call it before the answer begins, and when the handler returns, since it may have written nothing.
func keepLimits(h http.Header, a *batch.Answer, now time.Time) (restore func()) {
	ours := http.Header{}
	new(reply.Writer).Headers(a, now.Unix(), func(name string, value []byte) {
		if reply.Accumulates(name) {
			ours.Set(name, string(value))
		}
	})
	return sync.OnceFunc(func() {
		for name, values := range ours {
			if own := h[name]; len(own) > 0 && !strings.Contains(strings.Join(own, ", "), values[0]) {
				h[name] = append(values, own...)
			}
		}
	})
}

// watch returns a writer that shows the ending how the answer begins, and calls prepare just before.
func (e *ending) watch(w http.ResponseWriter, prepare func()) http.ResponseWriter {
	writes := func(status int) {
		if !e.begun {
			e.bill.take(w.Header())
		}
		if status >= http.StatusOK {
			prepare()
			e.begin(status)
		}
	}
	return beforeAnswer(w, writes, func(conn net.Conn) net.Conn { prepare(); return e.hijack(conn) })
}

// serve runs a handler, and cancels its context if the credential stops working once the answer has begun. It changes r in place.
// An answer that is still awaited is left alone: the handler may itself have revoked the key, and its caller must hear how that went.
func (c credential) serve(next http.Handler, w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithCancelCause(c.addTo(r.Context()))
	defer cancel(nil)
	*r = *r.WithContext(ctx)

	var begun sync.Once
	stop, isStream := func() {}, false
	withdraw := func() { cancel(ErrWithdrawn) }
	answers := func() {
		if isStream = w.Header().Get("Content-Length") == ""; isStream {
			stop = c.watch(withdraw)
		} else {
			stop = c.forDownload().watch(withdraw)
		}
	}
	hijacks := func() { stop = c.watch(withdraw) }
	defer func() { stop() }()

	writes := func(status int) {
		if status >= http.StatusOK {
			begun.Do(answers)
		}
	}
	next.ServeHTTP(beforeAnswer(w, writes, func(conn net.Conn) net.Conn { begun.Do(hijacks); return conn }), r)
	if isStream && context.Cause(ctx) == ErrWithdrawn {
		panic(http.ErrAbortHandler) // so that it does not look whole
	}
}

// beforeAnswer returns a writer that has just the methods of w. It calls writes before each step of an answer, with the status that
// the step would send if it were the first. It hands hijacks a connection that has been taken over.
func beforeAnswer(w http.ResponseWriter, writes func(status int), hijacks func(net.Conn) net.Conn) http.ResponseWriter {
	return httpsnoop.Wrap(w, httpsnoop.Hooks{
		WriteHeader: func(next httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(status int) { writes(status); next(status) }
		},
		Write: func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(b []byte) (int, error) { writes(http.StatusOK); return next(b) }
		},
		ReadFrom: func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
			return func(src io.Reader) (int64, error) { writes(http.StatusOK); return next(src) }
		},
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() { writes(http.StatusOK); next() }
		},
		Hijack: func(next httpsnoop.HijackFunc) httpsnoop.HijackFunc {
			return func() (net.Conn, *bufio.ReadWriter, error) {
				conn, buffered, err := next()
				if err == nil {
					conn = hijacks(conn)
				}
				return conn, buffered, err
			}
		},
	})
}
