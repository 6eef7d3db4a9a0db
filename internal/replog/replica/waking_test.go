package replica

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// These tests hold the rules by which keepers spare each other wake-ups, and show that no change waits for it.

func (s *solo) forwards(p *nodev1.Proposal) {
	forward := &nodev1.Forward{Proposal: marshal(p)}
	s.Receive(p.Member, &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Forward{Forward: forward}})
	s.work()
}

func TestAMarkOfTimeWaitsForTheNextAppend(t *testing.T) {
	s := elected(t)
	s.decided.member("b/k").Term = s.term()
	seq := uint64(0)
	appends := func(p *nodev1.Proposal) uint64 {
		before := s.log.last.Index
		seq++
		p.Member, p.Incarnation, p.Seq = "b/k", 2, seq
		s.forwards(p)
		return s.log.last.Index - before
	}
	change := func() *nodev1.Proposal { return &nodev1.Proposal{Kind: &nodev1.Proposal_Payload{Payload: []byte("x")}} }
	s.pass(gatherFor)
	appends(change())
	s.pass(gatherFor)
	if appends(new(nodev1.Proposal)) != 0 {
		t.Error("a mark was appended by itself")
	}
	if appends(change()) != 2 {
		t.Error("a change did not go at once, and take the mark along")
	}
	appends(new(nodev1.Proposal))
	before := s.log.last.Index
	if s.pass(markEvery); s.log.last.Index != before+1 {
		t.Error("a mark with nothing to join was not appended in time")
	}
}

// lastReportTo returns the latest report that went to a peer since this was last called, if any did.
func (s *solo) lastReportTo(name string) *nodev1.Report {
	defer func() { s.sent = nil }()
	for _, send := range slices.Backward(s.sent) {
		if report := send.Message.GetReport(); report != nil && send.To == name {
			return report
		}
	}
	return nil
}

func TestOnlyTheNearestMajorityIsAskedForEarlyReports(t *testing.T) {
	s := start(t)
	commit := uint64(1)
	commitsIn := func(order ...string) {
		commit++
		s.awaits, s.log.commit = commit, commit
		for _, name := range order {
			s.Receive(name, s.reporting(history, &nodev1.Report{Commit: commit}))
		}
	}
	patientWith := func(name string) bool {
		s.pass(TickEvery)
		return s.lastReportTo(name).Patient
	}
	for range patientAfter {
		commitsIn("b/k", "c/k", "d/k", "e/k")
	}
	if patientWith("b/k") || patientWith("c/k") || !patientWith("d/k") || !patientWith("e/k") {
		t.Fatal("it must ask the two that complete its majority, and no others")
	}
	if commitsIn("b/k", "e/k"); patientWith("e/k") {
		t.Error("one of the two has fallen silent, and it has not asked another")
	}
}

func TestAPatientPeerIsToldAtTheTick(t *testing.T) {
	s := start(t)
	index := uint64(1)
	toldAtOnce := func(patient bool) bool {
		s.hear(&nodev1.Report{Patient: patient}, "c/k")
		s.sent = nil
		s.peer("c/k").awaits = index + 1
		s.Receive("b/k", fromLeader(&pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(1)), LogTerm: new(uint64(1)), Index: new(index), Commit: new(index + 1),
			Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(index + 1)}},
		}))
		index++
		s.work()
		return s.lastReportTo("c/k").GetCommit() == index
	}
	s.restart.began = s.now.Mono // so that it takes part in Raft
	if !toldAtOnce(false) || toldAtOnce(true) {
		t.Fatal("a peer must be told at once unless it is patient")
	}
	if s.pass(TickEvery); s.lastReportTo("c/k").GetCommit() != index {
		t.Error("the tick did not tell it")
	}
}

// A keeper shows its gates only what is confirmed, so it waits for reports of everybody's changes, and not only of its own.
func TestEveryPeerIsToldOfAChangeBeforeTheTick(t *testing.T) {
	s := start(t)
	s.restart.began = s.now.Mono // so that it takes part in Raft
	s.hear(&nodev1.Report{Standing: current}, "c/k")
	begin := &nodev1.Proposal{Member: "b/k", Kind: &nodev1.Proposal_Begin{Begin: 7}, Incarnation: s.decided.member("b/k").GetIncarnation()}
	change := &nodev1.Proposal{Member: "b/k", Kind: &nodev1.Proposal_Payload{Payload: []byte("x")}, Incarnation: 2, Seq: 1}
	s.sent = nil
	s.Receive("b/k", fromLeader(&pb.Message{
		Type: pb.MsgApp.Enum(), Term: new(uint64(1)), LogTerm: new(uint64(1)), Index: new(uint64(1)), Commit: new(uint64(3)),
		Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(uint64(2)), Data: marshal(begin)}, {Term: new(uint64(1)), Index: new(uint64(3)), Data: marshal(change)}},
	}))
	s.work()
	if s.decided.member("b/k").GetSeq() != 1 {
		t.Fatal("the change did not take effect")
	}
	if s.lastReportTo("c/k").GetCommit() != 3 {
		t.Error("a peer that did not propose the change must wait for the tick")
	}
}
