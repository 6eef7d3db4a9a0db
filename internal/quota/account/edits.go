package account

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A raise reaches the open window because each gate derives its opening again. A gate that has gone does not, and its
// part of the raise would be lost. So if any gate has gone since the window began, a raise pins the window: it goes on
// being dealt by the pin, and whatever the limit has beyond that is in the reserve.
//
// The pin is at least as high as any limit by which a gate may have dealt that window. So gates that have not heard of it
// derive no more than those that have, and rule 3 of ledger.Deal still holds.

// Edits is what is remembered of the edits to a limit, so that its windows can be pinned. An account has its own, and
// a copy of its slot's. So an edit of a plan writes no row for each tenant.
type Edits struct {
	lowered Time  // when the limit last fell or, for a bucket, changed at all
	ceiling int64 // the highest that it may have been, in the window that was open then; for a bucket, a count of its edits

	enforced Time // when it last ceased to be a shadow

	pinnedEnd Time // of the latest window to be pinned; zero if none has been
	pin       int64

	toll Toll // of a bucket; an account's own is what it has beyond its slot's, and may be negative
}

func editsOf(row *nodev1.LimitEdits, epoch uint64) Edits {
	if row == nil || row.Epoch != epoch {
		return Edits{}
	}
	return Edits{Time(row.Lowered), row.Ceiling, Time(row.Enforced), Time(row.PinnedEnd), max(row.Pin, 0), Toll{row.Toll, row.Slowing, row.Shrink}}
}

func tightenedIn(row *nodev1.LimitEdits, epoch uint64) uint64 {
	if row.GetEpoch() != epoch {
		return 0
	}
	return row.GetTightenedIn()
}

func (e Edits) row(epoch, tightenedIn uint64, past Past) *nodev1.LimitEdits {
	if e == (Edits{}) && tightenedIn == 0 {
		return nil
	}
	return &nodev1.LimitEdits{
		Epoch: epoch, Lowered: int64(e.lowered), Ceiling: e.ceiling, PinnedEnd: int64(e.pinnedEnd), Pin: e.pin,
		Toll: e.toll.Units, Slowing: e.toll.Slowing, Shrink: e.toll.Shrink, Enforced: int64(e.enforced),
		Past: past.rows(), Paid: int64(past.Paid), TightenedIn: tightenedIn,
	}
}

// HeardBy is how long after an edit, by the log's time, a gate that lacks it may still open windows.
const HeardBy = 2 * EarliestUse

// Lowerings returns when the account's own limit last fell, and when its slot's did.
func (a *Account) Lowerings() (own, slot Time) { return a.edits.lowered, a.slotEdits.lowered }

// ceilingOf returns the highest earlier limit by which a gate may have dealt a window, or zero.
func (e Edits) ceilingOf(w Window) int64 {
	if e.lowered < w.Start.Add(-HeardBy) {
		return 0
	}
	return e.ceiling
}

// Ceiling returns the highest earlier limit by which a window may have been dealt, or zero. It is kept only if the period Settles.
func (a *Account) Ceiling(w Window) int64 {
	return max(a.edits.ceilingOf(w), a.slotEdits.ceilingOf(w))
}

// LoweredIn reports whether the limit is below one that a window may have had.
func (a *Account) LoweredIn(w Window) bool { return a.Period.Settles() && a.Limit < a.Ceiling(w) }

// EnforcedIn reports whether the limit is enforced, and may have been a shadow earlier in a window.
func (a *Account) EnforcedIn(w Window) bool {
	return !a.Shadow && max(a.edits.enforced, a.slotEdits.enforced) >= max(w.Start.Add(-Lead), 1)
}

// MayHaveBeenEnforcedIn is like EnforcedIn. It allows for an entry that was committed well after its date, and for a limit that is a shadow again.
func (a *Account) MayHaveBeenEnforcedIn(w Window) bool {
	return max(a.edits.enforced, a.slotEdits.enforced) >= max(w.Start.Add(-HeardBy), 1)
}

// CountsFrom returns the time before which no call bears on a window, or on a bucket during that window.
func (a *Account) CountsFrom(w Window) Time {
	return max(w.Start.Add(-a.FillTime()), a.Born.Add(-2*Lead)) // a birth is dated a little ahead

}

// Collects reports whether gates collect their debts in a window. A shadow is often in debt, since it needs
// no units. But a lowering must hold by the time that it is enforced.
func (a *Account) Collects(w Window) bool { return !a.Shadow || a.LoweredIn(w) }

// IndebtedAt returns when an edit last may have left gates in debt.
func (a *Account) IndebtedAt() Time {
	return max(a.edits.lowered, a.slotEdits.lowered, a.edits.enforced, a.slotEdits.enforced)
}

// TightenedIn returns the last entry that may have lowered or enforced the limit, if its windows are short, or that enforced a bucket or one for each subject.
// It is zero before format 10.
func (a *Account) TightenedIn() uint64 { return a.tightenedIn }

// isTightenedBy reports whether gates must answer for an edit. The terms of a staged account say nothing of its slot's other accounts.
func (a *Account) isTightenedBy(l Log, t Terms) bool {
	if (a.PerSubject || a.Bucket.Burst != 0) && !l.BeforeFormat10() {
		return a.Shadow && !t.Shadow
	} else if l.BeforeFormat10() || a.Period.Long() {
		return false
	}
	w := a.Period.At(l.Now())
	return a.Shadow && !t.Shadow || a.Closes != 0 || a.countsAsLowering(l, t, a.Ceiling(w))
}

// countsAsLowering reports whether an edit lowers the limit, or undoes a part of a lowering while a debtor is lost.
// The debts that nobody could pay must then be collected from the new units.
func (a *Account) countsAsLowering(l Log, t Terms, ceiling int64) bool {
	undoesAPart := a.Limit < t.Limit && t.Limit < ceiling
	return t.Limit < a.Limit || undoesAPart && l.LostADebtor(a.Period.At(l.Now()))
}

// PinnedEnd returns the end of the latest window to be pinned, or zero. Earlier windows are dealt no more, since their pins are forgotten.
func (a *Account) PinnedEnd() Time { return max(a.edits.pinnedEnd, a.slotEdits.pinnedEnd) }

// pinOf returns a window's pin, which never changes once it has one.
func (a *Account) pinOf(w Window) (pin int64, pinned bool) {
	switch w.End {
	case a.edits.pinnedEnd:
		return a.edits.pin, true
	case a.slotEdits.pinnedEnd:
		return max(a.slotEdits.pin, a.edits.ceilingOf(w)), true // it may have had a higher limit before it joined the plan
	}
	return 0, false
}

// Dealing returns the account as it deals a window.
func (a *Account) Dealing(w Window) *Account {
	pin, pinned := a.pinOf(w)
	if !pinned || a.Limit <= pin {
		pin = a.Limit
	}
	whole := a.Period > ShortPeriod && slices.ContainsFunc(a.StandingsAt(a.DealtAt(w)), Standing.Whole)
	if pin == a.Limit && !whole {
		return a
	}
	dealing := *a
	dealing.Limit, dealing.raised = pin, a.Limit-pin
	dealing.whole = whole
	return &dealing
}

// Raised returns what the limit has beyond the pin, for an account that Dealing has returned.
func (a *Account) Raised() int64 { return a.raised }

// UneditedFrom returns a time from which every gate has gone by a bucket's present terms, or zero if they always have.
// editsFrom is as a snapshot gives it.
func (a *Account) UneditedFrom(editsFrom Time) Time {
	if last := max(a.edits.lowered, a.slotEdits.lowered, editsFrom); last != 0 {
		return last.Add(HeardBy)
	}
	return 0
}

// Edition names a bucket's present terms. No later terms have the same, even if they undo an edit. It is zero if there have been too many to tell.
func (a *Account) Edition() int64 {
	const most = 1 << 24
	if a.edits.ceiling >= most || a.slotEdits.ceiling >= most {
		return 0
	}
	return a.edits.ceiling*most + a.slotEdits.ceiling + 1
}

// editsBucket reports whether some terms change the rate or the burst of an account that is a bucket.
func (a *Account) editsBucket(t Terms) bool {
	return a.Bucket.Burst != 0 && (a.Limit != t.Limit || a.Bucket != t.Bucket)
}

// Settles reports whether gates set debts against each other's units in a period's windows. The shortest end before they could.
func (p Period) Settles() bool { return p >= 5 && !p.Long() }

// KeepsEdits reports whether Edits are kept for a period's windows.
func (p Period) KeepsEdits(inFormat8 bool) bool {
	return p.Settles() && (p > ShortPeriod || !inFormat8)
}

// A Log is what an edit needs of the entry that makes it.
type Log interface {
	Now() Time
	Index() uint64
	InFormat8() bool
	BeforeFormat10() bool
	// NoteDebts says that the edit may leave gates in debt.
	NoteDebts()
	// DateEdit says that the edit's date will be relied on.
	DateEdit()
	// ShouldPin reports whether a gate has gone since a window began, and Edits show every limit by which it may have been dealt.
	ShouldPin(w Window) bool
	// LostADebtor reports whether a gate has died or fallen silent since a window began. It is false in format 8.
	LostADebtor(w Window) bool
	// MayBeMoving reports whether so large a part, of WholeShrink, of a bucket's units may be away from their room.
	MayBeMoving(a *Account, weights Weights, part int64) bool
}

// afterEdit returns e after an account has taken new terms. ceiling is the highest limit by which the open window may have been dealt.
func (e Edits) afterEdit(l Log, a *Account, t Terms, ceiling int64) Edits {
	w, enforces := a.Period.At(l.Now()), a.Shadow && !t.Shadow
	if enforces || t.Limit != a.Limit && t.Limit < ceiling {
		l.NoteDebts()
	}
	if enforces && !l.InFormat8() {
		e.enforced = l.Now()
	}
	mayPin := a.Period > ShortPeriod && e.pinnedEnd < w.End // a shorter window has no reserve
	if a.countsAsLowering(l, t, ceiling) {
		e = e.lowerFrom(l, ceiling)
	} else if t.Limit > ceiling && mayPin && l.ShouldPin(w) {
		e.pinnedEnd, e.pin = w.End, ceiling
	}
	return e
}

// afterBriefEdit is afterEdit for a period that is too short to keep a ceiling.
func (e Edits) afterBriefEdit(l Log, a *Account, t Terms) Edits {
	if a.Shadow && !t.Shadow && a.isTightenedBy(l, t) {
		if e.enforced = l.Now(); a.Bucket.Burst != 0 && !a.PerSubject {
			l.NoteDebts()
		}
	}
	return e
}

// lowerFrom returns e with this entry as the limit's last fall.
func (e Edits) lowerFrom(l Log, ceiling int64) Edits {
	l.DateEdit()
	e.lowered, e.ceiling = l.Now(), ceiling
	return e
}

// RecordEdit is called before an account takes new terms.
func (a *Account) RecordEdit(l Log, t Terms) {
	a.recordPast(l, t)
	if a.Bucket.Burst != 0 {
		if a.edits.lowered = max(a.edits.lowered, a.slotEdits.lowered); a.editsBucket(t) {
			l.DateEdit()
			a.edits.lowered = l.Now()
		}
		if a.editsBucket(t) || t.Slot != a.Slot || t.edits != a.slotEdits {
			a.edits.ceiling++
			a.edits.toll = a.Toll().after(a.tollFor(l, a.Latest().Weights, t)).Minus(t.edits.toll)
		}
	}
	if a.isTightenedBy(l, t) {
		a.tightenedIn = l.Index()
	}
	a.edits.enforced = max(a.edits.enforced, a.slotEdits.enforced) // it may be about to leave its slot
	if !a.Period.KeepsEdits(l.InFormat8()) {
		a.edits = a.edits.afterBriefEdit(l, a, t)
		return
	}
	w := a.Period.At(l.Now())
	if a.Created == l.Index() && a.Limit == 0 { // it is new, and no gate has dealt it by any limit
		if t.edits.pinnedEnd == w.End {
			a.edits.pinnedEnd, a.edits.pin = w.End, t.Limit
		}
		return
	}
	// It may be about to leave its slot, so it takes over what it needs of that one's edits.
	if end := a.slotEdits.pinnedEnd; end > a.edits.pinnedEnd {
		a.edits.pin, _ = a.pinOf(a.Period.At(end - 1))
		a.edits.pinnedEnd = end
	}
	ceiling := max(a.Limit, a.edits.ceilingOf(w), a.slotEdits.ceilingOf(w))
	if t.Slot != a.Slot || t.edits != a.slotEdits {
		a.edits = a.edits.lowerFrom(l, ceiling)
	}
	a.edits = a.edits.afterEdit(l, a, t, ceiling)
}

// RecordSlotEdit writes into the account's slot what that must remember, now that it has new terms. The account still has the old ones.
func (a *Account) RecordSlotEdit(l Log, s *nodev1.Slot, epoch uint64) {
	t, index := TermsOf(s.Limit), tightenedIn(s.Edits, epoch)
	if a.isTightenedBy(l, t) {
		index = l.Index()
	}
	s.Edits = a.slotEditsAfter(l, t).row(epoch, index, a.slotPastAfter(l, t))
}

func (a *Account) slotEditsAfter(l Log, t Terms) Edits {
	e, w := a.slotEdits, a.Period.At(l.Now())
	if a.editsBucket(t) {
		e = e.afterBriefEdit(l, a, t).lowerFrom(l, e.ceiling+1)
		e.toll = e.toll.after(a.tollFor(l, Weights{}, t)) // a's weights say nothing of the slot's other accounts
	} else if a.Period.KeepsEdits(l.InFormat8()) && a.Closes != 0 && !l.InFormat8() {
		// It was staged, so a's limit says nothing of the slot's other accounts. Each recorded its own ceiling and pin as it joined.
		e = e.lowerFrom(l, e.ceilingOf(w))
		l.NoteDebts()
	} else if a.Period.KeepsEdits(l.InFormat8()) {
		e = e.afterEdit(l, a, t, max(a.Limit, e.ceilingOf(w)))
	} else {
		e = e.afterBriefEdit(l, a, t)
	}
	return e
}

// HasStagedRate reports whether the account is a bucket that was deleted, and has since taken terms that are only staged.
// It gains nothing meanwhile, since they may never be in force and the old rate is forgotten.
func (a *Account) HasStagedRate() bool {
	const staged = 1 // a slot's Closes, until its plan is put
	return a.Bucket.Burst != 0 && a.Closes == staged && a.Slot != 0 && a.edits.ceiling > 0
}

// FillPassesOn reports whether the account is a bucket whose first fill an heir may take in place of a gate that never heard of it.
func (a *Account) FillPassesOn() bool { return a.firstEdition != 0 }

// HasFirstTerms reports whether such a bucket still has the rate and the burst that it was made with.
func (a *Account) HasFirstTerms() bool { return a.FillPassesOn() && a.Edition() == a.firstEdition }
