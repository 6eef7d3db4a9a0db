package book

import "iter"

// From the announced time of a change until its seal arrives, a node cannot tell which regime holds. It knows the few that may:
// the last that is sealed, and those that are announced. Whoever uses no more than the least that any of them gives it stays
// within the one that turns out to hold, whatever other nodes know.
//
// A seal can put a change off by seconds, if keepers have restarted. A lowering must not wait for that: a gate that lacks it has soon lost
// its lease, and all the others go on taking the least from the time at which it is due. A window that is long enough to wait for deposits
// needs none of this, since its reserve counts the lowering from that time (window.go).

// mostProspects bounds the work of a call whose account is edited again and again while the log is slow.
const mostProspects = 256

// Outlook is RegimeAt for whoever can make do with the least of the prospects. If a change may have come into force by t and is
// not sealed, it returns the regime from before that, with InDoubt set and an Until by which the prospects next change.
func (b *Book) Outlook(id uint32, t Time) (r Regime, ok bool) {
	if r, ok = b.RegimeAt(id, t); ok || r.Deal == nil {
		if ok && r.Until != Never {
			b.heedLowerings(&r, id, max(t, r.Since))
		}
		return r, ok
	}
	var scratch [1]step
	return b.doubted(id, b.remembered(&b.accounts[id], b.steps(id, &scratch), t))
}

// OpeningOutlook is to Opening as Outlook is to RegimeAt. It fails if the window may turn out to be dealt later, or to be closed.
func (b *Book) OpeningOutlook(id uint32, w Window) (r Regime, dealtAt Time, ok bool) {
	if r, dealtAt, ok = b.Opening(id, w); ok || b.Account(id) == nil || len(b.deals) == 0 {
		if ok && r.Until != Never {
			b.heedLowerings(&r, id, dealtAt)
		}
		return r, dealtAt, ok
	}
	a := b.Account(id)
	dealtAt = max(w.Start, a.Born)
	r, ok = b.doubted(id, dealtAt)
	return r, dealtAt, ok && !b.isForgotten(a, w) && !b.wasClosed(id, w)
}

// heedLowerings notes whether the sealed regime of a time is outdated, and brings its Until forward to when that may change.
func (b *Book) heedLowerings(sealed *Regime, id uint32, t Time) {
	a := &b.accounts[id]
	awaitsDeposits := !a.Bucket && !a.PerSubject && a.Period.Duration() > lastOrders
	for r := range b.Prospects(id, t) {
		sealed.Until = min(sealed.Until, r.Until)
		sealed.IsOutdated = sealed.IsOutdated || !awaitsDeposits && (r.Limit < sealed.Limit || r.Burst < sealed.Burst)
	}
}

// doubted fails if any prospect deals to nobody. Buckets are full, and windows open, by the first deal that follows such a one.
func (b *Book) doubted(id uint32, t Time) (sealed Regime, ok bool) {
	count := 0
	for r := range b.Prospects(id, t) {
		if count++; count == 1 {
			sealed = r
		} else if count > mostProspects {
			return sealed, false
		}
		if sealed.Until = min(sealed.Until, r.Until); r.Deal.Empty() {
			return sealed, false
		}
	}
	sealed.InDoubt = true
	return sealed, max(t, b.accounts[id].Born) <= b.horizon
}

// Prospects yields each regime that may turn out to hold for an account at t, or that is due by then. The first is sealed.
// Those that are not have a Since of Never, as it is not known what else will have happened before them.
func (b *Book) Prospects(id uint32, t Time) iter.Seq[Regime] {
	return func(yield func(Regime) bool) {
		var scratch [1]step
		t, steps := max(t, b.accounts[id].Born), b.steps(id, &scratch)
		lastDeal := b.dealIndex(t)
		lastStep, nextDue := steps.dueAt(t)
		until := min(steps.until(steps.at(t)), nextDue, b.dealUntil(lastDeal))
		for d := min(lastDeal, len(b.deals)-len(b.unsealedDeals())-1); d <= lastDeal; d++ {
			for i := steps.sealedAt(t); i <= lastStep; i++ {
				first, last, slotUntil := 0, 0, Never
				if number := steps[i].slot; number != 0 {
					slot := b.slots[number]
					last, slotUntil = slot.dueAt(t)
					first, slotUntil = slot.sealedAt(t), min(slotUntil, slot.until(slot.at(t)))
				}
				for j := first; j <= last; j++ {
					var r Regime
					if !b.compose(&r, id, &steps[i], j, d) {
						r.Since = Never
					}
					if r.Until = min(until, slotUntil); !yield(r) {
						return
					}
				}
			}
		}
	}
}

// sealedAt returns the index of the last sealed step that is in force by t.
func (tl timeline) sealedAt(t Time) int {
	i := tl.at(t)
	for tl[i].unsealed != 0 {
		i--
	}
	return i
}

// IsFrozen reports whether nobody may spend from a window at t, since its reserve is negative or may turn out to be.
func (b *Book) IsFrozen(id uint32, w Window, t Time) bool {
	if reserve := b.Reserve(id, w, t); reserve != 0 || len(b.unsealedAccounts)+len(b.unsealedSlots)+len(b.unsealedDeals()) == 0 {
		return reserve < 0
	}
	r, dealtAt, ok := b.OpeningOutlook(id, w)
	lastHeeded := w.End.Add(-lastOrders) - 1
	if !ok || !r.InDoubt || lastHeeded <= dealtAt {
		return false
	}
	limit := b.highestLimit(id, max(min(t, lastHeeded), dealtAt), whenDue)
	for r := range b.Prospects(id, dealtAt) {
		if int64(r.Whole.Flow) > limit {
			return true
		}
	}
	return false
}
