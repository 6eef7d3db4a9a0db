package book

import (
	"cmp"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Nobody can show that forfeited units were not spent, so they are never given back. An operator can grant as many new ones,
// which raises the reserve of that one window. What is granted in place of a line's units is paid off by that line's deposits,
// so the grant shrinks if the line returns.

// IsLong reports whether the account has windows of an hour or more. Only those are reported to the log, and reopened.
func (a *Account) IsLong() bool {
	return !a.Bucket && a.Period != Open && a.Period.Duration() >= time.Hour
}

// mostGranted keeps sums of what gates and keepers have said far from overflow.
const mostGranted = 1 << 53

func bounded(units int64) int64 { return min(max(units, 0), mostGranted) }

// A Reopening is what the log knows of one window that concerns no line.
type Reopening struct {
	end Time
	// SpentEarlier is what earlier epochs knew to be spent.
	SpentEarlier int64
	// At is when an operator last reopened the window, and ZeroedAt when that was last from zero. Each rises every time.
	At, ZeroedAt Time
	// These were granted in place of what an earlier epoch closed, what died with gates, and what was spent.
	Again, Lost, Forgiven int64
	Credits               // of a balance

	deal     uint32 // the last that was sealed at the first reopening. Nobody had yet used a later one.
	zeroedBy uint64 // the index of the entry at ZeroedAt
}

// Reopening returns a window's, which is usually empty.
func (b *Book) Reopening(id uint32, w Window) Reopening {
	if a := b.Account(id); a != nil && a.hasPast() {
		for _, r := range b.pasts[id].reopenings {
			if r.end == w.End {
				return r
			}
		}
	}
	return Reopening{end: w.End}
}

// Raise returns by how much operators have raised a window's limit. That is all that a balance has.
func (b *Book) Raise(id uint32, w Window) int64 {
	r := b.Reopening(id, w)
	raise := r.Again + r.Lost + r.Forgiven + r.Net()
	for _, m := range b.moves(id) {
		if m.end == w.End {
			raise += m.replaced
		}
	}
	return raise
}

// UsableRaise is Raise, less what a balance withholds. Nodes count spending against this, since withheld units may come back and spent ones never do.
func (b *Book) UsableRaise(id uint32, w Window) int64 {
	return b.Raise(id, w) - b.Credits(id).Withheld
}

// Replaced returns how much a line must deposit of a window, because an operator has granted as much in its place.
func (b *Book) Replaced(id uint32, w Window, l Line) int64 { return b.moveOf(id, w, l).replaced }

// IsClosed reports whether an earlier epoch may have used a window, and no operator has reopened it.
func (b *Book) IsClosed(id uint32, w Window) bool {
	return b.wasClosed(id, w) && b.Reopening(id, w).At == 0
}

// wasClosed is IsClosed, but holds after the account's own reopening too.
func (b *Book) wasClosed(id uint32, w Window) bool {
	a := &b.accounts[id]
	if b.IsCarried(a) && !a.PerSubject && w.Start < a.Born {
		return true
	} else if a.IsBalance() || !b.usedEarlier(w) {
		return false
	}
	return b.reopenedBy == 0 || w.Start <= b.reopenedAfter && (!a.IsLong() || a.Born == 0 || a.Created <= b.reopenedBy)
}

// isReopened reports whether an operator has reopened all limits in this epoch.
func (b *Book) isReopened() bool { return b.reopenedBy != 0 && b.reopenedAfter != Never }

// NextClosed returns the first span that an earlier epoch may have used and that ends after t, unless an operator has reopened all.
func (b *Book) NextClosed(t Time) (from, until Time, ok bool) {
	for i := 0; i+1 < len(b.closed) && !b.isReopened(); i += 2 {
		if b.closed[i] != 0 && Time(b.closed[i+1]) > t {
			return Time(b.closed[i]), Time(b.closed[i+1]), true
		}
	}
	return 0, 0, false
}

// dealClosed corrects what r deals of a window that was closed. That is nothing if any node may have opened it while it was.
func (b *Book) dealClosed(r *Regime, id uint32, w Window) {
	if re := b.Reopening(id, w); re.At != 0 && r.Deal.Number > re.deal {
		r.Whole.Flow = min(r.Whole.Flow, float64(max(r.Limit-re.SpentEarlier-b.moveOf(id, w, carriedLine).drawn, 0)))
	} else {
		r.Whole = Share{}
	}
}

// inLaterEpoch returns what is left of a past once its epoch has ended: the terms, grants, and what each window was known to have spent.
func (p past) inLaterEpoch() past {
	later := past{steps: p.steps.timeless()}
	add := func(end Time, spent int64) {
		if spent > 0 {
			later.reopening(end).SpentEarlier += spent
		}
	}
	for _, r := range p.reopenings {
		add(r.end, r.SpentEarlier)
	}
	for _, m := range p.moves {
		add(m.end, m.Spent)
	}
	for _, r := range p.reopenings {
		if r.Credited > 0 {
			kept := later.reopening(r.end)
			kept.Credits = r.Credits.inLaterEpoch(kept.SpentEarlier)
		}
	}
	return later
}

// reopening returns a window's, to be edited.
func (p *past) reopening(end Time) *Reopening {
	i := slices.IndexFunc(p.reopenings, func(r Reopening) bool { return r.end == end })
	if i < 0 {
		i, p.reopenings = len(p.reopenings), append(p.reopenings, Reopening{end: end})
	}
	return &p.reopenings[i]
}

// Grant applies an operator's grants, and returns by how much they have raised windows.
// A window that an entry from the index since on has reopened from zero is left alone, so that a request can be sent again.
func (l *Ledger) Grant(g *nodev1.Grants, since uint64) (granted int64) {
	b := l.book
	if g.Later && b.FollowsAnEpoch() && !b.isReopened() {
		b.reopenedBy, b.reopenedAfter = cmp.Or(b.reopenedBy, l.index), b.time.Add(closedMargin)
		l.publish(headRow, 0)
	}
	for _, grant := range g.Grants {
		id := grant.Account
		a := b.Account(id)
		if a == nil || a.Created != grant.Created || !a.IsLong() {
			continue
		}
		w := a.Period.At(b.time)
		if g.FromZero && b.Reopening(id, w).zeroedBy >= since {
			continue
		}
		before := b.Raise(id, w)
		l.openClosed(id, w)
		if next := a.Period.At(w.End); next.Start <= b.time.Add(2*closedMargin) { // an epoch closes windows some seconds ahead
			l.openClosed(id, next)
		}
		if Time(grant.WindowEnd) == w.End {
			l.replace(id, w, grant, g.FromZero && !a.IsBalance())
		}
		if a.IsBalance() {
			granted += l.release(id)
		}
		granted = bounded(granted + b.Raise(id, w) - before)
	}
	return granted
}

// openClosed reopens a window if it is closed, less what is known to be spent.
func (l *Ledger) openClosed(id uint32, w Window) {
	b := l.book
	if !b.IsClosed(id, w) {
		return
	}
	var r Regime
	var scratch [1]step
	_, isOpened := b.opening(&r, id, w)
	isOpened = isOpened && b.regime(&r, id, b.steps(id, &scratch), max(b.time, w.Start))
	l.editReopening(id, w, func(re *Reopening) {
		re.deal = b.DealAt(Never).Number - uint32(len(b.unsealedDeals()))
		if !b.accounts[id].PerSubject {
			re.Again = max(b.latestTerms(id).limit-re.SpentEarlier, 0)
		}
	})
	if !isOpened {
		return
	}
	// It has been dealt with nothing in it. So draw for each line, or else every tenant's first call would be refused.
	l.drawBases(id, w, &r, min(int64(r.Whole.Flow), max(b.Reserve(id, w, Never), 0)))
}

// replace grants what a keeper has found to be out of reach in a window.
func (l *Ledger) replace(id uint32, w Window, g *nodev1.WindowGrant, fromZero bool) {
	b := l.book
	if fromZero || g.Lost > b.Reopening(id, w).Lost {
		l.editReopening(id, w, func(r *Reopening) {
			if r.Lost = max(r.Lost, bounded(g.Lost)); fromZero {
				r.Forgiven, r.ZeroedAt, r.zeroedBy = max(r.Forgiven, bounded(g.Forgiven)), r.At, l.index
			}
		})
	}
	if len(g.Lines) == 0 {
		return
	}
	s := b.Statement(id, w)
	for _, h := range s.Holdings {
		i := slices.IndexFunc(g.Lines, func(m *nodev1.Move) bool { return Line(m.Line) == h.Line })
		if i < 0 || !s.IsDealt {
			continue
		}
		replaced := max(h.Replaced, bounded(g.Lines[i].Replaced)-(h.Deposited-g.Lines[i].Deposited))
		if replaced != h.Replaced || h.Left() > replaced {
			// The keeper has asked every other bank, so it knows better than the line's own reports what the line had.
			l.editMove(id, w, h.Line, func(m *move) { m.replaced, m.Traded = replaced, m.Traded-max(h.Left()-replaced, 0) })
		}
	}
}

func (l *Ledger) editReopening(id uint32, w Window, edit func(*Reopening)) {
	b := l.book
	p := b.past(id)
	p.reopenings = slices.DeleteFunc(p.reopenings, func(old Reopening) bool { return l.mayDrop(id, old.end) })
	r := p.reopening(w.End)
	r.At = max(b.time, r.At+1)
	edit(r)
	l.setAccount(id, b.accounts[id], p)
}

func (r *Reopening) row() *nodev1.BookReopening {
	return &nodev1.BookReopening{
		WindowEnd: int64(r.end), SpentEarlier: r.SpentEarlier, At: int64(r.At), ZeroedAt: int64(r.ZeroedAt),
		Again: r.Again, Lost: r.Lost, Forgiven: r.Forgiven, Deal: r.deal, ZeroedBy: r.zeroedBy,
		Credited: r.Credited, Cancelled: r.Cancelled, Withheld: r.Withheld, SpentAtGrant: r.spentAtGrant,
	}
}

func reopeningOf(r *nodev1.BookReopening) Reopening {
	credits := Credits{r.Credited, r.Cancelled, r.Withheld, r.SpentAtGrant}
	return Reopening{Time(r.WindowEnd), r.SpentEarlier, Time(r.At), Time(r.ZeroedAt), r.Again, r.Lost, r.Forgiven, credits, r.Deal, r.ZeroedBy}
}
