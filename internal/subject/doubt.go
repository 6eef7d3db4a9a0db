package subject

import (
	"maps"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// This file says what a gate must fear of the charges that it knows nothing of. Fear is worked out for each call.

// doubtUntil returns the moment before which there may have been charges that the gate knows nothing of.
func (s *shard) doubtUntil() moment { return s.known.wholeFrom(s.clock) }

// wholeFrom returns the start of the span that ends at some moment, or that moment if none does.
func (all spans) wholeFrom(now moment) moment {
	if last := len(all) - 1; last >= 0 && all[last].until == now {
		return all[last].from
	}
	return now
}

// doubtOf is doubtUntil for one limit, some of whose rows may have been dropped.
func (s *shard) doubtOf(t *grant.SubjectTerms) moment {
	return max(s.doubtUntil(), s.dropped[limitID{account: uint64(t.ID), created: t.Created}])
}

// doubtsWindow reports whether a limit's open window may have such charges.
func (s *shard) doubtsWindow(t *grant.SubjectTerms) bool {
	return s.doubtOf(t) > s.windowBegan(t)
}

// windowBegan returns the first moment at which a limit's open window can have been charged.
func (s *shard) windowBegan(t *grant.SubjectTerms) moment {
	return max(firstUse(t), startOf(t.Period.At(s.clock.time()).Start))
}

// fearedDebt returns the most that a subject can owe, if there may have been charges that this gate knows nothing of. Otherwise it is zero.
func (c *Counter) fearedDebt(s *shard, d *debit) int64 {
	if d.shadow {
		return 0
	}
	if d.table.window == 0 {
		feared := c.fearedOfBucket(s, &d.terms, &d.table.rate)
		if d.table.isTab() {
			feared = max(feared, min(feared+d.table.owed(d.subject, d.inTable), d.table.ceilingOf(d.subject, d.inTable)))
		}
		return feared
	}
	deal, w := c.accounts.Deal(), d.terms.Period.At(s.clock.time())
	closed := deal.Closed(w)
	if closed && c.isReopened(d.terms.ID, w) {
		if closed = false; s.doubtOf(&d.terms) < startOf(deal.ReopenedAt()) { // the operator has granted whatever was in doubt
			return 0
		}
	}
	if closed || s.doubtsWindow(&d.terms) {
		return d.most
	}
	return 0
}

// isReopened reports whether a window that an earlier epoch has used may be charged. That waits for the counts on the gate's disk.
func (c *Counter) isReopened(id uint32, w account.Window) bool {
	return w.Long() && !c.inheriting.Load() && (c.accounts.Deal().Reopened() || c.accounts.Reopened(id, w))
}

// fearedOfBucket returns the most that is still owed of the unknown charges to a bucket.
func (c *Counter) fearedOfBucket(s *shard, terms *grant.SubjectTerms, refill *rate) (feared int64) {
	burst := terms.Bucket.Burst * finer
	if until := startOf(c.accounts.Deal().ClosedUntil(s.clock.time())); until != 0 { // that epoch may have had any burst
		feared = burst - refill.between(c.skew()+until, s.clock)
	}
	until := s.doubtOf(terms)
	if from := until + c.skew(); until > firstUse(terms) && !refill.isPaid(from, s.clock) {
		owed, isRecorded := refill.mostOwedAt(until, burst), !c.accounts.Deal().BeforeFormat10()
		if isRecorded {
			feared = max(feared, owed-refill.between(from, s.clock))
		}
		if !isRecorded || !refill.isWhole() {
			feared = max(feared, refill.leftOfUnrecorded(min(owed, burst), from, s.clock))
		}
	}
	return min(max(feared, 0), mostDebt)
}

// forgetDrops forgets those of a shard that leave nothing to fear.
func (c *Counter) forgetDrops(s *shard) {
	maps.DeleteFunc(s.dropped, func(id limitID, until moment) bool {
		terms, exists := c.termsOf(id)
		if refill := rateOf(&terms); exists && terms.Bucket.Burst != 0 {
			return c.fearedOfBucket(s, &terms, &refill) == 0
		}
		return !exists || until <= startOf(terms.Period.At(s.clock.time()).Start)
	})
}
