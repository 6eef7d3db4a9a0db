package replica

import pb "go.etcd.io/raft/v3/raftpb"

// If most disks lose entries while this keeper is out of touch, the others go on without them, and it returns with a
// past that is not theirs. Their commit indexes may well be below its own, so their answers would seem to be covered.
//
// But any majority of them includes a voter that has started since, and a voter is current only once the entry that began
// its incarnation is committed. So if this keeper has applied that far and does not have that entry, its log is another.
// If it has not applied that far, it never will, and the leader's appends show why.
//
// A keeper that knows itself to be stranded counts as waiting: it takes no part in Raft, and gives nobody its entries.
type stranding struct {
	stranded bool
	forked   bool // a leader lacks an entry that we have committed, so stranded stays set
}

const strandedAdvice = "an operator, since this keeper has changes that the others have lost; stop it, empty its data folder and start it again"

// forgetStrangers keeps the answers of such voters out of every proof.
func (r *Replica) forgetStrangers() {
	strangers, known := 0, 0
	for p := range r.others() {
		if p.currentAt == 0 || p.currentAt > r.applied.GetIndex() {
			continue
		}
		nonce := r.applied.member(p.name).GetNonce()
		isStranger := nonce != 0 && nonce != p.report.GetNonce()
		if isStranger {
			r.rounds.Forget(p.id)
		}
		switch {
		case !r.inTouch(p) || !r.applied.votes(p.id):
		case isStranger:
			strangers++
		default:
			known++
		}
	}
	// One may be only the last words of a keeper that has just restarted.
	if strangers > len(r.applied.voters()[0])/2 {
		r.strand()
	} else if strangers == 0 && known > 0 {
		r.stranded = r.forked
	}
}

// observeAppend compares an append with what is committed here. Unless entries were lost, a leader of our term or a later one has all of that.
func (r *Replica) observeAppend(m *pb.Message) {
	if m.GetType() != pb.MsgApp || m.GetTerm() < r.term() || m.GetIndex() == 0 || m.GetIndex() > r.log.commit {
		return
	}
	if term, err := r.log.storage.Term(m.GetIndex()); err == nil && term != m.GetLogTerm() {
		r.forked = true
		r.strand()
	}
}

// contradicts reports whether committed entries that we have fetched follow another entry than we have committed. A keeper that
// waits answers no append, so the leader's may never reach back so far. But one peer may be the stranded one, so it takes most voters.
func (r *Replica) contradicts(p *peer, m *pb.Message) bool {
	if term, err := r.log.storage.Term(m.GetIndex()); err != nil || m.GetIndex() > r.log.commit || term == m.GetLogTerm() {
		return false
	}
	p.differs = true
	if r.majority(func(p *peer) bool { return p != nil && p.differs }) {
		r.forked = true
		r.strand()
	}
	return true
}

func (r *Replica) strand() {
	if !r.stranded {
		r.Logger.Error("this keeper has changes that the others have lost, and gives no proofs; stop it, empty its data folder, and start it again")
	}
	r.stranded = true
}
