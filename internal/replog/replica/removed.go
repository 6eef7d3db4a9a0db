package replica

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// Nobody dials a keeper that was removed, so one that was cut off at the time cannot learn so from the log.
// The others tell it on the lanes that it dials.

// Disowns returns the reply to a report from a keeper that is no member, or nil for any other message.
func (r *Replica) Disowns(from string, m *nodev1.PeerMessage) *nodev1.PeerMessage {
	isListed := slices.ContainsFunc(r.listed, func(p *peer) bool { return p.name == from })
	if isListed || m.GetReport() == nil || r.standing() != current {
		return nil
	}
	return &nodev1.PeerMessage{History: r.decided.GetHistory(), Kind: &nodev1.PeerMessage_NoMemberAt{NoMemberAt: r.decided.Index}}
}

// hearNoMember stops this keeper once most voters say that it is no member, as of an entry that it lacks.
// One would not do, since that one may be stranded. A keeper that has only started may be about to be added, and waits.
func (r *Replica) hearNoMember(p *peer, index uint64) {
	p.disowns = r.incarnation != 0 && index > r.decided.GetIndex()
	if p.disowns && r.majority(func(p *peer) bool { return p != nil && p.disowns }) {
		r.failAsRemoved()
	}
}

func (r *Replica) failAsRemoved() {
	r.fail("%s was removed from the cluster; to bring it back, add it as a member and start it again", r.Name)
}
