package escrow

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

// When a gate asks for more, and how much it keeps when asked for some back.

const (
	// How long a gate takes its keeper's word that there is nothing to be had.
	emptyFor = 10 * time.Millisecond
	dryFor   = TickEvery
	spentFor = 250 * time.Millisecond

	// keepFor is how many seconds of its demand a gate keeps when its slice is recalled.
	keepFor = 0.25
	// refillAt is how many it has left when it asks for more.
	refillAt = 1.0
)

// urgent reports whether a call is waiting, here or at another gate, or soon will be. Anything else
// shares a message with others, since a message costs far more than a want.
func (sl *slice) urgent() bool {
	switch {
	case sl.answered != nil || sl.word == everything || sl.word == spare && sl.keep == 0:
		return true
	case sl.word == spare || sl.state() == nodev1.Supply_SUPPLY_DRY || sl.state() == nodev1.Supply_SUPPLY_SPENT:
		return false
	}
	return sl.need > 0 || float64(sl.units.Load()) < 3*AskEvery.Seconds()*sl.meter.gauge.rate
}

// lowWater is how few units a slice may come down to before the keeper hears of it again.
func (sl *slice) lowWater(has int64) int64 {
	m := sl.meter
	switch {
	case m.seconds <= briefWindow && has <= fewCalls*m.cost && sl.state() != nodev1.Supply_SUPPLY_MORE:
		return 0 // there is nothing to ask for, and no time to draw
	case m.gauge.at == 0:
		return has // the first call starts the gauge
	}
	// When half is gone, but not while what is left would outlast a change of keeper.
	low := min((has-sl.need+1)/2, 2*m.cost+demand(m.gauge.rate, refillAt, 3, m.cost))
	if m.seconds <= briefWindow || m.gauge.rate == 0 { // or as soon as more is gone than the gauge explains
		low = max(low, has-sl.need-fewCalls/2*m.cost-demand(m.gauge.rate, float64(m.seconds), 3, m.cost))
	}
	return low
}

// wanted returns the units that calls have ever wanted.
func (m *meter) wanted() int64 {
	for i := range m.slots {
		if sl := m.slots[i].Load(); sl != nil && sl.seen.Load() > 0 {
			m.seen += sl.seen.Swap(0)
		}
	}
	return m.seen
}

// rate reads the gauge, which starts with the first call. Waiting is what calls are waiting for.
func (m *meter) rate(waiting int64, now clock.Instant) float64 {
	wanted := m.wanted() + waiting
	if wanted <= 0 {
		return 0
	}
	rate := m.gauge.read(wanted, m.cost, now.Mono)
	if m.seconds > longWindow {
		return min(rate, m.gauge.proven(m.cost))
	}
	return rate
}

// surplus is what a slice can do without, if the keeper has asked for any.
func (sl *slice) surplus(rate float64) int64 {
	switch sl.word {
	case spare:
		return sl.units.Load() - sl.need - max(sl.keep, demand(rate, keepFor, 0, sl.meter.cost))
	case everything:
		return sl.units.Load() - sl.need
	}
	return 0
}

// quiet is how long not to ask again after an answer.
func (sl *slice) quiet(supply nodev1.Supply) time.Duration {
	switch {
	case supply == nodev1.Supply_SUPPLY_SPENT:
		return spentFor
	case supply == nodev1.Supply_SUPPLY_MORE || sl.need == 0: // the keeper must hear of the first call that goes without
		return 0
	case supply == nodev1.Supply_SUPPLY_DRY:
		return dryFor
	}
	return emptyFor
}
