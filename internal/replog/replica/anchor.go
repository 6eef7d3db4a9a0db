package replica

import (
	"encoding/binary"
	"math"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// An anchor lets a keeper that restarts tell how far its horizons can have run, with no trust in a wall clock.
//
// By the disks and the wall clocks, a quick restart looks just like a long stall of the disks, a crash, and a step back of the
// clocks. Only the machine's uptime tells them apart. So each write of Raft's hard state carries an anchor, and until
// the machine boots again, a horizon that leads the log's time by more than lease.Lead keeps within two bounds.
type anchor struct {
	boot uint64
	// The first is that it leads by no more than lease.Lead and the uptime since this one. This only moves forward, so an old disk
	// gives a bound that is looser and still true. But time that the log has caught up with counts twice.
	uptime time.Duration
	// The second is this time and the uptime. It is tight, and is called the keeper's claim. But it moves both ways, so it is true only if the
	// disk has lost nothing. That is so for one voter in every proof, and so a recovery, which hears them all, can take the highest claim.
	origin clock.UnixMillis
}

const (
	noClaim      = 0 // the keeper cannot tell, or its release does not say
	emptyClaim   = 1 // it has given no horizon from this disk
	anyOrigin    = math.MaxInt64 / 2
	anchorField  = 105 // Raft's hard state has no such field. An earlier release ignores it, and drops it with its first write.
	anchorLength = 24
)

// anchoring is what a keeper knows of its anchor.
type anchoring struct {
	next *anchor // for the next write; nil until a disk that an earlier release wrote has one
	// One change of the origin is written at a time, and meanwhile the horizon keeps to both the old and the new.
	wanted, durable clock.UnixMillis
	writing         *pb.HardState

	claim   clock.UnixMillis // for this keeper's earlier incarnations
	claimed clock.UnixMillis // the highest of all voters' as a recovery began, or noClaim
}

func (r *Replica) uptime() time.Duration { return r.Boot.Uptime + r.now.Mono }

// isAnchored reports whether the anchor is of this boot.
func (r *Replica) isAnchored() bool {
	a := r.anchoring.next
	return a != nil && r.Boot.ID != 0 && a.boot == r.Boot.ID && a.uptime <= r.uptime()
}

// longestLeadNow returns the first bound.
func (r *Replica) longestLeadNow() time.Duration {
	if !r.isAnchored() {
		return longestLead
	}
	return min(lease.Lead+r.uptime()-r.anchoring.next.uptime, longestLead)
}

// latestHorizon returns the latest that both bounds allow.
func (r *Replica) latestHorizon(logTime clock.UnixMillis) clock.UnixMillis {
	origin := r.anchoring.durable
	if r.anchoring.writing != nil {
		origin = min(origin, r.anchoring.next.origin)
	}
	return min(logTime+r.longestLeadNow().Milliseconds(), max(logTime+lease.Lead.Milliseconds(), origin+r.uptime().Milliseconds()))
}

// moveAnchor brings the anchor as near as it can be, while it still covers a horizon, the floor and the claim.
func (r *Replica) moveAnchor(logTime, horizon clock.UnixMillis) {
	a, lead := &r.anchoring, time.Duration(max(horizon, r.horizon.floor)-logTime)*time.Millisecond
	uptime := r.uptime() - max(lead-lease.Lead, 0)
	a.wanted = max(horizon, a.claim) - r.uptime().Milliseconds()
	if r.isAnchored() {
		a.next.uptime = max(a.next.uptime, uptime)
	} else if a.next == nil || a.writing == nil {
		a.next = &anchor{r.Boot.ID, uptime, a.wanted}
	}
}

// loadAnchor reads the anchor from the hard state on disk, and works out how far earlier incarnations can have run.
func (r *Replica) loadAnchor(hard *pb.HardState) {
	a := &r.anchoring
	a.next, a.durable = new(anchor), anyOrigin
	if hard.GetTerm() != 0 {
		unknown := hard.ProtoReflect().GetUnknown()
		field, _, n := protowire.ConsumeTag(unknown)
		value, _ := protowire.ConsumeBytes(unknown[max(n, 0):])
		if field != anchorField || len(value) != anchorLength {
			a.next, r.horizon.pastLead = nil, assumedLead
			return
		}
		word := binary.BigEndian.Uint64
		*a.next = anchor{word(value), time.Duration(word(value[8:])), int64(word(value[16:]))}
	}
	r.horizon.pastLead = r.longestLeadNow()
	if r.isAnchored() {
		a.durable, a.claim = a.next.origin, max(a.next.origin+r.uptime().Milliseconds(), emptyClaim)
	} else if *a.next == (anchor{}) {
		a.durable, a.claim = 0, emptyClaim
	}
}

// anchored adds the anchor to a hard state that is about to be written.
func (r *Replica) anchored(hard *pb.HardState) *pb.HardState {
	a := &r.anchoring
	if a.next == nil {
		return hard
	}
	if r.horizon.began && a.writing == nil {
		a.next.origin, a.writing = a.wanted, hard
	}
	var value []byte
	for _, word := range []uint64{a.next.boot, uint64(a.next.uptime), uint64(a.next.origin)} {
		value = binary.BigEndian.AppendUint64(value, word)
	}
	hard.ProtoReflect().SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, anchorField, protowire.BytesType), value))
	return hard
}

func (a *anchoring) written(hard *pb.HardState) {
	if hard != nil && hard == a.writing {
		a.durable, a.writing = a.next.origin, nil
	}
}

// claim returns a time that covers every horizon which this keeper has given, if its disk has lost nothing.
func (r *Replica) claim() clock.UnixMillis { return max(r.anchoring.claim, r.horizon.time) }

// gatherClaims is called as a recovery begins, when every voter has been heard or excused.
func (r *Replica) gatherClaims() {
	highest := r.claim()
	for p := range r.others() {
		if highest == noClaim || r.isVoter(p) && !p.excused && p.report.GetClaim() == noClaim {
			return
		}
		if r.isVoter(p) && !p.excused {
			highest = max(highest, p.report.Claim)
		}
	}
	r.anchoring.claimed = highest
}
