package subject

import (
	"strings"

	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// After a restore, the log does not know which gates have counts on their disks, and the first to start counts every shard.
// So each disk says how many gates its region had. A reopened window that another may have counted waits until as many are back.

const (
	// neighboursWithin is the longest wait, since a gate may never return.
	neighboursWithin = 5 * 60 * second
	// diskToldWithin is how long after it is listed a gate has handed over what its disk had.
	diskToldWithin = 3 * second
	// stoppedTogether is how long before a gate stops another may have, and still count.
	stoppedTogether = 60 * second
)

// neighbours is what a disk of an ended epoch has said of the region's gates. A value never changes.
type neighbours struct {
	gates  int
	readAt moment
	// By deal, the wait ends at awaitedUntil.
	deal         *ledger.Deal
	awaitedUntil moment
}

// listings returns, in order, when each name among the region's gates was first listed, in the rosters that outlast some moment.
func (c *Counter) listings(deal *ledger.Deal, since moment) (all []moment) {
	seen := map[string]bool{}
	for _, r := range deal.Rosters() {
		isRecent := r.Until == 0 || startOf(r.Until) > since
		for _, g := range r.Gates {
			if isRecent && !seen[g.Name] && strings.HasPrefix(g.Name, c.region+"/") {
				seen[g.Name], all = true, append(all, startOf(r.From))
			}
		}
	}
	return all
}

// awaitsNeighbours reports whether a call's window may have counts of an ended epoch, on a disk that is about to be read.
func (c *Counter) awaitsNeighbours(s *shard, d *debit) bool {
	n := c.neighbours.Load()
	if n == nil || d.shadow || !d.terms.Period.Long() || s.endedInDoubt <= s.windowBegan(&d.terms) {
		return false
	}
	if deal := c.accounts.Deal(); deal != n.deal && s.clock < n.readAt+neighboursWithin {
		n = &neighbours{n.gates, n.readAt, deal, n.readAt + neighboursWithin}
		if listed := c.listings(deal, 0); len(listed) >= n.gates {
			n.awaitedUntil = min(n.awaitedUntil, max(listed[n.gates-1], n.readAt)+diskToldWithin)
		}
		c.neighbours.Store(n)
	}
	return s.clock < n.awaitedUntil
}
