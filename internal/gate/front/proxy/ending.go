package proxy

import (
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
	tcp := tcpUnder(c.socket.Conn)
	if tcp == nil || c.server.stopping.Load() {
		return
	}
	if secure, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = secure.CloseWrite() // these fail only if the connection has
	} else {
		_ = tcp.CloseWrite()
	}
	c.SetReadDeadline(until)
	piece := smallPieces.Get()
	defer smallPieces.Put(piece)
	for err := error(nil); err == nil; c.socket.port.takeTurn() {
		_, err = tcp.Read(piece) // net/http may have left a read running, and only the socket itself can have two
	}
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
