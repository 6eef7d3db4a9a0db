package escrow

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/clock"
)

// What the tiers share of their judgement. journal/dividing-a-limit.md has the measurements behind the numbers.

// Lengths of windows, in seconds.
const (
	// briefWindow is the longest in which a retry is likely to fall in another window.
	briefWindow = 2
	// shortWindow is the longest in which a floor may be gone before a draw can arrive. Only such
	// windows have standing shares.
	shortWindow = 10
	// longWindow is the longest that may lose a tenth of its limit to a dead region.
	longWindow = 120
)

const (
	// fewCalls is how many are not worth a move in a brief window.
	fewCalls = 8
	// edges is what charging both windows at each edge adds to a window's demand, in seconds.
	edges = 0.05
)

func (a *account) brief() bool { return a.seconds <= briefWindow }

// demand is the units that a rate will want over some seconds, with a margin of so many standard
// deviations for calls that come at random.
func demand(rate, seconds, deviations float64, cost int64) int64 {
	mean := rate * seconds
	return whole(units(mean+deviations*math.Sqrt(mean*float64(cost))), cost)
}

// units makes an estimate safe to count with.
func units(estimate float64) int64 {
	if estimate > 0 { // and so not NaN
		return int64(min(estimate, maxUnits))
	}
	return 0
}

func recently(then time.Duration, now clock.Instant, within time.Duration) bool {
	return then != 0 && now.Mono-then < within
}

func seconds(s float64) time.Duration { return time.Duration(s * 1e9) }
