package admin

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/lobby"
)

// maxConnections bounds the connections of all callers but admins, together. Each takes a file
// descriptor, and a keeper that has none left can neither write to its disk nor hear an operator.
const maxConnections = 2048

// connections bounds a server's connections. One waits in the lobby until it shows a valid token, and
// then counts as its caller's. When there are too many, the caller that has the most loses one.
type connections struct {
	strangers lobby.Lobby

	mu       sync.Mutex
	counted  map[net.Conn]*connection
	byCaller map[string]int // how many of those each has
}

type connection struct {
	all        *connections
	conn       net.Conn
	leaveLobby func()

	// These are guarded by all.mu.
	caller   string
	lastUsed time.Time
}

type connectionKey struct{}

// watch has a server tell of its connections.
func (cs *connections) watch(server *http.Server) {
	cs.counted, cs.byCaller = map[net.Conn]*connection{}, map[string]int{}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, &connection{all: cs, conn: conn, leaveLobby: cs.strangers.Enter(conn)})
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			cs.mu.Lock()
			defer cs.mu.Unlock()
			cs.forget(conn)
		}
	}
}

// claimConnection notes that a request's connection has shown a caller's valid token.
func claimConnection(ctx context.Context, who caller) {
	c, ok := ctx.Value(connectionKey{}).(*connection)
	if !ok {
		return
	}
	c.leaveLobby()
	if who.role != roleAdmin {
		c.all.count(c, who.account())
	}
}

// count makes a connection its latest caller's. If it has just been closed, it stays until it is pushed out.
func (cs *connections) count(c *connection, caller string) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.forget(c.conn)
	c.caller, c.lastUsed = caller, time.Now()
	cs.counted[c.conn] = c
	cs.byCaller[caller]++
	if len(cs.counted) <= maxConnections {
		return
	}
	conn := cs.mostDispensable().conn
	cs.forget(conn)
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn() // closing TLS would write, and might wait
	}
	conn.Close()
}

// mostDispensable returns the connection that was used longest ago, among those of the callers that have the most.
func (cs *connections) mostDispensable() (found *connection) {
	most := 0
	for _, c := range cs.counted {
		if n := cs.byCaller[c.caller]; n > most || n == most && c.lastUsed.Before(found.lastUsed) {
			found, most = c, n
		}
	}
	return found
}

func (cs *connections) forget(conn net.Conn) {
	c := cs.counted[conn]
	if c == nil {
		return
	}
	delete(cs.counted, conn)
	cs.byCaller[c.caller]--
	if cs.byCaller[c.caller] == 0 {
		delete(cs.byCaller, c.caller)
	}
}
