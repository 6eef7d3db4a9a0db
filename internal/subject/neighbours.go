package subject

import (
	"cmp"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a restore, the log does not know which gates have counts on their disks, and the first to start counts every shard.
// So each disk says how many gates its region had. A reopened window that another may have counted waits until it has the counts of as many.
// A gate that starts with no counts cannot tell whether others have any, so until one of them is heard it waits too.

const (
	// neighboursWithin is the longest wait, since a gate may never return.
	neighboursWithin = 5 * 60 * second
	// maxHeard bounds the gates that a shard remembers. A larger region waits for the longest time.
	maxHeard = 256
	// stoppedTogether is how long before a gate stops another may have, and still count.
	stoppedTogether = 60 * second
	// turnChangesWithin is how long after a roster's end the next turn may begin.
	turnChangesWithin = 5 * second
	longestWindow     = 31 * 24 * 60 * 60 * second
)

// awaitedDisks is a shard's wait. It goes wherever the shard's rows do, to the next gate or to the disk.
type awaitedDisks struct {
	gates        int    // that the region had, or zero if no gate has said
	countedUntil moment // the others may have counted calls before this
	since        moment
	heard        []uint64 // in order, the incarnations whose counts of the ended epoch the shard has; replaced and never edited
}

func awaitedOf(p *nodev1.AwaitedDisks) awaitedDisks {
	return awaitedDisks{int(p.GetGates()), moment(p.GetCountedUntil()), moment(p.GetSince()), p.GetHeard()}
}

func (a awaitedDisks) lastsAt(now moment) bool {
	return a.gates > 1 && len(a.heard) < a.gates && now < a.since+neighboursWithin
}

// inNextEpoch returns what is left of a wait when another epoch ends. It begins again, with nobody heard.
func (a awaitedDisks) inNextEpoch(now moment) awaitedDisks {
	if !a.lastsAt(now) {
		return awaitedDisks{}
	}
	return awaitedDisks{gates: a.gates, countedUntil: a.countedUntil}
}

// message is sent even when the wait is over, so that a gate which comes late does not begin it again.
func (a awaitedDisks) message(now moment) *nodev1.AwaitedDisks {
	if a.since == 0 {
		return nil
	}
	return &nodev1.AwaitedDisks{Gates: uint32(a.gates), CountedUntil: int64(a.countedUntil), Since: int64(min(a.since, now)), Heard: a.heard}
}

// join returns a wait for all that either awaits. A gate that comes late does not make it longer.
func (a awaitedDisks) join(b awaitedDisks) awaitedDisks {
	heard := slices.Concat(a.heard, b.heard)
	slices.Sort(heard)
	heard = slices.Compact(heard)
	return awaitedDisks{
		gates:        max(a.gates, b.gates),
		countedUntil: max(a.countedUntil, b.countedUntil),
		since:        min(cmp.Or(a.since, b.since), cmp.Or(b.since, a.since)),
		heard:        heard[:min(len(heard), maxHeard)],
	}
}

// noteOwnCounts says that a shard has all that this gate knew of the ended epoch, and has the gate that counts it told.
func (c *Counter) noteOwnCounts(s *shard, now moment) {
	s.awaited = s.awaited.join(awaitedDisks{since: now, heard: []uint64{c.accounts.Incarnation()}})
	s.learnt++
}

// finishEndedDisk follows the last rows of a disk whose epoch has ended.
func (c *Counter) finishEndedDisk(now clock.Instant) {
	defer c.lessons.Add(1)
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		c.advance(s, momentOf(now), now.Mono)
		c.noteOwnCounts(s, momentOf(now))
		s.mu.Unlock()
	}
}

// gatesListed counts the region's gates, in the rosters that outlast some moment.
// Gates that share a certificate share a name, so a name stands for as many addresses as it has had at once.
func (c *Counter) gatesListed(since moment) int {
	type seat struct {
		name   string
		number int
	}
	seats := map[seat]bool{}
	for _, r := range c.accounts.Deal().Rosters() {
		isRecent, addresses := r.Until == 0 || startOf(r.Until) > since, map[string][]string{}
		for _, g := range r.Gates {
			if isRecent && strings.HasPrefix(g.Name, c.region+"/") && !slices.Contains(addresses[g.Name], g.Address) {
				addresses[g.Name] = append(addresses[g.Name], g.Address)
				seats[seat{g.Name, len(addresses[g.Name])}] = true
			}
		}
	}
	return len(seats)
}

// gatesToAwait returns how many gates' disks to wait for, should this epoch end. It is zero if that is unknown, since earlier disks are still awaited.
func (c *Counter) gatesToAwait(now moment) int {
	var lastTurnEnd moment
	var latest [account.Shards]span
	for i := range c.shards {
		s := &c.shards[i]
		s.mu.Lock()
		awaits := s.awaitsFirstWord(now)
		lastTurnEnd, latest[i] = max(lastTurnEnd, min(s.countsUntil, now)), s.known.last()
		s.mu.Unlock()
		if awaits {
			return 0
		}
	}
	// A gate that left before this one's last turn ended has handed over, unless a gap shows that it has not.
	since := lastTurnEnd
	for _, known := range latest {
		if wasCountedLast := known.until >= lastTurnEnd-turnChangesWithin; wasCountedLast && known.from > now-stoppedTogether {
			since = min(since, known.from)
		}
	}
	return c.gatesListed(max(since-turnChangesWithin, now-stoppedTogether))
}

func (all spans) last() span {
	if len(all) == 0 {
		return span{}
	}
	return all[len(all)-1]
}

// lackOldTurn reports whether a gate, which counted a shard until about now, never had the counts of one that left too long ago for gatesToAwait.
func (all spans) lackOldTurn(now moment) bool {
	known := all.last()
	return known.until > now-stoppedTogether && known.from > now-longestWindow && known.from < now-stoppedTogether+turnChangesWithin
}

// awaitsFirstWord reports whether no gate of the ended epoch has said how many there were, and one may yet.
func (s *shard) awaitsFirstWord(now moment) bool {
	return now < s.firstWordDue && (s.awaited.gates == 0 || len(s.awaited.heard) == 0)
}

// awaitsNeighbours reports whether a call's window may have counts of an ended epoch, on a disk that is about to be read.
func (c *Counter) awaitsNeighbours(s *shard, d *debit) bool {
	if d.shadow || !d.terms.Period.Long() {
		return false
	}
	if isOlderThanEpoch := d.terms.Born == 0; isOlderThanEpoch && s.awaitsFirstWord(s.clock) {
		return c.accounts.Deal().UsedEarlier(d.terms.Period.At(s.clock.time()))
	}
	return s.awaited.lastsAt(s.clock) && s.awaited.countedUntil > s.windowBegan(&d.terms)
}
