package replica

import (
	"iter"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A refill marks a disk that was empty. The state that it copies may be a laggard's, so it counts as lost (empty.go) until
// it holds an entry that began an incarnation since. That entry follows all that the keeper had helped to save.
//
// It lists the nonces of the processes that have run on the disk meanwhile, and is empty otherwise. Each write of Raft's hard state carries it.
type refill []uint64

const (
	refillField = 106 // as with anchorField, an earlier release ignores it
	// maxRefill bounds the list. To forget a nonce only makes the mark last until the next incarnation begins.
	maxRefill = 16
)

// loadRefill reads the mark from the hard state on disk, or begins one if there is no log.
func (r *Replica) loadRefill(hard *pb.HardState) {
	for value := range extraFields(hard, refillField) {
		nonce, _ := protowire.ConsumeFixed64(value)
		r.refill = append(r.refill, nonce)
	}
	if r.isRefilled() || hard.GetCommit() == 0 {
		r.refill = append(r.refill[max(len(r.refill)+1-maxRefill, 0):], r.Nonce)
	}
	r.considerRefill()
}

// considerRefill ends the mark, if what is decided allows it.
func (r *Replica) considerRefill() {
	if slices.Contains(r.refill, r.decided.member(r.Name).GetNonce()) {
		r.refill = nil
	}
}

func (r *Replica) isRefilled() bool { return len(r.refill) > 0 }

// appendTo adds the mark to a hard state's unknown fields.
func (f refill) appendTo(fields []byte) []byte {
	for _, nonce := range f {
		fields = protowire.AppendFixed64(protowire.AppendTag(fields, refillField, protowire.Fixed64Type), nonce)
	}
	return fields
}

// awaitsVouch reports whether this keeper's disk is one of too many that are lost. Like an empty one, it then helps to elect
// nobody. An operator's word reaches it from a voter that is to close the open windows. If it only cannot tell that most
// disks remain, a voter that no longer withholds its state will do too. Otherwise that voter may just have missed a loss.
func (r *Replica) awaitsVouch() bool {
	releases := func(p *peer) bool { return !r.unheard(p) && !p.empty() && !p.report.Withholds }
	return r.isRefilled() && r.withholds() && r.restart.losses == 0 && (r.mostDisksAreLost() || len(r.voters(releases)) == 0)
}

// mostDisksAreLost reports whether a majority of voters is known to have had a disk, and lost it.
func (r *Replica) mostDisksAreLost() bool {
	return r.majority(func(p *peer) bool {
		if p == nil {
			return r.decided.member(r.Name).GetIncarnation() != 0 && r.isRefilled()
		}
		return r.decided.member(p.name).GetIncarnation() != 0 && !r.unheard(p) && p.lostDisk()
	})
}

// extraFields yields what follows the tag of each of a hard state's fields with some number.
func extraFields(hard *pb.HardState, number protowire.Number) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := hard.ProtoReflect().GetUnknown(); len(rest) > 0; {
			field, _, length := protowire.ConsumeField(rest) // decoding the hard state has checked it
			if field == number && !yield(rest[protowire.SizeTag(field):length]) {
				return
			}
			rest = rest[length:]
		}
	}
}
