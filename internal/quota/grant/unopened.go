package grant

import "github.com/tollgate/tollgate/internal/quota/ledger"

// A gate that stops while it is out of touch is dealt windows that it cannot open, and so cannot resign. It names them all at once
// instead, by how far it could ever see, and one other gate derives its openings of those. Three rules keep the bound:
//
//  1. The gate has opened no window beyond its reach, so nothing of those has been issued.
//  2. It never opens one afterwards, whatever it hears.
//  3. The log gives its word to one gate, once, and that gate adopts each account once.

// A Reach bounds the windows that a gate may have opened.
type Reach struct {
	Start   ledger.Time // none of them starts later
	Created uint64      // and none is of an account that was made by a later entry
}

// Excludes reports whether a window is beyond the reach, and is long enough to be passed on.
func (r Reach) Excludes(a *ledger.Account, w ledger.Window) bool {
	return a.Period > ledger.ShortPeriod && !a.Period.Long() && (w.Start > r.Start || a.Created > r.Created)
}

// Renounce gives up every window that the gate could not yet have opened. Call it only once, and put the result in one deposit or lose it.
func (t *Table) Renounce() Reach {
	t.reachMu.Lock()
	defer t.reachMu.Unlock()
	reach := t.reach
	t.renounced.Store(&reach)
	return reach
}

// Adopt takes over a stopped gate's opening of a window that it has renounced, and reports whether it had one.
// The window's roster must be sealed and within this gate's horizon, or the opening is lost.
func (t *Table) Adopt(id uint32, w ledger.Window, incarnation uint64) (some bool) {
	deal, terms := t.Deal(), t.Terms(id)
	h := Handoff{Places: deal.Place(terms, w, incarnation), Seats: deal.Seats(terms, w, incarnation)}
	if h == (Handoff{}) {
		return false
	}
	t.withBalance(id, w, func(*account, *balance) { some = true }) // Succeed needs it to be open
	if some {
		t.Succeed(id, w, h)
	}
	return some
}
