package ledger

import "github.com/tollgate/tollgate/internal/quota/account"

// SetHome declares a region to be an account's home, or with "" leaves that to be learnt.
func (l *Ledger) SetHome(id uint32, name string) {
	a, region := l.accounts[id], l.homeNamed(name)
	if old, _ := a.DeclaredHome(); old != region {
		a.Declare(region)
		l.publish(a)
		if region >= 0 {
			l.changeStanding(a, l.atHome(a, region))
		} else {
			l.leaveHome(a)
		}
	}
}

// leaveHome has later windows dealt by the regions' own weights.
func (l *Ledger) leaveHome(a *account.Account) {
	if s := a.Latest(); !l.deal.BeforeFormat10() {
		s.Weights, s.Bursts = account.Weights{}, 0
		l.changeStanding(a, s)
	}
}

// followHome announces the weights of a declared or cleared home, if another change was under way at that edit.
func (l *Ledger) followHome(a *account.Account) {
	_, declared := a.DeclaredHome()
	if mayBeLearnt := a.Period <= account.MediumPeriod; a.Latest().Whole() && !declared && !mayBeLearnt {
		l.leaveHome(a)
	}
	if a.KeepingHome(a.Latest(), l.expectedRegions()) != a.Latest() {
		home, _ := a.DeclaredHome()
		l.changeStanding(a, l.atHome(a, home))
	}
}

// atHome is Account.AtHome, with nothing for the other regions of weight 0.
func (l *Ledger) atHome(a *account.Account, home int) account.Standing {
	s := a.AtHome(home, l.expectedRegions())
	for region, weight := range l.regionWeights() {
		if weight == 0 && region != home {
			s.Weights[region] = 0
		}
	}
	return s
}

// expectedRegions is how many regions a home shares its tenant's limits with, itself included. Some of a new cluster's may have yet to start.
func (l *Ledger) expectedRegions() int { return max(len(l.regionNames), 5) }

// homeNamed returns the index of a region, which need not have had a gate yet. It is -1 for "", for a retired region, or if no index is free.
func (l *Ledger) homeNamed(name string) int {
	if name == "" || l.settings.Retires(name) {
		return -1
	}
	return l.indexRegion(name)
}
