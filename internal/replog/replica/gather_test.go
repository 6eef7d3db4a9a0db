package replica

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gatherer is a leader to which b/k sends changes.
type gatherer struct {
	*solo
	seq uint64
}

// offer sends a change, and returns how many entries the leader appends at once.
func (g *gatherer) offer(haste Haste) uint64 {
	g.seq++
	p := &nodev1.Proposal{Member: "b/k", Incarnation: 2, Seq: g.seq, Kind: &nodev1.Proposal_Payload{Payload: []byte("x")}}
	forward := &nodev1.Forward{Proposal: marshal(p), Haste: haste}
	g.Receive(p.Member, &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Forward{Forward: forward}})
	return g.wait(0)
}

// wait passes time with no tick, and returns how many entries the leader then appends.
func (g *gatherer) wait(d time.Duration) uint64 {
	before := g.log.last.Index
	g.At(Now{Mono: g.now.Mono + d})
	g.work()
	return g.log.last.Index - before
}

func TestChangesGoWithBulkOnlyWhileThatKeepsComing(t *testing.T) {
	g := &gatherer{solo: elected(t)}
	bulkWait := g.gathering.beat() * 11 / 10
	if g.wait(bulkWait); g.offer(Bulk) != 1 {
		t.Fatal("an idle leader kept bulk waiting")
	}
	if g.offer(Bulk)+g.offer(Ordinary)+g.wait(bulkWait-1) != 0 || g.wait(1) != 2 {
		t.Fatal("bulk and a change were not appended together")
	}
	if g.wait(bulkWait); g.offer(Ordinary) != 1 || g.offer(Ordinary) != 0 || g.wait(gatherFor) != 1 {
		t.Error("a change waited for bulk that had stopped")
	}
}

func TestAnUrgentProposalWaitsForNoOther(t *testing.T) {
	g := &gatherer{solo: elected(t)}
	for i := range 3 * urgentBurst {
		g.wait(2 * urgentEvery)
		if g.offer(Bulk) != 1 || g.offer(Bulk)+g.offer(Ordinary) != 0 || g.offer(Urgent) != 3 || g.offer(Urgent) != 1 {
			t.Fatalf("pair %d did not go at once, and take the others along", i)
		}
	}
}

func TestAFloodOfUrgentProposalsIsGathered(t *testing.T) {
	const flood = 600 * time.Millisecond
	g := &gatherer{solo: elected(t)}
	appends, longest := 0, uint64(0)
	for range flood / time.Millisecond {
		for _, n := range []uint64{g.offer(Urgent), g.wait(time.Millisecond)} {
			appends, longest = appends+int(min(n, 1)), max(longest, n)
		}
	}
	if most := urgentBurst + int(flood/gatherFor); appends > most {
		t.Errorf("%d appends, want at most %d", appends, most)
	}
	if waited := time.Duration(longest) * time.Millisecond; waited > gatherFor {
		t.Errorf("one waited %v", waited)
	}
}

func TestARelayPassesOnAProposalsHaste(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	leader, n := voters[0], w.node(voters[1])
	relayed := false
	w.lose(func(from string, s Send) bool {
		f := s.Message.GetForward()
		relayed = relayed || f.GetRelayed() && f.Haste == Urgent
		return from == n.name && s.To == leader || from == leader && s.To == n.name
	})
	w.run(3 * time.Second)
	_, err := n.SubmitWith(Urgent, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("revoke")}})
	w.check(err)
	if w.run(time.Second); !relayed {
		t.Error("the leader was not told that it is urgent")
	}
}

func TestVotersThatAreAllBehindAreSentFewAppends(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	leader := w.node(voters[0])
	appendsInASecond := func() (appends int) {
		for end := w.now + time.Second; w.now < end; w.run(1) {
			_, err := leader.SubmitWith(Urgent, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("x")}})
			w.check(err)
			if w.drive(leader); leader.gathering.appended == leader.now.Mono {
				appends++
			}
		}
		return appends
	}
	const few = int(time.Second / strainedLag)
	for i, name := range voters[1:4] {
		w.node(name).slow = true
		w.run(time.Second)
		if got, most := appendsInASecond(), i == 2; got <= few != most {
			t.Errorf("with %d voters behind, there were %d appends in a second", i+1, got)
		}
	}
}

func TestBulkTravelsWithTheNewsOfCommits(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	leader := w.node(voters[0])
	sentAt, withEntries := map[time.Duration]bool{}, map[time.Duration]bool{}
	w.delay = func(from string, s Send) time.Duration {
		if m := new(pb.Message); from == voters[0] && s.To == voters[1] && proto.Unmarshal(s.Message.GetRaft(), m) == nil && m.GetType() == pb.MsgApp {
			if sentAt[w.now] = true; len(m.Entries) > 0 {
				withEntries[w.now] = true
			}
		}
		return 0
	}
	for range 2 { // the first time only finds the beat
		clear(sentAt)
		clear(withEntries)
		for end := w.now + 2*time.Second; w.now < end; w.run(1) {
			_, err := leader.SubmitWith(Bulk, &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("x")}})
			w.check(err)
		}
	}
	if probes := int(2 * time.Second / busyHeartbeat); len(sentAt) > len(withEntries)+probes || len(withEntries) < int(2*time.Second/longestBeat) {
		t.Errorf("in 2 s the leader wrote to a follower %d times, and %d of those were appends", len(sentAt), len(withEntries))
	}
}
