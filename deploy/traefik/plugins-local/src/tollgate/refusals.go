package tollgate

import (
	"bufio"
	"io"
	"net/http"
	"time"
)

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

// findEmptyBody turns a chunked body that is empty into none. Traefik's retry would answer 500 to it.
func (s *step) findEmptyBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength < 0 {
		body := bufio.NewReader(r.Body)
		r.Body = io.NopCloser(body)
		if _, err := body.Peek(1); err == io.EOF {
			r.ContentLength = 0
			r.TransferEncoding = nil
		} else if err != nil {
			http.Error(w, "The body could not be read.", http.StatusBadRequest)
			return
		}
	}
	s.next.ServeHTTP(w, r)
}

// refuseBody must come after findEmptyBody.
func (s *step) refuseBody(w http.ResponseWriter, r *http.Request) {
	if r.ContentLength != 0 {
		http.Error(w, "A preflight may have no body.", http.StatusRequestEntityTooLarge)
		return
	}
	s.next.ServeHTTP(w, r)
}
