package long

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// A shadow limit needs no units, so no share and no mark bounds what a gate has counted for it. Once it is enforced, a window
// is therefore lent only while every gate's count is known. From format 9, two rules see to that:
//
//  1. Regions settle an enforcement as they do a lowering (settling.go), once all of their spenders have reported since.
//  2. A spender that is closed before it has, with no hand-over, is recorded in Share.Uncounted until it returns.
//
// From format 10 it also waits for the counts that gates and fronts have yet to place (ledger/arrears.go).
//
// An operator who reopens the window writes off what is unknown.

// LastEnforcement returns the last entry that a gate's or a broker's record knows to have enforced a shadow.
func (l *Record) LastEnforcement() uint64 { return l.lastEnforcement }

// KnownThrough returns an entry up to which a gate's record has every enforcement that still matters. That can be later than
// LastEnforcement, since a snapshot lacks those of accounts that have been replaced, and a broker may still remember one.
func (l *Record) KnownThrough() uint64 {
	if l.Deal.InFormat8() {
		return 0
	}
	index := max(l.lastEnforcement, max(l.lastLowering, 1)-1)
	for _, r := range l.regions {
		index = max(index, r.GetSettled(), max(r.GetTenure(), 1)-1)
	}
	return index
}

// enforcement returns the row that says when an account was last enforced, or nil if that has no bearing on a window.
func (l *Record) enforcement(a *Account, w account.Window) *nodev1.LongTermsRow {
	row := a.terms
	if slot := l.slots[a.Slot]; slot.GetEnforcedIn() > row.GetEnforcedIn() {
		row = slot
	}
	if row.GetEnforcedIn() <= max(a.Created, a.terms.GetWrittenOffIn()) || !wasEnforcedIn(row, w) {
		return nil
	}
	return row
}

func wasEnforcedIn(row *nodev1.LongTermsRow, w account.Window) bool {
	return row.GetEnforcedIn() != 0 && account.Time(row.Enforced) >= w.Start.Add(-BrokerLead)
}

// EnforcedSince reports whether a window may have been a shadow until after the given entry, and no longer is.
func (l *Record) EnforcedSince(a *Account, w account.Window, index uint64) bool {
	return !a.counts() && l.enforcement(a, w).GetEnforcedIn() > index
}

// EnforcedFrom is like EnforcedSince, for an enforcement at the given time of the log or later.
func (l *Record) EnforcedFrom(a *Account, w account.Window, t account.Time) bool {
	return l.EnforcedSince(a, w, 0) && account.Time(l.enforcement(a, w).Enforced) >= t
}

// mayHaveCounted reports whether a spender's gate may have had calls in a window.
func mayHaveCounted(s *nodev1.SpenderRow, a *Account, w account.Window) bool {
	const drainsFor = time.Minute // a gate that is stopping has left the roster, and still takes calls
	return WithinHorizon(s, int64(a.DealtAt(w).Add(-drainsFor))) && s.Recorded <= a.ID
}

// MayLackCounts is false if LacksCount is, for all of an account's windows and a region's spenders.
func (l *Record) MayLackCounts(a *Account, region int) bool {
	w := l.oldestWindow(a)
	return a.Shadow || l.EnforcedSince(a, w, l.regions[region].GetSettled()) || l.awaitsArrears(a, w)
}

// LacksCount reports whether a spender may have counted more for a shadow than it has reported. It has reported on the enforcements up to some entry.
func (l *Record) LacksCount(a *Account, w account.Window, region int, s *nodev1.SpenderRow, through uint64) bool {
	unreported := a.counts() || l.EnforcedSince(a, w, max(through, l.regions[region].GetSettled())) || l.awaitsArrears(a, w)
	return unreported && mayHaveCounted(s, a, w) && !a.PerSubject && !l.Deal.InFormat8()
}

// awaitsArrears reports whether an enforced window lacks counts that are owed. Meanwhile any gate may take those, whatever it has reported.
func (l *Record) awaitsArrears(a *Account, w account.Window) bool {
	return !a.counts() && l.Deal.AwaitsArrears(a.ID, l.enforcement(a, w).GetEnforcedIn(), a.CountsFrom(w), "")
}

// awaitsCounts reports whether a region has yet to settle a window's enforcement.
func (l *Record) awaitsCounts(a *Account, w account.Window, region int) bool {
	r := l.regions[region]
	return r != nil && l.EnforcedSince(a, w, r.Settled) &&
		slices.ContainsFunc(r.Spenders, func(s *nodev1.SpenderRow) bool { return mayHaveCounted(s, a, w) })
}

// Uncounted reports whether a closed spender has yet to say what it counted of a window, while its limit was a shadow.
func (a *Account) Uncounted(w account.Window) bool {
	for _, s := range a.Shares(w) {
		if s.Uncounted > 0 {
			return true
		}
	}
	return false
}

// HasLostCounts reports whether a shadow that was enforced now would wait for a process that has been silent for a while.
func (l *Record) HasLostCounts(a *Account, w account.Window) bool {
	hasArrearsSince := func(t account.Time) bool { return l.Deal.AwaitsArrears(a.ID, math.MaxUint64, t, "") }
	isNew := a.counts() || l.EnforcedFrom(a, w, l.Time.Add(-countsDueWithin))
	return a.Uncounted(w) || isNew && !a.PerSubject && hasArrearsSince(a.CountsFrom(w)) && !hasArrearsSince(l.Time)
}

// HasAllCounts reports whether the log knows all that gates counted of a window while its limit was a shadow. Nothing is lent until then.
func (l *Record) HasAllCounts(a *Account, w account.Window) bool {
	return !a.Uncounted(w) && (l.enforcement(a, w) == nil || !l.awaitsAnyCounts(a, w, true))
}

// countsDueWithin is how long regions take to settle an enforcement while all is well.
const countsDueWithin = 2 * time.Second

// Unaccounted reports whether a window lacks counts because of a fault. Operators then see it as forfeited, and may reopen it.
func (l *Record) Unaccounted(a *Account, w account.Window) bool {
	if a.Uncounted(w) {
		return true
	}
	row := l.enforcement(a, w)
	return row != nil && l.awaitsAnyCounts(a, w, l.Time.Sub(account.Time(row.Enforced)) >= countsDueWithin)
}

// awaitsAnyCounts is awaitsCounts for any region, or else for any that is silent. Arrears count too.
func (l *Record) awaitsAnyCounts(a *Account, w account.Window, evenIfHeard bool) bool {
	if l.awaitsArrears(a, w) {
		return true
	}
	for region := range l.regions {
		if l.awaitsCounts(a, w, region) && (evenIfHeard || l.Silent(region)) {
			return true
		}
	}
	return false
}

// rememberEnforcement is called before an account changes.
func (l *Writer) rememberEnforcement(a *Account, next *account.Account) {
	w, joined := l.oldestWindow(a), l.slots[next.Slot]
	switch {
	case l.enforces(a, next.Shadow, next.Closes):
		l.editTerms(a, l.noteEnforcement)
	case next.Slot == a.Slot:
	case l.awaitsAnyCounts(a, w, true): // it takes that with it
		row := l.enforcement(a, w)
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.Enforced, t.EnforcedIn = row.Enforced, row.EnforcedIn })
	case wasEnforcedIn(joined, w): // which was before it came
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.WrittenOffIn = max(t.WrittenOffIn, joined.EnforcedIn) })
	}
}

// counts reports whether an account is a shadow that is in force. To delete one is settled as to enforce it is.
func (a *Account) counts() bool { return a.Shadow && a.Closes == 0 }

func (l *Writer) enforces(a *Account, shadow bool, closes account.Time) bool {
	goesOn := shadow && closes == 0
	return a.counts() && !goesOn && !a.PerSubject && !l.Deal.InFormat8()
}

func (l *Writer) noteEnforcement(row *nodev1.LongTermsRow) {
	row.Enforced, row.EnforcedIn = int64(l.Time), l.index
	l.lastEnforcement = l.index
}

// CountAgain has regions settle once more some accounts' enforcements after an entry. Gates have taken counts since, in payment of arrears.
func (l *Writer) CountAgain(after uint64, wasOwed func(id uint32) bool) {
	if l.lastEnforcement <= after {
		return
	}
	l.lastEnforcement = l.index
	for a := range l.Accounts(0) {
		if !wasOwed(a.ID) {
			continue
		}
		if a.terms.GetEnforcedIn() > max(after, a.terms.GetWrittenOffIn()) {
			l.editTerms(a, func(t *nodev1.LongTermsRow) { t.EnforcedIn = l.index })
		}
		if slot := l.slots[a.Slot]; slot.GetEnforcedIn() > after && slot.EnforcedIn < l.index {
			slot = proto.CloneOf(slot)
			slot.Epoch, slot.EnforcedIn = 0, l.index
			l.putSlot(slot)
		}
	}
}

// writeOffCounts lets a window be lent, if it is Unaccounted. All that is not known to be spent may then be spent twice, and so
// shows as granted. This reopening has granted some of it already.
func (l *Writer) writeOffCounts(a *Account, w account.Window, granted int64) {
	if !l.Unaccounted(a, w) {
		return
	}
	l.editTerms(a, func(t *nodev1.LongTermsRow) { t.WrittenOffIn = l.index })
	for region, s := range a.Shares(w) {
		if counted := *s; s.Uncounted > 0 {
			counted.Uncounted, counted.Holdings = 0, nil
			for _, h := range s.Holdings {
				counted.Holdings = append(counted.Holdings, &nodev1.Holding{Spender: h.Spender, Spent: h.Spent, Units: h.Units})
			}
			l.putShare(a, region, counted)
		}
	}
	s := a.Share(w, 0)
	s.Grant = l.raiseGrant(a, w, 0, s, false, 0)
	s.Grant.Taken = account.Bounded(s.Grant.Taken + max(a.Limit-a.Spent(w)-granted, 0))
	l.putShare(a, 0, s)
}
