package book

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A window's units are dealt as it opens, or else lie in its reserve:
//
//	reserve = limit + raise - dealt - drawn + deposited
//
// The log grants a draw only as far as the reserve goes. An edit changes the limit and nothing else, so the reserve takes
// the difference. A lowering can leave it negative, and then nobody spends until banks have deposited enough.

const (
	// lastOrders is how near its end a window is left alone by a lowering, since deposits would come too late.
	lastOrders = 2 * time.Second
	// drawAhead is how long before a window starts its reserve may move. It is within Lead, so no later edit can change what is dealt.
	drawAhead = time.Second
	// earliestUse is how long before an account's birth a window may end, and still be dealt. See Ledger.Delete.
	earliestUse = 2 * time.Minute
	// closedMargin is how far from the log's time an earlier epoch may have opened windows.
	closedMargin = Lead + 3*time.Second
)

// A move is the totals of one line in one window.
type move struct {
	end              Time
	line             Line
	deal             uint32 // the latest when it was written; see late.go
	drawn, deposited int64
	Report                 // the last
	replaced         int64 // see reopen.go
}

// Opening returns the regime that deals a window, and the time as of which it does. That is the window's start or the account's
// birth, whichever is later. If no line was dealt then, it is the start of the window's first deal that has any.
// The result is the same at every node for as long as the window is open, but for Until.
//
// It fails as RegimeAt does, and while the window has no such deal. A window that is closed has a Whole of zero.
func (b *Book) Opening(id uint32, w Window) (r Regime, dealtAt Time, ok bool) {
	dealtAt, ok = b.opening(&r, id, w)
	return r, dealtAt, ok && dealtAt <= b.horizon
}

// opening is Opening with no horizon.
func (b *Book) opening(r *Regime, id uint32, w Window) (dealtAt Time, ok bool) {
	a := b.Account(id)
	if a == nil || len(b.deals) == 0 {
		return 0, false
	}
	dealtAt = max(w.Start, a.Born)
	for i := b.dealIndex(dealtAt); b.deals[i].Empty(); i = b.dealIndex(dealtAt) { // a deal may be replaced as it begins
		if i+1 == len(b.deals) || b.deals[i+1].From >= w.End {
			return 0, false
		}
		dealtAt = b.deals[i+1].From
	}
	var scratch [1]step
	ok = b.regime(r, id, b.steps(id, &scratch), dealtAt) && !r.Deal.Empty()
	if b.isForgotten(a, w) {
		r.Whole = Share{}
	} else if b.wasClosed(id, w) {
		b.dealClosed(r, id, w)
	}
	return dealtAt, ok
}

// isForgotten reports whether nobody knows what has been spent of a window: it is over, or an earlier account of the same limit may have used it.
func (b *Book) isForgotten(a *Account, w Window) bool {
	return w.End <= b.forgotten() || w.End <= a.Born.Add(-earliestUse)
}

// IsOrdinary reports whether a window is dealt by its regime alone, for every account that was born before it.
func (b *Book) IsOrdinary(w Window) bool { return w.End > b.forgotten() && !b.usedEarlier(w) }

// usedEarlier reports whether an earlier epoch may have used a window.
func (b *Book) usedEarlier(w Window) bool {
	for i := 0; i+1 < len(b.closed); i += 2 {
		if Time(b.closed[i]) < w.End.Add(closedMargin) && w.Start.Add(-closedMargin) <= Time(b.closed[i+1]) {
			return true
		}
	}
	return false
}

// Reserve returns what a window's reserve holds at t. Nobody may spend while that is negative. At Never, it is what may be drawn.
//
// A raise counts at once. A lowering counts from when it is due, whatever its seal says, unless the window
// ends within 2 s of that. A window that is closed, or whose opening is not yet known, has no reserve.
func (b *Book) Reserve(id uint32, w Window, t Time) int64 {
	limit, out := b.balance(id, w, t, func(Line, int64) {})
	return limit - out
}

// balance returns the limit that holds for a window at t, with its raise, and how much has left its reserve.
// It tells late of the late openings that are in no row yet.
func (b *Book) balance(id uint32, w Window, t Time, late func(Line, int64)) (limit, out int64) {
	var r Regime
	dealtAt, ok := b.opening(&r, id, w)
	a := b.Account(id)
	if !ok || a.Bucket || a.PerSubject || b.isForgotten(a, w) || b.IsClosed(id, w) {
		return 0, 0
	}
	out, through := int64(r.Whole.Flow), r.Deal.Number
	for _, m := range b.moves(id) {
		if m.end == w.End {
			out, through = out+m.drawn-m.deposited, max(through, m.deal)
		}
	}
	var again int64
	if a.hasPast() {
		re := b.Reopening(id, w)
		limit, again, out = b.Raise(id, w), re.Again, out+re.SpentEarlier+re.Withheld
	}
	b.lateOpenings(id, &r, dealtAt, through, r.Limit-out, func(l Line, units int64) {
		out += units
		late(l, units)
	})
	highest := b.highestLimit(id, max(min(t, w.End.Add(-lastOrders)-1), dealtAt), whenDue)
	if a.Period.Duration() <= lastOrders {
		highest = max(highest, r.Limit) // if that was outdated, its holders have left the difference alone
	}
	return limit + highest, out + again
}

// Ceiling returns the most of a window that all lines can have had together: its highest limit since it opened, with its highest raise.
func (b *Book) Ceiling(id uint32, w Window) int64 {
	return b.highestLimit(id, max(w.Start, b.accounts[id].Born), whenInForce) + b.Raise(id, w) + b.Credits(id).Cancelled
}

// A reckoning says from which of its times a step counts.
type reckoning bool

const whenInForce, whenDue reckoning = false, true

func (r reckoning) of(s *step) Time {
	if r == whenDue {
		return s.due
	}
	return s.from
}

// highestLimit returns the highest limit that an account has at t or later.
func (b *Book) highestLimit(id uint32, t Time, begins reckoning) (limit int64) {
	var scratch [1]step
	steps := b.steps(id, &scratch)
	for i, ends := len(steps)-1, Never; i >= 0; i-- {
		from := begins.of(&steps[i])
		limit = max(limit, steps[i].limit)
		if number := steps[i].slot; number != 0 {
			limit = max(limit, b.slots[number].highestLimit(max(t, from), ends, begins))
		}
		if ends = from; from <= t {
			break
		}
	}
	return limit
}

// highestLimit returns the highest of a slot from one time to another, both included.
func (tl timeline) highestLimit(first, last Time, begins reckoning) (limit int64) {
	for i := len(tl) - 1; i >= 0; i-- {
		from := begins.of(&tl[i])
		if from <= last {
			limit = max(limit, tl[i].limit)
		}
		if from <= first {
			break
		}
	}
	return limit
}

func (b *Book) moves(id uint32) []move {
	if a := b.Account(id); a == nil || !a.hasPast() {
		return nil
	}
	return b.pasts[id].moves
}

// moveOf returns a line's totals in a window, without any late opening that is in no row yet.
func (b *Book) moveOf(id uint32, w Window, l Line) move {
	for _, m := range b.moves(id) {
		if m.end == w.End && m.line == l {
			return m
		}
	}
	return move{}
}

// Granted returns what the log has put in a line's hands beyond its base share, and what the line has put back.
// Both are totals, which never fall while the window is open. What is drawn includes any late opening.
func (b *Book) Granted(id uint32, w Window, l Line) (drawn, deposited int64) {
	m := b.moveOf(id, w, l)
	drawn, deposited = m.drawn, m.deposited
	if a := b.Account(id); a != nil && b.hasArrivalAfter(max(w.Start, a.Born)) {
		b.balance(id, w, Never, func(late Line, units int64) {
			if late == l {
				drawn += units
			}
		})
	}
	return drawn, deposited
}

// move applies a line's totals. A draw is granted as far as the reserve goes, and no more can be deposited than has left it.
func (l *Ledger) move(m *nodev1.Move, mayDraw bool) {
	b, id, line := l.book, m.Account, Line(m.Line)
	a := b.Account(id)
	if a == nil || m.Created != 0 && m.Created != a.Created || m.WindowEnd <= 0 {
		return
	}
	w := a.Period.At(Time(m.WindowEnd) - 1)
	if w.End != Time(m.WindowEnd) || w.Start > b.time.Add(drawAhead) {
		return
	}
	limit, out := b.balance(id, w, Never, func(Line, int64) {})
	if limit == 0 && out == 0 {
		return
	}
	old := b.moveOf(id, w, line)
	drawn, _ := b.Granted(id, w, line)
	deposit := min(max(m.Deposited, old.deposited)-old.deposited, out)
	repaid, draw, report := min(deposit, old.replaced), int64(0), old.Report
	if mayDraw {
		draw = min(max(m.Drawn, drawn)-drawn, max(limit-repaid-out+deposit, 0))
	}
	if m.Traded != nil && (a.IsLong() || b.Notify(id) != "") {
		report = Report{max(old.Spent, bounded(m.Spent)), min(max(*m.Traded, -mostGranted), mostGranted), max(old.Lost, bounded(m.Lost))}
	}
	if deposit != 0 || draw != 0 || report != old.Report {
		l.editMove(id, w, line, func(total *move) {
			total.drawn, total.deposited, total.replaced = total.drawn+draw, total.deposited+deposit, total.replaced-repaid
			total.Report = report
		})
		if draw != 0 {
			l.noteDraw(id)
		}
		l.foldForgotten(id)
	}
	l.tellOfUse(id, w, bounded(m.Gone))
	if report.Lost > old.Lost {
		l.tellOfForfeit(id)
	}
}

// mayDrop reports whether the rows of a window that ends at some time may go. A long one's outlast a leap, since the time may be put back.
func (l *Ledger) mayDrop(id uint32, end Time) bool {
	return end <= l.book.forgotten()-l.leap || end <= l.book.forgotten() && !l.book.accounts[id].IsLong()
}

// editMove changes a line's totals in a window that is dealt. It first writes the window's late openings into its rows.
func (l *Ledger) editMove(id uint32, w Window, line Line, edit func(*move)) {
	b := l.book
	var late []move
	b.balance(id, w, Never, func(l Line, units int64) { late = append(late, move{line: l, drawn: units}) })
	p := b.past(id)
	p.moves = slices.DeleteFunc(p.moves, func(old move) bool { return l.mayDrop(id, old.end) })
	var total *move
	for _, c := range append(late, move{line: line}) {
		i := slices.IndexFunc(p.moves, func(old move) bool { return old.end == w.End && old.line == c.line })
		if i < 0 {
			i, p.moves = len(p.moves), append(p.moves, move{end: w.End, line: c.line})
		}
		total = &p.moves[i]
		total.deal, total.drawn = b.DealAt(Never).Number, total.drawn+c.drawn
	}
	edit(total)
	l.setAccount(id, b.accounts[id], p)
}
