package tuning

import "time"

// An Effort bounds the work that one gate's holder does.
//
// A holder with few busy accounts follows every call of those that are nearly out, and takes a turn every TickEvery. That wins the last
// half point of precision for them. With thousands it would take whole cores, as when a cluster starts cold or takes over a dead
// region's calls. So a busy holder stops watching and takes fewer turns, and each turn has an allowance. An account that
// misses one turn stays in its queue for the next, and its calls meanwhile add nothing to the work.
type Effort struct {
	looks           float32 // decays over effortSpan
	alarms, reviews float64 // what is left of the allowance
	at              Moment
}

const (
	// effortSpan is in seconds. Work peaks at the end of each second, so this covers a whole one.
	effortSpan = 1
	// busyAbove is the part of Params.LooksPerSecond above which a holder is busy.
	busyAbove = 0.02
	// reviewsPart is the allowance for reviews, as a part of that for alarms. Each has its own, since
	// it is the reviews that move the weights and so end an overload.
	reviewsPart = 0.4
)

// Look counts one look at one window.
func (e *Effort) Look() { e.looks++ }

// Age brings the count and the allowance up to date. No more is saved up than one busy turn's.
func (e *Effort) Age(p *Params, now Moment) {
	seconds := now.Since(e.at)
	earned, most := float64(seconds)*p.LooksPerSecond, BusyTickEvery.Seconds()*p.LooksPerSecond
	e.alarms = min(e.alarms+earned, most)
	e.reviews = min(e.reviews+earned*reviewsPart, most*reviewsPart)
	e.looks, e.at = e.looks*decay(seconds/effortSpan), now
}

// MayAttend reports whether this turn has room for another account that is low. Attend counts one.
func (e *Effort) MayAttend() bool { return e.alarms > 0 }
func (e *Effort) Attend()         { e.alarms-- }

// MayReview reports whether this turn has room for another review that looks at a view. Review counts one.
func (e *Effort) MayReview() bool { return e.reviews > 0 }
func (e *Effort) Review()         { e.reviews-- }

// Busy reports whether the gate has too many accounts near their limits to follow every call of one.
func (e *Effort) Busy(p *Params) bool {
	return float64(e.looks)/effortSpan > busyAbove*p.LooksPerSecond
}

// Beat returns how often the gate should work and send. Each turn wakes several processes, so a busy gate takes fewer.
func (e *Effort) Beat(p *Params) time.Duration {
	if e.Busy(p) {
		return BusyTickEvery
	}
	return TickEvery
}
