package proxy

import (
	"container/list"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/wire/handshake"
)

// A Port bounds what the callers of a proxy can take of the gate.
//
// A connection is a stranger's until a key is allowed on it or lacks only units, and again once it shows a key that is no good.
// Strangers' connections are in a limiter, and the others count as their tenant's.
type Port struct {
	takeTurn  func()
	reserve   int // a full port keeps this many of strangers' connections, so that a newcomer has the time to show its key
	strangers handshake.Limiter

	mu       sync.Mutex            // guards byTenant, and where each conn is counted
	byTenant map[string]*list.List // of *conn, with the one that was used longest ago first
}

// NewPort returns a port that is to have so many connections at most. takeTurn returns when the gate's other work has had a turn.
func NewPort(maxConnections int, takeTurn func()) *Port {
	return &Port{takeTurn: takeTurn, reserve: maxConnections / 16, byTenant: map[string]*list.List{}}
}

// MakeRoom closes a connection for a newcomer's sake: a stranger's, or else one of the tenant that has the most.
func (p *Port) MakeRoom() {
	if p.strangers.Shed(p.reserve) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var most *list.List
	for _, conns := range p.byTenant {
		if most == nil || conns.Len() > most.Len() {
			most = conns
		}
	}
	if most != nil {
		loser := most.Front().Value.(*conn)
		loser.forget()
		loser.Conn.Close()
	}
}

// A conn is a caller's socket, as its port counts it. It lies under any TLS.
type conn struct {
	net.Conn
	port    *Port
	trusted atomic.Bool // it is in a tenant's list
	rested  atomic.Bool // it is trusted, and has waited for its caller since it last asked for a turn

	// port.mu guards these. A conn is in the limiter, in a tenant's list, or closed.
	leaveLimiter func()
	tenant       string
	place        *list.Element
	closed       bool
}

// admit counts a new connection, as a stranger's.
func (p *Port) admit(socket net.Conn) *conn {
	c := &conn{Conn: socket, port: p}
	c.distrust()
	return c
}

// trust makes the connection a tenant's.
func (c *conn) trust(name []byte) {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.place != nil && c.tenant == string(name) {
		p.byTenant[c.tenant].MoveToBack(c.place)
		return
	}
	if c.closed {
		return
	}
	c.forget()
	p.strangers.Remember(c.Conn)
	tenant := string(name)
	if p.byTenant[tenant] == nil {
		p.byTenant[tenant] = list.New()
	}
	c.tenant, c.place = tenant, p.byTenant[tenant].PushBack(c)
	c.trusted.Store(true)
}

// distrust makes the connection a stranger's.
func (c *conn) distrust() {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if c.leaveLimiter == nil && !c.closed {
		c.forget()
		c.leaveLimiter = c.port.strangers.Enter(c.Conn)
	}
}

// forget stops counting the connection. port.mu must be held.
func (c *conn) forget() {
	if c.leaveLimiter != nil {
		c.leaveLimiter()
		c.leaveLimiter = nil
	}
	if c.place != nil {
		conns := c.port.byTenant[c.tenant]
		conns.Remove(c.place)
		c.place = nil
		c.trusted.Store(false)
		if conns.Len() == 0 {
			delete(c.port.byTenant, c.tenant)
		}
	}
}

func (c *conn) Close() error {
	c.port.mu.Lock()
	c.forget()
	c.closed = true
	c.port.mu.Unlock()
	return c.Conn.Close()
}
