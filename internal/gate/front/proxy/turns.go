package proxy

import (
	"runtime"

	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

// What is read from a socket on one turn.
const (
	strangersTurn = 4 << 10 // at most about 200 requests, or one TLS hello
	tenantsTurn   = 64 << 10
)

// Turns are for a port that strangers may reach. They have a value for each goroutine that is in the scheduler's
// queue, and none is held while waiting for a peer.
//
// Each connection has a goroutine, which never waits while its caller keeps sending. A thousand of those would
// fill the scheduler's queue, and each step of a proof would wait behind them all. With turns, a flood waits in its sockets.
type Turns chan struct{}

// NewTurns returns a turn for each core.
func NewTurns() Turns { return make(Turns, procs.Most()) }

// Take returns when the goroutines that are ready have run.
func (t Turns) Take() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}

// Read holds back what it has read until it has had a turn, so handshakes take turns too. A tenant's connection
// that had to wait has just made way for all the rest, and a turn would only wake another thread.
func (c *conn) Read(p []byte) (int, error) {
	trusted, most := c.trusted.Load(), strangersTurn
	if trusted {
		most = tenantsTurn
	}
	n, err := c.Conn.Read(p[:min(len(p), most)])
	if trusted && socket.Waited(c.Conn) {
		c.rested.Store(true)
	} else if n > 0 {
		c.port.takeTurn()
	}
	return n, err
}

// takeTurn is for each piece of work that needs no read of the socket, since one read can bring hundreds of calls.
func (c *conn) takeTurn() {
	if !c.rested.Swap(false) {
		c.port.takeTurn()
	}
}
