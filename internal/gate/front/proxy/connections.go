package proxy

import (
	"cmp"
	"container/list"
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tollgate/tollgate/internal/wire/handshake"
)

// A Port bounds what the callers of a proxy can take of the gate.
//
// A connection is a stranger's until a key is allowed on it or lacks only units, and again once it shows a key that is no good.
// Strangers' connections are in a limiter, and the others count as their tenant's. During an anonymous call
// a connection counts as the visitors', who give way to any tenant.
type Port struct {
	takeTurn  func()
	reserve   int // a full port keeps this many of strangers' connections, so that a newcomer has the time to show its key
	strangers handshake.Limiter

	budget int // of bytes, for tenants' calls in progress

	mu       sync.Mutex // guards the rest, and where each conn is counted
	byTenant map[string]*holding
	weight   int // of all holdings
}

// visitors stands for a tenant, in the count of anonymous calls.
const visitors = ""

// A holding is what one tenant has of a port.
type holding struct {
	list.List     // of *conn, with the one that was used longest ago first
	weight    int // of those together
}

// NewPort returns a port that is to have so many connections at most. takeTurn returns when the gate's other work has had a turn.
func NewPort(maxConnections int, takeTurn func()) *Port {
	return &Port{takeTurn: takeTurn, reserve: maxConnections / 16, budget: budgetFor(maxConnections), byTenant: map[string]*holding{}}
}

// MakeRoom closes a connection for a newcomer's sake: a stranger's, a visitor's, or else one of the tenant that has the most.
func (p *Port) MakeRoom() {
	if p.strangers.Shed(p.reserve) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	var most *holding
	for _, conns := range p.byTenant {
		if most == nil || conns.Len() > most.Len() {
			most = conns
		}
	}
	if most = cmp.Or(p.byTenant[visitors], most); most != nil {
		most.Front().Value.(*conn).evict()
	}
}

// evict closes the connection for the sake of others. port.mu must be held.
func (c *conn) evict() {
	c.forget()
	c.closed = true
	c.cancel()
	c.Conn.Close()
}

// A conn is a caller's socket, as its port counts it. It lies under any TLS.
type conn struct {
	net.Conn
	port    *Port
	open    context.Context // ends when the socket is closed, and the call in progress with it
	cancel  func()
	outward atomic.Pointer[permit] // of an answer that has run for some time
	trusted atomic.Bool            // it is in a tenant's list
	rested  atomic.Bool            // it is trusted, and has waited for its caller since it last asked for a turn

	// port.mu guards these. A conn is in the limiter, in a tenant's list, or closed.
	leaveLimiter func()
	tenant       string
	place        *list.Element
	weight       int // of its call in progress, while it is a tenant's
	closed       bool
}

// admit counts a new connection, as a stranger's.
func (p *Port) admit(socket net.Conn) *conn {
	c := &conn{Conn: socket, port: p}
	c.open, c.cancel = context.WithCancel(context.Background())
	c.distrust()
	return c
}

// trust makes the connection a tenant's, with a call of that weight.
func (c *conn) trust(name []byte, weight int) {
	p := c.port
	p.mu.Lock()
	defer p.mu.Unlock()
	if c.place != nil && c.tenant == string(name) {
		p.byTenant[c.tenant].MoveToBack(c.place)
		c.setWeight(weight)
		p.keepBudget()
		return
	}
	if c.closed {
		return
	}
	c.forget()
	p.strangers.Remember(c.Conn)
	c.trusted.Store(true)
	c.join(string(name), weight)
}

// host keeps the connection from being pushed out by strangers, until its anonymous call is over.
func (c *conn) host(weight int) {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if !c.closed && c.place == nil {
		c.forget()
		c.join(visitors, weight)
	}
}

// endCall undoes what a call added to the count.
func (c *conn) endCall() {
	if c.lighten(0); !c.trusted.Load() {
		c.distrust()
	}
}

// join is for a connection that is counted nowhere. port.mu must be held.
func (c *conn) join(tenant string, weight int) {
	p := c.port
	if p.byTenant[tenant] == nil {
		p.byTenant[tenant] = new(holding)
	}
	c.tenant, c.place = tenant, p.byTenant[tenant].PushBack(c)
	c.setWeight(weight)
	p.keepBudget()
}

// distrust makes the connection a stranger's.
func (c *conn) distrust() {
	c.port.mu.Lock()
	defer c.port.mu.Unlock()
	if c.leaveLimiter == nil && !c.closed {
		c.forget()
		c.leaveLimiter = c.port.strangers.Enter(stranger{c.Conn, c.cancel})
	}
}

// A stranger is a conn as the limiter has it, which closes it while port.mu is held.
type stranger struct {
	net.Conn
	cancel func()
}

// NetConn lets the limiter see how far the socket has come.
func (s stranger) NetConn() net.Conn { return s.Conn }

func (s stranger) Close() error {
	s.cancel()
	return s.Conn.Close()
}

// forget stops counting the connection. port.mu must be held.
func (c *conn) forget() {
	if c.leaveLimiter != nil {
		c.leaveLimiter()
		c.leaveLimiter = nil
	}
	if c.place != nil {
		c.setWeight(0)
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
	c.cancel()
	return c.Conn.Close()
}
