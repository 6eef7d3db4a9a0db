package replica

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// Every keeper reports to every other at each tick, and echoes the last report it had from it.
// Proofs, acknowledgements, elections, fetching and the restart rule all read these reports.

const (
	// A peer is in touch while its reports arrive, and echo ours.
	silenceLimit = 400 * time.Millisecond
	echoLimit    = time.Second
	// goneAfter is the silence, by the watch's clock, after which a peer is not expected to help with proofs. It is well within a lease.
	goneAfter = time.Second
	// usefulEcho is the age from which an echo counts as silence. A proof that rested on it would leave too little of
	// a lease for the ticks at both ends, and for a gate's ask to come and go.
	usefulEcho = lease.Length - 500*time.Millisecond

	// patientAfter is how many of a peer's reports in a row must come too late to help acknowledge
	// a change, before we ask it to save them for its ticks. It is enough that jitter never decides.
	patientAfter = 32
	// A report at the tick is left out if one went less than this long ago.
	recentReport = 40 * time.Millisecond
)

// peer is what we know of another member.
type peer struct {
	name    string
	id      uint64
	foreign bool // it is of another history
	disowns bool // it has said that we are no member, and has not reported since
	excused bool // an operator has said that we can do without it, and it has been silent since

	report   *nodev1.Report // its latest; nil if there is none, or if it is foreign
	received time.Duration  // when that came
	heard    time.Duration  // when a report last showed that it hears us too, and in time for a lease, by the watch's clock
	echoed   time.Duration  // our round that the report echoes; zero if none of this incarnation
	// currentAt is the commit index in the first answer of its present incarnation, or zero. stranded.go uses it.
	currentAt uint64
	differs   bool // its present incarnation has committed another entry than we have, at some index
	heir      heir

	awaits uint64        // the index of the latest entry with a payload; it cannot acknowledge that, or show it to gates, without reports
	told   uint64        // the pledge that we last reported to it
	toldAt time.Duration // when we did
	late   int           // how many of its reports in a row told of commits that a majority had told of already

	lane     lane
	fetchDue time.Duration // it has been asked for entries, and is not asked again before then; zero once it answers
	appended streak        // of its proposals, while we lead
	gaveWay  uint64        // the last term in which we let it campaign first

	// watch.go explains these. Their times are by the watch's clock, and zero for never.
	failed   failure       // the last time that our proposals went through it, and were overdue
	relayed  relayed       // the proposal of its own that we have passed on, and that is next for the log
	deposed  time.Duration // when it was last deposed
	lastTook time.Duration // when a proposal of its own last took effect
}

// GetCommit returns the commit index on the peer's disk.
func (p *peer) GetCommit() uint64 {
	if p == nil {
		return 0
	}
	return max(p.report.GetCommit(), p.report.GetUnapplied())
}

// pledged returns the peer's latest pledge.
func (p *peer) pledged() uint64 {
	if p == nil {
		return 0
	}
	return p.report.GetCommit()
}

// pledge returns the index that this keeper reports as committed. A change is acknowledged once a majority has pledged it, and
// a proof must cover a majority's pledges. That is safe for any index that is committed on the disk, and that never falls.
//
// So a pledge waits until the entry is applied too. Otherwise no keeper could give a proof while they all applied a costly
// entry, and slow machines would make every gate stale. It covers the entry that began this incarnation, and so all earlier pledges.
func (r *Replica) pledge() uint64 {
	index := r.log.commit
	if r.standing() == current {
		index = min(index, max(r.applied.GetIndex(), r.incarnation))
	}
	r.pledged = max(r.pledged, index)
	return r.pledged
}

// pledgeWhatProofsNeed stops holding back an entry that no proof can do without, because too few of the voters that are up
// have yet to pledge it. Gates are not shown it until it is confirmed, so our slow state would make every other keeper's gates stale.
func (r *Replica) pledgeWhatProofsNeed() {
	// Reached finds what a majority is at or above. With the signs turned, it finds what one is at or below.
	needed := -r.applied.voters().Reached(func(voter uint64) int64 {
		p := r.peerByID(voter)
		if voter == r.id || p != nil && p.report.GetStanding() == current && r.watch.clock-p.heard < goneAfter {
			return -int64(r.commitOf(voter))
		}
		return -math.MaxInt64
	})
	if needed != math.MaxInt64 {
		r.pledged = max(r.pledged, min(uint64(needed), r.log.commit))
	}
}

func (p *peer) last() EntryID { return EntryID{p.report.GetLastTerm(), p.report.GetLastIndex()} }

// roundTrip is for a peer that answers.
func (r *Replica) roundTrip(p *peer) time.Duration {
	return max(r.awake.At(p.received)-r.awake.At(p.echoed)-time.Duration(p.report.EchoHeld), 0)
}

// answers reports whether a peer is in touch, or would be but for this keeper's own stalls. It chooses leaders, routes and sources.
func (r *Replica) answers(p *peer) bool {
	return p.echoed != 0 && r.awakeSince(p.received) < silenceLimit && r.awakeSince(p.echoed) < echoLimit
}

// inTouch reports whether a peer's report is fresh, by the monotonic clock.
func (r *Replica) inTouch(p *peer) bool {
	return p.echoed != 0 && r.now.Mono-p.received < silenceLimit && r.now.Mono-p.echoed < echoLimit
}

func (r *Replica) peer(name string) *peer {
	p := r.peers[name]
	if p == nil {
		p = &peer{name: name, id: ID(name)}
		r.peers[name] = p
	}
	return p
}

// peerByID returns one of the others, or nil. Every count of a majority calls it for each voter.
func (r *Replica) peerByID(id uint64) *peer {
	for _, p := range r.listed {
		if p.id == id {
			return p
		}
	}
	return nil
}

// others yields the other members, in the same order on every keeper, and then any other peers.
func (r *Replica) others() iter.Seq[*peer] { return slices.Values(r.listed) }

// listPeers must follow every change to what Peers returns. It makes a new list, since a caller may be ranging over the old.
func (r *Replica) listPeers() {
	peers := r.Peers()
	r.listed = make([]*peer, 0, len(peers))
	for _, m := range peers {
		if m.Name != r.Name {
			r.listed = append(r.listed, r.peer(m.Name))
		}
	}
}

// nearest returns the peer that answers, among those that match, whose echo is freshest.
func (r *Replica) nearest(match func(*peer) bool) (best *peer) {
	for p := range r.others() {
		if r.answers(p) && match(p) && (best == nil || p.echoed > best.echoed) {
			best = p
		}
	}
	return best
}

func (r *Replica) reportAll() {
	r.raiseHorizon()
	r.renewAnchor()
	r.observeLead()
	if r.standing() == current {
		r.pledgeWhatProofsNeed()
		r.rounds.Answer(r.id, lease.Answer{Round: r.now.Mono, Commit: r.pledge(), Horizon: r.horizon.time, Floor: r.horizon.floor, Era: r.horizon.era})
	}
	for p := range r.others() {
		if r.now.Mono-p.toldAt >= recentReport {
			r.report(p)
		}
		r.nudge(p)
	}
}

// awaitConfirmation notes who waits for reports of an entry. Its proposer has a caller to answer, and every keeper has gates to show it to.
// With early reports, no keeper confirms it later than a client could bring the version there from the proposer.
func (r *Replica) awaitConfirmation(e Entry) {
	r.awaits = e.Index
	for p := range r.others() {
		if p.name == e.Member || p.report.GetStanding() == current {
			p.awaits = e.Index
		}
	}
}

// reportOwed reports at once to a peer that is waiting to confirm a change, so that it need not wait for our tick.
func (r *Replica) reportOwed() {
	for p := range r.others() {
		if p.told < min(p.awaits, r.pledge()) && !p.report.GetPatient() {
			r.report(p)
		}
	}
}

func (r *Replica) report(p *peer) {
	p.told, p.toldAt = r.pledge(), r.now.Mono
	var unapplied uint64
	if r.log.commit > p.told {
		unapplied = r.log.commit
	}
	r.send(p, &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Report{Report: &nodev1.Report{
		Nonce:     r.Nonce,
		Round:     int64(r.now.Mono),
		EchoNonce: p.report.GetNonce(),
		EchoRound: p.report.GetRound(),
		EchoHeld:  int64(r.now.Mono - p.received),
		Commit:    p.told,
		Unapplied: unapplied,
		Standing:  r.standing(),
		Term:      r.term(),
		LastTerm:  r.log.last.Term,
		LastIndex: r.log.last.Index,
		Leader:    r.leader(),
		Wall:      r.now.System,
		Joining:   r.fetcher.pulling || r.now.Mono < r.fetcher.joined,
		Withholds: r.withholds(),
		Horizon:   r.horizon.time,
		Floor:     r.horizon.floor,
		Claim:     r.claim().time,
		ClaimEra:  r.claim().era,
		Era:       r.horizon.era,
		Patient:   p.late >= patientAfter,
		Service:   r.watch.service,
		Lag:       int64(r.watch.peakLag),
		Queued:    uint64(r.outbox.bytes),
		Appended:  r.appendedOf(p),
		Deposed:   r.deposedLeader(),
		Losses:    r.restart.losses,
		Version:   r.decided.GetIndex() + r.decided.GetSkipped(),
		Stranded:  r.stranded,
		Refilled:  r.isRefilled(),

		Sponsors:      r.sponsorship(p),
		SponsorsAmong: r.decided.GetConfIndex(),
	}}})
}

func (r *Replica) receiveReport(p *peer, report *nodev1.Report) {
	if r.noteHeir(p, report.Nonce); report.Nonce != p.report.GetNonce() {
		r.restart.since, p.currentAt, p.differs = r.now.Mono, 0, false
	} else if report.Round < p.report.GetRound() {
		return
	}
	r.judgeReport(p, report.Commit)
	if report.EchoNonce == r.Nonce && report.EchoRound != p.report.GetEchoRound() && r.now.Mono-time.Duration(report.EchoRound) < usefulEcho {
		p.heard = r.watch.clock
	}
	p.report, p.received, p.disowns = report, r.now.Mono, false
	p.echoed = 0
	if report.EchoNonce != r.Nonce {
		return
	}
	p.echoed, p.excused = min(time.Duration(report.EchoRound), r.now.Mono), false
	if report.Standing == current {
		p.currentAt = cmp.Or(p.currentAt, report.Commit)
		r.rounds.Answer(p.id, lease.Answer{Round: p.echoed, Commit: report.Commit, Horizon: report.Horizon, Floor: report.Floor, Era: report.Era})
	}
	r.raiseFloor(p)
	r.hearWitness(p)
	if report.Losses > r.restart.losses && (r.decided.Position == nil || !r.mostAreCurrent()) {
		r.restart.losses = report.Losses
	}
	if report.Deposed != "" && report.Term >= r.term() {
		r.depose(report.Deposed, report.Term)
	}
}

// judgeReport finds out whose early reports we need. An acknowledgement waits only for the nearest
// majority, and the others' reports would wake both keepers for nothing. If one of the nearest fails or
// slows down, another's report at its tick is soon the first with news, and that peer is needed again.
func (r *Replica) judgeReport(p *peer, commit uint64) {
	if commit > r.committedByMajority() {
		p.late = 0
	} else if commit > p.pledged() && p.pledged() < r.awaits {
		p.late++
	}
}
