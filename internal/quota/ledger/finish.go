package ledger

import "slices"

// HasLostGate reports whether a gate that had a place or a seat in a window is not in the latest roster, however it went.
func (d *Deal) HasLostGate(a *Account, w Window) bool {
	rosters, _ := d.candidates(a, w)
	if len(rosters) == 0 {
		return false
	}
	first, latest := rosters[0], d.Latest()
	newcomers := latest.LastGate - first.LastGate
	for _, g := range latest.Gates {
		if g.Number > first.LastGate {
			newcomers--
		}
	}
	return newcomers > 0 || slices.ContainsFunc(first.Gates, func(g *Gate) bool { return latest.Find(g.Incarnation) == nil })
}

// LoweredIn reports whether the limit is below one that a window may have had in format 8.
func (a *Account) LoweredIn(w Window) bool {
	return a.Limit < a.Ceiling(w)
}

// Ceiling returns the highest earlier limit by which a window may have been dealt, or zero. It is not kept for a short window.
func (a *Account) Ceiling(w Window) int64 {
	return max(a.edits.ceilingOf(w), a.slotEdits.ceilingOf(w))
}
