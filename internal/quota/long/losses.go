package long

import (
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// This file tells an operator which units of long windows a tenant cannot spend. Nothing in it bears on the bound.

// expectedLossPercent is the most that the crashes of gates take of a limit, while their brokers live.
const expectedLossPercent = 3

// Forfeited returns how many limits have an open window that a restore has closed, or of which crashes have taken more
// than expectedLossPercent. What is in doubt counts as taken, and what an operator has granted in its place does not.
//
// It looks at a few thousand accounts, beginning at from. next is where to go on, or zero after the last.
func (l *Record) Forfeited(from uint32) (limits int, next uint32) {
	const accountsAtOnce = 2048
	var inDoubt []int
	for region, r := range l.regions {
		if slices.ContainsFunc(r.GetSpenders(), IsDoubted) {
			inDoubt = append(inDoubt, region)
		}
	}
	idleMayLose := len(inDoubt) > 0 || slices.ContainsFunc(l.periods, func(p account.Period) bool { return l.Deal.Closed(p.At(l.Time)) })
	for id := from; id < l.IDs(); id++ {
		if id-from >= accountsAtOnce {
			return limits, id
		}
		if !l.used[id] && !idleMayLose || l.accounts[id] == nil {
			continue
		}
		a := l.accounts[id]
		w, lost := a.Period.At(l.Time), int64(0)
		for _, region := range inDoubt {
			lost += l.InDoubt(a, w, region)
		}
		if lost > 0 || a.Lost(w) > 0 {
			d := l.Divide(a, w)
			lost += d.Lost - d.Granted
		}
		if !a.Shadow && l.Unaccounted(a, w) {
			lost = a.Limit - a.Spent(w)
		}
		if a.Closes == 0 && (lost > a.Limit*expectedLossPercent/100 || l.Closed(a, w)) {
			limits++
		}
	}
	return limits, 0
}

// CountForfeited adds up Forfeited for all accounts. read lends it the record for one part at a time,
// so that no call waits long for the broker that shares it.
func CountForfeited(read func(func(*Record))) (limits int) {
	for from, more := uint32(0), true; more; more = from != 0 {
		read(func(l *Record) {
			var found int
			found, from = l.Forfeited(from)
			limits += found
		})
	}
	return limits
}

// OutOfReach reports whether no other region can get any of a region's share of a window. The region is silent, so it
// cannot give the units, and its gates may have spent them, so the log cannot take them.
func (l *Record) OutOfReach(a *Account, w account.Window, region int) bool {
	return l.Silent(region) && !l.heldByNoGate(a, w, region)
}

// SilentHolders returns the names of the regions that are out of reach with units of any open window.
// Those units are not forfeited, because the region may yet return and say what it spent.
func (l *Record) SilentHolders() (names []string) {
	for region, r := range l.regions {
		if mayReturn := r != nil && !l.isAbandoned(region); mayReturn && l.Silent(region) && l.holdsUnitsOutOfReach(region) {
			names = append(names, r.Name)
		}
	}
	return names
}

func (l *Record) holdsUnitsOutOfReach(region int) bool {
	for a := range l.Accounts(0) {
		w := a.Period.At(l.Time)
		if a.Closes == 0 && l.OutOfReach(a, w, region) && l.Divide(a, w).Shares[region] > a.Share(w, region).Spent {
			return true
		}
	}
	return false
}
