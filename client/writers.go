package client

import (
	"bufio"
	"net"
	"net/http"
	"time"
)

// uncover returns a writer that has Flush and Hijack itself if w has them only through Unwrap.
// A wrapper can hook only the methods that it sees, and http.ResponseController would go past it to the others.
func uncover(w http.ResponseWriter) http.ResponseWriter {
	flush, hijack := depthOf[http.Flusher](w), depthOf[http.Hijacker](w)
	switch {
	case flush <= 0 && hijack <= 0:
		return w
	case hijack < 0:
		return flusher{w}
	default:
		return hijacker{flusher{w}}
	}
}

// depthOf returns how often w must be unwrapped to find a T, or -1 if there is none.
func depthOf[T any](w http.ResponseWriter) int {
	for depth := 0; ; depth++ {
		if _, ok := w.(T); ok {
			return depth
		}
		wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter })
		if !ok {
			return -1
		}
		w = wrapper.Unwrap()
	}
}

type flusher struct{ http.ResponseWriter }

func (w flusher) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w flusher) Flush() {
	_ = http.NewResponseController(w.ResponseWriter).Flush() // if that fails, so will the next write
}

type hijacker struct{ flusher }

func (w hijacker) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return http.NewResponseController(w.ResponseWriter).Hijack()
}

// reset ends the connection of an answer with a TCP reset, if it can reach the socket.
func reset(w http.ResponseWriter) {
	answer := http.NewResponseController(w)
	_ = answer.SetWriteDeadline(time.Now().Add(-time.Second)) // Hijack flushes, and must not wait for the caller
	conn, _, err := answer.Hijack()
	if err != nil {
		return
	}
	defer conn.Close()
	for under := conn; ; {
		switch c := under.(type) {
		case interface{ SetLinger(int) error }:
			_ = c.SetLinger(0) // this fails only if the connection has
			under.Close()      // before TLS can say that all is well
			return
		case interface{ NetConn() net.Conn }:
			under = c.NetConn()
		default:
			return
		}
	}
}
