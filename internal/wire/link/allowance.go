package link

import "sync/atomic"

// Each name under a shared certificate has allowances of its own. This file bounds what all of those names can
// take together on one lane, so that the thief of such a certificate cannot load a node 128 times as much as one gate can.

// maxSharedConns lets every gate that shares a certificate have a connection, and another that it has given up.
const maxSharedConns = 2 * maxSharers

// A sharedLane is what all connections to one lane under one shared certificate have between them.
type sharedLane struct {
	conns  atomic.Int32
	unsent atomic.Int64  // see Conn.Unsent
	places chan struct{} // has a value for each large message that is held
	// turns has a value for each reader that is decoding a message or giving way. The rest wait here, and not in the
	// scheduler's queue, where calls and proofs would wait behind them. A turn is never held while waiting for a peer.
	turns chan struct{}
}

func (s *Server) sharedLane(lane laneOf) *sharedLane {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shared[lane] == nil {
		s.shared[lane] = &sharedLane{places: make(chan struct{}, maxGateConns), turns: make(chan struct{}, maxGateConns)}
	}
	return s.shared[lane]
}

// Unsent returns a count that all connections to this lane under the peer's certificate have in common, or nil
// unless that is shared. Whoever queues messages for the Conn adds their bytes to it, so as to bound them all together.
func (c *Conn) Unsent() *atomic.Int64 {
	if c.shared == nil {
		return nil
	}
	return &c.shared.unsent
}
