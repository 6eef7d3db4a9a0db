package client

import (
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
)

const (
	// net/http itself drops an unread body of less than serverDrops bytes, if it means to keep the connection.
	serverDrops = 256 << 10
	// dropFor is how long the rest of a refused body is dropped, as at the gate's proxy.
	dropFor = 10 * time.Second
)

// refuse sends a refusal, and then drops what the caller still sends. A close would answer that with a reset,
// and a caller that sends all of a body before it reads would never see the refusal.
func (c *Client) refuse(w http.ResponseWriter, r *http.Request, a *batch.Answer, detail string) {
	refusal, answer := reply.Writer{ForPages: c.cfg.AllowPreflights}, http.NewResponseController(w)
	drops := wouldBeReset(r) && answer.EnableFullDuplex() == nil
	if drops {
		w.Header().Set("Connection", "close")
		w.Header().Set("Content-Length", strconv.Itoa(len(refusal.Problem(a, detail)))) // so that it is whole before we return
	}
	refusal.Refuse(w, a, time.Now().Unix(), detail)
	if !drops {
		return
	}
	if flusher, ok := w.(http.Flusher); ok { // to go past a writer that holds the refusal back would send a 200
		flusher.Flush()
	}
	if answer.SetReadDeadline(time.Now().Add(patienceFor(r))) == nil {
		_, _ = io.Copy(io.Discard, r.Body) // however it ends, the connection is closed
	}
}

// wouldBeReset reports whether net/http might close the connection while the body is on its way.
func wouldBeReset(r *http.Request) bool {
	isSent := r.Body != nil && r.ContentLength != 0 && r.Header.Get("Expect") == ""
	return r.ProtoMajor == 1 && isSent && (r.Close || r.ContentLength < 0 || r.ContentLength >= serverDrops)
}

// patienceFor is dropFor, or the server's ReadTimeout if that is shorter.
func patienceFor(r *http.Request) time.Duration {
	if server, ok := r.Context().Value(http.ServerContextKey).(*http.Server); ok && server.ReadTimeout > 0 {
		return min(dropFor, server.ReadTimeout)
	}
	return dropFor
}
