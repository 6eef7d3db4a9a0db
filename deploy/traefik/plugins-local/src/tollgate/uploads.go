package tollgate

import (
	"io"
	"net/http"
	"time"
)

// longestPause is how long an answer waits for an upload that has stopped moving.
const longestPause = 2 * time.Second

// finishUpload holds back a 2xx of a stated length for as long as the call's body keeps moving.
// Traefik stops sending that body once it has read the answer, though the API may have accepted it first to read it later.
func (s *step) finishUpload(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength == 0 {
		s.next.ServeHTTP(w, r)
		return
	}
	body := &upload{body: r.Body, moved: make(chan bool, 1), over: make(chan bool, 1)}
	r.Body = body
	s.next.ServeHTTP(&heldAnswer{out: w, upload: body}, r)
}

// linger sends a refusal at once, and then drops the call's body as it comes. Go's server would close with that body unread.
// A caller that waits for "100 Continue" sends none, and HTTP/2 can end a call early by itself.
func (s *step) linger(w http.ResponseWriter, r *http.Request) {
	body := r.Body
	mayBeReset := r.ProtoMajor == 1 && r.ContentLength != 0 && r.Header.Get("Expect") == ""
	s.next.ServeHTTP(w, r)
	if !mayBeReset || wasAllowed(r) {
		return
	}
	noteVersion(w.Header()) // before the client can call again
	if flusher, ok := w.(http.Flusher); ok {
		flusher.Flush()
	}
	buffer := make([]byte, 16384)
	for began := time.Now(); time.Since(began) < s.limit; {
		if _, err := body.Read(buffer); err != nil {
			return
		}
	}
}

type upload struct {
	body        io.ReadCloser
	moved, over chan bool
}

func (u *upload) Close() error { return u.body.Close() }

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.body.Read(p)
	news := u.moved
	if err != nil {
		news = u.over
	}
	if len(news) == 0 {
		news <- true
	}
	return n, err
}

func (u *upload) await() {
	for {
		select {
		case <-u.moved:
			continue
		case <-u.over:
			return
		case <-time.After(longestPause):
			return
		}
	}
}

type heldAnswer struct {
	out    http.ResponseWriter
	upload *upload
}

func (a *heldAnswer) Header() http.Header { return a.out.Header() }

func (a *heldAnswer) WriteHeader(status int) {
	if status/100 == 2 && a.out.Header().Get("Content-Length") != "" {
		a.upload.await()
	}
	a.out.WriteHeader(status)
}

func (a *heldAnswer) Write(p []byte) (int, error) { return writeAndFlush(a.out, p) }

// writeAndFlush is for the plugin's writers, since Traefik cannot see a Flush of theirs.
func writeAndFlush(w http.ResponseWriter, p []byte) (int, error) {
	n, err := w.Write(p)
	if flusher, ok := w.(http.Flusher); ok {
		flusher.Flush()
	}
	return n, err
}
