package replica

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// EntryID names an entry. Of two logs, the one whose last entry compares higher is the better.
type EntryID struct{ Term, Index uint64 }

func (a EntryID) compare(b EntryID) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

func idOf(e *pb.Entry) EntryID { return EntryID{e.GetTerm(), e.GetIndex()} }

// Stored is the log as a disk holds it.
type Stored struct {
	Hard    *pb.HardState
	Base    EntryID // the entry before the first
	Entries []*pb.Entry
}

// Write is one atomic edit of the stored log, made in the order of the fields.
type Write struct {
	Clear   bool          // drop every entry
	Base    *EntryID      // drop the entries up to this one
	Entries []*pb.Entry   // replace all from the first one's index on
	Hard    *pb.HardState // nil if unchanged

	then []*pb.Message // messages that may be delivered only once it is durable
}

// journal is the log's durable part, mirrored in memory so that Raft never waits for a read.
type journal struct {
	storage storage // holds only entries that are durable; Raft keeps the rest itself
	last    EntryID // the last entry, even if it is not durable yet
	commit  uint64  // the commit index on disk, which is the one that reports carry; it never falls
	removal uint64  // no removal of a member that we have appended as leader is past this index; MaxUint64 until Raft has placed it
	bytes   int     // the size of the entries in storage

	installing int      // snapshots that the driver is swapping in
	held       []*Write // writes that build on such a snapshot, and so must not be durable before it is

	// The log is compacted a segment at a time, and never past synced.
	segments []uint64 // the last index of each full segment, in rising order
	open     int      // bytes decided since the last segment ended
	syncing  bool     // set from Output.Sync until Synced
	synced   uint64   // the state is durable up to this index
	spared   int      // the oldest so many segments are kept only for a member that is joining
}

const (
	segmentsRetained = 4
	entryOverhead    = 200 // bytes of memory that even an empty entry takes

	// maxBacklog is how far the log may outgrow RetainBytes, and a segment, while the state catches up.
	maxBacklog = 64 << 20
	// maxSpared is how much more is kept for a member that joins from a snapshot. Without it, a busy log
	// would be compacted past each snapshot before that had arrived.
	maxSpared = 256 << 20
)

// storage never offers Raft a snapshot: a keeper that needs one pulls it from whoever is nearest.
type storage struct{ *raft.MemoryStorage }

func (storage) Snapshot() (*pb.Snapshot, error) { return nil, raft.ErrSnapshotTemporarilyUnavailable }

// openJournal loads the stored log. The state is the truth: a log that does not lead to it was
// overtaken by a snapshot, or comes from another day's disk, and is dropped.
func (r *Replica) openJournal(s Stored) {
	at := EntryID{r.decided.GetTerm(), r.decided.GetIndex()}
	offset := at.Index - s.Base.Index
	leadsToState := at == s.Base || at.Index > s.Base.Index && offset <= uint64(len(s.Entries)) && idOf(s.Entries[offset-1]) == at

	hard := &pb.HardState{Term: new(max(s.Hard.GetTerm(), at.Term)), Vote: new(s.Hard.GetVote()), Commit: new(max(s.Hard.GetCommit(), at.Index))}
	if leadsToState {
		r.restart.cleanStop = cleanStopIn(s.Hard)
	} else {
		s, hard.Commit = Stored{Base: at}, new(at.Index)
		r.out.Writes = append(r.out.Writes, &Write{Clear: true, Base: &at, Hard: r.anchored(hard)})
	}

	r.log = journal{storage: storage{raft.NewMemoryStorage()}, last: s.Base, commit: hard.GetCommit()}
	must(r.log.storage.ApplySnapshot(snapshotAt(s.Base, r.decided.conf)))
	r.log.append(s.Entries)
	must(r.log.storage.SetHardState(hard))
	for _, e := range s.Entries {
		r.log.last = idOf(e)
		if e.GetIndex() <= at.Index {
			r.addToSegment(e)
		}
	}
}

// write turns Raft's request to append into a Write.
func (r *Replica) write(m *pb.Message, votes []*pb.Message) {
	w := &Write{Entries: m.Entries, then: append(votes, m.Responses...)}
	if m.Term != nil {
		w.Hard = r.anchored(&pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit})
	}
	if meta := m.GetSnapshot().GetMetadata(); meta != nil {
		r.log.last = EntryID{meta.GetTerm(), meta.GetIndex()}
		w.Clear, w.Base = true, new(r.log.last)
		r.log.segments = nil
		r.log.open, r.log.spared = 0, 0
	}
	if n := len(m.Entries); n > 0 {
		r.log.last = idOf(m.Entries[n-1])
		r.log.removal = min(r.log.removal, r.log.last.Index)
	}
	r.log.held = append(r.log.held, w)
	r.releaseWrites()
}

func (r *Replica) releaseWrites() {
	if r.log.installing == 0 {
		for _, w := range r.log.held {
			r.watch.writes = append(r.watch.writes, begunWrite{w, r.watch.clock})
		}
		r.out.Writes, r.log.held = append(r.out.Writes, r.log.held...), nil
	}
}

// Written reports that a write is durable.
func (r *Replica) Written(w *Write) {
	r.watch.written(w)
	r.anchoring.written(w.Hard)
	if first, _ := r.log.storage.FirstIndex(); w.Clear && w.Base.Index >= first {
		must(r.log.storage.ApplySnapshot(snapshotAt(*w.Base, nil)))
		r.log.bytes = 0
	}
	r.log.append(w.Entries)
	r.log.commit = max(r.log.commit, w.Hard.GetCommit())
	for _, m := range w.then {
		r.deliver(m)
	}
}

func (j *journal) append(entries []*pb.Entry) {
	if len(entries) > 0 {
		last, _ := j.storage.LastIndex()
		j.release(entries[0].GetIndex(), last)
		j.bytes += size(entries...)
		must(j.storage.Append(entries))
	}
}

// release stops counting entries that are about to be dropped.
func (j *journal) release(from, through uint64) {
	if from <= through {
		entries, _ := j.storage.Entries(from, through+1, math.MaxUint64)
		j.bytes -= size(entries...)
	}
}

func size(entries ...*pb.Entry) (bytes int) {
	for _, e := range entries {
		bytes += len(e.Data) + entryOverhead
	}
	return bytes
}

// backlogged reports whether the log must take no more until the state has caught up. Raft's flow
// control goes by the log's disk alone, so a slow state would otherwise fill the memory.
func (r *Replica) backlogged() bool {
	return r.log.bytes > r.RetainBytes+(1+r.log.spared)*r.segmentBytes()+maxBacklog &&
		(r.log.syncing || r.applied.GetIndex() < r.committed())
}

func (r *Replica) segmentBytes() int { return r.RetainBytes / segmentsRetained }

func (r *Replica) addToSegment(e *pb.Entry) {
	r.log.open += size(e)
	if r.log.open >= r.segmentBytes() {
		r.log.segments, r.log.open = append(r.log.segments, e.GetIndex()), 0
	}
}

// considerSync asks for the state to be made durable once that would let a segment go.
func (r *Replica) considerSync() {
	if r.log.spared > 0 {
		r.compact()
	}
	segments, kept := r.log.segments, segmentsRetained+r.log.spared
	if !r.log.syncing && len(segments) > kept && segments[kept] <= r.applied.GetIndex() {
		r.log.syncing, r.out.Sync = true, true
	}
}

// Synced reports that the state is durable as far as an index.
func (r *Replica) Synced(index uint64) {
	r.log.syncing, r.log.synced = false, index
	r.compact()
}

// compact drops the segments that the state no longer needs, except those that a joining member still lacks.
func (r *Replica) compact() {
	j := &r.log
	durable, _ := slices.BinarySearch(j.segments, j.synced+1)
	var through uint64
	for j.spared = max(min(durable, len(j.segments)-segmentsRetained), 0); j.spared > 0; j.spared-- {
		lacks := func(p *peer) bool { return p.report.Joining && p.GetCommit() < j.segments[0] }
		if j.spared*r.segmentBytes() <= maxSpared && r.nearest(lacks) != nil {
			break
		}
		through, j.segments = j.segments[0], j.segments[1:]
	}
	if term, err := r.log.storage.Term(through); err == nil && through > 0 {
		first, _ := r.log.storage.FirstIndex()
		r.log.release(first, through)
		must(r.log.storage.Compact(through))
		r.log.held = append(r.log.held, &Write{Base: &EntryID{term, through}})
		r.releaseWrites()
	}
}

func snapshotAt(id EntryID, conf *pb.ConfState) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(id.Index), Term: new(id.Term), ConfState: conf}}
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}
