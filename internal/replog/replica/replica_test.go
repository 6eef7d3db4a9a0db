package replica

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// lab/sim plays whole clusters. Here one replica, a/k, hears exactly what a test tells it.

const (
	history = 77
	standby = "b/standby"
)

var voters = []string{"b/k", "c/k", "d/k", "e/k"} // the others

type solo struct {
	*Replica
	t       testing.TB
	stalled bool // its state applies nothing
	batches []*Batch
	sent    []Send
	pulled  string
}

func founders() []*nodev1.Member {
	members := []*nodev1.Member{{Name: "a/k", Voter: true}, {Name: standby}}
	for _, name := range voters {
		members = append(members, &nodev1.Member{Name: name, Voter: true})
	}
	return members
}

func startAt(t testing.TB, at *nodev1.Position) *solo {
	cfg := Config{Name: "a/k", Nonce: 1, Founders: founders(), RetainBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)}
	r, err := New(cfg, Now{Mono: time.Second}, at, Stored{Hard: &pb.HardState{Commit: new(at.GetIndex())}}) // a state with no log is a lost disk
	if err != nil {
		t.Fatal(err)
	}
	s := &solo{Replica: r, t: t}
	s.work()
	return s
}

func start(t testing.TB) *solo { return startAt(t, Genesis(history, EntryID{1, 1}, founders())) }

// work carries out the output at once.
func (s *solo) work() {
	for busy := true; busy; {
		out := s.Output()
		s.sent, s.batches, s.pulled = append(s.sent, out.Sends...), append(s.batches, out.Batches...), s.pulled+out.Pull
		for _, w := range out.Writes {
			s.Written(w)
		}
		busy = len(out.Writes) > 0 || out.Sync
		for ; !s.stalled && len(s.batches) > 0; s.batches, busy = s.batches[1:], true {
			s.Applied(s.batches[0])
		}
		if out.Sync {
			s.Synced(s.applied.Index)
		}
	}
}

func (s *solo) pass(d time.Duration) {
	s.At(Now{Mono: s.now.Mono + d})
	s.Tick()
	s.work()
}

// hear has peers report twice, so that the second answers a round begun after the first.
func (s *solo) hear(report *nodev1.Report, from ...string) {
	for range 2 {
		for _, name := range from {
			s.Receive(name, s.reporting(history, report))
		}
		s.pass(TickEvery)
	}
}

func (s *solo) reporting(history uint64, report *nodev1.Report) *nodev1.PeerMessage {
	m := &nodev1.Report{Nonce: 2, Round: int64(s.now.Mono), EchoNonce: s.Nonce, EchoRound: int64(s.now.Mono)}
	proto.Merge(m, report)
	return &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Report{Report: m}}
}

func fromLeader(m *pb.Message) *nodev1.PeerMessage { return fromVoter("b/k", m) }

func fromVoter(name string, m *pb.Message) *nodev1.PeerMessage {
	m.From, m.To = new(ID(name)), new(ID("a/k"))
	return &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Raft{Raft: marshal(m)}}
}

func (s *solo) is(want nodev1.Standing, why string) {
	s.t.Helper()
	if status := s.Status(); status.Standing != want {
		s.t.Fatalf("%s, but it is %v, waiting for %s", why, status.Standing, status.WaitingFor)
	}
}

func TestItRecoversOnlyOnHearingEveryVoter(t *testing.T) {
	s := start(t)
	s.hear(&nodev1.Report{Term: 4}, voters[:3]...)
	s.is(waiting, "one voter is unheard")
	s.hear(&nodev1.Report{Term: 4}, voters...)
	s.is(recovering, "all are heard")
	if s.term() != 5 {
		t.Errorf("it is in term %d, and may have voted in term 4", s.term())
	}
}

func TestAStandbyThatHasDiedHoldsUpNobody(t *testing.T) {
	s := start(t)
	s.hear(&nodev1.Report{Leader: "b/k", Commit: 9}, append(voters, standby)...)
	s.pass(time.Second)
	s.hear(nil, voters...)
	s.is(recovering, "every voter is up")
}

func TestVouchingExcusesAVoterThatWasHeardAndThenDied(t *testing.T) {
	s := start(t)
	s.hear(&nodev1.Report{Leader: "b/k", LastTerm: 3, LastIndex: 9}, voters...)
	s.pass(time.Second)
	s.hear(nil, voters[1:]...)
	if advice := s.Status().WaitingFor; !strings.HasPrefix(advice, "b/k;") || !strings.Contains(advice, "vouch") {
		t.Errorf("it says that it waits for %s", advice)
	}
	s.Vouch()
	s.hear(nil, voters[1:]...)
	s.is(recovering, "the operator has vouched")
	if !s.maySupport(EntryID{1, 1}) {
		t.Error("it holds out for the dead voter's log")
	}
}

func TestVouchingDoesNotExcuseTheVotersThatAreUp(t *testing.T) {
	s := start(t)
	s.hear(&nodev1.Report{LastTerm: 3, LastIndex: 9}, "b/k", "c/k")
	s.Vouch()
	s.pass(TickEvery)
	s.is(recovering, "the operator has vouched")
	s.hear(nil, "d/k") // it has just started, so older reports no longer count
	if s.maySupport(EntryID{1, 1}) {
		t.Error("it would elect a log that lacks what the operator vouched for")
	}
}

func TestVouchingFoundsNoCluster(t *testing.T) {
	s := startAt(t, nil)
	s.Vouch()
	if s.pass(TickEvery); s.pulled != "" {
		t.Error("a keeper with an empty disk founded a cluster alone")
	}
}

// After a restore, a keeper with an empty disk may hear both histories before it takes one.
func TestAnotherHistoryConfirmsNothing(t *testing.T) {
	s := startAt(t, nil)
	hearTheOther := func() {
		for _, name := range voters {
			s.Receive(name, s.reporting(history+1, &nodev1.Report{Commit: 1 << 50}))
		}
	}
	hearTheOther()
	s.Pulled(Genesis(history, EntryID{1, 5}, founders()))
	s.work()
	hearTheOther()
	if s.applied.GetIndex() != 5 || s.Confirmed() != 0 {
		t.Errorf("%d of %d entries are confirmed", s.Confirmed(), s.applied.GetIndex())
	}
}

func TestASlowStateDoesNotFillTheMemory(t *testing.T) {
	s := start(t)
	s.hear(&nodev1.Report{Term: 1}, voters...)
	offer := func(megabytes int) {
		for range megabytes {
			last := s.log.last
			entry := &pb.Entry{Term: new(uint64(2)), Index: new(last.Index + 1), Data: make([]byte, 1<<20)}
			s.Receive("b/k", fromLeader(&pb.Message{
				Type: pb.MsgApp.Enum(), Term: entry.Term, LogTerm: &last.Term, Index: &last.Index, Commit: entry.Index, Entries: []*pb.Entry{entry},
			}))
			s.work()
		}
	}
	s.stalled = true
	offer(100)
	taken := s.log.last.Index
	if taken > 80 {
		t.Errorf("it holds %d MiB that it cannot apply", taken)
	}
	s.stalled = false
	s.work()
	offer(10)
	if s.applied.Index != taken+10 || s.log.bytes > 2*s.RetainBytes {
		t.Errorf("it has applied %d of %d entries, and counts %d bytes", s.applied.Index, taken+10, s.log.bytes)
	}
}

// FuzzReceive sends what a broken keeper might. Raft answers an impossible message of its own with a
// panic, which stops only this keeper, so those that decode are left out. Nothing else may move the
// log or the state, or make a waiting keeper vote.
func FuzzReceive(f *testing.F) {
	seed := start(f)
	for _, m := range []*nodev1.PeerMessage{
		seed.reporting(history, &nodev1.Report{Commit: 1 << 63, Term: 1<<64 - 1, Leader: "nobody", Standing: current, EchoRound: -1}),
		fromLeader(&pb.Message{Type: pb.MsgVote.Enum(), Term: new(uint64(9)), LogTerm: new(uint64(9))}),
		fromLeader(&pb.Message{Type: pb.MsgSnap.Enum()}),
		{Kind: &nodev1.PeerMessage_Fetch{Fetch: &nodev1.Fetch{After: 1<<64 - 1}}},
		{Kind: &nodev1.PeerMessage_Fetch{Fetch: &nodev1.Fetch{}}},
		{Kind: &nodev1.PeerMessage_Fetched{Fetched: []byte("\xff\xff")}},
		{Kind: &nodev1.PeerMessage_Forward{Forward: &nodev1.Forward{Proposal: []byte("\xff")}}},
	} {
		f.Add(marshal(m), marshal(m))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		s := start(t)
		before := marshal(s.applied.Position)
		for _, data := range [][]byte{first, second, first} {
			var m nodev1.PeerMessage
			var fetched pb.Message
			if proto.Unmarshal(data, &m) != nil || proto.Unmarshal(m.GetFetched(), &fetched) == nil && fetched.GetType() == pb.MsgApp {
				return
			}
			s.Receive("b/k", &m)
			s.Receive("z/stranger", &m)
			s.pass(TickEvery)
		}
		if !bytes.Equal(before, marshal(s.applied.Position)) || s.log.last != (EntryID{1, 1}) || s.Proven() != 0 || s.Status().Standing != waiting {
			t.Errorf("one keeper's word took it to %+v", s.Status())
		}
		for _, send := range s.sent {
			if send.Message.GetRaft() != nil || send.To == "z/stranger" {
				t.Errorf("it sent %v to %s", send.Message, send.To)
			}
		}
	})
}

// FuzzTake puts garbage in the log, which reaches every keeper at once.
func FuzzTake(f *testing.F) {
	for _, p := range []*nodev1.Proposal{
		{Member: "b/k", Incarnation: 2, Seq: 1, Time: 1 << 62},
		{Member: "b/k", Incarnation: 2, Seq: 1, Kind: &nodev1.Proposal_Add{}},
		{Member: "b/k", Incarnation: 2, Seq: 1, Kind: &nodev1.Proposal_Promote{Promote: standby}},
		{Member: "b/k", Incarnation: 2, Seq: 1, Kind: &nodev1.Proposal_Remove{Remove: "c/k"}},
	} {
		f.Add(marshal(p))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		at, _ := placeAt(Genesis(history, EntryID{1, 2}, founders()))
		at.take(&nodev1.Proposal{Member: "b/k", Kind: &nodev1.Proposal_Begin{Begin: 5}})
		at.Index++
		p := new(nodev1.Proposal)
		if proto.Unmarshal(data, p) != nil {
			return
		}
		at.take(p)
		if _, again := at.take(p); again {
			t.Error("a proposal took effect twice")
		}
		votes := map[string]int{}
		for _, m := range at.Members {
			if m.Voter {
				votes[region(m.Name)]++
			}
		}
		if len(votes) != 5 || votes["b"] != 1 || at.Time != 0 || at.History != history {
			t.Errorf("one proposal led to %v", at.Position)
		}
		marshal(at.Position)
	})
}

// elected returns a replica that has just won an election.
func elected(t *testing.T) *solo {
	s := start(t)
	for !s.leading() {
		if s.now.Mono > time.Minute {
			t.Fatalf("it was never elected: %+v", s.Status())
		}
		s.hear(&nodev1.Report{Standing: recovering}, voters...)
		for _, send := range s.sent {
			m := new(pb.Message)
			if proto.Unmarshal(send.Message.GetRaft(), m); m.GetType() == pb.MsgPreVote || m.GetType() == pb.MsgVote {
				yes := &pb.Message{Type: (m.GetType() + 1).Enum(), Term: m.Term, From: m.To, To: m.From}
				s.Receive(send.To, &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Raft{Raft: marshal(yes)}})
			}
		}
		s.sent = nil
		s.work()
	}
	return s
}

func TestALeaderThatHearsNobodyKeepsQuiet(t *testing.T) {
	s := elected(t)
	speaks := func(after time.Duration) bool {
		for range after / TickEvery { // one long step would be a stall of its own
			s.sent = nil
			s.pass(TickEvery)
		}
		return slices.ContainsFunc(s.sent, func(send Send) bool { return send.Message.GetRaft() != nil })
	}
	if !speaks(TickEvery) || speaks(silenceLimit) || !s.leading() {
		t.Error("it must fall silent before it steps down, so that the others' wait begins")
	}
	if s.hear(nil, voters[:2]...); !speaks(TickEvery) {
		t.Error("it hears a majority again, and is still silent")
	}
}

func TestALeaderAppendsAResentProposalOnce(t *testing.T) {
	s := elected(t)
	for _, c := range []struct {
		why      string
		sent     []uint64
		appended uint64
	}{
		{"they are new", []uint64{1, 2, 3}, 3},
		{"all but the last are copies", []uint64{1, 2, 3, 1, 2, 3, 4}, 1},
		{"one before them was lost", []uint64{6, 7}, 2},
		{"the first copies were void", []uint64{5, 6, 7}, 3},
	} {
		before := s.log.last.Index
		s.forwarded(c.sent...)
		if s.pass(gatherFor); s.log.last.Index-before != c.appended {
			t.Errorf("of %v it appended %d, want %d: %s", c.sent, s.log.last.Index-before, c.appended, c.why)
		}
	}
}

func (s *solo) forwarded(seqs ...uint64) {
	for _, seq := range seqs {
		forward := &nodev1.Forward{Proposal: marshal(&nodev1.Proposal{Member: "b/k", Incarnation: 2, Seq: seq})}
		s.Receive("b/k", &nodev1.PeerMessage{History: history, Kind: &nodev1.PeerMessage_Forward{Forward: forward}})
	}
}

func TestALeaderAppendsAtOnceUnlessItJustHas(t *testing.T) {
	s := elected(t)
	s.pass(gatherFor)
	before := s.log.last.Index
	s.forwarded(1)
	if s.work(); s.log.last.Index != before+1 {
		t.Fatal("a lone proposal was kept waiting")
	}
	s.forwarded(2, 3)
	out := s.Output()
	if len(out.Writes) != 0 || out.Wake != gatherFor {
		t.Fatalf("it did not gather the next: %+v", out)
	}
	s.At(Now{Mono: s.now.Mono + out.Wake})
	if out = s.Output(); len(out.Writes) != 1 || len(out.Writes[0].Entries) != 2 {
		t.Errorf("it did not append them together: %+v", out)
	}
}

func (s *solo) count(match func(*nodev1.PeerMessage, *pb.Message) bool) (n int) {
	for _, send := range s.sent {
		m := new(pb.Message)
		if proto.Unmarshal(send.Message.GetRaft(), m); send.To == "b/k" && match(send.Message, m) {
			n++
		}
	}
	s.sent = nil
	return n
}

func TestARecoveryIsFollowedByACampaignAsSoonAsOneCanBeWon(t *testing.T) {
	s := startAt(t, Genesis(history, EntryID{1, 9}, founders())) // the best log
	campaigns := func(_ *nodev1.PeerMessage, m *pb.Message) bool { return m.GetType() == pb.MsgPreVote }
	for range 10 {
		s.hear(nil, voters...)
	}
	if s.is(recovering, "all are heard"); s.count(campaigns) > 0 {
		t.Error("it spent its turn on keepers that cannot vote yet")
	}
	if s.hear(&nodev1.Report{Standing: recovering}, voters[:2]...); s.count(campaigns) != 1 {
		t.Error("a majority can vote, and it does not ask")
	}
}

func TestNothingIsRepeatedWhileItMayBeOnItsWay(t *testing.T) {
	from := func(s *solo, m *nodev1.PeerMessage, echo uint64) {
		m.EchoNumber = echo
		s.Receive("b/k", m)
		s.pass(TickEvery)
	}
	for name, c := range map[string]struct {
		begin func(*testing.T) *solo
		prod  func(*solo) *nodev1.PeerMessage
		is    func(*nodev1.PeerMessage, *pb.Message) bool
	}{
		"a probe": {
			func(t *testing.T) *solo { s := elected(t); s.forwarded(1); return s },
			func(s *solo) *nodev1.PeerMessage {
				s.hear(&nodev1.Report{Standing: recovering}, voters[1:]...)
				s.Receive("c/k", fromVoter("c/k", &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: new(s.term())}))
				return fromLeader(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: new(s.term())})
			},
			func(_ *nodev1.PeerMessage, m *pb.Message) bool { return len(m.Entries) > 0 },
		},
		"an answer to a fetch": {
			func(t *testing.T) *solo { return start(t) },
			func(*solo) *nodev1.PeerMessage {
				return &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Fetch{Fetch: new(nodev1.Fetch)}}
			},
			func(m *nodev1.PeerMessage, _ *pb.Message) bool { return m.GetFetched() != nil },
		},
		"a proposal": {
			func(t *testing.T) *solo { return start(t) },
			func(s *solo) *nodev1.PeerMessage { return s.reporting(history, &nodev1.Report{Leader: "b/k"}) },
			func(m *nodev1.PeerMessage, _ *pb.Message) bool { return m.GetForward() != nil },
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := c.begin(t)
			for range 60 {
				from(s, c.prod(s), 0)
			}
			if n := s.count(c.is); n != 1 {
				t.Errorf("it was sent %d times down a lane that has delivered nothing", n)
			}
			for range 30 {
				from(s, c.prod(s), s.peer("b/k").lane.sent)
			}
			if s.count(c.is) == 0 {
				t.Error("it was lost, and never sent again")
			}
		})
	}
}

func TestAProposalFromANewerReleaseStopsTheReplica(t *testing.T) {
	s := start(t)
	begin := marshal(&nodev1.Proposal{Member: "b/k", Kind: &nodev1.Proposal_Begin{Begin: 5}})
	newer := protowire.AppendVarint(protowire.AppendTag(slices.Clone(begin), 999, protowire.VarintType), 1)
	for i, data := range [][]byte{newer, begin} {
		s.decide(&pb.Message{Entries: []*pb.Entry{{Index: new(uint64(2 + i)), Term: new(uint64(1)), Data: data}}})
	}
	if out := s.Output(); out.Fatal == nil || len(out.Batches) > 0 {
		t.Errorf("it passed on %d batches, and its error is %v", len(out.Batches), out.Fatal)
	}
}
