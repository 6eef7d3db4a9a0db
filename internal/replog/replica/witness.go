package replica

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// The voters cannot tell a rollback of most disks from a power cut. But a gate or a keeper that kept its state can be at a
// version which their recovery skipped. It is then a witness that entries were lost, and those may have dealt units
// of quota that the log would deal again. So its word closes every open window, as a restore does.
//
// One closing covers all that was lost before it. So further witnesses close nothing that an operator has reopened,
// and whoever has stolen a gate's key can close the windows only once for each recovery. No operator
// has asked for it, so unlike a restore it closes no long limit that is made afterwards.

// heeds reports whether a witness that has come to a version would close the open windows.
func (at place) heeds(version uint64) bool {
	return version != 0 && at.GetClosedAt() <= version && version < at.GetResumed()
}

func (at place) closeWindows(witnessed bool) {
	at.ClosedAt = at.Index + at.Skipped
	logtime.Lose(at.Position, witnessed)
}

// Heeds reports whether the log has yet to close the open windows for a lost past that reached a version.
func (r *Replica) Heeds(version uint64) bool { return r.decided.heeds(version) }

// hearWitness tells the log of a keeper that has a lost past, since that cannot do so itself. A version that the last
// recovery skipped shows it at once, before a snapshot can replace it. For an earlier recovery we take the keeper's own word.
func (r *Replica) hearWitness(p *peer) {
	version := p.report.Version
	if !r.decided.heeds(version) || version <= r.decided.LeftOff && !p.report.Stranded {
		return
	}
	if r.standing() != current || r.decided.heeds(r.witnessed) { // then that is still on its way
		return
	}
	if _, err := r.Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Witness{Witness: version}}); err == nil {
		r.Logger.Error(LossAdvice, "witness", p.name)
		r.witnessed = version
	}
}

// LossAdvice is what to tell the operator when a witness is heeded.
const LossAdvice = "saved changes have been lost, so every open window of quota will be closed; " +
	"repeat recent revocations, and run `tollgate limit reopen --all` to open the windows of an hour or more"
