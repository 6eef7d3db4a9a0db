package sim

import (
	"fmt"
	"hash/fnv"
	"slices"
	"sort"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
)

// judge sees everything, and holds the run to the promises.
type judge struct {
	digests  map[uint64]uint64 // of the entries up to each index, as the first to get there saw them
	payloads map[string]uint64 // the index of each
	leaders  map[uint64]string // of each term
	saved    []saved           // with rising times and indexes
	newest   *nodev1.Position  // that any keeper has reached
	message  pb.Message        // the last that was sent; its memory is used again
}

type saved struct {
	at    time.Duration
	index uint64
}

func newJudge() judge {
	return judge{digests: map[uint64]uint64{}, payloads: map[string]uint64{}, leaders: map[uint64]string{}}
}

// applied checks that all keepers apply the same entries, each once. Since every keeper must go on
// applying to the end, this also shows that no saved change was lost. It returns the new digest.
func (w *world) applied(k *keeper, e replica.Entry) uint64 {
	h := fnv.New64a()
	fmt.Fprint(h, k.state.digest, e.Index, e.Skipped, e.Member, e.Incarnation, e.Seq, e.Time, string(e.Payload))
	digest := h.Sum64()
	if first, ok := w.judge.digests[e.Index]; ok && first != digest {
		w.fail("saved: %s has another history than the first to apply entry %d", k.name, e.Index)
	}
	w.judge.digests[e.Index] = digest
	if e.Witnessed {
		w.fail("saved: most disks remain, and by entry %d a keeper has been taken for the witness of a loss", e.Index)
	}

	if first, ok := w.judge.payloads[string(e.Payload)]; ok && first != e.Index && len(e.Payload) > 0 {
		w.fail("saved: one change took effect at %d and at %d", first, e.Index)
	}
	w.judge.payloads[string(e.Payload)] = e.Index

	if ahead := time.Duration(e.Time*int64(time.Millisecond)-epoch) - w.now; ahead > 25*time.Millisecond {
		w.fail("clocks: the log's time at entry %d is %v ahead", e.Index, ahead)
	}
	return digest
}

func (w *world) acknowledged(index uint64) {
	w.tally["acknowledgement"]++
	if s := w.judge.saved; len(s) == 0 || index > s[len(s)-1].index {
		w.judge.saved = append(s, saved{w.now, index})
	}
}

// covers checks a node's claim that a version holds every change acknowledged before a time.
func (w *world) covers(node string, version uint64, before time.Duration) {
	w.tally["claim"]++
	if s := w.savedBefore(before); s.index > version {
		w.fail("revoked: %s takes version %d to cover all until %v, but %d was acknowledged at %v", node, version, before, s.index, s.at)
	}
}

func (w *world) savedBefore(t time.Duration) saved {
	s := w.judge.saved
	if n := sort.Search(len(s), func(i int) bool { return s[i].at >= t }); n > 0 {
		return s[n-1]
	}
	return saved{}
}

func (w *world) reached(at *nodev1.Position) {
	if at.Index <= w.judge.newest.GetIndex() {
		return
	}
	if at.ConfIndex != w.judge.newest.GetConfIndex() {
		w.reconfigured(at)
	}
	w.judge.newest = at
}

// reconfigured checks Raft's own voters, which follow the list of members in steps.
func (w *world) reconfigured(at *nodev1.Position) {
	conf := new(pb.ConfState)
	must(proto.Unmarshal(at.Conf, conf))
	if len(conf.Voters) < replica.LeastVoters {
		w.fail("Raft has only %d voters at entry %d", len(conf.Voters), at.Index)
	}
	for _, voter := range conf.Voters {
		if !slices.ContainsFunc(at.Members, func(m *nodev1.Member) bool { return replica.ID(m.Name) == voter }) {
			w.fail("one of Raft's voters is no member at entry %d", at.Index)
		}
	}
}

func (w *world) isMember(k *keeper) bool {
	return w.judge.newest == nil || slices.ContainsFunc(w.judge.newest.Members, func(m *nodev1.Member) bool { return m.Name == k.name })
}

// The promises allow for a minority of lost disks, so a mere crash must never amount to one. That is
// checked where it happens, in started and sent: it takes three at once for a client to see it.

func (w *world) started(k *keeper) {
	if had, has := k.disk.log.Hard.GetCommit(), k.replica.Status().Committed; has < had {
		w.fail("caught up: %s had %d committed on disk, and starts from %d", k.name, had, has)
	}
}

func (w *world) sent(k *keeper, s replica.Send) {
	m := &w.judge.message
	if s.Bulk || s.Message.GetRaft() == nil || proto.Unmarshal(s.Message.GetRaft(), m) != nil {
		return
	}
	switch {
	case m.GetType() == pb.MsgVote:
		w.moment = moment{campaigns, k}
	case m.GetType() == pb.MsgVoteResp && !m.GetReject():
		w.moment = moment{votes, k}
	default:
		return
	}
	if term := k.disk.log.Hard.GetTerm(); term < m.GetTerm() {
		w.fail("caught up: %s sends %v in term %d, with term %d on disk", k.name, m.GetType(), m.GetTerm(), term)
	}
}

func (w *world) leads(k *keeper, term uint64) {
	if other, ok := w.judge.leaders[term]; ok && other != k.name {
		w.fail("caught up: %s and %s both lead term %d", other, k.name, term)
	}
	w.judge.leaders[term] = k.name
}
