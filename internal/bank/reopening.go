package bank

import (
	"math"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// An operator's grant is only a larger reserve (book/reopen.go). This file has what else it changes: what callers are told, and subjects' counts.

// raise returns by how much operators have raised the window that a cell's calls are paid from at a time.
func (p *purse) raise(id uint32, c *cell, t book.Time) int64 {
	if !c.isRaised {
		return 0
	}
	return max(p.book.UsableRaise(id, c.period.At(t)), 0)
}

// noteGone is called as an item is paid. Its caller is told of no unit that the log takes to be forfeited.
// That is only an operator's estimate, so it never makes a window count as spent.
func (p *purse) noteGone(item *Item) {
	if a := p.asides.at(item.Account); a.gone > 0 && item.lots[1] == nil && item.lots[0] == &item.cell.latest {
		if item.Hold == 0 {
			a.gone += item.Cost
		}
		item.gone = a.gone
	}
}

// refuseUnopened ends a charge that has an item which the gate cannot open. After a restore that lasts until the region is dealt
// again, but a window that is closed will have nothing then either.
func (p *purse) refuseUnopened(ch *Charge, item *Item, t book.Time) {
	ch.Outcome = Unavailable
	if !p.isClosed(item.Account, t) {
		return
	}
	p.refuseAlone(ch, item, t)
	ch.Outcome, ch.RetryIn = Reached, item.Window.End.Sub(t)
}

func (p *purse) isClosed(id uint32, t book.Time) bool {
	if !p.book.FollowsAnEpoch() {
		return false
	}
	a := p.book.Account(id)
	return a != nil && !a.Bucket && t <= p.horizon && p.book.IsClosed(id, a.Period.At(t))
}

// doubtSpending lowers what a cell takes to be gone, if the reserve shows that units have come back from a line that had been given up.
func (p *purse) doubtSpending(id uint32, c *cell) {
	if a := p.book.Account(id); a == nil || a.Bucket || a.Period.Fleeting() || c.latest.spent == 0 {
		return
	}
	if r, ok := p.book.RegimeAt(id, p.latest); ok {
		w := c.period.At(c.latest.asOf - 1)
		c.latest.spent = min(c.latest.spent, float64(max(r.Limit+p.book.UsableRaise(id, w)-max(p.book.Reserve(id, w, p.latest), 0), 0)))
	}
}

// goneEarlier returns how much of a window's limit, with its raise, went with an earlier epoch.
func (b *bank) goneEarlier(e entry, p *pile) float64 {
	if !b.book.FollowsAnEpoch() {
		return 0
	}
	w := b.window(e, p)
	if r, ok := b.book.RegimeAt(e.id, b.time); ok && b.book.IsClosed(e.id, w) {
		return float64(r.Limit)
	}
	r := b.book.Reopening(e.id, w)
	return float64(r.Again + r.SpentEarlier)
}

// isShut reports whether nobody knows what a window's subjects have spent.
func (b *bank) isShut(s *subjects, a *book.Account, w book.Window) bool {
	wentWithALine := b.followsALine && w.Start < b.countsFrom && a.Born < b.countsFrom && b.book.Reopening(s.id, w).ZeroedAt < b.countsFrom
	return wentWithALine || b.book.IsClosed(s.id, w)
}

// reopenSubjects acts on an operator's reopening of a window, if that is new. Only one from zero forgives what is known, or may have been lost in a crash.
func (b *bank) reopenSubjects(s *subjects, a *book.Account, w book.Window) {
	if !a.IsLong() {
		return
	}
	r := b.book.Reopening(s.id, w)
	if r.At <= s.reopened {
		return
	}
	if r.ZeroedAt > s.reopened {
		s.forgive(math.MaxInt64)
	}
	if s.reopened, s.owed, s.crash = r.At, 0, max(w.Start-1, r.ZeroedAt); b.isShut(s, a, w) {
		s.owed = mostDebt
	}
	b.touchSubjects(s)
}
