package replica

import (
	"math"
	"time"

	"google.golang.org/protobuf/proto"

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

	// past is the log's time before this incarnation began, in the era of pastEra. It is zero if the keeper never ran.
	past     clock.UnixMillis
	pastEra  uint32
	pastLead time.Duration // how far ahead of that its horizons can have been; zero if it cannot tell
	// floor covers those horizons, as far as gates used them. Seals must respect it, and proofs do not use it, so unlike time it may fall.
	floor clock.UnixMillis
	began bool // floor has been set
	// A standby may take the vote of a keeper whose horizons were later than its own. So it has no floor until it votes, and
	// then takes one from voters that have committed the index promoted, as their horizons cover every proof by the old voters.
	standsBy bool
	promoted uint64
}

const (
	// longestLead is how far a horizon may be ahead of a voter's last write, and so how long short limits go on while most disks
	// stall. After most voters' machines have lost power, the next change must wait until so long after that, since they may have gone on for so long.
	longestLead = 30 * time.Second
	// assumedLead stands in for that if the disk was last written by an earlier release, whose horizons had no bound.
	assumedLead = 7 * time.Second
	// unknownFloor keeps a voter from counting towards a seal, until it has heard enough of the others.
	unknownFloor = math.MaxInt64
)

// observeBeginning is given the position just before the entry that begins this incarnation, or else a later one.
func (h *horizon) observeBeginning(at *nodev1.Position) {
	h.past, h.pastEra = max(at.GetTime(), 1), at.GetTimekeeping().GetEra()
}

// raiseHorizon follows the wall clock, so limits go on working while there is no leader to move the log's
// time. But it follows no leap that the log would hold back, since it could never come down again. Nor does it follow a clock
// that is ahead of most voters'. No proof would use such a horizon, and after an outage every voter would have to wait for it (anchor.go).
//
// There is none until the keeper is current. Nobody would count it, and its clock may not have been compared with the others' yet.
func (r *Replica) raiseHorizon() {
	h := &r.horizon
	if r.anchoring.stopped {
		return
	}
	if era := r.applied.GetTimekeeping().GetEra(); era != h.era {
		h.time, h.floor, h.era, h.kept = 0, 0, era, seal{}
		if h.began {
			r.anchoring.claim = claim{emptyClaim, era}
		}
	}
	if r.standing() != current || r.applied.GetIndex() < r.incarnation {
		return
	}
	logTime := r.applied.GetTime()
	now, steady := r.now.Wall/int64(time.Millisecond), logTime+(r.now.Mono-h.appliedAt).Milliseconds()
	if now > steady+logtime.MaxStep {
		now = steady
	}
	now = min(now, max(steady, r.majorityClock())+echoLimit.Milliseconds())
	wanted := max(now, logTime) + lease.Lead.Milliseconds()
	if !h.began {
		r.beginFloor()
		// An earlier release ignores floors, and counts on horizons that follow the clocks across an outage.
		wanted = max(wanted, min(h.floor, r.now.Wall/int64(time.Millisecond)+lease.Lead.Milliseconds()))
	}
	if h.standsBy {
		h.promoted = r.applied.GetIndex()
	}
	if h.standsBy = !r.applied.votes(r.id); h.standsBy {
		h.floor = unknownFloor
	} else if h.floor > h.time {
		r.lowerFloor()
	}
	r.moveAnchor(logTime, min(max(now, logTime), steady), max(h.time, wanted))
	h.time = max(h.time, min(wanted, r.latestHorizon(logTime)))
}

// majorityClock returns the time that most voters' clocks have reached. It is behind by as long as their reports took.
func (r *Replica) majorityClock() clock.UnixMillis {
	return r.applied.voters().Reached(func(voter uint64) int64 {
		if voter == r.id {
			return r.now.Wall
		} else if p := r.peerByID(voter); p != nil && p.report != nil {
			return p.report.Wall + int64(r.now.Mono-p.received)
		}
		return 0
	}) / int64(time.Millisecond)
}

// beginFloor works out a time after which no gate can have opened a window on the word of this keeper's earlier
// incarnations. The clocks cannot tell that, since they may have stepped back. So it goes by the bounds that anchor.go explains.
func (r *Replica) beginFloor() {
	h, a := &r.horizon, &r.anchoring
	h.began = true
	if h.past == 0 || h.pastEra != h.era {
		// It gave no horizon in this era, but may have come to vote in place of a keeper that did.
		if others, heard := r.rounds.HorizonBefore(r.applied.voters(), 0, h.era); heard {
			h.floor = others
		}
		a.claim = claim{max(h.floor, emptyClaim), h.era}
		return
	}
	h.floor = h.claimedFloor(a.claimed)
	if h.pastLead != 0 {
		h.floor = min(h.floor, h.past+h.pastLead.Milliseconds())
	}
	switch {
	case a.claimed != nil || a.claim.time == noClaim:
		a.claim.time = h.floor
	case a.claim.era < h.era:
		a.claim.time = emptyClaim
	}
	a.claim.era = h.era
}

// lowerFloor takes the bound that a majority of the other voters gives, as one of them had a part in every proof.
// Those may be waiting for each other to tell, so it also takes the bound that all claims give.
func (r *Replica) lowerFloor() {
	h := &r.horizon
	floor := h.claimedFloor(r.claims())
	if others, heard := r.rounds.HorizonBefore(r.applied.voters(), h.promoted, h.era); heard {
		floor = min(floor, others)
	}
	if floor != unknownFloor {
		h.floor = min(h.floor, floor)
		r.anchoring.claim.time = h.floor
	}
}

// outgoingHorizon returns what the log is to keep as a vote leaves a keeper. That keeper's claim will no longer be asked for, two
// other disks may be lost, and its successor may die before it has taken a floor. It returns nil if too few old voters know their own.
func (r *Replica) outgoingHorizon() []byte {
	horizon, ok := r.rounds.HorizonBefore(lease.Voters{r.decided.conf.VotersOutgoing}, r.decided.ConfIndex, r.horizon.era)
	if !ok {
		return nil
	}
	return marshal(&nodev1.PastHorizon{Time: horizon, Era: r.horizon.era})
}

// keepHorizon applies the result of outgoingHorizon to the position.
func (at place) keepHorizon(data []byte) {
	h := new(nodev1.PastHorizon)
	if proto.Unmarshal(data, h) == nil && h.Era == at.Timekeeping.GetEra() && h.Time > at.pastHorizon() {
		at.PastHorizon = h
	}
}

// pastHorizon returns the time that earlier lists of voters may have let gates reach in this era, or zero.
func (at place) pastHorizon() clock.UnixMillis {
	if at.GetPastHorizon().GetEra() != at.GetTimekeeping().GetEra() {
		return 0
	}
	return at.GetPastHorizon().GetTime()
}

// Horizon returns the horizon for a gate that has all that is applied here, and the era that it belongs to.
func (r *Replica) Horizon() (horizon clock.UnixMillis, era uint32) {
	return r.horizonAt(r.applied.GetIndex()), r.applied.GetTimekeeping().GetEra()
}

// ConfirmedHorizon is Horizon for a gate that has only what it needs for a lease, or what is confirmed if that is more. It also
// returns that index. The rest is not shown to gates, which can last for seconds if this keeper is quicker than the others.
func (r *Replica) ConfirmedHorizon() (horizon clock.UnixMillis, index uint64) {
	index = max(r.Needed(), r.Confirmed()) // so the voters at that index are the present ones
	return r.horizonAt(index), index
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
// Once every voter has answered there is no lower one to wait for, and gates that were up all along need the seal to go on by their old parts.
func (r *Replica) Seal(latest uint64) (through uint64, horizon clock.UnixMillis) {
	through = min(latest, r.Confirmed())
	horizon, ok := r.rounds.HorizonBefore(r.applied.voters(), through, r.horizon.era)
	if !ok {
		return 0, 0
	}
	horizon = max(horizon, r.applied.pastHorizon())
	near := r.applied.GetTime() + longestSealLead.Milliseconds()
	final := horizon <= near+longestLead.Milliseconds() && r.rounds.AllHaveHorizons(r.applied.voters(), through, r.horizon.era)
	if horizon <= near || final {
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
