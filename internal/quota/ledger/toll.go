package ledger

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// This file guesses where a bucket's units are, so that an edit can choose the cheaper kind of account.Toll.

const (
	findRoomWithin = 10 * time.Second // of a new roster
	restartWithin  = 5 * time.Minute  // of a gate that is taken for dead, and may have units on its disk
)

// mayBeMoving reports whether a deploy or a cut has left a bucket's units away from their room. The bound holds whatever it says.
func (l *Ledger) mayBeMoving(a *account.Account) bool {
	latest := l.deal.Latest()
	changed := !latest.Sealed() || a.Born < latest.From && l.time.Sub(latest.From) < findRoomWithin
	gone := slices.ContainsFunc(latest.departures, func(m departure) bool {
		return m.fate.isMissing() && a.Born < m.since && l.time.Sub(m.since) < restartWithin
	})
	return a.FillTime() > account.ShortPeriod.Duration() && (changed || gone || l.deal.MayHideFromBucket(a, l.time))
}

// movingPart returns the part, of WholeShrink, that some weights give to the regions whose units may be away from their room.
func (l *Ledger) movingPart(weights account.Weights) int64 {
	if l.movingRegions == nil { // one entry may edit thousands of limits
		l.movingRegions = l.findMovingRegions()
	}
	var moving, all int64
	for region, isMoving := range l.movingRegions {
		weight := int64(weights[region])
		if weights == (account.Weights{}) {
			weight = int64(l.deal.Latest().RegionWeights[region])
		}
		if isMoving {
			moving += weight
		}
		if isMoving || len(l.deal.Latest().Regions[region]) > 0 {
			all += weight
		}
	}
	return moving * account.WholeShrink / max(all, 1)
}

// findMovingRegions marks those that have just lost a gate or gained their first, that have one missing, or for which a deposit waits.
func (l *Ledger) findMovingRegions() *[account.MaxRegions]bool {
	moving, latest := new([account.MaxRegions]bool), l.deal.Latest()
	mark := func(name string) {
		if region := slices.Index(l.regionNames, name); region >= 0 && region < account.MaxRegions {
			moving[region] = true
		}
	}
	for i := len(l.deal.rosters) - 1; i > 0; i-- {
		r, before := l.deal.rosters[i], l.deal.rosters[i-1]
		if r.Sealed() && l.time.Sub(r.From) >= findRoomWithin {
			break
		}
		for region, gates := range before.Regions {
			left := slices.ContainsFunc(gates, func(g *Gate) bool { return r.Find(g.Incarnation) == nil })
			returned := len(gates) == 0 && len(r.Regions[region]) > 0
			moving[region] = moving[region] || left || returned
		}
	}
	for _, m := range latest.departures {
		restarted := slices.ContainsFunc(latest.Gates, func(g *Gate) bool { return g.Name == m.name })
		mayRestart := m.fate == Dead && !restarted && l.time.Sub(m.since) < restartWithin
		if m.fate == Silent || mayRestart {
			mark(long.RegionName(m.name))
		}
	}
	for _, d := range l.deposits {
		mark(d.Region)
	}
	return moving
}
