package long

import (
	"cmp"
	"maps"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A long window must remember that its limit was once higher, because gates that died with their broker may have spent
// their region's share of that higher limit. What it remembers is a ceiling: a limit that no gate's has been above.
//
// The ceiling must never be too low. It stops counting against a region once that has settled the lowering (settling.go).
//
// A plan's lowering is remembered once, in a row for its slot, so that it writes no row for each tenant.

// ceiling returns a limit that is at least as high as any under which a broker may have granted units of a window.
// It never falls while the window is in use.
func (l *Record) ceiling(a *Account, w account.Window) int64 {
	return max(a.Limit, ceilingOf(a.terms, w), ceilingOf(l.slotLowering(a), w))
}

// slotLowering returns the row of an account's slot, or nil if that was last lowered before the account joined it.
func (l *Record) slotLowering(a *Account) *nodev1.LongTermsRow {
	if row := l.slots[a.Slot]; row.GetLoweredIn() >= a.terms.GetJoinedIn() {
		return row
	}
	return nil
}

// noteJoining is called when an account has begun to follow its slot. It never had that one's earlier limits.
func (l *Writer) noteJoining(a *Account) {
	if ceilingOf(l.slots[a.Slot], l.oldestWindow(a)) > a.Limit && !l.Deal.BeforeFormat10() {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.JoinedIn = l.index })
	}
}

// ceilingOf returns the ceiling in a row, or zero if the row's lowering came before any broker could open the window.
func ceilingOf(row *nodev1.LongTermsRow, w account.Window) int64 {
	if account.Time(row.GetLowered()) < w.Start.Add(-BrokerLead) {
		return 0
	} else if later := laterCeilingOf(row, w); later != nil {
		return later.Ceiling
	}
	return row.GetCeiling()
}

// laterCeilingOf returns nil unless a row keeps a window's ceiling apart from that of the window before.
func laterCeilingOf(row *nodev1.LongTermsRow, w account.Window) *nodev1.LaterCeiling {
	if later := row.GetLater(); account.Time(later.GetStart()) == w.Start {
		return later
	}
	return nil
}

// oldestWindow returns the earlier of the account's windows that are in use. Its ceiling holds for the later one too.
func (l *Record) oldestWindow(a *Account) account.Window { return a.Period.At(l.Time.Add(-longMargin)) }

// rememberCeiling is called before an account changes, and keeps the ceiling if its new terms would not show it.
func (l *Writer) rememberCeiling(a *Account, next *account.Account) {
	ceiling := l.ceiling(a, l.oldestWindow(a))
	l.rememberRaise(a, next, ceiling)
	if next.Limit < a.Limit || next.Slot != a.Slot && next.Limit < ceiling {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { l.noteLowering(t, a, a.terms, l.slotLowering(a)) })
	}
}

// RememberSlots is like rememberCeiling, for all the accounts that follow some slots. It returns the slots that are raised.
func (l *Writer) RememberSlots(slots account.Slots) (raises account.Slots) {
	raises = account.Slots{}
	waiting := maps.Clone(slots)
	maps.DeleteFunc(waiting, func(_ uint32, t account.Terms) bool { return !t.Period.Long() })
	for a := range l.Following(waiting) {
		next, first := waiting[a.Slot]
		delete(waiting, a.Slot) // its accounts all have one limit
		old := l.slots[a.Slot]
		lowered, raised := first && next.Limit < a.Limit, first && next.Limit > a.Limit
		if raised {
			raises[a.Slot] = next
		}
		missed, capped := raised && l.recordsRaiseAfter(old.GetRaises()), raised && l.capsSlot(a, old)
		enforced := first && l.enforces(a, next.Shadow, next.Closes)
		if !lowered && !missed && !capped && !enforced {
			continue
		}
		ceiling := max(a.Limit, ceilingOf(old, l.oldestWindow(a)))
		row := proto.CloneOf(cmp.Or(old, &nodev1.LongTermsRow{Slot: a.Slot}))
		row.Epoch = 0
		if enforced {
			l.noteEnforcement(row)
		}
		switch {
		case lowered:
			l.noteLowering(row, a, old)
		case missed:
			row.Raises = l.neededOf(l.withRaise(row.Raises, ceiling))
		case capped:
			w := a.Period.At(l.Time)
			row.RaisedEnd, row.RaisedFrom = int64(w.End), max(a.Limit, ceilingOf(old, w))
		}
		l.putSlot(row)
	}
	return raises
}

func (l *Writer) putSlot(row *nodev1.LongTermsRow) {
	l.slots[row.Slot] = row
	l.Update().Terms = append(l.Update().Terms, row)
	l.dirty[Key{SlotRow, uint64(row.Slot)}] = true
}

// noteLowering records in a row that this entry has lowered an account's limit. earlier has the rows of the lowerings before.
func (l *Writer) noteLowering(row *nodev1.LongTermsRow, a *Account, earlier ...*nodev1.LongTermsRow) {
	limitsOf := func(w account.Window) (ceiling, inUse int64) {
		ceiling = a.Limit
		for _, row := range earlier {
			ceiling = max(ceiling, ceilingOf(row, w))
		}
		return ceiling, l.highestInUse(a, w, earlier)
	}
	oldest := l.oldestWindow(a)
	ceiling, inUse := limitsOf(oldest)
	laterCeiling, laterInUse := limitsOf(a.Period.At(oldest.End))
	row.Lowered, row.Ceiling, row.Later = int64(l.Time), ceiling, nil
	if !l.Deal.InFormat8() {
		row.LoweredIn, row.LoweredFrom = l.index, inUse
	}
	if isNearEdge := l.Time >= oldest.End.Add(-BrokerLead); isNearEdge && laterCeiling < ceiling && !l.Deal.BeforeFormat10() {
		row.Later = &nodev1.LaterCeiling{Start: int64(oldest.End), Ceiling: laterCeiling, LoweredFrom: laterInUse}
	}
}
