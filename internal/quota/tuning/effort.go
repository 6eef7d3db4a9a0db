package tuning

import "time"

// An Effort holds a gate's work inside its region to about Params.LooksPerSecond.
//
// A holder with few busy accounts follows every call of those that are nearly out. That wins the last half
// point of precision for them. With thousands it would take whole cores, as when a cluster starts cold or takes over
// a dead region's calls. So a busy holder first stops watching, and then has each account wait between looks.
type Effort struct {
	looks float32 // decays over effortSpan
	at    Moment
}

const (
	// effortSpan is in seconds. Work peaks at the end of each second, so this covers a whole one.
	effortSpan = 1
	// watchBelow is the part of the budget up to which accounts are watched.
	watchBelow = 0.1
	// An account waits throttleStep between looks for each whole budget by which the gate is over, and longestThrottle at most.
	throttleStep, longestThrottle = 100 * time.Millisecond, 250 * time.Millisecond
)

// Look counts one look at one window.
func (e *Effort) Look() { e.looks++ }

// Age brings the count up to date.
func (e *Effort) Age(now Moment) {
	e.looks = e.looks * decay(now.Since(e.at)/effortSpan)
	e.at = now
}

func (e *Effort) used(p *Params) float64 { return float64(e.looks) / effortSpan / p.LooksPerSecond }

// MayWatch reports whether the gate can afford to follow every call of an account.
func (e *Effort) MayWatch(p *Params) bool { return e.used(p) < watchBelow }

// Throttle returns how long after a look an account should not ask for another.
func (e *Effort) Throttle(p *Params) time.Duration {
	return min(time.Duration(max(e.used(p)-1, 0)*float64(throttleStep)), longestThrottle)
}
