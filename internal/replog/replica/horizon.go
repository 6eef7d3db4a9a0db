package replica

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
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

	// Before this incarnation began, no horizon of this keeper's in the era of pastEra was after past. It is zero if the keeper never ran.
	past    clock.UnixMillis
	pastEra uint32
	began   bool // time has been raised above what earlier incarnations may have let gates use
}

// longestLead is how far a horizon may be ahead of the log's time. It is how long short limits go on while the log stands
// still. It is also how long after a crash of most voters the next change must wait, since they may have gone on for so long.
const longestLead = 7 * time.Second

// observeBeginning is given the position just before the entry that begins this incarnation, or else a later one.
func (h *horizon) observeBeginning(at *nodev1.Position) {
	h.past, h.pastEra = at.GetTime()+longestLead.Milliseconds(), at.GetTimekeeping().GetEra()
}

// raiseHorizon follows the wall clock, so limits go on working while there is no leader to move the log's
// time. But it follows no leap that the log would hold back, since it could never come down again.
//
// There is none until the keeper is current. Nobody would count it, and its clock may not have been compared with the others' yet.
func (r *Replica) raiseHorizon() {
	h := &r.horizon
	if era := r.applied.GetTimekeeping().GetEra(); era != h.era {
		h.time, h.era, h.kept = 0, era, seal{}
	}
	if r.standing() != current || r.applied.GetIndex() < r.incarnation {
		return
	}
	logTime := r.applied.GetTime()
	now, steady := r.now.Wall/int64(time.Millisecond), logTime+(r.now.Mono-h.appliedAt).Milliseconds()
	if now > steady+logtime.MaxStep {
		now = steady
	}
	if !h.began {
		h.began, h.time = true, r.forgottenHorizon()
	}
	h.time = max(h.time, min(max(now, logTime)+lease.Lead.Milliseconds(), logTime+longestLead.Milliseconds()))
}

// forgottenHorizon returns a time after which no gate can have opened a window on the word of this keeper's earlier
// incarnations. The clocks cannot tell that, since they may have stepped back. A majority of the other voters can, as one of
// them had a part in every proof. Failing that, as when most voters have restarted, there is the bound that every horizon keeps.
func (r *Replica) forgottenHorizon() clock.UnixMillis {
	h := &r.horizon
	bound := r.applied.GetTime() + longestLead.Milliseconds()
	if others, ok := r.rounds.HorizonBefore(r.applied.voters(), 0, h.era); ok {
		return min(others, bound)
	}
	if h.pastEra != h.era {
		return 0
	}
	return h.past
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
