package escrow

import (
	"math"
	"time"
)

// A gauge estimates a rate from a running total that is read at odd times.
//
// It has a long memory, and two shorter ones. It goes by the long one until a shorter one shows what
// chance cannot explain. So it is smooth for a steady tenant, takes no single call for a burst, and is
// quick for a tenant that wakes or leaves.
type gauge struct {
	total               int64
	at                  time.Duration
	long, middle, short tally
	rate                float64 // as last read
}

type tally struct{ calls, seconds float64 }

func (t tally) plus(calls, seconds, fading float64) tally {
	kept := math.Exp(-fading)
	return tally{t.calls*kept + calls, t.seconds*kept + seconds}
}

// belies reports whether a tally is further from a rate than so many deviations, and a part of it.
func (t tally) belies(rate, deviations, part float64) bool {
	expected := rate * t.seconds
	return math.Abs(t.calls-expected) > deviations*math.Sqrt(expected)+part*expected+1.5
}

// read returns units a second.
func (g *gauge) read(total, cost int64, now time.Duration) float64 {
	calls, elapsed := float64(max(0, total-g.total))/float64(cost), max(0, (now-g.at).Seconds())
	if g.at == 0 {
		g.long, calls, elapsed = tally{0, 1}, 0, 0
	}
	g.total, g.at = max(g.total, total), now

	before := g.long.calls / g.long.seconds
	g.short = g.short.plus(calls, elapsed, max(elapsed/0.5, calls/30))
	if elapsed > 2 && calls <= 1 {
		g.short = tally{} // or the silence before a burst would hide it
	}
	g.middle = g.middle.plus(calls, elapsed, max(elapsed/3, calls/300))
	g.long = g.long.plus(calls, elapsed, max(min(elapsed/3, calls/600), elapsed/40))
	switch {
	case g.short.belies(before, 4, 0.25):
		g.long = tally{g.short.calls, max(g.short.seconds, 0.02)}
		g.middle = g.long
	case g.middle.belies(before, 2.5, 0.05):
		g.long = g.middle
	}
	g.rate = g.long.calls / g.long.seconds * float64(cost)
	return g.rate
}

// proven is the most that its calls are enough to show. Five in a row look like hundreds a second,
// and would draw a whole day's limit into one region, to be lost if that died.
func (g *gauge) proven(cost int64) float64 { return g.long.calls * g.long.calls / 16 * float64(cost) }
