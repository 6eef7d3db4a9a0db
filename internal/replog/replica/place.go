package replica

import (
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

// ID returns a member's Raft id. It is neither zero nor one of those that Raft reserves.
func ID(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()>>1 | 1
}

func region(name string) string {
	region, _, _ := strings.Cut(name, "/")
	return region
}

// Genesis returns the position at which a history begins.
func Genesis(history uint64, at EntryID, founders []*nodev1.Member) *nodev1.Position {
	p := place{Position: &nodev1.Position{History: history, Index: at.Index, Term: at.Term}}
	conf := new(pb.ConfState)
	for _, m := range founders {
		p.Members = append(p.Members, &nodev1.Member{Name: m.Name, Address: m.Address, Voter: m.Voter})
		if m.Voter {
			conf.Voters = append(conf.Voters, ID(m.Name))
		} else {
			conf.Learners = append(conf.Learners, ID(m.Name))
		}
	}
	p.setConf(conf)
	return p.Position
}

// place is a position with its configuration decoded. An empty disk's has no position.
type place struct {
	*nodev1.Position
	conf *pb.ConfState
}

func placeAt(p *nodev1.Position) (place, error) {
	conf := new(pb.ConfState)
	if err := proto.Unmarshal(p.GetConf(), conf); err != nil {
		return place{}, fmt.Errorf("the stored list of voters is corrupt: %w", err)
	}
	return place{p, conf}, nil
}

func (at *place) setConf(conf *pb.ConfState) {
	at.conf = conf
	at.Conf = marshal(conf)
	at.ConfIndex = at.Index
}

func (at place) voters() lease.Voters { return lease.Voters{at.conf.Voters, at.conf.VotersOutgoing} }

func (at place) votes(id uint64) bool {
	return slices.Contains(at.conf.Voters, id) || slices.Contains(at.conf.VotersOutgoing, id)
}

func (at place) member(name string) *nodev1.Member { return find(at.GetMembers(), named(name)) }

func (at place) memberByID(id uint64) *nodev1.Member {
	return find(at.GetMembers(), func(m *nodev1.Member) bool { return ID(m.Name) == id })
}

// reconfiguration returns what takes Raft's configuration towards the one that the members are meant to have.
// It moves the vote of only one region, which is the first that canMove accepts.
func (at place) reconfiguration(canMove func(region string) bool) (changes []*pb.ConfChangeSingle) {
	change := func(how pb.ConfChangeType, id uint64) {
		changes = append(changes, &pb.ConfChangeSingle{Type: how.Enum(), NodeId: new(id)})
	}
	misplaced := func(m *nodev1.Member) bool { return m.Voter != slices.Contains(at.conf.Voters, ID(m.Name)) }
	moved := find(at.Members, func(m *nodev1.Member) bool {
		return misplaced(m) && !at.leavesTooFew(region(m.Name)) && canMove(region(m.Name))
	})
	for _, m := range at.Members {
		switch id := ID(m.Name); {
		case misplaced(m) && (moved == nil || region(m.Name) != region(moved.Name)):
			// One that waits for a vote must be able to catch up meanwhile, and Raft installs no snapshot that does not list it.
			if m.Voter && !slices.Contains(at.conf.Learners, id) {
				change(pb.ConfChangeAddLearnerNode, id)
			}
		case m.Voter && !slices.Contains(at.conf.Voters, id):
			change(pb.ConfChangeAddNode, id)
		case !m.Voter && !slices.Contains(at.conf.Learners, id):
			change(pb.ConfChangeAddLearnerNode, id)
		}
	}
	for _, id := range slices.Concat(at.conf.Voters, at.conf.Learners) {
		if at.memberByID(id) == nil {
			change(pb.ConfChangeRemoveNode, id)
		}
	}
	return changes
}

// leavesTooFew reports whether to move a region's vote now would take Raft below the number of voters that are meant.
// Another region is then about to gain one, and must go first: three voters would otherwise be two in between.
func (at place) leavesTooFew(moved string) bool {
	after, meant := 0, 0
	for _, m := range at.Members {
		votes := slices.Contains(at.conf.Voters, ID(m.Name))
		if region(m.Name) == moved {
			votes = m.Voter
		}
		if votes {
			after++
		}
		if m.Voter {
			meant++
		}
	}
	return after < min(len(at.conf.Voters), meant)
}

func named(name string) func(*nodev1.Member) bool {
	return func(m *nodev1.Member) bool { return m.Name == name }
}

func find(members []*nodev1.Member, match func(*nodev1.Member) bool) *nodev1.Member {
	if i := slices.IndexFunc(members, match); i >= 0 {
		return members[i]
	}
	return nil
}
