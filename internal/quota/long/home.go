package long

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// What a region can spend at once is what its death forfeits. So a region that is only found to be the usual one is dealt
// a little over half of a window, and it takes an operator to declare a home.
const (
	// usualPercent is the usual region's part of a window. The promise is half, and its death must not forfeit over 60%.
	usualPercent = 57
	// HomePercent is what a declared home has outright. The rest is divided as any limit is.
	HomePercent = 85
	// MostAtHome bounds that, in calls. Nobody sends more at once, so more would only be at risk.
	MostAtHome = 100_000
)

// A home is the region that a window's deal favours.
type home struct {
	region   int  // -1 if there is none
	declared bool // otherwise it is the usual region
}

// UsualRegion returns the region that last took ten of the tenant's calls in a row, or was last declared its home. It may be -1.
func (a *Account) UsualRegion() int { return int(a.terms.GetUsual()) - 1 }

func (a *Account) latestHome() home { return homeInRow(a.terms.GetUsual(), a.terms.GetDeclared()) }

func homeInRow(number uint32, declared bool) home {
	region := int(number%(account.MaxRegions+1)) - 1
	return home{region, declared && region >= 0}
}

// homeIn never changes once a broker may have opened the window.
func (a *Account) homeIn(w account.Window) home {
	if w.Start < account.Time(a.terms.GetUsualFrom()) {
		return homeInRow(a.terms.GetUsualBefore(), a.terms.GetDeclaredBefore())
	}
	return a.latestHome()
}

// IsDealtTo reports whether a window's openings favour a region as the declared home.
func (a *Account) IsDealtTo(w account.Window, region int) bool {
	return a.homeIn(w) == home{region, true}
}

// outright returns what a declared home has of a window before the rest is divided. Neither that nor the rest falls when the limit rises.
func (a *Account) outright(w account.Window, limit int64) int64 {
	if !a.homeIn(w).declared {
		return 0
	}
	grain := a.GrainIn(w)
	return min(a.Apportion(limit, grain, []int{0, 1}, account.Weights{HomePercent, 100 - HomePercent})[0], MostAtHome*grain)
}

// beginAtHome has a new account's first window dealt to its declared home, if it has one.
func (l *Writer) beginAtHome(a *Account) {
	if region, declared := a.DeclaredHome(); declared {
		l.editTerms(a, func(t *nodev1.LongTermsRow) { t.Usual, t.Declared = uint32(region+1), true })
	}
}

// followHome brings later windows into line with what is declared. A home that no longer is stays the usual region.
func (l *Writer) followHome(a *Account) {
	region, declared := a.DeclaredHome()
	if !declared {
		region = a.UsualRegion()
	}
	l.setHome(a, home{region, declared})
}

// setHome changes the deal of the windows that no broker can have opened yet. The row has room for
// one earlier deal, so nothing changes in the few seconds in which windows of two different deals are in use.
func (l *Writer) setHome(a *Account, h home) {
	if a.latestHome() == h {
		return
	}
	last := account.Time(a.terms.GetUsualFrom())
	if from, ok := l.nextDeal(a, last); ok {
		l.editTerms(a, func(t *nodev1.LongTermsRow) {
			if last != from {
				t.UsualBefore, t.DeclaredBefore = t.Usual, t.Declared
			}
			t.Usual, t.Declared, t.UsualFrom = uint32(h.region+1), h.declared, int64(from)
		})
	}
}
