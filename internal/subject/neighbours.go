package subject

import (
	"cmp"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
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

// awaitedDisks is a shard's wait. It goes wherever the shard's rows do, to the next gate or to the disk.
type awaitedDisks struct {
	gates        int    // that the region had, or zero if there is no wait
	countedUntil moment // the others may have counted calls before this
	since        moment
}

func awaitedOf(p *nodev1.AwaitedDisks) awaitedDisks {
	return awaitedDisks{int(p.GetGates()), moment(p.GetCountedUntil()), moment(p.GetSince())}
}

func (a awaitedDisks) lastsAt(now moment) bool { return a.gates > 1 && now < a.since+neighboursWithin }

// message returns nil if the wait has run out.
func (a awaitedDisks) message(now moment) *nodev1.AwaitedDisks {
	if !a.lastsAt(now) {
		return nil
	}
	return &nodev1.AwaitedDisks{Gates: uint32(a.gates), CountedUntil: int64(a.countedUntil), Since: int64(min(a.since, now))}
}

// join returns a wait for all that either awaits. A gate that comes late does not make it longer.
func (a awaitedDisks) join(b awaitedDisks) awaitedDisks {
	return awaitedDisks{max(a.gates, b.gates), max(a.countedUntil, b.countedUntil), min(cmp.Or(a.since, b.since), cmp.Or(b.since, a.since))}
}

// listings returns, in order, when each name among the region's gates was first listed, in the rosters that outlast some moment.
func listings(deal *ledger.Deal, region string, since moment) (all []moment) {
	seen := map[string]bool{}
	for _, r := range deal.Rosters() {
		isRecent := r.Until == 0 || startOf(r.Until) > since
		for _, g := range r.Gates {
			if isRecent && !seen[g.Name] && strings.HasPrefix(g.Name, region+"/") {
				seen[g.Name], all = true, append(all, startOf(r.From))
			}
		}
	}
	return all
}

// awaitsNeighbours reports whether a call's window may have counts of an ended epoch, on a disk that is about to be read.
func (c *Counter) awaitsNeighbours(s *shard, d *debit) bool {
	a := s.awaited
	if !a.lastsAt(s.clock) || d.shadow || !d.terms.Period.Long() || a.countedUntil <= s.windowBegan(&d.terms) {
		return false
	}
	r, _ := c.view()
	listed := r.listings()
	return len(listed) < a.gates || s.clock < max(listed[a.gates-1], a.since)+diskToldWithin
}
