package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	waiting    = nodev1.Standing_STANDING_WAITING
	recovering = nodev1.Standing_STANDING_RECOVERING
	current    = nodev1.Standing_STANDING_CURRENT
)

// restart is the rule for a keeper that has just started. It cannot tell whether its disk is old,
// so it assumes that it has forgotten votes, entries and commit indexes.
//
// It waits: it takes no part in Raft and answers no round, but fetches what is committed, and
// proposes an entry that begins its incarnation. The other voters commit that entry without it. Whatever
// was committed with its help before comes earlier in the log, and no candidate that it voted for
// before can still win, since a majority now holds an entry that the candidate lacks. So once it
// holds that entry there is nothing left that it could contradict, and it is current.
//
// If too few voters are current to commit anything, it needs to hear from every voter. Then it is
// recovering: it moves past the highest term that any has seen, and supports only a log as good as
// the best of theirs. While only a minority of disks is lost, that log holds every committed entry.
//
// After a clean stop it may resume instead, on the word of fewer voters (resume.go). It then counts as recovering too.
type restart struct {
	started time.Duration // when this process did

	began time.Duration // when it began to recover, if it has
	floor EntryID       // the best log of any voter
	since time.Duration // when a peer last restarted; it may have lost what older reports relied on

	cleanStop *nodev1.CleanStop // the mark on its disk, until it resumes; or nil
	resumed   bool              // its disk is known to be the latest, so it needs no floor

	// empty.go explains these four.
	losses    uint32        // what the position's count of losses is to become, or zero
	vouched   bool          // an operator has let empty keepers copy our state, though most disks may be lost
	lostSince time.Duration // when most disks were last not seen to be lost
	alarmed   bool          // the loss of most disks has been logged, and still stands

	stranded bool // the same goes for most voters' being of another history
}

func (r *Replica) standing() nodev1.Standing {
	switch {
	case r.stranded:
		return waiting
	case r.incarnation != 0 && r.log.commit >= r.incarnation:
		return current
	case r.restart.began != 0:
		return recovering
	default:
		return waiting
	}
}

// mayTakePart reports whether Raft may see a peer's message.
func (r *Replica) mayTakePart(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgPreVote, pb.MsgVote:
		return r.maySupport(EntryID{m.GetLogTerm(), m.GetIndex()})
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp:
		return r.standing() != waiting
	default:
		return false
	}
}

// maySupport reports whether this keeper may help a log to lead.
func (r *Replica) maySupport(last EntryID) bool {
	return r.standing() == current || r.standing() == recovering && (r.restart.resumed || last.compare(r.restart.floor) >= 0) && !r.awaitsVouch()
}

// Vouch takes an operator's word that the disks of the voters now up hold every saved change.
// It excuses the others, and whatever they last said. Those that are up must still be heard.
func (r *Replica) Vouch() {
	r.restart.vouched = r.restart.vouched || r.withholds()
	for p := range r.others() {
		p.excused = !r.inTouch(p)
	}
	r.considerLoss()
}

// voters returns the names of the other voters, present or meant to be, that match.
func (r *Replica) voters(match func(*peer) bool) (names []string) {
	for p := range r.others() {
		if r.isVoter(p) && match(p) {
			names = append(names, p.name)
		}
	}
	return names
}

func (r *Replica) isVoter(p *peer) bool {
	return find(r.Members(), named(p.name)).GetVoter() || r.decided.votes(p.id)
}

// unheard reports whether a peer has not reported since anyone restarted.
func (r *Replica) unheard(p *peer) bool { return p.echoed <= r.restart.since }

// considerRestart begins a recovery, or founds the cluster, once every voter has been heard and waiting will not do.
func (r *Replica) considerRestart() {
	if r.standing() == current || r.stranded || len(r.voters(func(p *peer) bool { return r.unheard(p) && !p.excused })) > 0 {
		return
	}
	if r.decided.Position == nil {
		r.considerFounding()
		return
	}

	if len(r.possibleSuccessors()) > 0 {
		return
	}
	for p := range r.others() {
		if r.mayYetSpeak(p) {
			return
		}
	}

	term, ready := r.term(), r.decided.votes(r.id)
	r.restart.floor = r.log.last
	for p := range r.others() {
		if r.unheard(p) || p.excused || !r.isVoter(p) && !r.inTouch(p) {
			continue // the last words of one that may be gone for good must not hold us up
		}
		r.raiseFloor(p)
		term = max(term, p.report.Term)
		// Where there is a leader, waiting will do. And we must know the newest voters, to ask them all.
		ready = ready && p.report.Leader == "" && p.GetCommit() <= r.decided.Index
	}
	if ready && r.restart.began == 0 && !r.othersSuffice() {
		r.Logger.Info("recovering: too few keepers are current", "best_index", r.restart.floor.Index, "vouched", len(r.voters(func(p *peer) bool { return p.excused })) > 0)
		r.restart.began = r.now.Mono
		r.anchoring.claimed = r.claims()
		r.election.quiet = r.awakeNow() - campaignTurn // there is no leader to wait for
		r.inject(&pb.Message{Type: pb.MsgApp.Enum(), Term: new(term + 1)})
	}
}

// standbyGrace is how long a recovery waits for a keeper that is no voter, and that may be gone for good.
const standbyGrace = 2 * time.Second

// mayYetSpeak reports whether a keeper is unheard, and may only be a little slower than the voters. If our disk is
// old, it may have become a voter since, and be the only one that knows so.
func (r *Replica) mayYetSpeak(p *peer) bool {
	ran := r.decided.member(r.Name).GetIncarnation() != 0 // a new or restored cluster need not wait
	return ran && r.unheard(p) && !p.excused && r.now.Mono-max(r.restart.started, p.echoed) < standbyGrace
}

// raiseFloor takes a peer's log as the floor if it is better. It ignores a standby's, since a standby could never be elected.
func (r *Replica) raiseFloor(p *peer) {
	if r.decided.votes(p.id) && p.last().compare(r.restart.floor) > 0 {
		r.restart.floor = p.last()
	}
}

// othersSuffice reports whether a majority is current, and so can commit without us.
func (r *Replica) othersSuffice() bool {
	return r.majority(func(p *peer) bool { return p != nil && r.inTouch(p) && p.report.Standing == current })
}

// majority reports whether most voters match. This keeper is passed as nil.
func (r *Replica) majority(match func(*peer) bool) bool {
	return r.decided.voters().Reached(func(voter uint64) int64 {
		if p := r.peerByID(voter); (p != nil || voter == r.id) && match(p) {
			return 1
		}
		return 0
	}) == 1
}
