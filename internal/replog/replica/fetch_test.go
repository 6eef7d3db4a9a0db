package replica

import (
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// follow has b/k lead for a second, bringing one committed entry a tick. The other peers report a
// commit index that rises by pace a tick. It returns whom the replica asked for entries; nobody answers.
func (s *solo) follow(pace uint64) (asked []string) {
	s.hear(&nodev1.Report{Term: 1}, voters...)
	s.sent = nil
	for commit, end := s.log.commit, s.now.Mono+time.Second; s.now.Mono < end; s.pass(TickEvery) {
		last := s.log.last
		entry := &pb.Entry{Term: new(uint64(2)), Index: new(last.Index + 1)}
		s.Receive("b/k", fromLeader(&pb.Message{
			Type: pb.MsgApp.Enum(), Term: entry.Term, LogTerm: &last.Term, Index: &last.Index, Commit: entry.Index, Entries: []*pb.Entry{entry},
		}))
		commit += pace
		for _, name := range voters[1:] {
			s.Receive(name, s.reporting(history, &nodev1.Report{Term: 2, Commit: commit + 1}))
		}
	}
	for _, send := range s.sent {
		if send.Message.GetFetch() != nil {
			asked = append(asked, send.To)
		}
	}
	return asked
}

func TestALeaderThatKeepsUpCausesNoFetch(t *testing.T) {
	if asked := start(t).follow(1); len(asked) > 0 {
		t.Errorf("it asked %v", asked)
	}
}

// On a link that loses packets, the leader's entries never stop for long, but come slower than they are made.
func TestEntriesThatTrickleAreFetchedFromOthers(t *testing.T) {
	if asked := start(t).follow(10); len(asked) == 0 {
		t.Error("it fell ever further behind, and asked nobody")
	}
}

func TestAFetchWithNoAnswerGoesToAnotherPeerOnceThisOneIsCurrent(t *testing.T) {
	s := start(t)
	if asked := s.follow(10); len(asked) > 2 {
		t.Errorf("while catching up, when answers are large, it asked %v", asked)
	}
	s = start(t)
	me := s.decided.member(s.Name)
	s.incarnation, me.Incarnation, me.Nonce = 1, 1, s.Nonce
	if asked := s.follow(10); len(asked) < 3 || !slices.Equal(slices.Sorted(slices.Values(asked[:3])), voters[1:]) {
		t.Errorf("it asked %v", asked)
	}
}

// To Raft, fetched entries are a leader's append.
func TestEntriesThatArriveLateDoNotEndACampaign(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	n := w.node("a")
	if n.leading() {
		n = w.node("b")
	}
	for n.committed() == n.log.last.Index {
		w.step()
	}
	committed := n.committed()
	entries, err := n.log.storage.Entries(committed+1, n.log.last.Index+1, fetchBytes)
	w.check(err)
	term, _ := n.log.storage.Term(committed)
	answer := &pb.Message{Type: pb.MsgApp.Enum(), Term: new(n.term()), Index: &committed, LogTerm: &term, Entries: entries, Commit: new(n.log.last.Index)}

	w.play("cut a b c")
	for !n.campaigning() {
		w.step()
	}
	n.Receive("c", &nodev1.PeerMessage{History: n.History(), Kind: &nodev1.PeerMessage_Fetched{Fetched: marshal(answer)}})
	if w.step(); !n.campaigning() {
		t.Error("it gave up its campaign")
	}
	if w.play("run 1s"); n.committed() == committed {
		t.Error("it never took the entries")
	}
}
