package affinity

import (
	"math/bits"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A Judge chooses an owner for each of a region's shards, from the tallies of its gates. Its zero value is ready to use.
// Nothing in it is saved: a keeper that restarts only loses a round, and the moves that were pending.
type Judge struct {
	round   int64                    // the latest that a gate has reported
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
	size := len(tally.Called)
	wellFormed := size == len(tally.Busy) && (size == 0 || size == account.Shards)
	if from == nil || !wellFormed {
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
	seen int // how many accounts any gate saw

	// A gate is named by its index among the region's gates.
	leader     int // the gate that saw the most accounts which no other gate saw
	leaderOnly int // how many those are
	owner      int // the gate that owns the shard now, or -1
	ownerOnly  int // how many accounts only the owner saw

	busy           int // how many accounts were busy at any gate
	busyAtOneGate  int // how many of those only one gate saw
	busyLeaderOnly int // how many of those only the leader saw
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
	c := count{owner: -1, seen: bits.OnesCount64(seen), busy: bits.OnesCount64(anyBusy), busyAtOneGate: bits.OnesCount64(anyBusy &^ seenTwice)}
	for i, g := range gates {
		called, busy := bitsOf(tallies[i])
		alone := bits.OnesCount64(called &^ seenTwice)
		if alone > c.leaderOnly {
			c.leader, c.leaderOnly = i, alone
			c.busyLeaderOnly = bits.OnesCount64(busy &^ seenTwice)
		}
		if g.Owns.Has(shard) {
			c.owner, c.ownerOnly = i, alone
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

// verdictOf says whether the region as a whole is routed by shard, for which there is far more evidence than for any one shard.
func verdictOf(counts []count) verdict {
	var busy, atOneGate, atLeader int // accounts
	leaders, owned := map[int]bool{}, false
	for _, c := range counts {
		busy += c.busy
		atOneGate += c.busyAtOneGate
		atLeader += c.busyLeaderOnly
		owned = owned || c.owner >= 0
		if c.busyLeaderOnly > 0 {
			leaders[c.leader] = true
		}
	}
	// Calls are routed if most accounts keep to one gate, and those of a shard keep to the same one.
	// The tests for ceasing to be so are looser, so that a region in between does not change every round.
	switch {
	case busy < leastBusy:
		return unclear
	case atLeader*4 < busy || atLeader*3 < atOneGate*2: // under a quarter, or under two thirds
		return unrouted
	case len(leaders) < 2 && !owned:
		return unclear // clients that have left a gate which was down look just like this
	case atLeader*2 >= busy && atLeader*10 >= atOneGate*9: // at least half, and nine tenths
		return routed
	}
	return unclear
}

// decide judges a round for which every gate's tally is in. It returns nil unless the owners should change now.
func (j *Judge) decide(gates []*ledger.Gate) []*nodev1.GateRow {
	var tallies []*nodev1.Tally
	for _, g := range gates {
		tallies = append(tallies, j.tallies[g.Incarnation])
	}
	counts := make([]count, account.Shards)
	for shard := range counts {
		counts[shard] = countShard(gates, tallies, uint16(shard))
	}
	switch verdictOf(counts) {
	case routed:
		urgent := j.noteMoves(gates, counts)
		waitedEnough := j.round-j.proposedIn >= batchRounds || j.round < j.proposedIn // or the clocks have been put back
		if len(j.pending) > 0 && (urgent || waitedEnough) {
			return j.propose(gates, counts)
		}
	case unrouted:
		j.pending = nil
		if slices.ContainsFunc(counts, func(c count) bool { return c.owner >= 0 }) {
			return j.propose(gates, nil) // no shard has an owner any more
		}
	}
	return nil
}

// noteMoves notes the shards that should move. In a region that is routed, a single call shows where its shard goes.
// It reports whether so many accounts are in the wrong place that the change should not wait.
func (j *Judge) noteMoves(gates []*ledger.Gate, counts []count) (urgent bool) {
	if j.pending == nil {
		j.pending = map[uint16]uint64{}
	}
	var seen, misplaced int
	for shard, c := range counts {
		seen += c.seen
		switch {
		case c.leaderOnly > 2*c.ownerOnly:
			j.pending[uint16(shard)] = gates[c.leader].Incarnation
			if c.owner < 0 || c.busyLeaderOnly > 0 { // a stray call is no reason to hurry a shard from its owner
				misplaced += c.seen
			}
		case c.ownerOnly > 0:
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
