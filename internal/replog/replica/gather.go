package replica

import (
	"errors"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// An append costs every keeper several wakings and two fsyncs, however little it holds. So a leader
// that has just appended gathers what comes next, from all members, for one more.
const (
	gatherFor   = 15 * time.Millisecond
	gatherBytes = 1 << 20
)

// gathering holds proposals that have reached the leader. To Raft they are still on their way.
type gathering struct {
	proposals [][]byte
	bytes     int
	until     time.Duration
}

func (r *Replica) propose(data []byte) {
	g := &r.gathering
	g.proposals, g.bytes = append(g.proposals, data), g.bytes+len(data)
	if g.bytes >= gatherBytes {
		r.appendGathered()
	} else if len(g.proposals) == 1 && r.now.Mono < g.until {
		r.out.Wake = g.until - r.now.Mono
	}
}

func (r *Replica) considerAppend() {
	if g := &r.gathering; len(g.proposals) > 0 && r.now.Mono >= g.until {
		r.appendGathered()
	}
}

// appendGathered leaves out what is in the log already. Keepers resend when the log is slow, so
// appending every copy would make it slower still, without end.
func (r *Replica) appendGathered() {
	var entries []*pb.Entry
	before := map[*peer]streak{}
	// Protobuf merges messages that are joined end to end, so a proposal is stamped without being encoded again.
	stamp := marshal(&nodev1.Proposal{Stamp: max(r.now.Mono.Milliseconds(), 1)})
	for _, data := range r.gathering.proposals {
		var p nodev1.Proposal
		if proto.Unmarshal(data, &p) != nil || r.decided.member(p.Member) == nil {
			continue
		}
		from := r.peer(p.Member)
		if _, ok := before[from]; !ok {
			before[from] = from.appended
		}
		if !from.appended.holds(r.term(), &p) {
			from.appended.add(r.term(), &p)
			entries = append(entries, &pb.Entry{Data: slices.Concat(data, stamp)})
		}
	}
	r.gathering = gathering{until: r.now.Mono + gatherFor}
	if len(entries) == 0 {
		return
	}
	err := r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: new(r.id), Entries: entries})
	if errors.Is(err, raft.ErrProposalDropped) {
		for from, appended := range before {
			from.appended = appended
		}
	} else if err != nil {
		r.fail("proposing: %w", err)
	}
}

// streak is the proposals of one run that a leader last appended with none missing. If it follows
// a gap it is void, but then the missing one is sent again first, and begins a new streak.
type streak struct{ term, run, first, last uint64 }

func (s *streak) holds(term uint64, p *nodev1.Proposal) bool {
	return s.term == term && s.run == p.Run && s.first <= p.Seq && p.Seq <= s.last && p.GetBegin() == 0
}

func (s *streak) add(term uint64, p *nodev1.Proposal) {
	if s.term != term || s.run != p.Run || p.Seq != s.last+1 {
		*s = streak{term: term, run: p.Run, first: p.Seq}
	}
	s.last = p.Seq
}
