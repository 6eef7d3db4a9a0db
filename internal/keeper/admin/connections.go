package admin

import (
	"context"
	"crypto/tls"
	"math"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/keeper/fair"
	"github.com/tollgate/tollgate/internal/lobby"
)

const (
	// maxConnections bounds the connections of all callers but admins, together. Each takes a file
	// descriptor, and a keeper that has none left can neither write to its disk nor hear an operator.
	maxConnections = 2048

	// See connection.Read.
	readTurns          = 16
	readTurnsPerCaller = 2
)

// A listener bounds what connections can take of a keeper. A connection waits in the lobby until it
// shows a valid token, and then counts as its caller's. When there are too many, the caller that has the most loses one.
type listener struct {
	net.Listener
	strangers lobby.Lobby
	turns     *fair.Pool
	unsent    unsentAnswers

	mu       sync.Mutex
	lastUsed map[*connection]time.Time // of those that count
	byCaller map[string]int            // how many of those each has
}

type connection struct {
	net.Conn
	listener   *listener
	leaveLobby func()
	// caller is the account of the latest request. It is empty for a stranger, and nil for an admin.
	// It changes only under listener.mu.
	caller atomic.Pointer[string]
}

func newListener(l net.Listener) *listener {
	return &listener{
		Listener: l, turns: fair.NewPool(readTurns, readTurnsPerCaller, math.MaxInt),
		unsent:   unsentAnswers{byCaller: map[string]*callerAnswers{}},
		lastUsed: map[*connection]time.Time{}, byCaller: map[string]int{},
	}
}

func (l *listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &connection{Conn: conn, listener: l, leaveLobby: l.strangers.Enter(conn)}
	c.caller.Store(new(string))
	return c, nil
}

// Read holds back what it has read until the goroutines that are ready have had their turn.
//
// Each request gets a goroutine before its token is read, and Go runs goroutines in no order of
// importance. So without this, a flood of even refused requests puts tens of thousands ahead of every
// step of a proof. With it, a flood waits in its sockets. On an idle keeper a turn takes a microsecond.
func (c *connection) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if caller := c.caller.Load(); caller != nil && n > 0 {
		release, _ := c.listener.turns.Acquire(context.Background(), *caller) // the line has no bound, so this cannot fail
		runtime.Gosched()
		release()
	}
	return n, err
}

// CloseWrite lets net/http finish an answer to a request that it has not read to the end.
func (c *connection) CloseWrite() error { return c.Conn.(*net.TCPConn).CloseWrite() }

func (c *connection) Close() error {
	c.leaveLobby()
	c.listener.mu.Lock()
	defer c.listener.mu.Unlock()
	c.listener.forget(c)
	return c.Conn.Close()
}

type connectionKey struct{}

// withConnection lets claimConnection find the connection of a request.
func withConnection(ctx context.Context, conn net.Conn) context.Context {
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, conn)
}

// claimConnection notes that a request's connection has shown a caller's valid token.
func claimConnection(ctx context.Context, who caller) {
	if c, ok := ctx.Value(connectionKey{}).(*connection); ok {
		c.leaveLobby()
		c.listener.assign(c, who)
	}
}

// assign makes a connection a caller's. If it has just been closed, it counts until it is pushed out.
func (l *listener) assign(c *connection, who caller) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.forget(c)
	if who.role == roleAdmin {
		c.caller.Store(nil)
		return
	}
	account := who.account()
	c.caller.Store(&account)
	l.lastUsed[c] = time.Now()
	l.byCaller[account]++
	if len(l.lastUsed) > maxConnections {
		loser := l.mostDispensable()
		l.forget(loser)
		loser.Conn.Close()
	}
}

// mostDispensable returns the connection that was used longest ago, among those of the callers that have the most.
func (l *listener) mostDispensable() (found *connection) {
	most, oldest := 0, time.Time{}
	for c, used := range l.lastUsed {
		if n := l.byCaller[*c.caller.Load()]; n > most || n == most && used.Before(oldest) {
			found, most, oldest = c, n, used
		}
	}
	return found
}

func (l *listener) forget(c *connection) {
	if _, counts := l.lastUsed[c]; !counts {
		return
	}
	delete(l.lastUsed, c)
	account := *c.caller.Load()
	l.byCaller[account]--
	if l.byCaller[account] == 0 {
		delete(l.byCaller, account)
	}
}
