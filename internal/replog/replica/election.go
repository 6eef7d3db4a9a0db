package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	quorumTimeout = 750 * time.Millisecond // a leader that hears no majority in this time steps down
	forgetAfter   = 500 * time.Millisecond // a follower that hears no leader is free to vote
	campaignTurn  = 600 * time.Millisecond // two round trips on the harshest network
	campaignRetry = time.Second
	maxPace       = 4
	// campaignLength is how long a candidate puts off what it has fetched. That is a turn, and its writes.
	campaignLength = 800 * time.Millisecond
	// After so many turns with no leader, any will do, even one that has been deposed or that lags.
	choosyTurns = 6
	// slowStep is more than a round trip takes on the harshest network, or a write on a sound disk.
	slowStep = 400 * time.Millisecond
)

// election replaces Raft's random timeouts with turns. Reports tell each voter whose log is best,
// so that one campaigns first, and wins. Only a leader's Raft is ever ticked. All of its times are times awake.
type election struct {
	leader           string        // the one that we have heard within forgetAfter; empty while we lead
	quiet            time.Duration // since when no leader or candidate has been heard; turns count from here
	campaigned       time.Duration // when we last began a campaign, or gave way to another
	reconfigured     time.Duration // when we last proposed a change of voters
	reconfiguredFrom uint64        // the index of the configuration that we then had
	deaf             bool          // we lead and hear no majority, so Raft's messages are not sent

	// Two voters that are in touch with different peers can have the same turn, and would split the votes again and again. So one
	// that is polled by a better drops its own poll, and waits. It does so once for each peer and term, since the better may be unable to win.
	givingWay bool // until our next campaign

	// When links, disks or machines are so slow that an election outlasts a turn, each would cut
	// short the last for ever. So turns grow with the elections held since anything was committed.
	held      uint64 // those elections
	term      uint64 // of the last of them, so that each counts once
	committed uint64 // the commit index at which held was last reset
	ticks     uint64 // that we have had as a leader; Raft is given one in every pace
}

// pace is the factor by which turns, and a leader's timeouts, are stretched.
func (e *election) pace() uint64 { return min(max(e.held, 1), maxPace) }

// leader returns the name of the leader that we hear, if any.
func (r *Replica) leader() string {
	if r.leading() {
		return r.Name
	}
	return r.election.leader
}

// observeElection restarts the wait for our turn if a message, which Raft has just taken, shows a leader or a candidate.
func (r *Replica) observeElection(p *peer, m *pb.Message) {
	e, status := &r.election, r.raft.BasicStatus()
	switch {
	case status.RaftState == raft.StateCandidate && e.term != status.GetTerm():
		// Raft counts a late answer to the last campaign's poll too, so the message may be of an earlier term.
		e.leader, e.quiet = "", r.awakeNow()
		e.term, e.held = status.GetTerm(), e.held+1
	case m.GetTerm() != status.GetTerm():
	case m.GetType() == pb.MsgHeartbeat || m.GetType() == pb.MsgApp:
		if e.leader != p.name {
			r.Logger.Info("following a new leader", "leader", p.name, "term", m.GetTerm())
		}
		e.leader, e.quiet = p.name, r.awakeNow()
		r.tellLeader(p, m)
	case m.GetType() == pb.MsgVote && status.GetVote() == p.id,
		m.GetType() == pb.MsgPreVoteResp && status.RaftState == raft.StateCandidate:
		e.leader, e.quiet = "", r.awakeNow()
		if e.term != m.GetTerm() {
			e.term, e.held = m.GetTerm(), e.held+1
		}
	}
}

// considerElection ticks a leader's Raft, and has a follower campaign when its turn has come.
func (r *Replica) considerElection() {
	e := &r.election
	if e.committed != r.committed() {
		e.committed, e.held = r.committed(), 0
	}
	e.deaf = r.leading() && !r.hearsMajority()
	if r.leading() {
		e.leader, e.quiet = "", r.awakeNow()
		e.ticks++
		if e.ticks%e.pace() == 0 {
			r.raft.Tick()
		}
		r.considerReconfiguring()
		return
	}
	silence := r.awakeNow() - e.quiet
	if silence >= forgetAfter {
		e.leader = ""
		_ = r.raft.ForgetLeader() // cannot fail
	}
	if e.leader == "" && r.tooSoon() {
		e.quiet = max(e.quiet, r.awakeNow()-campaignTurn) // the first turn comes the moment that this ends
		return
	}
	turn := time.Duration(r.rank()+1) * time.Duration(e.pace()) * campaignTurn
	if r.choosy() && (r.lately(r.watch.deposed) || r.lags()) {
		return
	}
	if silence >= turn && r.awakeNow()-e.campaigned >= campaignRetry && r.decided.votes(r.id) && r.maySupport(r.log.last) {
		e.campaigned, e.givingWay = r.awakeNow(), false
		_ = r.raft.Campaign() // cannot fail
	}
}

// campaigning reports whether we have just begun a campaign that may yet be won.
func (r *Replica) campaigning() bool {
	e, state := &r.election, r.raft.BasicStatus().RaftState
	hearsLeader := func(p *peer) bool { return p.report.Leader != "" && p.report.Term >= r.term() }
	return (state == raft.StatePreCandidate || state == raft.StateCandidate) && !e.givingWay &&
		r.awakeNow()-e.campaigned < campaignLength && r.nearest(hearsLeader) == nil
}

// choosy reports whether there is still time to hold out for a good leader. The healthy voters, if they are a majority,
// need nobody else: the one of them with the best log can win, however much better a slow voter's log is.
// One that has just been out of touch with most voters is no judge of them.
func (r *Replica) choosy() bool {
	return r.watch.clock-r.watch.adrift > leastPatience && r.awakeNow()-r.election.quiet < choosyTurns*time.Duration(r.election.pace())*campaignTurn
}

// unfit reports whether a peer would make a bad leader. That includes one whose link is far slower than most, which would win slowly,
// and might lose its majority and win again. After a deposition there is no time left for one with a slow disk either.
func (r *Replica) unfit(p *peer) bool {
	if !r.answers(p) || r.lately(p.deposed) {
		return true
	}
	if r.lately(r.watch.verdict.at) && time.Duration(p.report.Lag) > slowStep+lagRatio*r.watch.peakLag {
		return true
	}
	usualTrip := -r.decided.voters().Reached(func(voter uint64) int64 {
		if other := r.peerByID(voter); other == nil {
			return 0
		} else if r.answers(other) {
			return -int64(r.roundTrip(other))
		}
		return -int64(echoLimit)
	})
	return r.roundTrip(p) > max(slowStep, 2*time.Duration(usualTrip))
}

// heedsPoll reports whether Raft is to see a message, if it is part of the poll that comes before an election.
// A peer that would make a bad leader gets no answer.
func (r *Replica) heedsPoll(p *peer, m *pb.Message) bool {
	e := &r.election
	switch m.GetType() {
	case pb.MsgPreVote:
		if r.choosy() && r.unfit(p) {
			return false
		}
		if r.leader() == "" && p.gaveWay != r.term() && r.comesFirst(p) {
			p.gaveWay, e.givingWay, e.campaigned = r.term(), true, r.awakeNow()+campaignRetry/2 // out of step with its next try
		}
	case pb.MsgPreVoteResp:
		return !e.givingWay || m.GetReject()
	}
	return true
}

// tooSoon reports whether a campaign would be wasted: too few can vote, or one that is about to
// recover would move past its term.
func (r *Replica) tooSoon() bool {
	waits := func(p *peer) bool { return p != nil && p.report.GetStanding() == waiting }
	return !r.majority(func(p *peer) bool { return !waits(p) }) ||
		r.standing() == recovering && r.awakeNow()-r.restart.began < campaignTurn && len(r.voters(waits)) > 0
}

// hearsMajority is false well before Raft has a leader step down, which can take twice
// quorumTimeout. The leader keeps quiet meanwhile, or its heartbeats would hold off the election.
func (r *Replica) hearsMajority() bool {
	heard := r.decided.voters().Reached(func(voter uint64) int64 {
		if p := r.peerByID(voter); p != nil {
			return int64(p.received)
		}
		return int64(r.now.Mono)
	})
	return r.awakeSince(time.Duration(heard)) < silenceLimit
}

// rank counts the voters whose turn comes before ours. In a recovery, those that wait are about to join.
func (r *Replica) rank() (rank int) {
	for p := range r.others() {
		if !r.unfit(p) && r.decided.votes(p.id) && (p.report.Standing != waiting || r.standing() == recovering) && r.comesFirst(p) {
			rank++
		}
	}
	return rank
}

func (r *Replica) comesFirst(p *peer) bool {
	return cmp.Or(p.last().compare(r.log.last), cmp.Compare(p.name, r.Name)) > 0
}

// considerReconfiguring moves Raft's voters towards those meant to vote, through a joint configuration.
//
// It leaves that only when the old majority has its start committed on disk. Otherwise a replaced voter and two
// laggards could prove an old index for ever. The replaced voter does not count towards that majority, because from then
// on its disk may be lost along with any two voters'. Some old voter must be left to tell a recovery of the new one.
//
// So votes move one at a time. And no move begins that could not end, since it would hold up those that could.
//
// Nothing is proposed behind a removal that is yet to be decided, or it could give a vote to a keeper that is no member by then.
// Raft itself takes no such change until the entries of earlier leaders are applied.
func (r *Replica) considerReconfiguring() {
	cc, conf := new(pb.ConfChangeV2), r.decided.conf
	// A change that moves no vote ends at once, since a keeper that is added meanwhile cannot catch up until the next.
	endsAtOnce := slices.Equal(conf.Voters, conf.VotersOutgoing) && r.election.reconfiguredFrom != r.decided.ConfIndex
	rests := r.awakeNow()-r.election.reconfigured < campaignRetry && !endsAtOnce
	if rests || r.decided.Index < r.log.removal {
		return
	}
	if joint := len(conf.VotersOutgoing) > 0; joint {
		stays := func(voter uint64) bool { return slices.Contains(conf.Voters, voter) }
		knows := func(voter uint64) bool { return r.commitOf(voter) >= r.decided.ConfIndex }
		if r.Confirmed() < r.decided.ConfIndex || !enoughStay(conf.VotersOutgoing, stays, knows) {
			return
		}
		cc.Context = r.outgoingHorizon()
	} else {
		canMove := func(where string) bool {
			stays := func(voter uint64) bool {
				m := r.decided.memberByID(voter)
				return m.GetVoter() || region(m.GetName()) != where
			}
			return r.heirIsReady(where) && enoughStay(conf.Voters, stays, func(voter uint64) bool {
				p := r.peerByID(voter)
				return voter == r.id || p != nil && r.inTouch(p)
			})
		}
		cc.Transition, cc.Changes = pb.ConfChangeTransitionJointExplicit.Enum(), r.decided.reconfiguration(canMove)
		if len(cc.Changes) == 0 {
			return
		}
	}
	r.election.reconfigured, r.election.reconfiguredFrom = r.awakeNow(), r.decided.ConfIndex
	_ = r.raft.ProposeConfChange(cc) // if it is dropped, we try again
}

// heirIsReady reports whether the keeper that is meant to have a region's vote could use it now. It is true if none is meant to.
func (r *Replica) heirIsReady(where string) bool {
	heir := find(r.decided.Members, func(m *nodev1.Member) bool { return m.Voter && region(m.Name) == where })
	if heir == nil || heir.Name == r.Name {
		return true
	}
	p := r.peer(heir.Name)
	return r.inTouch(p) && p.report.GetStanding() == current
}

// enoughStay reports whether most of the old voters both stay and match. If too few stay for that, as
// in a cluster of one or two regions, all that stay must match.
func enoughStay(old []uint64, stays, match func(voter uint64) bool) bool {
	staying, matching := 0, 0
	for _, voter := range old {
		if stays(voter) {
			staying++
			if match(voter) {
				matching++
			}
		}
	}
	return matching >= min(len(old)/2+1, staying)
}
