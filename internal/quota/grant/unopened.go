package grant

import (
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate that stops while it is out of touch is dealt windows that it cannot open, and so cannot resign. It names them all at once
// instead, by how far it could ever see, and one other gate derives its openings of those. Three rules keep the bound:
//
//  1. The gate has had no opening of a window beyond its reach, so nothing of those has been issued.
//  2. It never derives one afterwards, whatever it hears.
//  3. The log gives its word to one gate, once, and that gate adopts each account once.
//
// The first fill of a new bucket passes on by the same rules.

// A Reach bounds the windows of which a gate may have had an opening.
type Reach struct {
	Start   account.Time // none of them starts later
	Dealt   account.Time // none is dealt later
	Created uint64       // and none is of an account that was made by a later entry
}

// Excludes reports whether a window is beyond the reach, and is long enough to be passed on.
func (r Reach) Excludes(a *account.Account, w account.Window) bool {
	return a.Period > account.ShortPeriod && !a.Period.Long() && (w.Start > r.Start || a.DealtAt(w) > r.Dealt || a.Created > r.Created)
}

// excludesFill reports whether a bucket's first fill is beyond the reach. The gate that renounced it has no opening of that bucket.
func (r Reach) excludesFill(deal *ledger.Deal, a *account.Account) bool {
	if !a.FillPassesOn() {
		return false
	}
	at, known := deal.FirstFill(a)
	return known && (at > r.Dealt || a.Created > r.Created)
}

// Renounce gives up every window that the gate could not yet have opened, or that was dealt after it had left the roster. A late list
// of gates may still give it its region's part of those. Call it only once, and put the result in one deposit or lose it.
func (t *Table) Renounce() Reach {
	t.reachMu.Lock()
	defer t.reachMu.Unlock()
	reach, furthest := t.reach, t.furthest
	reach.Dealt = min(reach.Dealt, t.Deal().UnlistedFrom(t.incarnation)-1)
	t.renounced.Store(&reach)
	t.horizon.Store(&furthest) // a gate that is loading a snapshot has given up its lease, and must still hand over
	return reach
}

func (t *Table) hasRenounced(a *book, w account.Window) bool {
	r := t.renounced.Load()
	return r != nil && (r.Excludes(&a.terms, w) || r.excludesFill(t.Deal(), &a.terms))
}

// RenounceAll is Renounce for a gate that has never been in a roster that it knew of, and so has had no opening of any window.
func (t *Table) RenounceAll() Reach {
	t.reachMu.Lock()
	defer t.reachMu.Unlock()
	t.renounced.Store(new(Reach))
	return Reach{}
}

// Adopt takes over a stopped gate's opening of a window that it has renounced, and reports whether it had one.
// The window's roster must be sealed and within this gate's horizon, or the opening is lost.
func (t *Table) Adopt(id uint32, w account.Window, incarnation uint64) (some bool) {
	deal, terms := t.Deal(), t.Terms(id)
	h := Handoff{Places: deal.Place(terms, w, incarnation), Seats: deal.Seats(terms, w, incarnation)}
	if h == (Handoff{}) {
		return false
	}
	t.withBalance(id, w, func(*book, *balance) { some = true }) // Succeed needs it to be open
	if some {
		t.Succeed(id, w, h)
	}
	return some
}

// AdoptFill returns a stopped gate's part of a new bucket's burst, if it has renounced that. The caller must receive the lot once.
// It is zero if the bucket has been edited since, because nobody remembers the terms that the other gates were filled by.
func (t *Table) AdoptFill(id uint32, r Reach, incarnation uint64) Lot {
	deal, terms := t.Deal(), t.Terms(id)
	if !terms.HasFirstTerms() || !r.excludesFill(deal, terms) {
		return Lot{}
	}
	at, _ := deal.FirstFill(terms)
	opening, _ := deal.Opening(terms, second.At(at), incarnation)
	units := terms.FirstFillOf(partOf(max(t.maxCarryBy(terms), 0), opening, terms.Limit))
	return Lot{Window: second.At(min(at, account.TimeOf(t.holderTime.Wall))), Units: units, Paid: terms.Toll()}
}
