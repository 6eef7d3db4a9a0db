package ledger

// SetHome declares a region to be an account's home, or with "" leaves that to be learnt.
func (l *Ledger) SetHome(id uint32, name string) {
	a, region := l.accounts[id], l.homeNamed(name)
	if old, _ := a.DeclaredHome(); old != region {
		a.Declare(region)
		l.publish(a)
	}
}

// homeNamed returns the index of a region, which need not have had a gate yet. It is -1 for "", or if no index is free.
func (l *Ledger) homeNamed(name string) int {
	if name == "" {
		return -1
	}
	return l.indexRegion(name)
}
