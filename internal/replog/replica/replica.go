package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// TickEvery is how often the driver calls Tick.
const TickEvery = 50 * time.Millisecond

// Config describes one incarnation of one keeper.
type Config struct {
	Name string
	// Nonce is random, not zero, and drawn anew at every start.
	Nonce uint64
	// Boot relates Now.Mono to that of earlier incarnations on the same machine. It may be zero. See anchor.go.
	Boot clock.Boot
	// Founders are the members of a new cluster. Once there is a log, it says who they are.
	Founders []*nodev1.Member
	// RetainBytes is roughly how much applied log is kept for keepers that lag.
	RetainBytes int
	Logger      *slog.Logger
}

// Now is the driver's time.
type Now struct {
	Mono   time.Duration   // positive, and never going back
	Wall   clock.UnixNanos // the time that the keeper believes
	System clock.UnixNanos // the system clock, believed or not
}

// Output is work for the driver. Messages may be lost. Writes must be carried out in order, and so
// must batches, but neither waits for the other.
type Output struct {
	Sends   []Send
	Writes  []*Write      // make each durable, then call Written
	Batches []*Batch      // apply each, then call Applied
	Pull    string        // stage a snapshot from this member, then call Pulled
	Sync    bool          // make all that is applied durable, then call Synced
	Wake    time.Duration // unless zero, call Output again after so long, or proposals wait for a tick
	Fatal   error         // stop
}

// Send is a message for a member. Bulk ones must not hold up the others.
type Send struct {
	To      string
	Message *nodev1.PeerMessage
	Bulk    bool
}

// Replica is not safe for concurrent use.
type Replica struct {
	Config
	id  uint64 // ID(Name)
	now Now    // as of the last call to At
	out Output // gathered since the last call to Output
	// awake is read at each tick. It times peers' silence, and nothing that a right answer rests on.
	awake clock.Awake

	raft *raft.RawNode
	log  journal

	// decided is the last entry handed out to be applied, and applied is the last that the driver has applied.
	// Neither goes back, and applied <= decided <= Raft's commit index. Both are empty while the disk is.
	decided, applied place
	// incarnation is the index of the entry that began this incarnation. It is zero until that entry is
	// decided, and then never changes: if the log names another, this keeper stops.
	incarnation uint64
	// awaits is the index of the latest decided entry that has a payload, and so a caller or gates that wait for it to be confirmed.
	awaits uint64
	// outdated is set once the replica has met an entry from a newer release. It decides nothing from there on.
	outdated bool
	// skips are the latest that have been applied, oldest first. There is always one, which may be of nothing.
	skips []skip
	// witnessed is the version of the last keeper with a lost past that we have told the log of.
	witnessed uint64

	peers     map[string]*peer // by name; made on first use, and kept after a member is removed
	listed    []*peer          // those of them that Peers names now
	rounds    lease.Rounds     // the voters' answers to our rounds of proof, only from those that are current
	horizon   horizon
	gap       gap
	anchoring anchoring
	proven    time.Duration // the latest result of Proven; it never falls
	pledged   uint64        // likewise, of pledge
	lead      lead

	restart   restart
	refill    refill
	election  election
	fetcher   fetcher
	outbox    outbox
	gathering gathering
	opened    uint64 // the last term in which we have appended a proposal
	watch     watch
	stranding
}

// New starts an incarnation from what is on disk: the state's position, nil if it is empty, and the log.
func New(cfg Config, now Now, at *nodev1.Position, stored Stored) (*Replica, error) {
	here, err := placeAt(at)
	if err != nil {
		return nil, err
	}
	r := &Replica{Config: cfg, id: ID(cfg.Name), now: now, decided: here, applied: here, peers: map[string]*peer{}}
	r.listPeers()
	r.election.quiet, r.watch.ticked = now.Mono, r.awake.Read(now.Mono, 0)
	r.restart.started, r.skips = now.Mono, []skip{lastSkip(at)}
	r.noteDate()
	r.loadAnchor(stored.Hard)
	r.loadRefill(stored.Hard)
	r.openJournal(stored)
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        r.id,
		Storage:                   r.log.storage,
		Applied:                   here.GetIndex(),
		AsyncStorageWrites:        true,
		HeartbeatTick:             1,
		ElectionTick:              int(quorumTimeout / TickEvery),
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		MaxSizePerMsg:             1 << 20,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          16 << 20,
		MaxCommittedSizePerReady:  4 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		Logger:                    raftLogger(cfg.Logger),
	})
	return r, err
}

// At tells the replica the time. Call it before each of the other calls.
func (r *Replica) At(now Now) { r.now = now }

// awakeNow returns the time, less this keeper's stalls.
func (r *Replica) awakeNow() time.Duration { return r.awake.At(r.now.Mono) }

// awakeSince returns how long this keeper has run since a monotonic time.
func (r *Replica) awakeSince(mono time.Duration) time.Duration {
	return r.awakeNow() - r.awake.At(mono)
}

// Tick drives every timeout, and begins a round of proof.
func (r *Replica) Tick() {
	r.drain()
	r.considerLostDisks()
	r.considerLeftBehind()
	r.forgetStrangers()
	r.considerResuming()
	r.considerRestart()
	r.measureLag()
	r.timeCommits()
	r.considerGap()
	r.considerClog()
	r.judgeRoute()
	r.judgeLeader()
	r.considerElection()
	r.markTime()
	r.drain()
	r.reportAll()
}

// Receive takes a message from a member whose name the driver has authenticated.
func (r *Replica) Receive(from string, m *nodev1.PeerMessage) {
	i := slices.IndexFunc(r.listed, func(p *peer) bool { return p.name == from })
	if i < 0 {
		return
	}
	p := r.listed[i]
	ours, theirs := r.decided.GetHistory(), m.GetHistory()
	p.foreign = ours != 0 && theirs != 0 && ours != theirs
	if p.foreign {
		p.report, p.echoed = nil, 0 // we may have heard it while we had no history
		return
	}
	if index := m.GetNoMemberAt(); index != 0 { // which is on no lane of the peer's, and so echoes nothing
		r.hearNoMember(p, index)
		return
	}
	if !slices.ContainsFunc(r.Members(), named(from)) {
		// It may as well have been removed as added. So we only fetch from it, and only if it hears a leader or has a better log.
		if report := m.GetReport(); report != nil && report.Leader == "" && r.log.last.compare(EntryID{report.LastTerm, report.LastIndex}) >= 0 {
			p.report, p.echoed = nil, 0
			return
		}
		if m.GetRaft() != nil {
			return
		}
	}
	p.lane.observe(m)
	switch m := m.GetKind().(type) {
	case *nodev1.PeerMessage_Report:
		r.receiveReport(p, m.Report)
	case *nodev1.PeerMessage_Raft:
		r.receiveRaft(p, m.Raft)
	case *nodev1.PeerMessage_Fetch:
		r.serveFetch(p, m.Fetch)
	case *nodev1.PeerMessage_Fetched:
		r.receiveFetched(p, m.Fetched)
	case *nodev1.PeerMessage_Forward:
		r.forward(p, m.Forward)
	}
}

// Output returns what has become due since it was last called.
func (r *Replica) Output() Output {
	r.drain()
	r.flushOutbox()
	r.considerAppend()
	r.drain()
	r.considerFetch()
	r.reportOwed()
	out := r.out
	r.out = Output{}
	return out
}

// Proven returns a time such that every change acknowledged before it has been applied here.
func (r *Replica) Proven() time.Duration {
	r.forgetStrangers()
	r.proven = max(r.proven, r.usefulRound())
	return r.proven
}

// Needed returns an index, applied here, that covers every change acknowledged before the time that Proven returns.
// The present voters' answers say nothing of what earlier voters confirmed, so it is not below the last change of voters.
func (r *Replica) Needed() uint64 {
	return min(max(r.rounds.Needed(r.applied.voters(), r.Proven()), r.applied.GetConfIndex()), r.applied.GetIndex())
}

// Confirmed returns the highest index that may be acknowledged: it is applied here, and a majority
// has pledged it.
func (r *Replica) Confirmed() uint64 { return min(r.committedByMajority(), r.applied.GetIndex()) }

func (r *Replica) committedByMajority() uint64 {
	return uint64(r.applied.voters().Reached(func(voter uint64) int64 { return int64(r.commitOf(voter)) }))
}

// commitOf returns the index that a member has pledged, and so is known to have committed on disk.
func (r *Replica) commitOf(id uint64) uint64 {
	if id == r.id {
		return r.pledge()
	}
	return r.peerByID(id).pledged()
}

// History names the line of versions that is applied here. It is zero until the log has its first entry.
func (r *Replica) History() uint64 { return r.applied.GetHistory() }

// Members returns the keepers of the cluster. The caller must not change them.
func (r *Replica) Members() []*nodev1.Member {
	if r.decided.Position == nil {
		return r.Founders
	}
	return r.decided.Members
}

// Peers returns the keepers that this one speaks to, and itself. They are the members and, until its incarnation has begun,
// those in its config too: its disk may be so old that none of the members on it is left. The caller must not change them.
func (r *Replica) Peers() []*nodev1.Member {
	peers := r.Members()
	if r.incarnation == 0 {
		for _, m := range r.Founders {
			if !slices.ContainsFunc(peers, named(m.Name)) {
				peers = append(slices.Clip(peers), m)
			}
		}
	}
	return peers
}

// drain sorts all that Raft has ready into the output.
func (r *Replica) drain() {
	for r.raft.HasReady() {
		var votes []*pb.Message
		for _, m := range r.raft.Ready().Messages {
			switch m.GetType() {
			case pb.MsgVote:
				// A candidate that could forget its term could collect the same term's votes twice.
				votes = append(votes, m)
			case pb.MsgStorageAppend:
				r.write(m, votes)
			case pb.MsgStorageApply:
				r.decide(m)
			default:
				r.deliver(m)
			}
		}
	}
}

// deliver hands one of Raft's messages to its addressee.
func (r *Replica) deliver(m *pb.Message) {
	if m.GetTo() == r.id {
		r.step(m)
	} else if p := r.peerByID(m.GetTo()); p != nil && !r.election.deaf {
		r.sendRaft(p, m)
	}
}

func (r *Replica) sendRaft(p *peer, m *pb.Message) {
	wrap := func() *nodev1.PeerMessage {
		return &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Raft{Raft: marshal(m)}}
	}
	l, from := &p.lane, EntryID{m.GetTerm(), m.GetIndex()}
	switch {
	case m.GetType() == pb.MsgHeartbeat && !l.needsHeartbeat(r.now.Mono):
	case m.GetType() != pb.MsgApp:
		r.send(p, wrap())
	case len(m.Entries) == 0:
		r.sendBulk(p, wrap())
	case from != l.from || !l.carries(l.append): // Raft repeats a probe, entries and all, at every heartbeat
		l.from, l.append = from, r.sendBulk(p, wrap())
	}
}

func (r *Replica) receiveRaft(p *peer, data []byte) {
	m := new(pb.Message)
	if proto.Unmarshal(data, m) != nil || m.GetFrom() != p.id || m.GetTo() != r.id {
		return
	}
	if r.observeAppend(m); !r.mayTakePart(m) {
		return
	}
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() > r.log.last.Index {
		return // it is a stranded keeper's commit index, which Raft would hold it to even once its disk is emptied
	}
	if len(m.Entries) > 0 && r.backlogged() || !r.heedsPoll(p, m) {
		return
	}
	if m.GetType() == pb.MsgAppResp && !m.GetReject() && m.GetIndex() != p.lane.stored {
		p.lane.stored, p.lane.storedAt = m.GetIndex(), r.now.Mono
	}
	before := r.committed()
	r.step(m)
	r.observeElection(p, m)
	if r.committed() > before {
		r.observeLeaderCommit()
	}
}

// step ignores Raft's errors, which all mean that it dropped a message, as a network might.
func (r *Replica) step(m *pb.Message) { _ = r.raft.Step(m) }

func (r *Replica) fail(format string, args ...any) {
	r.out.Fatal = cmp.Or(r.out.Fatal, fmt.Errorf(format, args...))
}

func (r *Replica) term() uint64      { return r.raft.BasicStatus().GetTerm() }
func (r *Replica) committed() uint64 { return r.raft.BasicStatus().GetCommit() }
func (r *Replica) leading() bool     { return r.raft.BasicStatus().RaftState == raft.StateLeader }

func marshal(m proto.Message) []byte {
	data, err := proto.Marshal(m)
	if err != nil {
		panic(err) // only invalid UTF-8 fails, and names are checked before they get here
	}
	return data
}

// raftLogger passes on Raft's complaints, and drops its narration, which knows members only by id.
func raftLogger(l *slog.Logger) raft.Logger {
	return quietLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(l.Handler(), slog.LevelWarn)}}
}

type quietLogger struct{ raft.Logger }

func (quietLogger) Info(...any)          {}
func (quietLogger) Infof(string, ...any) {}
