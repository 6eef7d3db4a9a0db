package subject

import "slices"

// A shadow refuses nothing, so a gate goes on counting its window though it lacks earlier rows. To keep the higher of two such
// counts would lose the other. So a gate in doubt counts in a table of its own, and a subject has spent the sum of all tables.

// maxDoubters bounds the tables that one call reads. Any further gate's counts are merged with those that were made in no doubt.
const maxDoubters = 64

// doubterFor returns the limitID.doubter under which the gate counts a call.
func (c *Counter) doubterFor(s *shard, d *debit) uint64 {
	countsInDoubt := d.shadow && d.terms.Bucket.Burst == 0 && s.doubtsWindow(&d.terms)
	if !countsInDoubt || c.accounts.Deal().BeforeFormat10() {
		return 0
	}
	return s.admitDoubter(c.accounts.Incarnation())
}

// admitDoubter returns zero if the shard has no room for the gate.
func (s *shard) admitDoubter(gate uint64) uint64 {
	if gate == 0 || slices.Contains(s.doubters, gate) {
		return gate
	} else if len(s.doubters) == maxDoubters {
		return 0
	}
	s.doubters = append(s.doubters, gate)
	return gate
}

// spentBeside returns what a subject has spent in all of a limit's tables but one.
func (s *shard) spentBeside(own limitID, subject uint64) (spent int64) {
	for i := -1; i < len(s.doubters); i++ {
		id := limitID{account: own.account, created: own.created}
		if i >= 0 {
			id.doubter = s.doubters[i]
		}
		if id != own && s.tables[id] != nil {
			s.tables[id].follow(s)
			_, debt := s.tables[id].rows.find(subject)
			spent = min(spent+debt, mostDebt)
		}
	}
	return spent
}

// forgetDoubters keeps only those that still have a table.
func (s *shard) forgetDoubters() {
	s.doubters = nil
	for id := range s.tables {
		s.admitDoubter(id.doubter)
	}
}
