package grant

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A Horizon says which windows a gate may open, on what it has heard of the ledger so far.
type Horizon struct {
	Epoch uint64
	// Deal is the latest time whose roster and weights the gate knows. It comes with a proof.
	Deal account.Time
	// Lease is when the gate's lease ends. A lowered limit is promised only for windows that start 2 s
	// after it was acknowledged, so the limit that the gate knows is good for any that starts by then.
	Lease account.Time
}

// SetHorizon replaces the horizon. Every update that its proof covers must have been applied.
func (t *Table) SetHorizon(h Horizon) {
	t.reachMu.Lock()
	defer t.reachMu.Unlock()
	t.reach.Start = max(t.reach.Start, min(h.Deal, h.Lease))
	t.reach.Dealt = max(t.reach.Dealt, h.Deal)
	if h.Epoch != t.furthest.Epoch {
		t.furthest = h
	}
	t.furthest.Deal, t.furthest.Lease = max(t.furthest.Deal, h.Deal), max(t.furthest.Lease, h.Lease)
	if t.renounced.Load() != nil {
		h = t.furthest
	}
	t.horizon.Store(&h)
}

// Horizon returns the present horizon.
func (t *Table) Horizon() Horizon { return *t.horizon.Load() }

// dealFor returns the deal, or nil if the horizon does not cover a window. The horizon is read first, so the deal
// is at least as new as the horizon requires. So are the account's terms, whose lock is held.
func (t *Table) dealFor(a *book, w account.Window) *ledger.Deal {
	h := t.horizon.Load()
	deal := t.deal.Load()
	if h.Epoch != deal.Epoch || w.Start > h.Lease || w.Start > h.Deal {
		return nil
	}
	usual := a.usualFrom != 0 && w.Start >= a.usualFrom // an earlier window has passed the next test under the same terms
	if !usual && (a.terms.Born > h.Deal || !deal.KeepsBooks(&a.terms, w)) {
		return nil
	}
	return deal
}

// AwaitsOpening reports whether a proof or a seal may yet give the gate units of a window.
func (t *Table) AwaitsOpening(id uint32, w account.Window) bool {
	a := t.book(id)
	a.mu.Lock()
	defer a.mu.Unlock()
	deal := t.dealFor(a, w)
	if deal == nil {
		return true
	}
	_, undecided := deal.Undecided(&a.terms, w, t.incarnation)
	return undecided
}

// balance returns the balance of a window, and opens it if need be. It returns nil if the window is
// beyond the horizon, or if a later one has taken its place. A window that was forgotten must stay
// shut, or it would be opened a second time when a clock steps back. Nor does a window take the place of a bucket's units.
func (t *Table) balance(a *book, number uint32) *balance {
	if a.period.Long() {
		return t.longBalance(a, number)
	}
	b := &a.balances[number%keptWindows]
	switch {
	case b.number > number:
		return nil
	case b.number < number:
		if t.dealFor(a, a.period.Window(number)) == nil || a.awaitsCarry(b) {
			return nil
		}
		*b = balance{number: number, alarm: math.MaxInt64}
	}
	if !b.opened {
		t.open(a, b)
	}
	return b
}

// open brings a balance into line with what the ledger now gives this gate. It adds only the
// difference from what it has issued before, so it can be repeated, and an edit refunds nothing.
func (t *Table) open(a *book, b *balance) {
	w := a.period.Window(b.number)
	deal := t.dealFor(a, w)
	if deal == nil || b.number <= a.resigned {
		return
	}
	due, final := t.opening(a, deal, w)
	if a.isBucket && b.number <= a.bucket.heldThrough {
		due, final = t.heldOpening(a, deal, w)
	}
	if a.hasStagedRate() {
		due = min(due, b.issued)
	}
	if a.hasAwards {
		final = t.seatStrays(a, b, deal, w) && final
		held := a.awardOf(b.number)
		due += a.awarded(deal, w, held)
		inSeats, known := deal.InSeats(&a.terms, w, t.seatsOf(a, b.number))
		due, final = due+inSeats, final && known
		if held.places != 0 {
			parts, sealed := deal.Parts(&a.terms, w, held.places)
			due += parts
			final = final && sealed
		}
	}
	closed := a.closing && a.terms.ClosedFor(w) && !a.isBucket // a bucket fills all the same
	if closed {
		due, final = min(due, b.issued), false
	}
	change := due - b.issued
	b.units += change
	b.issued = due
	b.opened, b.final = !closed, final
	if change > 0 {
		a.withholdGain(b, change)
		b.clearShortage(a)
	}
	b.reached = b.reached || deal.Closed(w)
}

// opening returns the units that the deal gives this gate of a window. It keeps the account's usualOpening, since deriving one is slow.
func (t *Table) opening(a *book, deal *ledger.Deal, w account.Window) (units int64, final bool) {
	if t.hasRenounced(a, w) {
		return 0, true
	}
	if a.usualFrom != 0 && deal.StableFrom() <= a.usualFrom && a.usualFrom <= w.Start && !deal.Closed(w) {
		return a.usualOpening, true
	}
	units, final = deal.Opening(&a.terms, w, t.incarnation)
	latest := a.terms.Latest()
	noChangeAhead := final && latest.Sealed() && a.terms.Closes == 0 && w.Start >= max(latest.From, a.terms.Born, deal.StableFrom(), a.terms.PinnedEnd())
	if noChangeAhead && !deal.Closed(w) {
		a.usualOpening, a.usualFrom = units, w.Start
	}
	return units, final
}

// awarded returns what the gate may use of its draws from a window's reserve. If the limit has been
// lowered so far that the reserve is overdrawn, every gate's draws shrink in proportion.
func (a *book) awarded(deal *ledger.Deal, w account.Window, held award) int64 {
	if held.units == 0 {
		return 0
	}
	drawn, _ := a.terms.Drawn(w)
	reserve := deal.Reserve(&a.terms, w)
	if drawn <= reserve || held.units > drawn {
		return held.units
	}
	return partOf(held.units, reserve, drawn)
}
