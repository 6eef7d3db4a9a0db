package link

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A gate's key may be stolen, so this file bounds what a gate's connections can take of a node, whichever end dialled them.
// Each name under a shared certificate has allowances of its own. So it also bounds what all of those names can
// take together on one lane, or the thief of such a certificate could load a node 128 times as much as one gate can.

const (
	// maxGateConns bounds one gate's connections to one lane, since each costs memory and has allowances
	// of its own. A gate uses one, but those that it has given up may linger for a moment.
	maxGateConns = 8
	// maxSharedConns lets every gate that shares a certificate have a connection, and another that it has given up.
	maxSharedConns = 2 * maxSharers
)

// allowances counts the connections of one Server or one Dialer. The zero value is ready to use.
type allowances struct {
	sharers sharers

	mu     sync.Mutex             // guards the rest
	open   map[laneOf]int         // how many connections there are
	shared map[laneOf]*sharedLane // by the name in a shared certificate
}

type laneOf struct{ node, protocol string }

// run calls use with a new Conn, unless its peer has too many. It closes the Conn either way. under is the Conn's socket.
func (a *allowances) run(ctx context.Context, c *Conn, under *yielding, use func(context.Context, *Conn)) error {
	defer c.Close()
	lane := laneOf{c.peer.Name, c.protocol()}
	if certificate := c.Certificate(); certificate.Shared() {
		if !a.sharers.enter(certificate.Name, c.peer.Name, time.Now()) {
			return fmt.Errorf("%s is one too many: %d gates have used the certificate %s in the last %v", c.peer, maxSharers, certificate.Name, sharerMemory)
		}
		defer func() { a.sharers.leave(certificate.Name, c.peer.Name, time.Now()) }()
		c.shared = a.sharedLane(laneOf{certificate.Name, lane.protocol})
		under.turns = c.shared.turns
		defer c.shared.conns.Add(-1)
		if c.shared.conns.Add(1) > maxSharedConns {
			return fmt.Errorf("the certificate %s has %d connections to the lane %q already", certificate.Name, maxSharedConns, lane.protocol)
		}
		c.usePlaces(c.shared.places)
		defer c.usePlaces(nil)
	} else if c.peer.Role == pki.Gate {
		under.turns = make(chan struct{}, 1) // it need share them with nobody, since a gate has so few connections
	}
	open := a.count(lane, 1)
	defer a.count(lane, -1)
	if c.peer.Role == pki.Gate && open > maxGateConns {
		return fmt.Errorf("%s has %d connections to the lane %q already: give each gate a name of its own", c.peer, maxGateConns, lane.protocol)
	}
	c.run(ctx, use)
	return nil
}

func (a *allowances) count(lane laneOf, more int) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open == nil {
		a.open = map[laneOf]int{}
	}
	a.open[lane] += more
	if a.open[lane] == 0 {
		delete(a.open, lane)
	}
	return a.open[lane]
}

// A sharedLane is what all connections to one lane under one shared certificate have between them.
type sharedLane struct {
	conns  atomic.Int32
	unsent atomic.Int64  // see Conn.Unsent
	places chan struct{} // has a value for each large message that is held
	// turns has a value for each reader that is decoding a message or giving way. The rest wait here, and not in the
	// scheduler's queue, where calls and proofs would wait behind them. A turn is never held while waiting for a peer.
	turns chan struct{}
}

func (a *allowances) sharedLane(lane laneOf) *sharedLane {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.shared == nil {
		a.shared = map[laneOf]*sharedLane{}
	}
	if a.shared[lane] == nil {
		a.shared[lane] = &sharedLane{places: make(chan struct{}, maxGateConns), turns: make(chan struct{}, maxGateConns)}
	}
	return a.shared[lane]
}

// Unsent returns a count that all connections to this lane under the peer's certificate have in common, or nil
// unless that is shared. Whoever queues messages for the Conn adds their bytes to it, so as to bound them all together.
func (c *Conn) Unsent() *atomic.Int64 {
	if c.shared == nil {
		return nil
	}
	return &c.shared.unsent
}
