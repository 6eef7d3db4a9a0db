package replica

import (
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// horizon is what this keeper reports as the latest time at which gates may open windows of quota.
// Package lease explains how that is used.
type horizon struct {
	time      clock.UnixMillis // zero if there is none yet, and it falls only when the era changes
	era       uint32
	appliedAt time.Duration // when an entry was last applied
	// kept is a seal of this era that was too far ahead to write, or zero. Later changes do not replace it, or while
	// they keep coming none would ever be sealed.
	kept seal
}

// raiseHorizon follows the wall clock, so limits go on working while there is no leader to move the log's
// time. But it follows no leap that the log would hold back, since it could never come down again.
func (r *Replica) raiseHorizon() {
	h := &r.horizon
	if era := r.applied.GetTimekeeping().GetEra(); era != h.era {
		*h = horizon{era: era, appliedAt: h.appliedAt}
	}
	logTime := r.applied.GetTime()
	now, steady := r.now.Wall/int64(time.Millisecond), logTime+(r.now.Mono-h.appliedAt).Milliseconds()
	if now > steady+logtime.MaxStep {
		// After an outage it is the log's time that is wrong. This keeper has forgotten its last incarnation's
		// horizon, and a lower one could seal a change inside it. So it gives none until it can tell.
		if h.time == 0 && !r.knowsLogTime() {
			return
		}
		now = steady
	}
	h.time = max(h.time, max(now, logTime)+lease.Lead.Milliseconds())
}

// knowsLogTime reports whether the applied time has either followed the clocks since this incarnation began, or been held back from them.
func (r *Replica) knowsLogTime() bool {
	k := r.applied.GetTimekeeping()
	return r.incarnation != 0 && r.applied.GetIndex() >= r.incarnation && (k.GetHeld() || !k.GetAfterGap())
}

// Horizon returns the horizon for a gate that has all that is applied here, and the era that it belongs to.
func (r *Replica) Horizon() (horizon clock.UnixMillis, era uint32) {
	era = r.applied.GetTimekeeping().GetEra()
	return r.rounds.Horizon(r.applied.voters(), r.applied.GetIndex(), era), era
}

// A seal says that no gate which lacks the entry at through can use a time after horizon. That stays true for the whole era.
type seal struct {
	through uint64
	horizon clock.UnixMillis
}

// longestSealLead is how far a seal may be ahead of the log's time, which lags the clocks a little.
const longestSealLead = 2 * lease.Lead

// Seal returns the highest index up to latest that a majority is known to have committed, and a time
// that no gate which lacks that index can use. It returns zeros if it cannot tell yet.
//
// It returns no time that is far ahead. The first majority to answer may include a voter whose clock has been
// ahead, and a seal at that voter's horizon would put off every later change too, even once the other voters are back.
// So such a seal is kept until another voter gives a lower horizon, or until the log's time comes near it.
func (r *Replica) Seal(latest uint64) (through uint64, horizon clock.UnixMillis) {
	through = min(latest, r.Confirmed())
	horizon, ok := r.rounds.HorizonBefore(r.applied.voters(), through, r.horizon.era)
	if !ok {
		return 0, 0
	}
	near := r.applied.GetTime() + longestSealLead.Milliseconds()
	if horizon <= near {
		r.horizon.kept = seal{}
		return through, horizon
	}
	kept := r.horizon.kept
	if kept.horizon > near {
		return 0, 0
	}
	r.horizon.kept = seal{through, horizon}
	return kept.through, kept.horizon
}
