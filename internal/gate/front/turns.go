package front

import (
	"net"
	"runtime"

	"github.com/tollgate/tollgate/internal/sys/socket"
)

// bytesPerTurn holds at most about 200 requests, or one TLS hello.
const bytesPerTurn = 4 << 10

// inTurns returns a wrapper for the connections of a port that strangers may reach.
//
// net/http gives each connection a goroutine, which never waits while its caller keeps sending. A thousand of those
// would fill the scheduler's queue, and each step of a proof would wait behind them all. With turns, a flood waits in its sockets.
func inTurns() func(net.Conn) net.Conn {
	turns := make(chan struct{}, runtime.GOMAXPROCS(0))
	return func(c net.Conn) net.Conn { return turnTaker{socket.Quiet(c), turns} }
}

// A turnTaker lies under any TLS, so that handshakes take turns too.
type turnTaker struct {
	net.Conn
	turns chan struct{} // has a value for each reader that is in the scheduler's queue; never held while waiting for a peer
}

// Read holds back what it has read until the goroutines that are ready have run.
func (t turnTaker) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p[:min(len(p), bytesPerTurn)])
	if n > 0 {
		t.turns <- struct{}{}
		runtime.Gosched()
		<-t.turns
	}
	return n, err
}
