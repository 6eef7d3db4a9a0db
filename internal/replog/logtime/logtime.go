// Package logtime decides what time it is in the log. Every keeper computes the same answer from the
// entries alone, with no I/O.
//
// The log's time follows the keepers' wall clocks: it is the latest time that a majority of voters has
// reached, so no one clock can move it. But a majority can be wrong together, as when they share a time
// server, and what the log does as time passes cannot be undone. It opens and closes windows of quota,
// and it deletes sessions and receipts. So the wall clocks are checked against a second witness.
//
// The leader stamps each entry with its monotonic clock, which no step affects. Adding up those stamps
// gives the steady time. The clocks can get ahead of the steady time in two ways:
//
//   - They step while one leader is in office. No time has passed, so either they are wrong now or they
//     were wrong before. The log follows them up to MaxStep in all, and beyond that it is held: it goes on
//     at the steady rate until the clocks come back or an operator confirms them.
//   - Time passes between two leaders, which no monotonic clock has measured. This is usually a real
//     outage, so the log follows the clocks up to maxOutage, and is held beyond that.
//
// A leap that the log has followed may still be wrong. So nothing is deleted on its account until it has
// stood for a while (see Settled), and an operator can put the log's time back. That begins a new era.
//
// All times here are Unix milliseconds, as they are in the log.
package logtime

import (
	"errors"
	"fmt"
	"math"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	second = 1000
	minute = 60 * second
	day    = 24 * 60 * minute

	// MaxStep is how far the clocks may lead the steady time. If such a step proves wrong, limited
	// tenants wait at most this long for the clocks to catch up with the log.
	MaxStep = minute
	// slewRatio lets the steady time move towards the clocks by one part in so many. That covers the
	// drift of a leader's monotonic clock, and it is the only way in which small steps are forgiven.
	slewRatio = 100

	// minOutage is longer than an election. A shorter gap between leaders is left to the slew.
	minOutage = 5 * second
	// maxOutage lets a cluster come back by itself after a week, with some days to spare.
	maxOutage = 10 * day
	// probation is how long a leap must stand before anything is deleted on its account. It is long
	// enough to answer an alert, and short enough that the sessions made meanwhile fit in memory.
	probation = 30 * minute

	// confirmWithin is how near the clocks must be to the time that an operator gives.
	confirmWithin = 10 * minute
)

// A Reading is what one entry says of the time.
type Reading struct {
	// Clocks is the latest wall time that a majority of voters has reached, or zero if too few have spoken.
	Clocks clock.UnixMillis
	// Fresh is set if a majority has spoken in this term, so that Clocks includes any outage before it.
	Fresh bool
	// Term names the leader that appended the entry, and Stamp is its monotonic clock at that moment.
	// The entries of a release that had no stamps have zero.
	Term  uint64
	Stamp int64
}

// Advance takes the log's time past one entry.
func Advance(at *nodev1.Position, r Reading) {
	if r.Stamp == 0 || at.Time == 0 {
		at.Time = max(at.Time, r.Clocks) // there is nothing to check the clocks against
		return
	}
	if at.Timekeeping == nil {
		at.Timekeeping = &nodev1.Timekeeping{Steady: at.Time}
	}
	k := at.Timekeeping
	elapsed := measure(k, r)
	k.Clocks, k.Steady = r.Clocks, k.Steady+elapsed

	if k.AfterLoss && r.Fresh {
		k.AfterLoss = false
		beginEra(k, nil)
	}

	switch lead := k.Clocks - k.Steady; {
	case k.Restored && !r.Fresh:
		return
	case k.Restored: // a backup may be of any age, and restoring it was an operator's word
		k.Restored = false
		leap(k)
		if k.Attests {
			Attest(at)
		}
		beginEra(k, nil)
	case k.AfterGap && lead > minOutage && k.Unsettled-k.Attested+lead <= maxOutage:
		leap(k)
	}

	k.Held = k.Clocks-k.Steady > MaxStep
	if k.Held {
		moveTo(at, k.Steady)
		return
	}
	k.AfterGap = k.AfterGap && !r.Fresh
	slew(k, elapsed)
	moveTo(at, k.Clocks)
	if Ahead(at) <= MaxStep { // clocks that have turned back since a leap do not bear it out
		k.SettlesIn = max(k.SettlesIn-elapsed, 0)
	}
	if k.SettlesIn == 0 {
		k.Unsettled, k.Attested = 0, 0
	}
}

// measure returns how much time has certainly passed since the last entry.
func measure(k *nodev1.Timekeeping, r Reading) (elapsed int64) {
	if r.Term == k.Term {
		elapsed = max(r.Stamp-k.Stamp, 0)
	} else if !k.Held { // otherwise an election would pass off a step that is being held as an outage
		k.AfterGap = true
	}
	k.Term, k.Stamp = r.Term, r.Stamp
	return elapsed
}

// slew moves the steady time a little towards the clocks. It goes by the stamp and not by the elapsed
// time alone, since entries may be so close together that a hundredth of the time between them is zero.
func slew(k *nodev1.Timekeeping, elapsed int64) {
	most := k.Stamp/slewRatio - (k.Stamp-elapsed)/slewRatio
	k.Steady += min(max(k.Clocks-k.Steady, -most), most)
}

// leap takes the clocks' word for the time that they are ahead by, on probation.
func leap(k *nodev1.Timekeeping) {
	if lead := k.Clocks - k.Steady; lead > 0 {
		k.Steady = k.Clocks
		k.Unsettled += lead
		k.SettlesIn = probation
	}
}

// moveTo raises the log's time, and notes the stretches that it passes through rather than leaps over.
func moveTo(at *nodev1.Position, t int64) {
	k := at.Timekeeping
	if len(k.Passed) == 0 {
		k.Passed = Spans{{From: at.Time, To: at.Time}}
	}
	if t-at.Time > MaxStep {
		k.Passed = union(k.Passed, Spans{{From: t, To: t}})
	}
	at.Time = max(at.Time, t)
	k.Passed[len(k.Passed)-1].To = at.Time
}

// beginEra gives up on knowing what was used of the time so far, and of some stretches of the future.
func beginEra(k *nodev1.Timekeeping, future Spans) {
	k.Era, k.Used = k.Era+1, union(k.Used, future, Spans{{To: k.Clocks}})
}

// Confirm takes an operator's word that the clocks are right, and that the time is about now. It moves the
// log's time to the clocks: forward if it is held, and back only if putBack is set.
func Confirm(at *nodev1.Position, now int64, putBack bool) error {
	k := at.GetTimekeeping()
	switch {
	case k == nil || k.Restored || k.Clocks == 0:
		return errors.New("the log has not heard the clocks of a majority of regions yet; try again in a moment")
	case now < k.Clocks-confirmWithin || now > k.Clocks+confirmWithin:
		return fmt.Errorf("the keepers' clocks say %s, and you say %s; if they are wrong, set them right first", format(k.Clocks), format(now))
	case Ahead(at) <= MaxStep:
		leap(k)
		k.Held = false
	case !putBack:
		return fmt.Errorf("the log's time is %s, which is ahead of the clocks; putting it back forfeits every open window of quota, so you must ask for that", format(at.Time))
	default:
		beginEra(k, k.Passed)
		k.Steady = k.Clocks
		k.Unsettled, k.Attested = 0, 0
		k.SettlesIn = 0
		k.Passed = nil
		k.Held, k.Witnessed = false, false
		at.Time = k.Clocks
		for _, m := range at.Members { // a keeper that is down would go on counting towards the wrong time
			m.Time = min(m.Time, k.Clocks)
		}
	}
	moveTo(at, k.Clocks)
	return nil
}

// IsSure reports whether a majority's clocks have been heard since any outage, and agree with the log's time.
func IsSure(at *nodev1.Position) bool {
	k := at.GetTimekeeping()
	isHeard := k.GetClocks() != 0 && !k.AfterGap && !k.Restored
	return isHeard && !k.Held && Ahead(at) <= second
}

// Attest notes that an operator has answered for the leaps so far. They stay on probation, but no longer count towards
// maxOutage, or after a leap of that length the next outage would be held, however short.
func Attest(at *nodev1.Position) {
	k := at.Timekeeping
	k.Attested, k.Attests = k.Unsettled, false
}

// Restore prepares the position that follows a backup. The next reading of the clocks is taken as it is.
func Restore(at, backup *nodev1.Position) {
	k := backup.GetTimekeeping()
	at.Time = backup.GetTime()
	at.Timekeeping = &nodev1.Timekeeping{Restored: true, Steady: at.Time, Era: k.GetEra(), Used: union(k.GetUsed()), Passed: union(k.GetPassed())}
	if k != nil {
		at.Timekeeping.Steady = k.Steady
		at.Timekeeping.Unsettled = k.Unsettled
		at.Timekeeping.SettlesIn = k.SettlesIn
	}
}

// Lose begins an era because entries may have been lost, and with them what they dealt.
func Lose(at *nodev1.Position, witnessed bool) {
	if at.Timekeeping == nil {
		at.Timekeeping = &nodev1.Timekeeping{Steady: at.Time}
	}
	at.Timekeeping.Era++
	at.Timekeeping.AfterLoss, at.Timekeeping.Witnessed = true, witnessed
}

// Settled returns the time by which to delete things. It is the log's time, less the leaps that are on probation.
func Settled(at *nodev1.Position) int64 {
	if k := at.GetTimekeeping(); k != nil {
		return min(at.Time, k.Steady-k.Unsettled)
	}
	return at.GetTime()
}

// Ahead returns how far the log's time is ahead of the clocks. It stands still until they catch up.
func Ahead(at *nodev1.Position) int64 {
	if clocks := at.GetTimekeeping().GetClocks(); clocks != 0 {
		return max(at.Time-clocks, 0)
	}
	return 0
}

// Used returns the times in which an earlier era may have spent quota that this one knows nothing of.
// After a restore or a loss that is all time, until the clocks have been read. The result is never changed in place.
func Used(at *nodev1.Position) Spans {
	if k := at.GetTimekeeping(); k.GetRestored() || k.GetAfterLoss() {
		return Spans{{To: math.MaxInt64}}
	}
	return at.GetTimekeeping().GetUsed()
}

func format(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }
