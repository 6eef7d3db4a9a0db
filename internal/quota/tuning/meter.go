package tuning

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
)

// A Moment is a reading of a gate's monotonic clock, in milliseconds. It wraps after 49 days, so only
// the difference between two nearby moments means anything.
type Moment uint32

// MomentOf converts a reading of the monotonic clock.
func MomentOf(mono time.Duration) Moment { return Moment(mono / time.Millisecond) }

// Since returns the seconds from an earlier moment to this one, and zero if that one is a little later.
func (m Moment) Since(earlier Moment) float32 {
	const skew = 60_000 // threads read the clock in one order and take a lock in another
	if earlier-m < skew {
		return 0
	}
	return float32(m-earlier) / 1000
}

// A Meter measures the calls that one gate gets for one account. It is updated by every call, so it is small.
//
// It keeps three counts that decay at different speeds. The slow one gives a steady rate with little
// noise. The two faster ones show within a second that the steady rate no longer holds.
type Meter struct {
	last            Moment  // of the latest call
	slow, mid, fast float32 // as of then
	observed        float32 // the seconds that the slow count covers; zero before the first call
	excess          float32 // the mean number of recent calls that a call finds, beyond what chance would give

	fresh uint32 // calls since Mark
	first Moment // of the first of those
}

// fastSpan is the lifetime of a call in the fast count, in seconds. It is longer than a clump of calls.
const fastSpan = 0.2

// freshFor is the longest gap, in seconds, between calls that are passed on as one run.
const freshFor = 120

// spans returns the lifetime of a call in the slow count and the middle one.
func spans(p account.Period) (slow, mid float32) {
	if p == 1 {
		return 20, 0.6
	}
	seconds := float32(min(p, 60))
	return min(20*seconds, 600), 0.6 * sqrt(seconds)
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

// decay is close to exp(-x), and much cheaper.
func decay(x float32) float32 { return 1 / (1 + x*(1+x*(0.5+x/6))) }

// aged returns the meter as it stands after some seconds without a call.
func (m Meter) aged(seconds float32, p account.Period) Meter {
	m.age(seconds, p)
	return m
}

func (m *Meter) age(seconds float32, p account.Period) {
	slow, mid := spans(p)
	kept := decay(seconds / slow)
	m.slow *= kept
	m.observed = m.observed*kept + slow*(1-kept)
	m.mid *= decay(seconds / mid)
	m.fast *= decay(seconds / fastSpan)
}

// Add counts a call, which costs as much as so many usual ones.
func (m *Meter) Add(now Moment, p account.Period, calls int64) {
	if m.observed == 0 {
		m.last, m.observed = now, float32(min(2*p, 10))
	} else if gap := now.Since(m.last); gap > 0 {
		m.age(gap, p)
		m.last = now
		if gap > freshFor {
			m.fresh = 0
		}
	}
	const leastSample = 16 // calls, so that one pair does not make a tenant look clumped
	m.excess += (m.fast - m.slow/m.observed*fastSpan - m.excess) / max(m.slow, leastSample)
	n := float32(calls)
	m.slow += n
	m.mid += n
	m.fast += n
	if m.fresh == 0 {
		m.first = now
	}
	m.fresh = uint32(min(int64(m.fresh)+calls, math.MaxUint32))
}

// Short reports whether a gate may run out before a short window ends. Call it just after Add.
// A routine account is short only once that may happen before units could come, since most shortages that are further off never do.
func (m *Meter) Short(calls, secondsLeft float32, p account.Period, routine bool) bool {
	_, mid := spans(p)
	steady, clump := m.slow/m.observed, clumpOf(m.excess)
	rate, margin := max(steady, (m.mid-1)/mid), float32(1.1) // in standard deviations
	if routine {
		const byChance = 2.2 // standard deviations; a gate is low mostly when chance has just brought it many calls
		rate = max(steady, rate-byChance*sqrt(steady/mid))
	}
	// A stray call, far from the tenant's home, is most unlikely to be followed by another.
	const strayCalls, strayClump = 0.12, 2
	if rate*secondsLeft < strayCalls && clump < strayClump {
		return false
	}
	if routine {
		const ahead = 0.27 // seconds: a report, a trade with the furthest region, and the turns that those wait for
		secondsLeft, margin = min(secondsLeft, ahead), 0.7
	}
	expected := rate * secondsLeft
	spare := calls - expected
	return spare < 0.5 || spare*spare < margin*margin*expected*clump
}

// clumpOf turns an excess into the variance of the number of calls over its mean, which is 1 for random arrivals.
func clumpOf(excess float32) float32 {
	const noise, most = 0.3, 8
	return min(max(1+2*excess-noise, 1), most)
}

// Clumped reports whether the calls plainly do not arrive independently.
func (d Demand) Clumped() bool {
	const byChance = 1.3
	return clumpOf(d.Excess) > byChance
}

// Read returns the demand as it stands. If the calls have plainly changed pace, the steady rate starts afresh.
func (m *Meter) Read(now Moment, p account.Period) Demand { return m.ReadSized(now, p, 0) }

// ReadSized is Read, for calls of some Demand.Size.
func (m *Meter) ReadSized(now Moment, p account.Period, size float32) Demand {
	if m.observed == 0 {
		return Demand{Idle: Forever}
	}
	idle := now.Since(m.last)
	_, mid := spans(p)
	const (
		changed = 1.6 // the gap between the square roots of two counts; that is 3.2 standard deviations
		stopped = 5   // how many calls must have failed to come
	)
	clump := max(clumpOf(m.excess), size)
	steady := m.slow / m.observed
	aged := m.aged(idle, p)
	switch gap := sqrt(aged.mid) - sqrt(steady*mid); {
	case steady*idle > stopped*clump:
		m.slow, m.observed = 0, mid
	case m.slow == 0: // it has stopped, and what is left of the middle count must not start it again
	case gap*gap > changed*changed*clump:
		m.slow, m.observed = aged.mid, mid
	}
	aged = m.aged(idle, p)
	return Demand{
		Steady: aged.slow / aged.observed, Mid: aged.mid / mid, Fast: aged.fast / fastSpan, Excess: max(m.excess, 0), Size: size,
		Established: m.slow >= establishedCalls*clump, Idle: idle, Fresh: float32(m.fresh), FreshFor: now.Since(m.first) * float32(min(m.fresh, 1)),
	}
}

// Mark says that the calls so far have been passed on, and are no longer fresh.
func (m *Meter) Mark() { m.fresh = 0 }

// NextAlarm returns the balance at which a gate should look at an account again, having just looked.
// The steps shrink with the balance, so the last few units are followed one by one.
func NextAlarm(units, cost int64) int64 { return units - max(cost, units/6) }

// Sustains reports whether the steady calls alone come to about so many in each window, or more. One burst does not make them so.
func (m *Meter) Sustains(calls float32, now Moment, p account.Period) bool {
	const nearly = 0.9
	span, _ := spans(p)
	recent := m.aged(now.Since(m.last), p).slow
	return recent >= establishedCalls && recent/span*float32(p) >= nearly*calls
}
