package subject

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// While a gate fears that a bucket has debts which it knows nothing of, it puts the bucket's charges on a tab: a table of their own.
// A subject then owes its tab, on top of its earlier debt or of the fear. The refill goes to those first, so none is given twice.
// Once nothing is feared the tab is added to the bucket's rows, and the fear has left no trace in them.
//
// A tab is named for the moment at which the unknown time ended. Every gate that charges it knows of all charges since,
// so of two copies the higher is right. A gate that knows that time and has no such tab has added it to another table.

// tabFor returns the tab on which a bucket's charges go now, or nil if they go in its own rows. It settles the tabs that are over.
func (c *Counter) tabFor(s *shard, own *table, terms *grant.SubjectTerms) *table {
	hasTabs := len(s.tabs) > 0 && s.tabs[own.id] != nil
	if !hasTabs && c.accounts.Deal().BeforeFormat10() { // an older heir would take a tab for the bucket's rows
		return nil
	}
	feared := c.fearedOfBucket(s, terms, &own.rate)
	if feared == 0 {
		for hasTabs && s.tabs[own.id] != nil {
			c.settle(s, s.tabs[own.id][0], own)
		}
		return nil
	}
	id := own.id
	id.tab = max(min(s.doubtOf(terms), s.clock), 1)
	tab, earlier := c.tableOf(s, id, ^c.memory.seed), own.rows.highest()
	for _, t := range s.tabs[own.id] {
		t.follow(s)
		t.rate = own.rate
	}
	for i := len(s.tabs[own.id]) - 1; i >= 0; i-- {
		if t := s.tabs[own.id][i]; t != tab && t.lastCharge >= id.tab {
			c.settle(s, t, tab)
		} else if t != tab {
			earlier = min(earlier+t.rows.highest(), mostDebt)
		}
	}
	tab.held, tab.lastCharge = max(tab.held, feared, earlier), s.clock
	return tab
}

// settle adds a tab to another table, and drops it.
func (c *Counter) settle(s *shard, tab, into *table) {
	tab.follow(s)
	tab.applyOverlaps()
	into.applyOverlaps()
	if into.rows.highest() == 0 { // as after a crash, when a tab can have millions
		into.rows, tab.rows = tab.rows, into.rows
	}
	for subject, debt := range tab.rows.all {
		p, earlier := into.rows.find(subject)
		p, _ = into.rows.makeRoom(p, subject, true)
		into.rows.set(p, subject, min(earlier+debt, mostDebt))
	}
	if s.remove(tab); s.copying != nil { // the copy must begin again
		s.copying = nil
		c.lessons.Add(1)
	}
}

// settleTabs settles those whose doubt has ended, so that they refill though no call comes.
func (c *Counter) settleTabs(s *shard) {
	if counts := s.clock < s.countsUntil && !c.stopped.Load(); !counts {
		return
	}
	for id := range s.tabs {
		if terms, exists := c.termsOf(id); exists && terms.Bucket.Burst != 0 {
			if own := c.ownTable(s, id, &terms); c.fearedOfBucket(s, &terms, &own.rate) == 0 {
				c.tabFor(s, own, &terms)
			}
		}
	}
}

// owedBefore returns what a subject is known to owe apart from one tab.
func (s *shard) owedBefore(tab, own *table, subject uint64) int64 {
	_, owed := own.rows.find(subject)
	for _, t := range s.tabs[own.id] {
		if _, debt := t.rows.find(subject); t != tab {
			owed = min(owed+t.owed(subject, debt), mostDebt)
		}
	}
	return owed
}

// hasEveryCharge reports whether the gate has all that another's copy of a tab has, though it may have settled its own.
func (s *shard) hasEveryCharge(first, last moment) bool {
	isOwnLatest := s.clock < s.countsUntil && s.doubtUntil() <= first
	return isOwnLatest || s.known.cover(first, last)
}

// dropSettledTabs is for the last part of a hand-over, which names every tab that its sender has.
func (s *shard) dropSettledTabs(last *nodev1.SubjectShard, known spans) (dropped bool) {
	named := map[limitID]bool{}
	for _, list := range last.Rows {
		named[idOf(list)] = true
	}
	for _, tabs := range s.tabs {
		for _, t := range slices.Clone(tabs) {
			if !named[t.id] && known.cover(t.id.tab, t.lastCharge) {
				s.remove(t)
				dropped = true
			}
		}
	}
	return dropped
}
