package bank

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// Every hop of a region waits for its bank, and many for the backup too. So a gate that keeps stalling, as on a crowded host, should be neither.
// Each gate tells the bank for how much of the time it has lately been stalled. A bank that a steadier gate outdoes hands over as if it were stopping.

const (
	// A timer that is so late shows a stall.
	leastStall = 12 * time.Millisecond
	// One stall counts for no more than this, so that it takes several to move a bank.
	longestStall = 100 * time.Millisecond
	stallsMemory = 4 * time.Second
	// One gate outdoes another if it is stalled for so many thousandths of the time less, and half as much at most. A whole region may be slow.
	steadierBy = 60
	// leastTenure gives a new bank time to copy its rows, and to learn how the others fare.
	leastTenure = 5 * time.Second
)

// stalls is a node's memory of its own.
type stalls struct {
	unread atomic.Int64 // nanoseconds; it needs no lock
	recent float64      // likewise, fading
	readAt time.Duration
}

// Overslept says how long after it was due a Tick is about to come, if the process was not busy meanwhile.
func (n *Node) Overslept(by time.Duration) {
	if by >= leastStall {
		n.teller.stalls.unread.Add(int64(min(by, longestStall)))
	}
}

// Withheld says what part of its processor time the machine has lately been denied by its host. That comes in slices too short to be stalls.
// It counts for a quarter, since it slows the bank but seldom makes a hop late.
func (n *Node) Withheld(part float64, over time.Duration) {
	n.teller.stalls.unread.Add(int64(max(part, 0) * float64(min(over, stallsMemory)) / 4))
}

// thousandths returns for how much of the recent time the node has been stalled.
func (s *stalls) thousandths(now time.Duration) uint16 {
	s.recent, s.readAt = s.recent*math.Exp(-float64(now-s.readAt)/float64(stallsMemory))+float64(s.unread.Swap(0)), now
	return uint16(min(s.recent/float64(stallsMemory), 1) * 1000)
}

func (g *guest) outdoes(other *guest) bool {
	return other.acked.stalled >= max(g.acked.stalled+steadierBy, 2*g.acked.stalled)
}

// mayBackUp reports whether a guest is fit to be enlisted.
func (b *bank) mayBackUp(g *guest) bool {
	return g.ID != b.self.ID && !g.front && !g.leaving && b.awake-g.heardAt <= 2*heartbeat
}

// isOutdone reports whether some gate would be a steadier backup than a guest.
func (b *bank) isOutdone(g *guest) bool {
	return !g.Keeper && slices.ContainsFunc(b.guests, func(other *guest) bool { return !other.Keeper && other.outdoes(g) && b.mayBackUp(other) })
}

// tendStalls drops a backup that is outdone, or has the bank step down for one that outdoes it.
func (b *bank) tendStalls() {
	own, heir := b.guest(b.self.ID), b.heir()
	if own == nil || heir == nil || heir.Keeper || b.isQuiet || b.awake-b.began < leastTenure {
		return
	}
	if g := b.guest(heir.ID); g.outdoes(own) {
		b.stepsDown = true
	} else if b.isOutdone(g) {
		b.loseBackup(heir.ID)
	}
}
