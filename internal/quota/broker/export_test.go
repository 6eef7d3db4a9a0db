package broker

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// The simulation is in package broker_test, because package quotasim imports this one. This is what it sees of a node's insides.

const MissingFor = missingFor

// SendOneAccountAtATime makes the node's batches of marks as small as they can be.
func (n *Node) SendOneAccountAtATime() {
	if n.broker != nil {
		n.broker.mostUses = 1
	}
	if n.spender != nil {
		n.spender.mostMarks = 1
	}
}

// MissingGates returns the incarnations of the spenders that the node waits for as a broker.
func (n *Node) MissingGates() (incarnations []uint64) {
	if n.broker != nil {
		for _, s := range n.broker.missing {
			incarnations = append(incarnations, s.Incarnation)
		}
	}
	return incarnations
}

// ClosesMissingSpender reports whether the broker is closing a spender whose marks it never had.
func (n *Node) ClosesMissingSpender() bool {
	return slices.ContainsFunc(n.broker.closing, func(s *spenderState) bool { return s.missing })
}

// HasSentClosing reports whether the broker waits for the log to close some spenders.
func (n *Node) HasSentClosing() bool { return n.broker.closingIn != 0 }

// RecallAll has the broker ask every spender for its units of a window.
func (n *Node) RecallAll(id uint32, w account.Window, now clock.Instant) {
	a := n.long.Account(id)
	n.broker.recall(a, n.broker.window(a, w), nil, now)
}

// OvertakeRequestsOf has the broker ignore a spender's requests, as it would if a later one had come.
func (n *Node) OvertakeRequestsOf(spender uint32) { n.broker.spenders[spender].sequence = 1 << 60 }

// AddFootprint counts what the node keeps in memory, by kind.
func (n *Node) AddFootprint(f map[string]int) {
	if n.spender != nil {
		f["hand-overs in memory"] += len(n.spender.handOvers) + len(n.spender.returning) + len(n.spender.cleanStops)
	}
	if n.broker == nil {
		return
	}
	f["spenders at brokers"] += len(n.broker.spenders)
	for _, windows := range n.broker.windows {
		for _, ws := range windows {
			if ws != nil {
				f["marks at brokers"] += len(ws.positions)
			}
		}
	}
}

func (s *Spender) Number() uint32  { return s.number }
func (s *Spender) HasUrgent() bool { return len(s.urgent) > 0 }

// IsStatingLimit reports whether a command is on its way in which the broker says that it lends under some limit.
func (n *Node) IsStatingLimit(limit int64) bool {
	return slices.ContainsFunc(n.broker.inFlight, func(c sentCommand) bool {
		return slices.ContainsFunc(c.changes, func(c *nodev1.ShareChange) bool { return c.LendsUnder == limit })
	})
}
