// Package handshake bounds the connections that have not yet authenticated: how many may be open, and the time that they may take.
package handshake

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/netip"
	"sync"

	sockets "github.com/tollgate/tollgate/internal/sys/socket"
)

const (
	size = 1024

	// A network with more connections than this is a crowd. A node dials about this many lanes at once,
	// and must not be taken for the flood when that comes thinly from all over.
	crowd = 8

	// A limiter remembers at least this many of the addresses that have authenticated, and at most twice as many.
	remembered = 4096
)

// The lengths of the networks that an address is counted in, widest first.
var (
	networks4 = [...]int{8, 16, 24, 32}
	networks6 = [...]int{32, 48, 64, 128}
)

// A Limiter holds up to 1,024 connections. When it is full it closes one that it has. If it refused the newest or kept it
// waiting, a flood of silent connections would lock out the node that has just started, and the
// operator who has a key to revoke. The zero value is ready to use.
//
// It makes a flood push out its own connections. It sorts them into kinds, by how far they have come and by whether their
// address has ever authenticated, and takes the kind that has the most. Within that it takes the most crowded network, then the most
// crowded part of that network, and so on. Of what is left it closes the oldest. No kind ranks above another, since a stranger
// could then pass for that kind and push out all the rest. So to push out an honest peer, a flood must be like it in every way.
type Limiter struct {
	mu    sync.Mutex // guards the rest
	held  int
	kinds [sockets.Stages * 2]group
	// The addresses that have authenticated. When known is full it replaces formerlyKnown.
	known, formerlyKnown map[netip.Addr]bool
}

// A group is the connections of one kind, from one network or from all.
type group struct {
	waiting list.List // of *entry, oldest first
	network netip.Prefix
	parts   map[netip.Prefix]*group // the narrower networks that have any connections
	crowds  map[*group]bool         // those parts that are crowds, so that a search need not visit a thousand
}

type entry struct {
	conn   net.Conn
	from   netip.Addr
	stage  sockets.Stage // when it was last looked at
	held   bool
	groups [1 + len(networks4)]*group // its kind, and then its networks
	places [1 + len(networks4)]*list.Element
}

// Enter admits a connection. Once leave has been called, it will not be closed to make room.
func (l *Limiter) Enter(conn net.Conn) (leave func()) {
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn() // closing TLS would write, and might wait
	}
	e := &entry{conn: conn, from: addressOf(conn)}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == size {
		l.closeOne()
	}
	l.add(e)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(e)
	}
}

// Remember notes that a connection has authenticated. A flood from addresses that never have cannot then push out its address's next one.
func (l *Limiter) Remember(conn net.Conn) {
	from := addressOf(conn)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.known == nil || len(l.known) == remembered {
		l.formerlyKnown, l.known = l.known, map[netip.Addr]bool{}
	}
	l.known[from] = true
}

// Shed closes one connection if the limiter holds more than keep, and reports whether it did.
func (l *Limiter) Shed(keep int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held <= keep {
		return false
	}
	l.closeOne()
	return true
}

// closeOne asks how far a connection has come only when it is about to close it. One that has come further is sorted again, and spared for now.
func (l *Limiter) closeOne() {
	for {
		e := l.leastNeeded()
		l.remove(e)
		stage := sockets.StageOf(e.conn)
		if stage <= e.stage {
			e.conn.Close()
			return
		}
		e.stage = stage
		l.add(e)
	}
}

func (l *Limiter) leastNeeded() *entry {
	g := &l.kinds[0]
	for i := range l.kinds {
		if l.kinds[i].waiting.Len() > g.waiting.Len() {
			g = &l.kinds[i]
		}
	}
	for len(g.crowds) > 0 {
		var largest *group
		for part := range g.crowds {
			if largest == nil || part.waiting.Len() > largest.waiting.Len() {
				largest = part
			}
		}
		g = largest
	}
	return g.waiting.Front().Value.(*entry)
}

func (l *Limiter) add(e *entry) {
	kind := 2 * int(e.stage)
	if l.known[e.from] || l.formerlyKnown[e.from] {
		kind++
	}
	lengths := networks4
	if e.from.Is6() {
		lengths = networks6
	}
	g := &l.kinds[kind]
	e.groups[0], e.places[0] = g, g.waiting.PushBack(e)
	for i, bits := range lengths {
		network, _ := e.from.Prefix(bits) // all connections that have no address are in one network
		part := g.part(network)
		e.groups[i+1], e.places[i+1] = part, part.waiting.PushBack(e)
		if part.waiting.Len() == crowd+1 {
			g.crowds[part] = true
		}
		g = part
	}
	e.held = true
	l.held++
}

func (g *group) part(network netip.Prefix) *group {
	if g.parts == nil {
		g.parts, g.crowds = map[netip.Prefix]*group{}, map[*group]bool{}
	}
	if g.parts[network] == nil {
		g.parts[network] = &group{network: network}
	}
	return g.parts[network]
}

// remove does nothing the second time.
func (l *Limiter) remove(e *entry) {
	if !e.held {
		return
	}
	e.groups[0].waiting.Remove(e.places[0])
	for i, part := range e.groups[1:] {
		part.waiting.Remove(e.places[i+1])
		switch whole := e.groups[i]; part.waiting.Len() {
		case crowd:
			delete(whole.crowds, part)
		case 0:
			delete(whole.parts, part.network)
		}
	}
	clear(e.groups[:]) // its connection may keep leave for long
	clear(e.places[:])
	e.held = false
	l.held--
}

func addressOf(conn net.Conn) netip.Addr {
	tcp, _ := conn.RemoteAddr().(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}
