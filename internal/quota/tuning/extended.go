package tuning

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// Most of an extended window passes with no calls, and what matters then is the burst that each region could allow.
// So apart from trading on demand, each region keeps its resting part of what is left.

// Extended reports whether a short window lasts long enough for several trades, and so is traded by the rules in this file.
// Long windows, of an hour or more, are not the holders' concern: marks.go has their rules.
func Extended(p account.Period) bool { return p >= 5 }

const (
	// UsualPart is the resting part of a tenant's usual region. The promise is half, and a crash must not forfeit over 60%.
	UsualPart = 0.57
	// burstCalls is the largest burst that a region keeps ready, with a few to spare.
	burstCalls = 210
	// drawTakes is how long a draw from the reserve may take, in seconds, on a slow network.
	drawTakes = 0.7
	// leastClaim is the smallest total that is worth evening out.
	leastClaim = 5
)

// isHome reports whether a region keeps all of its resting part ready, and not just burstCalls.
func (r *RegionView) isHome() bool { return r.Bursts && r.Resting > 0.5 }

// Claims returns how many calls' worth to ask of each region, to bring this one back to its resting part.
func (p *Params) Claims(m *Market) (wants [account.MaxRegions]float64) {
	p.forecast(m, m.Here)
	total := 0.0
	for i := range m.Regions {
		total += m.outlooks[i].has
	}
	here := m.Regions[m.Here]
	// A region claims when it has under half of its resting part. The usual one claims well before it falls to half of the total.
	low := here.Resting / 2 * total
	if here.Resting > 0.5 {
		low = total * (0.5 + UsualPart) / 2
	}
	ready := float64(burstCalls)
	if here.isHome() {
		low, ready = total*here.Resting*0.98, total
	}
	if !m.Calm || total < leastClaim || m.Reserve >= 1 || here.Has >= min(low, ready) || m.Left < 2 {
		return wants
	}
	var spare [account.MaxRegions]float64
	allSpare := 0.0
	for i, r := range m.Regions {
		if i != m.Here && !r.Busy {
			spare[i] = p.spare(m, i, r.Resting*total)
			allSpare += spare[i]
		}
	}
	lacking := min(math.Floor(min(here.Resting*total, 2*ready)-here.Has), allSpare)
	for i := range m.Regions {
		if spare[i] > 0 {
			wants[i] = math.Round(lacking * spare[i] / allSpare)
			lacking, allSpare = lacking-wants[i], allSpare-spare[i]
		}
	}
	return wants
}

// spare returns what a region has beyond its resting level and the calls that it expects shortly.
func (p *Params) spare(m *Market, region int, resting float64) float64 {
	o := m.outlooks[region]
	const shortly = 5 // seconds
	expected := o.backlog + o.laterRate*min(m.span(), shortly) + o.soonRate*p.Soon
	return max(0, math.Floor(o.has-max(math.Floor(resting), 1, expected)))
}

// Concede returns how much of a claim to grant. The region keeps at least an eighth of what it has.
func (p *Params) Concede(m *Market, asker int, want float64) float64 {
	p.forecast(m, asker)
	return min(want, p.spare(m, m.Here, m.Regions[m.Here].Has/8))
}

// Draw returns how many calls' worth to draw from the reserve. opening is the region's share of a fresh window.
func (p *Params) Draw(m *Market, opening float64) float64 {
	here := m.Regions[m.Here]
	rate := p.rate(here.Demand, m.Period)
	ready := min(max(opening/4, 1), burstCalls) // what the region should have in hand for a burst
	if !m.Calm {
		ready = 0
	} else if here.isHome() {
		ready = here.Resting * m.Limit
	} else if here.Resting > 0.5 {
		ready = burstCalls
	}
	backlog := float64(here.Demand.Backlog)
	if m.Reserve < 1 || here.Has >= max(min(2*drawTakes, m.Left)*rate+backlog, ready) {
		return 0
	}
	// A crash forfeits what has been drawn, so a draw covers only a few seconds, or a small part of the limit.
	size := m.Limit / 100
	if m.Period <= account.MediumPeriod {
		size = min(m.Limit/12, 1.5*rate*m.Left)
	}
	return math.Ceil(max(min(3, m.Left)*rate+backlog, size, ready*1.5-here.Has, 1))
}
