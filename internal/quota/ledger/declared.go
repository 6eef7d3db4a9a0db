package ledger

import "github.com/tollgate/tollgate/internal/quota/account"

// SetHome declares a region to be an account's home, or with "" leaves that to be learnt.
func (l *Ledger) SetHome(id uint32, name string) {
	a, region := l.accounts[id], l.homeNamed(name)
	if old, _ := a.DeclaredHome(); old != region {
		a.Declare(region)
		l.publish(a)
		if region >= 0 {
			l.changeStanding(a, a.AtHome(region, l.expectedRegions()))
		}
	}
}

// followHome announces the weights of a declared home, if another change was under way when it was declared.
func (l *Ledger) followHome(a *account.Account) {
	if regions := l.expectedRegions(); a.KeepingHome(a.Latest(), regions) != a.Latest() {
		home, _ := a.DeclaredHome()
		l.changeStanding(a, a.AtHome(home, regions))
	}
}

// expectedRegions is how many regions a home shares its tenant's limits with, itself included. Some of a new cluster's may have yet to start.
func (l *Ledger) expectedRegions() int { return max(len(l.regionNames), 5) }

// homeNamed returns the index of a region, which need not have had a gate yet. It is -1 for "", or if no index is free.
func (l *Ledger) homeNamed(name string) int {
	if name == "" {
		return -1
	}
	return l.indexRegion(name)
}
