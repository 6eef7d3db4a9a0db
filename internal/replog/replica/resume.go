package replica

import (
	"cmp"
	"math"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// While a minority is down, the others cannot commit the entry for a keeper that restarts, and it cannot hear every voter (restart.go).
// But if it can show that its disk has forgotten nothing, plain Raft is safe, and it may take part at once.
//
// A voter that stops cleanly marks its disk, and names sponsors there: running processes that make a majority with it. The disk
// is still the latest unless some later process has taken part under its name, and each way of doing so leaves a trace at a sponsor:
//
//   - If it resumed or recovered, every sponsor has heard it. So a sponsor speaks only for the first that it hears.
//   - If the others committed its entry, some sponsor's log has that, since any majority without the keeper includes one.
//     That holds only among the same voters, so the log must have no later change of those either.
//
// A sponsor keeps this in memory, and so counts only while it is the same process. lab/model/resume.pml and sponsors.pml check the rule.

// cleanStopField is where a hard state has the mark, as it has the anchor. The next write drops it.
const cleanStopField = 107

// An heir is the first process that we have heard under a peer's name, since the log's latest incarnation of it.
type heir struct{ of, nonce uint64 }

// markCleanStop adds the mark to the last hard state, if this keeper has enough sponsors.
func (r *Replica) markCleanStop(hard *pb.HardState) {
	conf := r.decided.conf
	if r.standing() != current || !r.decided.votes(r.id) || len(conf.VotersOutgoing) > 0 {
		return
	}
	willing := slices.DeleteFunc(slices.Clone(r.listed), func(p *peer) bool {
		return !r.decided.votes(p.id) || !sponsors(p, r.Nonce, r.decided.ConfIndex)
	})
	needed := len(conf.Voters) / 2
	if needed == 0 || len(willing) < needed {
		return
	}
	slices.SortStableFunc(willing, func(a, b *peer) int { return cmp.Compare(b.echoed, a.echoed) })
	stop := &nodev1.CleanStop{Nonce: r.Nonce, ConfIndex: r.decided.ConfIndex}
	for _, p := range willing[:needed] {
		stop.Sponsors = append(stop.Sponsors, &nodev1.Member{Name: p.name, Nonce: p.report.Nonce})
	}
	if h := &r.horizon; h.began && h.floor != unknownFloor {
		stop.Horizon, stop.Era = max(h.floor, h.time), h.era
	}
	fields := protowire.AppendTag(hard.ProtoReflect().GetUnknown(), cleanStopField, protowire.BytesType)
	hard.ProtoReflect().SetUnknown(protowire.AppendBytes(fields, marshal(stop)))
}

func sponsors(p *peer, nonce, confIndex uint64) bool {
	return p.echoed != 0 && p.report.Sponsors == nonce && p.report.SponsorsAmong == confIndex
}

// cleanStopIn returns the mark in a hard state, or nil.
func cleanStopIn(hard *pb.HardState) *nodev1.CleanStop {
	for value := range extraFields(hard, cleanStopField) {
		stop := new(nodev1.CleanStop)
		if data, _ := protowire.ConsumeBytes(value); proto.Unmarshal(data, stop) == nil && len(stop.Sponsors) > 0 {
			return stop
		}
	}
	return nil
}

// considerResuming ends the wait once every sponsor has spoken for this process.
func (r *Replica) considerResuming() {
	stop := r.restart.cleanStop
	if stop == nil || r.standing() != waiting || r.stranded || r.decided.Position == nil {
		return
	}
	for _, m := range stop.Sponsors {
		if p := r.peer(m.Name); p.report.GetNonce() != m.Nonce || !sponsors(p, stop.Nonce, stop.ConfIndex) {
			return
		}
	}
	r.Logger.Info("resuming: too few keepers are current, and those that saw this one stop have heard of no later start")
	r.restart.cleanStop, r.restart.resumed, r.restart.began = nil, true, r.now.Mono
	r.election.quiet = r.awakeNow() - campaignTurn // there is no leader to wait for
	if stop.Horizon != 0 {
		r.anchoring.claimed = []claim{{stop.Horizon, stop.Era}} // this disk has lost nothing, so its own claim will do
	}
}

// noteHeir is told of each report's nonce.
func (r *Replica) noteHeir(p *peer, nonce uint64) {
	if latest := r.decided.member(p.name).GetNonce(); p.heir.of != latest {
		p.heir = heir{of: latest}
	}
	if nonce != p.heir.of && p.heir.nonce == 0 {
		p.heir.nonce = nonce
	}
}

// sponsorship returns the nonce of a peer's latest incarnation, if we know of no later process but the one that we hear. Otherwise it returns zero.
func (r *Replica) sponsorship(p *peer) uint64 {
	switch {
	case r.standing() != current || p.report == nil || p.heir.of != r.decided.member(p.name).GetNonce():
		return 0
	case p.heir.nonce == 0: // it is still running, and may name us when it stops
		return p.heir.of
	case p.report.Nonce != p.heir.nonce || r.leader() != "": // where there is a leader, waiting will do
		return 0
	case r.tailMayHaveReplaced(p):
		return 0
	}
	return p.heir.of
}

// tailMayHaveReplaced reports whether our undecided entries, which may be committed, change the voters or begin another process of a peer.
func (r *Replica) tailMayHaveReplaced(p *peer) bool {
	last, _ := r.log.storage.LastIndex()
	if last <= r.decided.Index {
		return false
	}
	tail, err := r.log.storage.Entries(r.decided.Index+1, last+1, math.MaxUint64)
	return err != nil || slices.ContainsFunc(tail, func(e *pb.Entry) bool {
		proposal := new(nodev1.Proposal)
		if e.GetType() != pb.EntryNormal || proto.Unmarshal(e.Data, proposal) != nil {
			return true
		}
		begun := proposal.GetBegin()
		return proposal.Member == p.name && begun != 0 && begun != p.heir.of && begun != p.heir.nonce
	})
}
