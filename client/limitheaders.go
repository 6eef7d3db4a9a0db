package client

import (
	"io"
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
	return httpsnoop.Wrap(w, httpsnoop.Hooks{
		WriteHeader: func(next httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(status int) {
				if status >= http.StatusOK {
					restore()
				}
				next(status)
			}
		},
		Write: func(next httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(b []byte) (int, error) { restore(); return next(b) }
		},
		ReadFrom: func(next httpsnoop.ReadFromFunc) httpsnoop.ReadFromFunc {
			return func(src io.Reader) (int64, error) { restore(); return next(src) }
		},
		Flush: func(next httpsnoop.FlushFunc) httpsnoop.FlushFunc {
			return func() { restore(); next() }
		},
	}), restore
}
