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

// keepLimits returns a writer that puts the answer's RateLimit headers back beside those with which a handler has replaced them.
// Call restore when the handler returns, since it may have written nothing.
func keepLimits(w http.ResponseWriter, a *batch.Answer, now time.Time) (_ http.ResponseWriter, restore func()) {
	ours := http.Header{}
	new(reply.Writer).Headers(a, now.Unix(), func(name string, value []byte) {
		if reply.Accumulates(name) {
			ours.Set(name, string(value))
		}
	})
	restore = sync.OnceFunc(func() {
		for name, values := range ours {
			if own := w.Header()[name]; len(own) > 0 && !strings.Contains(strings.Join(own, ", "), values[0]) {
				w.Header()[name] = append(values, own...)
			}
		}
	})
	return beforeAnswer(w, restore, restore), restore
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

	next.ServeHTTP(beforeAnswer(w, func() { begun.Do(answers) }, func() { begun.Do(hijacks) }), r)
	if isStream && context.Cause(ctx) == ErrWithdrawn {
		panic(http.ErrAbortHandler) // so that it does not look whole
	}
}

// beforeAnswer returns a writer that has just the methods of w. It calls writes before each step of a final answer, and hijacks before Hijack.
func beforeAnswer(w http.ResponseWriter, writes, hijacks func()) http.ResponseWriter {
	return httpsnoop.Wrap(w, httpsnoop.Hooks{
		WriteHeader: func(next httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(status int) {
				if status >= http.StatusOK {
					writes()
				}
				next(status)
			}
		},
		Write: func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(b []byte) (int, error) { writes(); return next(b) }
		},
		ReadFrom: func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
			return func(src io.Reader) (int64, error) { writes(); return next(src) }
		},
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() { writes(); next() }
		},
		Hijack: func(next httpsnoop.HijackFunc) httpsnoop.HijackFunc {
			return func() (net.Conn, *bufio.ReadWriter, error) { hijacks(); return next() }
		},
	})
}
