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

// claimHome has a region that was declared the home after the open window was dealt ask for its part, before any call comes.
func (b *Broker) claimHome(a *long.Account, now clock.Instant) {
	w := a.Period.At(b.long.Time)
	if home, declared := a.DeclaredHome(); declared && home == b.region && !a.IsDealtAsDeclared(w) {
		ws := b.window(a, w)
		ws.depleted, ws.pause = true, 0
		b.enqueue(routine, a, ws, now)
	}
}
