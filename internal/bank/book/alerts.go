package book

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// The ledger raises an alert when banks' reports show that a window has passed one of its limit's percentages, or has forfeited much.
// The book remembers what has been told of each open window, so nothing is told twice. None of this bears on the bound.

// Percents are a limit's notify: a byte for each percentage, in rising order.
type Percents string

func percentsOf(notify []uint32) Percents {
	var b []byte
	for _, percent := range notify {
		b = append(b, byte(percent))
	}
	return Percents(b)
}

// watches is the part of a book that is about alerts. No map has an empty value, so a limit that never alerts takes no room.
type watches struct {
	notify, slotNotify map[uint32]Percents // by ID, and by number
	told               map[uint32][]told   // by ID; it outlasts an epoch, as what was spent does
}

// told is what has been said of one window.
type told struct {
	end     Time
	percent uint8 // the highest
	forfeit bool
}

func newWatches() watches {
	return watches{map[uint32]Percents{}, map[uint32]Percents{}, map[uint32][]told{}}
}

func setPercents(all map[uint32]Percents, key uint32, p Percents) (changed bool) {
	if changed = all[key] != p; p == "" {
		delete(all, key)
	} else {
		all[key] = p
	}
	return changed
}

func (w *watches) addTo(row *nodev1.BookAccount) {
	row.Notify = []byte(w.notify[row.Id])
	for _, t := range w.told[row.Id] {
		row.Told = append(row.Told, &nodev1.BookTold{WindowEnd: int64(t.end), Percent: uint32(t.percent), Forfeit: t.forfeit})
	}
}

func (w *watches) take(row *nodev1.BookAccount) {
	setPercents(w.notify, row.Id, Percents(row.Notify))
	delete(w.told, row.Id)
	for _, t := range row.Told {
		w.told[row.Id] = append(w.told[row.Id], told{Time(t.WindowEnd), uint8(t.Percent), t.Forfeit})
	}
}

func (w *watches) toldOf(id uint32, window Window) told {
	for _, t := range w.told[id] {
		if t.end == window.End {
			return t
		}
	}
	return told{end: window.End}
}

// HasNotify reports whether any account may have percentages.
func (b *Book) HasNotify() bool { return len(b.notify)+len(b.slotNotify) > 0 }

// Notify returns an account's percentages. An edit of them holds at once.
func (b *Book) Notify(id uint32) Percents {
	if a := b.Account(id); !b.HasNotify() || a == nil || a.deleted {
		return ""
	}
	var scratch [1]step
	if slot := b.steps(id, &scratch).last().slot; slot != 0 {
		return b.slotNotify[slot]
	}
	return b.notify[id]
}

// A Gauge is how near a window is to its next alerts.
type Gauge struct {
	// Untold are the percentages that are still to come. There is at least one.
	Untold Percents
	// Limit is the latest, and Full is how much must be spent for no call to fit in the rest.
	Limit, Full int64
	// Spent is what lines have reported, less what an operator has forgiven.
	Spent int64
	// Beyond is the part of the window that the percentages are not of: its raise, or what a balance had spent by its last grant.
	Beyond int64
}

// Gauge fails if a window has no percentage left to pass, or no units to spend.
func (b *Book) Gauge(id uint32, w Window) (g Gauge, ok bool) {
	g.Untold = b.Notify(id)
	for highest := b.toldOf(id, w).percent; g.Untold != "" && g.Untold[0] <= highest; {
		g.Untold = g.Untold[1:]
	}
	if g.Untold == "" || w.End <= b.forgotten() || b.IsClosed(id, w) {
		return g, false
	}
	terms, re := b.latestTerms(id), b.Reopening(id, w)
	sinceGrant := re.Net() - re.spentAtGrant
	g.Limit, g.Spent = terms.limit+sinceGrant, re.SpentEarlier-re.Forgiven+re.Withheld-re.spentAtGrant
	g.Full, g.Beyond = g.Limit-terms.cost+1, b.Raise(id, w)-sinceGrant
	for _, m := range b.moves(id) {
		if m.end == w.End {
			g.Spent += m.Spent
		}
	}
	return g, g.Full > 0
}

// Shortfall returns how much more must be reported for the next alert. It is zero or less if that is due.
func (g *Gauge) Shortfall() int64 {
	return min((g.Limit*int64(g.Untold[0])+99)/100, g.Full) - g.Spent
}

// HasUntoldForfeit reports whether the window of a time has forfeited much, and no alert has said so.
func (b *Book) HasUntoldForfeit(id uint32, t Time) bool {
	a := b.Account(id)
	if a == nil || !a.IsLong() || a.deleted || a.PerSubject || b.toldOf(id, a.Period.At(t)).forfeit {
		return false
	}
	s := b.Statement(id, a.Period.At(t))
	return s.HasForfeited()
}

// An Alert says that a window has passed a percentage, or has forfeited units.
type Alert struct {
	Account uint32
	Window  Window
	Limit   int64
	// Percent is zero for a forfeit. Units are those that are used, or else those that are lost.
	Percent uint8
	Units   int64
	// IsClosed is set if the forfeit comes of an earlier epoch, and not of a crash.
	IsClosed bool
}

// TakeAlerts returns those that have been raised since it was last called.
func (l *Ledger) TakeAlerts() (alerts []Alert) {
	alerts, l.alerts = l.alerts, nil
	return alerts
}

func (l *Ledger) setNotify(id uint32, s Spec) {
	if s.Slot != 0 {
		s.Notify = ""
	}
	if setPercents(l.book.notify, id, s.Notify) {
		l.publish(accountRow, id)
	}
}

// tellOfUse raises the alerts that a window is due. gone is as in a Move. A window that has run out has passed every percentage.
func (l *Ledger) tellOfUse(id uint32, w Window, gone int64) {
	g, ok := l.book.Gauge(id, w)
	if !ok {
		return
	}
	if gone -= g.Beyond; gone >= g.Full { // it no longer is, if the limit has been raised since the bank spoke
		g.Spent = max(g.Spent, gone)
	}
	for ; g.Untold != "" && g.Shortfall() <= 0; g.Untold = g.Untold[1:] {
		l.alert(Alert{Account: id, Window: w, Limit: g.Limit, Percent: g.Untold[0], Units: g.Spent})
	}
}

func (l *Ledger) tellOfForfeit(id uint32) {
	b := l.book
	if !b.HasUntoldForfeit(id, b.time) {
		return
	}
	s := b.Statement(id, b.accounts[id].Period.At(b.time))
	a := Alert{Account: id, Window: s.Window, Limit: s.Limit, Units: s.lost(), IsClosed: s.IsClosed || s.Withheld > 0}
	if s.IsClosed {
		a.Units = max(s.Limit-s.SpentEarlier, 0)
	}
	l.alert(a)
}

func (l *Ledger) alert(a Alert) {
	b := l.book
	t := b.toldOf(a.Account, a.Window)
	t.percent, t.forfeit = max(t.percent, a.Percent), t.forfeit || a.Percent == 0
	others := slices.DeleteFunc(b.told[a.Account], func(old told) bool { return old.end == t.end || old.end <= b.forgotten() })
	b.told[a.Account] = append(others, t)
	l.publish(accountRow, a.Account)
	l.alerts = append(l.alerts, a)
}
