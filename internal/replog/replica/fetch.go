package replica

import (
	"cmp"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	fetchAfter   = 150 * time.Millisecond // without news of a commit from a leader
	fetchTimeout = 700 * time.Millisecond
	// A request that has had no answer in a round trip and hedgeAfter goes to another peer too, unless answers are above hedgeBytes.
	hedgeAfter, hedgeBytes = 50 * time.Millisecond, 256 << 10
	fetchBytes             = 2 << 20
	catchUpTime            = 2 * time.Minute // from a snapshot
)

// fetcher gets committed entries from any peer that has them. It is how a keeper stays current
// through an election or out of the leader's reach, and how one that has just started catches up.
//
// The entries go into Raft as an append from nobody. That is safe in any term at least the peer's:
// the leader of such a term holds them too, so they overwrite only what can never be committed.
type fetcher struct {
	led     time.Duration // when a leader last brought us up to goal; nothing is fetched for fetchAfter from then
	goal    uint64        // the highest commit index that any peer had reported at that time
	bulky   bool          // the last answer was over hedgeBytes, so the next request goes to one peer only
	due     time.Duration // no request is made before this time
	pulling bool          // set from Output.Pull until the snapshot is installed or given up; nothing is fetched meanwhile
	source  *peer         // of the last snapshot that we began to pull
	joined  time.Duration // until this time, after a snapshot, our reports ask peers to keep the log that we lack
	useless uint64        // the index of the last snapshot that Raft refused; only a peer beyond it is asked again
	told    time.Duration // when the leader last learnt how far we have got
	held    *pb.Message   // entries that wait for our campaign to end; nothing is fetched meanwhile
}

// observeLeaderCommit is called when a leader has raised our commit index. On a link that loses packets it may do so
// all the time and yet leave us ever further behind, so that counts only if it keeps up with what peers report.
func (r *Replica) observeLeaderCommit() {
	if f := &r.fetcher; r.committed() >= f.goal {
		f.led = r.now.Mono
		for p := range r.others() {
			f.goal = max(f.goal, p.GetCommit())
		}
	}
}

// considerFetch asks a peer for entries if one reports more than we have, and no leader is bringing them.
func (r *Replica) considerFetch() {
	f := &r.fetcher
	if f.held != nil {
		if r.campaigning() {
			return
		}
		if !r.leading() && !f.pulling && f.held.GetIndex() == r.committed() {
			r.inject(f.held)
			r.drain()
		}
		f.held = nil
	}
	if f.pulling || r.now.Mono < max(f.due, f.led+fetchAfter) || r.leading() {
		return
	}
	committed := r.committed()
	if committed > r.log.commit || r.backlogged() {
		return // let the disk keep up
	}
	// A removed keeper that has not heard so never moves on, and would offer the same snapshot for ever.
	offers := func(p *peer) bool {
		return p.GetCommit() > max(committed, f.useless) && r.now.Mono >= p.fetchDue && !(p.report.Withholds && r.decided.Position == nil)
	}
	// What the leader could send is in its lane already, so another's is worth more.
	// A peer that has left us without an answer comes last, or the nearest could keep us waiting for ever.
	reliable := func(p *peer) bool { return offers(p) && (p.fetchDue == 0 || r.now.Mono-p.fetchDue > avoidFor) }
	p := cmp.Or(r.nearest(func(p *peer) bool { return reliable(p) && p.name != r.election.leader }), r.nearest(reliable), r.longestUnasked(offers))
	if p == nil {
		return
	}
	p.fetchDue = r.now.Mono + fetchTimeout
	switch {
	case f.bulky || r.standing() != current:
		f.due = p.fetchDue
	case p.name != r.election.leader: // the leader's lane is the one that is late, so nobody waits for its answer
		f.due = min(p.fetchDue, r.now.Mono+(r.now.Mono-p.echoed)+hedgeAfter)
	}
	r.send(p, &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Fetch{Fetch: &nodev1.Fetch{After: committed}}})
}

// longestUnasked returns the peer that answers, among those that match, that we asked for entries longest ago.
func (r *Replica) longestUnasked(match func(*peer) bool) (best *peer) {
	for p := range r.others() {
		if r.answers(p) && match(p) && (best == nil || p.fetchDue < best.fetchDue) {
			best = p
		}
	}
	return best
}

// serveFetch answers with entries that are committed on our disk, or says that they are compacted. It does
// not answer while an earlier answer, or an append that the peer can use, may still be on its way.
func (r *Replica) serveFetch(p *peer, f *nodev1.Fetch) {
	last, _ := r.log.storage.LastIndex()
	through := min(r.log.commit, last)
	if f.After >= through || r.stranded || p.lane.carries(p.lane.fetched) || p.lane.carries(p.lane.append) && p.report.GetStanding() != waiting {
		return
	}
	m := &pb.Message{Type: pb.MsgSnap.Enum(), Index: new(f.After)}
	if entries, err := r.log.storage.Entries(f.After+1, through+1, fetchBytes); err == nil {
		term, _ := r.log.storage.Term(f.After)
		m.Type = pb.MsgApp.Enum()
		m.Term = new(r.term())
		m.LogTerm = new(term)
		m.Entries, m.Commit = entries, new(entries[len(entries)-1].GetIndex())
	}
	p.lane.fetched = r.sendBulk(p, &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Fetched{Fetched: marshal(m)}})
}

func (r *Replica) receiveFetched(p *peer, data []byte) {
	m := new(pb.Message)
	if proto.Unmarshal(data, m) != nil || r.fetcher.pulling || r.leading() {
		return
	}
	committed := r.committed()
	if had := committed - m.GetIndex(); had > 0 && had < uint64(len(m.Entries)) { // the leader has brought the first few since
		m.Index, m.LogTerm = &committed, m.Entries[had-1].Term
		m.Entries = m.Entries[had:]
	}
	switch {
	case m.GetIndex() != committed:
	case m.GetType() == pb.MsgSnap:
		r.Logger.Info("the log that we lack is compacted; pulling a snapshot", "from", p.name, "have", committed)
		r.fetcher.pulling, r.fetcher.source, r.out.Pull = true, p, p.name
	case m.GetType() == pb.MsgApp && r.decided.Position != nil && r.contradicts(p, m):
		r.fetcher.due = 0
		return // as if it had not answered, so that another is asked next
	case m.GetType() == pb.MsgApp && r.campaigning() && m.GetCommit() <= r.log.last.Index:
		r.fetcher.held = m // to Raft it is a leader's append, which would end a campaign that our log may be good enough for
	case m.GetType() == pb.MsgApp && r.decided.Position != nil:
		r.inject(m)
	}
	r.fetcher.due, p.fetchDue = 0, 0
	r.fetcher.bulky = len(data) > hedgeBytes
}

// Pulled reports the position of the snapshot that is now staged, or nil if pulling it failed.
// A pull from this keeper itself founds the cluster: the driver stages nothing, and passes Found().
func (r *Replica) Pulled(position *nodev1.Position) {
	r.drain()
	at, err := placeAt(position)
	ours := r.decided.GetHistory()
	if position == nil || err != nil || ours != 0 && ours != position.History || r.leading() {
		r.fetcher.pulling, r.fetcher.due = false, r.now.Mono+fetchTimeout
		if p := r.fetcher.source; p != nil {
			p.fetchDue = r.fetcher.due // as if it had not answered, so that another is asked next
		}
		return
	}

	id := EntryID{at.Term, at.Index}
	r.inject(&pb.Message{Type: pb.MsgSnap.Enum(), Term: new(at.Term), Snapshot: snapshotAt(id, at.conf)})
	r.log.installing++
	before := r.log.last
	r.drain()
	if r.log.last == before {
		// Raft has no use for it: our log got there meanwhile, or we are not a member yet.
		r.log.installing--
		r.fetcher.pulling, r.fetcher.useless = false, at.Index
		r.releaseWrites()
		return
	}
	r.fetcher.joined, r.stranding = r.now.Mono+catchUpTime, stranding{}
	r.hand(&Batch{Install: true, Position: position}, at)
}

// Found returns the first position of a new cluster. It has no history until the log gives it one,
// so a founder that loses its disk and founds again agrees with those who copied it the first time.
func (r *Replica) Found() *nodev1.Position { return Genesis(0, EntryID{1, 1}, r.Founders) }

// inject steps a message from nobody, so Raft's reply goes nowhere.
func (r *Replica) inject(m *pb.Message) {
	m.From, m.To = nil, new(r.id)
	m.Term = new(max(m.GetTerm(), r.term()))
	r.step(m)
}

// tellLeader makes Raft report its commit index to a leader that sends only heartbeats, by replaying an old append.
// A leader sends no appends once it has compacted past what it thinks we hold, so it would never learn that we have caught up.
func (r *Replica) tellLeader(leader *peer, m *pb.Message) {
	if m.GetType() == pb.MsgApp {
		r.fetcher.told = r.now.Mono
	} else if r.now.Mono-r.fetcher.told > 2*markEvery {
		r.fetcher.told = r.now.Mono
		r.step(&pb.Message{Type: pb.MsgApp.Enum(), From: new(leader.id), To: new(r.id), Term: new(r.term())})
	}
}
