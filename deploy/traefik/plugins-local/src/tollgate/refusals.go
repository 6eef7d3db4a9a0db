package tollgate

import (
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"
)

// stretchBytes is how much of a body must come within the step's limit, which then starts again.
const stretchBytes = 300000

const advice = "The API answered with no Content-Length. Use HTTP/1.1 or later, in which half of such an answer cannot look whole."

var errTooSlow = errors.New("the body came too slowly")

// refuseSlowBody keeps from the API the rest of a body that was held back.
func (s *step) refuseSlowBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		r.Body = &timedBody{body: r.Body, limit: s.limit, began: time.Now()}
	}
	s.next.ServeHTTP(w, r)
}

type timedBody struct {
	body  io.ReadCloser
	limit time.Duration
	began time.Time // this stretch
	bytes int       // of this stretch
}

func (b *timedBody) Close() error { return b.body.Close() }

func (b *timedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	if time.Since(b.began) > b.limit {
		return 0, errTooSlow
	}
	b.bytes += n
	if b.bytes >= stretchBytes {
		b.began = time.Now()
		b.bytes = 0
	}
	return n, err
}

// refuseUnsized gives a call in HTTP/1.0 a 502 in place of a 2xx with no length.
func (s *step) refuseUnsized(w http.ResponseWriter, r *http.Request) {
	if r.ProtoAtLeast(1, 1) || r.Method == http.MethodHead {
		s.next.ServeHTTP(w, r)
		return
	}
	s.next.ServeHTTP(&sizedAnswer{out: w}, r)
}

type sizedAnswer struct {
	out     http.ResponseWriter
	refused bool
}

func (a *sizedAnswer) Header() http.Header { return a.out.Header() }

func (a *sizedAnswer) WriteHeader(status int) {
	header := a.out.Header()
	hasContent := status/100 == 2 && status != http.StatusNoContent && status != http.StatusResetContent
	if !hasContent || header.Get("Content-Length") != "" {
		a.out.WriteHeader(status)
		return
	}
	a.refused = true
	for name := range header {
		header.Del(name)
	}
	header.Set("Content-Length", strconv.Itoa(len(advice)))
	a.out.WriteHeader(http.StatusBadGateway)
	_, _ = writeAndFlush(a.out, []byte(advice)) // the client may have gone
}

func (a *sizedAnswer) Write(p []byte) (int, error) {
	if a.refused {
		return 0, http.ErrBodyNotAllowed
	}
	return writeAndFlush(a.out, p)
}
