package broker

import (
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// describeHome tells package tuning which region should hold most of what is left.
func (b *Broker) describeHome(a *long.Account, s *tuning.ShareState) {
	if home, declared := a.DeclaredHome(); declared {
		s.IsHome = home == b.region
		s.Outright = min(max(s.Left, 0)*long.HomePercent/100, long.MostAtHome*a.Cost)
	} else {
		s.IsUsual, s.HasUsual = a.UsualRegion() == b.region, a.UsualRegion() >= 0
	}
}

// reconcileHome compares the region's share of the open window with the home that is declared now, before any call comes.
// A home asks for its part and lends any raise, and a region that was dealt the window as the home gives that back.
func (b *Broker) reconcileHome(a *long.Account, now clock.Instant) {
	w := a.Period.At(b.long.Time)
	home, _ := a.DeclaredHome()
	isHome := home == b.region
	if next := a.Period.At(b.long.Time.Add(long.NearEdge)); next != w && a.IsDealtTo(next, b.region) != isHome {
		b.sweepAt = next.Start // it is too late to change that window's deal
	}
	switch wasDealt := a.IsDealtTo(w, b.region); {
	case isHome && !wasDealt:
		ws := b.window(a, w)
		ws.depleted, ws.pause = true, 0
		b.enqueue(routine, a, ws, now)
	case wasDealt && !isHome:
		b.enqueue(afterRequest, a, b.window(a, w), now)
	case isHome:
		if _, _, capped := b.long.LendableUnderCap(a, w, b.region); capped {
			b.enqueue(routine, a, b.window(a, w), now)
		}
	}
}
