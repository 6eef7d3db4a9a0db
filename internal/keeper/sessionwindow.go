package keeper

import "time"

// A revocation waits behind every session that is in the log. How long that takes depends on the keepers' processors, so no
// fixed number of sessions is right: the most that healthy keepers need is a quarter of a minute's work for starved ones.
// journal/decisions/session-window.md has the measurements.
const (
	// The keepers are strained for strainFor, once most of them have taken sessionLag to store or apply an entry.
	sessionLag, strainFor = 250 * time.Millisecond, 5 * time.Second
	// A window is at least restingWindow, which holds a region's usual sessions through an election, or leastWindow under strain.
	leastWindow, restingWindow = 512, 2048
	// Under strain a window grows by one part in strainedGrowth for each round trip. Otherwise it doubles.
	strainedGrowth = 8
)

// A sessionWindow bounds one keeper's sessions in the log by the time that keepers take over them, as TCP bounds its bytes.
// It goes by their lag and not by the round trip, so a slow link or an election does not shrink it. Its times are times awake.
type sessionWindow struct {
	size, inLog   int64
	cutAt         time.Duration // when it was last halved
	strainedUntil time.Duration
}

func (w *sessionWindow) strained(now time.Duration) bool { return now < w.strainedUntil }

func (w *sessionWindow) least(now time.Duration) int64 {
	if w.strained(now) {
		return leastWindow
	}
	return restingWindow
}

// hasRoom reports whether another batch may go. That one may overshoot, since it can be larger than the whole window.
func (w *sessionWindow) hasRoom(now time.Duration) bool { return w.inLog < max(w.size, w.least(now)) }

// finish takes out a round of so many sessions, given the keepers' present lag.
func (w *sessionWindow) finish(sessions int64, sentAt, now, lag time.Duration) {
	w.size = max(w.size, w.least(now))
	switch needed := 2*w.inLog >= w.size; {
	case lag >= sessionLag:
		if w.strainedUntil = now + strainFor; sentAt > w.cutAt { // an earlier round says nothing of the last cut
			w.size, w.cutAt = w.size/2, now
		}
	case !needed:
		w.size -= sessions / strainedGrowth
	case w.strained(now):
		w.size += sessions / strainedGrowth
	default:
		w.size += sessions
	}
	w.size, w.inLog = min(w.size, logThrottle), w.inLog-sessions
}
