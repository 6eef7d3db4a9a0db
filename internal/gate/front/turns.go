package front

import (
	"net"
	"runtime"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// bytesPerTurn holds at most about 200 requests, or one TLS hello.
const bytesPerTurn = 4 << 10

// turns are for a port that strangers may reach. They have a value for each goroutine that is in the scheduler's
// queue, and none is held while waiting for a peer.
//
// net/http gives each connection a goroutine, which never waits while its caller keeps sending. A thousand of those
// would fill the scheduler's queue, and each step of a proof would wait behind them all. With turns, a flood waits in its sockets.
type turns chan struct{}

func newTurns() turns { return make(turns, runtime.GOMAXPROCS(0)) }

// take returns when the goroutines that are ready have run.
func (t turns) take() {
	t <- struct{}{}
	runtime.Gosched()
	<-t
}

func (t turns) wrap(c net.Conn) net.Conn { return turnTaker{socket.Quiet(c), t} }

// A turnTaker lies under any TLS, so that handshakes take turns too.
type turnTaker struct {
	net.Conn
	turns turns
}

// NetConn returns the socket.
func (t turnTaker) NetConn() net.Conn { return t.Conn }

// Read holds back what it has read until it has had a turn.
func (t turnTaker) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p[:min(len(p), bytesPerTurn)])
	if n > 0 {
		t.turns.take()
	}
	return n, err
}
