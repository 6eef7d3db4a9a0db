package affinity

import (
	"math/bits"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A Judge turns the tallies of one region into owners. Its zero value is ready, and it can be lost at any time.
type Judge struct {
	round   int64
	tallies map[uint64]*nodev1.Tally // of that round, by the gate's incarnation

	// pending holds the incarnation of the gate that each shard should move to, in the next change.
	pending    map[uint16]uint64
	proposedIn int64 // the last round that led to a change
}

const (
	// leastBusy is how many busy accounts a region needs, for its tallies to say anything about its proxies.
	leastBusy = 8
	// Every new roster has each gate derive every opening again. So a change that moves under one in
	// batchOneIn of a gate's even part of the accounts waits until batchRounds have passed since the last.
	batchOneIn  = 4
	batchRounds = int64(time.Minute / Round)
)

// Hear takes a gate's tally. If that is the last of its round, and the owners of the region's shards
// should change, it returns the shards that each of the region's gates should own.
func (j *Judge) Hear(roster *ledger.Roster, incarnation uint64, tally *nodev1.Tally) []*nodev1.GateRow {
	from := roster.Find(incarnation)
	if size := len(tally.Called); from == nil || size != len(tally.Busy) || size != 0 && size != ledger.Shards {
		return nil
	}
	if j.tallies == nil || tally.Round != j.round {
		j.round, j.tallies = tally.Round, map[uint64]*nodev1.Tally{}
	}
	j.tallies[incarnation] = tally
	gates := roster.Regions[from.Region]
	if len(gates) < 2 || slices.ContainsFunc(gates, func(g *ledger.Gate) bool { return j.tallies[g.Incarnation] == nil }) {
		return nil
	}
	owners := j.decide(gates)
	j.tallies = nil
	return owners
}

// A count is what the tallies of a round say about one shard.
type count struct {
	seen    int // the accounts that any gate saw
	leader  int // the gate that alone saw the most accounts
	led     int // how many it alone saw
	owner   int // the gate that owns the shard now, or -1
	defends int // how many that gate alone saw

	busy, busyAlone, busyLed int // the busy accounts, those that only one gate saw, and those that only the leader saw
}

// countShard compares the gates' tallies, which are in the same order as the gates.
func countShard(gates []*ledger.Gate, tallies []*nodev1.Tally, shard uint16) count {
	bitsOf := func(t *nodev1.Tally) (called, busy uint64) {
		if len(t.Called) > 0 {
			return t.Called[shard], t.Busy[shard]
		}
		return 0, 0
	}
	var seen, seenTwice, anyBusy uint64
	for _, t := range tallies {
		called, busy := bitsOf(t)
		seenTwice |= seen & called
		seen, anyBusy = seen|called, anyBusy|busy
	}
	c := count{owner: -1, seen: bits.OnesCount64(seen), busy: bits.OnesCount64(anyBusy), busyAlone: bits.OnesCount64(anyBusy &^ seenTwice)}
	for i, g := range gates {
		called, busy := bitsOf(tallies[i])
		alone := bits.OnesCount64(called &^ seenTwice)
		if alone > c.led {
			c.leader, c.led, c.busyLed = i, alone, bits.OnesCount64(busy&^seenTwice)
		}
		if g.Owns.Has(shard) {
			c.owner, c.defends = i, alone
		}
	}
	return c
}

// A verdict is what a round says about a region's proxies.
type verdict uint8

const (
	unclear verdict = iota
	routed
	unrouted
)

// weigh asks whether the region as a whole is routed by shard, for which there is far more evidence than for any one shard.
func weigh(counts []count) verdict {
	var busy, alone, led int
	leaders, owned := map[int]bool{}, false
	for _, c := range counts {
		busy, alone, led, owned = busy+c.busy, alone+c.busyAlone, led+c.busyLed, owned || c.owner >= 0
		if c.busyLed > 0 {
			leaders[c.leader] = true
		}
	}
	// Calls are routed if most accounts keep to one gate, and those of a shard keep to the same one.
	// The tests for ceasing to be so are looser, so that a region in between does not change every round.
	switch {
	case busy < leastBusy:
		return unclear
	case led*4 < busy || led*3 < alone*2:
		return unrouted
	case len(leaders) < 2 && !owned:
		return unclear // clients that have left a gate which was down look just like this
	case led*2 >= busy && led*10 >= alone*9:
		return routed
	}
	return unclear
}

func (j *Judge) decide(gates []*ledger.Gate) []*nodev1.GateRow {
	var tallies []*nodev1.Tally
	for _, g := range gates {
		tallies = append(tallies, j.tallies[g.Incarnation])
	}
	counts := make([]count, ledger.Shards)
	for shard := range counts {
		counts[shard] = countShard(gates, tallies, uint16(shard))
	}
	switch weigh(counts) {
	case routed:
		if urgent := j.follow(gates, counts); len(j.pending) > 0 && (urgent || j.round-j.proposedIn >= batchRounds || j.round < j.proposedIn) {
			return j.propose(gates, counts)
		}
	case unrouted:
		if j.pending = nil; slices.ContainsFunc(counts, func(c count) bool { return c.owner >= 0 }) {
			return j.propose(gates, nil)
		}
	}
	return nil
}

// follow notes the shards that should move. In a region that is routed, a single call shows where its shard goes.
// It reports whether so many accounts are in the wrong place that the change should not wait.
func (j *Judge) follow(gates []*ledger.Gate, counts []count) (urgent bool) {
	if j.pending == nil {
		j.pending = map[uint16]uint64{}
	}
	var seen, misplaced int
	for shard, c := range counts {
		seen += c.seen
		switch {
		case c.led > 2*c.defends:
			j.pending[uint16(shard)] = gates[c.leader].Incarnation
			if c.owner < 0 || c.busyLed > 0 { // a stray call is no reason to hurry a shard from its owner
				misplaced += c.seen
			}
		case c.defends > 0:
			delete(j.pending, uint16(shard))
		}
	}
	return misplaced > 0 && misplaced*batchOneIn*len(gates) >= seen
}

// propose returns the shards of each gate: those that it has in counts, with the pending moves made.
func (j *Judge) propose(gates []*ledger.Gate, counts []count) (owners []*nodev1.GateRow) {
	for i, g := range gates {
		var owns ledger.ShardSet
		for shard, c := range counts {
			if to, moves := j.pending[uint16(shard)]; to == g.Incarnation || !moves && c.owner == i {
				owns.Add(uint16(shard))
			}
		}
		owners = append(owners, &nodev1.GateRow{Incarnation: g.Incarnation, Shards: owns.Bytes()})
	}
	j.pending, j.proposedIn = nil, j.round
	return owners
}
