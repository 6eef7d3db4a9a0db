package grant

import "github.com/tollgate/tollgate/internal/quota/account"

// sentAway is what other gates have paid, in one window, for calls that this one answered. They report that only later.
type sentAway struct {
	number uint32 // of the window
	units  int64
}

func (s sentAway) in(number uint32) int64 {
	if s.number != number {
		return 0
	}
	return s.units
}

// NotePaidElsewhere has what remains of a window allow for a call that another gate has paid for. It moves no units.
func (t *Table) NotePaidElsewhere(item *Item, line *Line, now account.Time) {
	a := t.book(item.Account)
	if a == nil || item.PerSubject {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	isThatAccount := a.period != 0 && (!item.Quoted || item.Created == a.terms.Created)
	if !isThatAccount || a.isBucket || line.Window != a.period.At(now) {
		return
	}
	number := a.period.Number(line.Window.Start)
	b := t.balance(a, number)
	if b == nil || number < a.sentAway.number {
		return
	}
	theirs := line.Limit - line.Remaining // in case the cost has been edited meanwhile
	a.sentAway = sentAway{number, a.sentAway.in(number) + min(a.costOf(item), theirs)}
	b.elsewhere = max(b.elsewhere, a.sentAway.units)
	line.Remaining = min(line.Remaining, max(line.Limit-a.correctionOf(number).lost-b.spent-b.elsewhere, 0))
}
