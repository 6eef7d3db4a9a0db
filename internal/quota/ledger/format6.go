package ledger

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// This file is for a cluster that is still in format 6. Until it is raised, the ledger must write and read exactly what
// older nodes do, or keepers would disagree about shares. Delete the file once release.OldestFormat is 7.
//
// Format 6 has no Share.LostUnder. It sets every loss against the window's peak, which is the highest limit that the
// window has surely had. Where the peak is below the ceiling, a power loss can take more than the region's share.

// formatOfLostUnder is the first format that records a loss with the limit that it was counted under.
const formatOfLostUnder = 7

// InFormat6 reports whether the cluster may have nodes that know neither Share.LostUnder nor FinalUse.Ceiling.
func (l *Long) InFormat6() bool { return l.format < formatOfLostUnder }

// leaveFormat6 records each loss with its peak, which changes no share. Every copy does so for itself
// at the same entry, so that gates need not be sent a row for each tenant.
func (l *Long) leaveFormat6(changed func(rowKey)) {
	l.format = formatOfLostUnder
	for a := range l.Accounts(0) {
		for parity, shares := range a.shares {
			for region := range shares {
				if s := &shares[region]; s.Lost > 0 {
					s.LostUnder = l.peak(a, a.Period.At(s.End-1))
					changed(shareKey(a.ID, uint32(parity), region))
				}
			}
		}
	}
}

// followFormat is called at the start of each entry.
func (l *Ledger) followFormat(e Entry) {
	if l.long.InFormat6() && !e.InFormat6 {
		l.long.leaveFormat6(func(row rowKey) { l.dirty[row] = true })
		l.longUpdate().Format = l.long.format
	}
	if l.long.InFormat7() && !e.InFormat6 && !e.InFormat7 {
		l.long.format = 8
		if len(l.accounts) > 0 {
			l.editsFrom = l.time
		}
		l.longUpdate().Format = l.long.format
	}
	if l.long.format == 8 && !e.InFormat8 {
		l.long.format = 9
		l.longUpdate().Format = l.long.format
	}
}

// crossedTheRaise reports whether a closing was counted in format 6 and has arrived after it, so that it charges
// missing spenders and names no ceiling. The log passes over such a closing, and the broker counts it again.
func (l *Ledger) crossedTheRaise(c *nodev1.Closing) bool {
	return !l.long.InFormat6() && slices.ContainsFunc(c.Uses, func(use *nodev1.FinalUse) bool { return use.Lost > use.InHand && use.Ceiling == 0 })
}

// peak returns the highest limit that a window has surely had since it began.
func (l *Long) peak(a *LongAccount, w Window) int64 {
	peak := max(a.Limit, peakOf(a.terms, w))
	if a.Slot != 0 && Time(a.terms.GetJoined()) < w.Start {
		peak = max(peak, peakOf(l.slots[a.Slot], w))
	}
	return peak
}

func peakOf(row *nodev1.LongTermsRow, w Window) int64 {
	if lowered := Time(row.GetLowered()); w.Start <= lowered && lowered < w.End {
		return row.GetPeak()
	}
	return 0
}

// ceilingInFormat6 leaves out a plan's lowering from before the account joined the plan.
func (l *Long) ceilingInFormat6(a *LongAccount, w Window) int64 {
	ceiling := max(a.Limit, ceilingOf(a.terms, w))
	if slot := l.slots[a.Slot]; slot.GetLowered() >= a.terms.GetJoined() {
		ceiling = max(ceiling, ceilingOf(slot, w))
	}
	return ceiling
}

// rememberInFormat6 takes the place of rememberCeiling.
func (l *Ledger) rememberInFormat6(old *LongAccount, next *Account) {
	w := old.Period.At(l.time)
	peak, ceiling := l.long.peak(old, w), l.long.ceiling(old, w)
	if next.Limit < old.Limit || next.Slot != old.Slot && next.Limit < ceiling {
		l.editTerms(old, func(t *nodev1.LongTermsRow) { t.Lowered, t.Peak, t.Ceiling = int64(l.time), peak, ceiling })
	}
}

// rememberJoining is called when an account has begun to follow a slot.
func (l *Ledger) rememberJoining(a *LongAccount) {
	if l.long.InFormat6() && Time(l.long.slots[a.Slot].GetLowered()) >= a.Period.At(l.time).Start {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.Joined = int64(l.time) })
	}
}

// slotRowInFormat6 returns the row for a lowering of the slot that an account follows.
func (l *Ledger) slotRowInFormat6(a *LongAccount) *nodev1.LongTermsRow {
	w, last := a.Period.At(l.time), l.long.slots[a.Slot]
	return &nodev1.LongTermsRow{Slot: a.Slot, Lowered: int64(l.time), Peak: max(a.Limit, peakOf(last, w)), Ceiling: max(a.Limit, ceilingOf(last, w))}
}
