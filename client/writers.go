package client

import (
	"bufio"
	"net"
	"net/http"
	"time"
)

type closeNotifier interface{ CloseNotify() <-chan bool }

// underlay returns a writer whose Unwrap leads through the call's hooks, if w has Flush or Hijack only through Unwrap.
// A wrapper can hook only the methods that it sees, and http.ResponseController would go past it to the others.
// The result offers neither method unless w does: a writer that holds an answer back lacks Flush on purpose.
func (o *openCall) underlay(w http.ResponseWriter) http.ResponseWriter {
	if !hides[http.Flusher](w) && !hides[http.Hijacker](w) {
		return w
	}
	plain := overlay{w, o}
	flusher, flushes := w.(http.Flusher)
	hijacker, hijacks := w.(http.Hijacker)
	notifier, notifies := w.(closeNotifier) // which some routers take for granted
	switch {
	case flushes && notifies:
		return struct {
			overlay
			http.Flusher
			closeNotifier
		}{plain, flusher, notifier}
	case hijacks && notifies:
		return struct {
			overlay
			http.Hijacker
			closeNotifier
		}{plain, hijacker, notifier}
	case flushes:
		return struct {
			overlay
			http.Flusher
		}{plain, flusher}
	case hijacks:
		return struct {
			overlay
			http.Hijacker
		}{plain, hijacker}
	case notifies:
		return struct {
			overlay
			closeNotifier
		}{plain, notifier}
	default:
		return plain
	}
}

// hides reports whether w is no T, but unwraps to one.
func hides[T any](w http.ResponseWriter) bool {
	for depth := 0; ; depth++ {
		if _, ok := w.(T); ok {
			return depth > 0
		}
		wrapper, ok := w.(interface{ Unwrap() http.ResponseWriter })
		if !ok {
			return false
		}
		w = wrapper.Unwrap()
	}
}

// An overlay adds nothing to a writer but a step on the way of Unwrap.
type overlay struct {
	http.ResponseWriter
	call *openCall
}

func (w overlay) Unwrap() http.ResponseWriter { return hooked(w) }

// hooked is that step, where http.ResponseController finds what the writer hides.
type hooked overlay

func (w hooked) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w hooked) FlushError() error {
	if !w.call.mayWrite(w) {
		return errWithdrawn
	}
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w hooked) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.call.hijack(http.NewResponseController(w.ResponseWriter).Hijack)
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
