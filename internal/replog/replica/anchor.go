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
// clocks. Only the machine's uptime tells them apart. So each write of Raft's hard state carries an anchor, and
// a horizon that leads the log's time by more than lease.Lead keeps within two bounds.
type anchor struct {
	boot uint64
	// The first is that it leads by no more than lease.Lead and the uptime since this one. This only moves forward, so an old disk
	// gives a bound that is looser and still true. But time that the log has caught up with counts twice, and a boot ends the bound.
	uptime time.Duration
	// The second is tight, and is called the keeper's claim. But it moves both ways, so it is true only if the disk has
	// lost nothing. That is so for one voter in every proof, and so whoever hears them all can take the highest claim.
	pledge
}

// A pledge is the second bound. A horizon of its era is after neither its ceiling nor, until the machine boots, its origin and the uptime.
type pledge struct {
	origin, ceiling clock.UnixMillis
	past            clock.UnixMillis // the claim for earlier incarnations, which is kept apart so that it does not grow with the uptime
	era             uint32
}

// A claim covers the horizons that a keeper has given in an era.
type claim struct {
	time clock.UnixMillis
	era  uint32
}

const (
	noClaim      = 0 // an earlier release runs the keeper, or wrote its disk
	emptyClaim   = 1 // it has given no horizon from this disk
	anyTime      = math.MaxInt64 / 2
	anchorField  = 105 // Raft's hard state has no such field. An earlier release ignores it, and drops it with its first write.
	anchorLength = 48

	// renewAfter is how long the log may stand still before the anchor gets a write of its own.
	renewAfter = longestLead / 2
)

// anchoring is what a keeper knows of its anchor.
type anchoring struct {
	next *anchor // for the next write; nil until a disk that an earlier release wrote has one
	// One change of the pledge is written at a time, and meanwhile the horizon keeps to both the old and the new.
	wanted, durable pledge
	writing         *pb.HardState
	queued, saved   *pb.HardState // the latest hard state that has been given to the disk, and the latest that is on it
	stopped         bool          // the horizon rises no more

	claim   claim   // for this keeper's earlier incarnations
	claimed []claim // every voter's, as a recovery began
}

func (r *Replica) uptime() time.Duration { return r.Boot.Uptime + r.now.Mono }

// isAnchored reports whether the anchor is of this boot.
func (r *Replica) isAnchored() bool {
	a := r.anchoring.next
	return a != nil && r.Boot.ID != 0 && a.boot == r.Boot.ID && a.uptime <= r.uptime()
}

// firstBound returns how far a horizon may lead the log's time, or zero if that is over longestLead, and so of no use to a restart.
func (r *Replica) firstBound() time.Duration {
	if r.isAnchored() {
		if lead := lease.Lead + r.uptime() - r.anchoring.next.uptime; lead <= longestLead {
			return lead
		}
	}
	return 0
}

// latestHorizon returns the latest that both bounds allow.
func (r *Replica) latestHorizon(logTime clock.UnixMillis) clock.UnixMillis {
	latest := r.allowedBy(r.anchoring.durable)
	if r.anchoring.writing != nil {
		latest = min(latest, r.allowedBy(r.anchoring.next.pledge))
	}
	if lead := r.firstBound(); lead != 0 {
		latest = min(latest, logTime+lead.Milliseconds())
	}
	return max(latest, logTime+lease.Lead.Milliseconds())
}

func (r *Replica) allowedBy(p pledge) clock.UnixMillis {
	if p.era != r.horizon.era && p.ceiling != anyTime {
		return 0
	}
	return min(p.origin+r.uptime().Milliseconds(), p.ceiling)
}

// moveAnchor brings the anchor as near as it can be, while it still covers a horizon, the floor and the claim.
// The ceiling leaves room to go on from now, should the disk stall.
func (r *Replica) moveAnchor(logTime, now, horizon clock.UnixMillis) {
	a := &r.anchoring
	lead := time.Duration(min(max(horizon, r.horizon.floor)-logTime, 2*longestLead.Milliseconds())) * time.Millisecond
	uptime := r.uptime() - max(lead-lease.Lead, 0)
	if allowed := r.firstBound(); allowed != 0 { // every voter may come to wait for the claim, so it covers no more than can be given
		horizon = max(min(horizon, logTime+allowed.Milliseconds()), r.horizon.time)
	}
	a.wanted = pledge{horizon - r.uptime().Milliseconds(), now + longestLead.Milliseconds(), a.claim.time, r.horizon.era}
	if r.isAnchored() {
		a.next.uptime = max(a.next.uptime, uptime)
	} else if a.next == nil || a.writing == nil {
		a.next = &anchor{r.Boot.ID, uptime, a.wanted}
	}
}

// renewAnchor writes the anchor alone while the log stands still, so that limits go on for as long as the disk works.
func (r *Replica) renewAnchor() {
	a := &r.anchoring
	moved := a.wanted.ceiling-a.durable.ceiling >= renewAfter.Milliseconds() || a.durable.ceiling == anyTime || a.durable.era != a.wanted.era
	if r.horizon.began && !a.stopped && a.writing == nil && moved && r.now.Mono-r.horizon.appliedAt >= renewAfter {
		r.log.held = append(r.log.held, &Write{Hard: r.anchored(again(a.queued))})
		r.releaseWrites()
	}
}

// Stop is for a keeper that stops cleanly, once the driver has dropped all other writes. It returns a last one, or nil.
// That says just how far the horizon got, so that a boot which follows puts off no change.
func (r *Replica) Stop() *Write {
	a := &r.anchoring
	if a.stopped = true; a.next == nil || a.saved.GetTerm() == 0 {
		return nil
	}
	if r.horizon.began {
		a.wanted.ceiling, a.writing = r.horizon.time, nil
	} else { // it may have crashed before, and after a boot the uptime no longer tells how long ago
		a.next.ceiling = min(a.next.ceiling, a.claim.time)
	}
	hard := r.anchored(again(a.saved))
	r.markCleanStop(hard)
	return &Write{Hard: hard}
}

func again(hard *pb.HardState) *pb.HardState {
	return &pb.HardState{Term: new(hard.GetTerm()), Vote: new(hard.GetVote()), Commit: new(hard.GetCommit())}
}

// loadAnchor reads the anchor from the hard state on disk, and works out how far earlier incarnations can have run.
func (r *Replica) loadAnchor(hard *pb.HardState) {
	a := &r.anchoring
	a.next, a.queued, a.saved = new(anchor), hard, hard
	if hard.GetTerm() != 0 {
		unknown := hard.ProtoReflect().GetUnknown()
		field, _, n := protowire.ConsumeTag(unknown)
		value, _ := protowire.ConsumeBytes(unknown[max(n, 0):])
		if field != anchorField || len(value) != anchorLength {
			a.next, a.durable, r.horizon.pastLead = nil, pledge{origin: anyTime, ceiling: anyTime}, assumedLead
			return
		}
		word := func(i int) uint64 { return binary.BigEndian.Uint64(value[8*i:]) }
		*a.next = anchor{word(0), time.Duration(word(1)), pledge{int64(word(2)), int64(word(3)), int64(word(4)), uint32(word(5))}}
	}
	r.horizon.pastLead, a.durable = r.firstBound(), a.next.pledge
	if !r.isAnchored() {
		a.durable.origin = anyTime
	}
	a.claim = claim{max(min(a.durable.origin+r.uptime().Milliseconds(), a.durable.ceiling), a.durable.past, emptyClaim), a.durable.era}
}

// anchored adds the anchor, and any mark of a refill, to a hard state that is about to be written.
func (r *Replica) anchored(hard *pb.HardState) *pb.HardState {
	a := &r.anchoring
	if a.queued = hard; a.next == nil {
		hard.ProtoReflect().SetUnknown(r.refill.appendTo(nil))
		return hard
	}
	if r.horizon.began && a.writing == nil {
		a.next.pledge, a.writing = a.wanted, hard
		a.next.ceiling = max(a.next.ceiling, r.horizon.time)
	}
	var value []byte
	for _, word := range []uint64{a.next.boot, uint64(a.next.uptime), uint64(a.next.origin), uint64(a.next.ceiling), uint64(a.next.past), uint64(a.next.era)} {
		value = binary.BigEndian.AppendUint64(value, word)
	}
	hard.ProtoReflect().SetUnknown(r.refill.appendTo(protowire.AppendBytes(protowire.AppendTag(nil, anchorField, protowire.BytesType), value)))
	return hard
}

func (a *anchoring) written(hard *pb.HardState) {
	if hard == nil {
		return
	}
	if a.saved = hard; hard == a.writing {
		a.durable, a.writing = a.next.pledge, nil
	}
}

// claim covers every horizon which this keeper has given, if its disk has lost nothing.
func (r *Replica) claim() claim {
	c := r.anchoring.claim
	return claim{max(c.time, r.horizon.time), c.era}
}

// claims returns every voter's claim, or nil if one has been neither heard nor excused.
func (r *Replica) claims() []claim {
	claims := []claim{r.claim()}
	for p := range r.others() {
		if !r.isVoter(p) || p.excused {
			continue
		}
		if p.echoed == 0 || p.pledged() < r.horizon.promoted {
			return nil
		}
		claims = append(claims, claim{p.report.Claim, p.report.ClaimEra})
	}
	return claims
}

// claimedFloor returns the floor that every voter's claims give.
func (h *horizon) claimedFloor(claims []claim) clock.UnixMillis {
	if claims == nil {
		return unknownFloor
	}
	past := h.past
	if h.pastEra != h.era { // the log's time may have been put back since
		past = 0
	}
	floor := past + lease.Lead.Milliseconds()
	for _, c := range claims {
		if c.time == noClaim {
			floor = max(floor, past+assumedLead.Milliseconds())
		} else if c.era >= h.era {
			floor = max(floor, c.time)
		}
	}
	return floor
}
