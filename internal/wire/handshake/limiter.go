// Package handshake bounds the connections that have not yet authenticated: how many may be open, and the time that they may take.
package handshake

import (
	"container/list"
	"crypto/tls"
	"net"
	"sync"
)

const size = 1024

// A Limiter holds up to 1,024 connections. When it is full it closes the oldest. If it refused the newest or kept it
// waiting, a flood of silent connections would lock out the node that has just started, and the
// operator who has a key to revoke. The zero value is ready to use.
type Limiter struct {
	mu      sync.Mutex
	waiting list.List // of net.Conn, oldest first; mu guards it
}

// Enter admits a connection. Once leave has been called, it will not be closed to make room.
func (l *Limiter) Enter(conn net.Conn) (leave func()) {
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn() // closing TLS would write, and might wait
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting.Len() == size {
		l.waiting.Remove(l.waiting.Front()).(net.Conn).Close()
	}
	place := l.waiting.PushBack(conn)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.waiting.Remove(place) // does nothing the second time
	}
}
