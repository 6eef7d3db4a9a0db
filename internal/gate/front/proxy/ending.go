package proxy

import (
	"io"
	"net"
	"time"
)

// A caller's connection ends in one of three ways. It is usually just closed. It is reset if an answer
// was cut short, and it lingers if the caller may still be sending a call that has been turned down.

// abort ends the connection so that nothing which it cut short can look whole.
func (c *conn) abort() {
	resetOnClose(c.Conn, true)
	c.Close()
}

// linger drops what the caller still sends. A close would answer that with a reset, and a
// caller that sends all of a body before it reads would never see the answer.
func (c *caller) linger(until time.Time) {
	c.phase.Store(idle)
	if c.server.stopping.Load() {
		return
	}
	if secure, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = secure.CloseWrite() // these fail only if the connection has
	} else if tcp := tcpUnder(c.socket.Conn); tcp != nil {
		_ = tcp.CloseWrite()
	}
	c.SetReadDeadline(until)
	_, _ = io.Copy(io.Discard, c.socket)
}

func resetOnClose(c net.Conn, reset bool) {
	seconds := -1
	if reset {
		seconds = 0
	}
	if tcp := tcpUnder(c); tcp != nil {
		_ = tcp.SetLinger(seconds) // this fails only if the connection has
	}
}

func tcpUnder(c net.Conn) *net.TCPConn {
	if wrapper, ok := c.(interface{ NetConn() net.Conn }); ok {
		return tcpUnder(wrapper.NetConn())
	}
	tcp, _ := c.(*net.TCPConn)
	return tcp
}
