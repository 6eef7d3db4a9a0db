package ledger

// This file tells an operator which units of long windows a tenant cannot spend. Nothing in it bears on the bound.

// expectedLossPercent is the most that the crashes of gates take of a limit, while their brokers live.
const expectedLossPercent = 3

// Forfeited returns how many limits have an open window that a restore has closed, or of which crashes have taken more
// than expectedLossPercent.
func (l *Long) Forfeited() (limits int) {
	for a := range l.Accounts(0) {
		w := a.Period.At(l.Time)
		lostMuch := a.Lost(w) > 0 && l.Divide(a, w).Lost > a.Limit*expectedLossPercent/100
		if a.Closes == 0 && (lostMuch || l.Closed(a, w)) {
			limits++
		}
	}
	return limits
}

// OutOfReach reports whether no other region can get any of a region's share of a window. The region is silent, so it
// cannot give the units, and its gates may have spent them, so the log cannot take them.
func (l *Long) OutOfReach(a *LongAccount, w Window, region int) bool {
	return l.Silent(region) && !l.heldByNoGate(a, w, region)
}

// SilentHolders returns the names of the regions that are out of reach with units of any open window.
// Those units are not forfeited, because the region may yet return and say what it spent.
func (l *Long) SilentHolders() (names []string) {
	for region, r := range l.regions {
		if r != nil && l.Silent(region) && l.holdsUnitsOutOfReach(region) {
			names = append(names, r.Name)
		}
	}
	return names
}

func (l *Long) holdsUnitsOutOfReach(region int) bool {
	for a := range l.Accounts(0) {
		w := a.Period.At(l.Time)
		if a.Closes == 0 && l.OutOfReach(a, w, region) && l.Divide(a, w).Shares[region] > a.Share(w, region).Spent {
			return true
		}
	}
	return false
}
