package replica

import (
	"fmt"
	"strings"
)

// No promise covers the loss of a majority of disks, but it must not pass in silence. So a keeper
// withholds its state from empty ones unless it has heard a majority that has lost nothing, or an operator has
// vouched for it. Those that are empty then stay so, through any restart, and nobody can be elected.
// One that has copied a state, and has yet to catch up, still counts as lost (refill.go). Old disks cannot be told from good ones, and are not caught.

// withholds reports whether an empty keeper must not copy our state.
func (r *Replica) withholds() bool {
	return r.decided.Position != nil && (!r.restart.vouched && !r.mostDisksRemain() || len(r.possibleSuccessors()) > 0)
}

// possibleSuccessors returns the silent keepers that may have taken the votes of two or more voters, if a disk of those may be empty.
//
// A keeper that has handed on its vote may lose its disk along with any two voters, or have been down as the vote moved. One move is
// always remembered by a voter that stayed (considerReconfiguring). Two may not be, and then only the new voters know what followed.
// So the empty disks stay empty, and there is no recovery, until enough of those have been heard, or an operator has vouched.
func (r *Replica) possibleSuccessors() (names []string) {
	if r.decided.Position == nil || r.mostAreCurrent() {
		return nil
	}
	regions, anyMayBeEmpty := 0, false
	for _, voter := range r.decided.Members {
		if !r.decided.votes(ID(voter.Name)) || voter.Incarnation == 0 {
			continue
		}
		before, mayBeEmpty := len(names), false
		for p := range r.others() {
			if p.name == voter.Name {
				mayBeEmpty = r.unheard(p) || p.empty()
			} else if region(p.name) == region(voter.Name) && r.unheard(p) && !p.excused {
				names = append(names, p.name)
			}
		}
		if len(names) > before {
			regions++
			anyMayBeEmpty = anyMayBeEmpty || mayBeEmpty
		}
	}
	if regions < 2 || !anyMayBeEmpty {
		return nil
	}
	return names
}

// mostDisksRemain reports whether a majority of voters is known to have lost nothing. A voter that has never
// run, as in a new or restored history, counts towards it, because it had nothing to lose.
func (r *Replica) mostDisksRemain() bool {
	return r.majority(func(p *peer) bool {
		if p == nil {
			return r.decided.member(r.Name).GetIncarnation() == 0 || !r.isRefilled()
		}
		return r.decided.member(p.name).GetIncarnation() == 0 || !r.unheard(p) && !p.lostDisk()
	})
}

func (p *peer) empty() bool { return p.last().Index == 0 }

// lostDisk reports whether a peer is empty, or has not caught up since it was.
func (p *peer) lostDisk() bool { return p.empty() || p.report.Refilled }

// lostDisks tells the operator what to do if half of the voters or more are up and empty, and others are not.
func (r *Replica) lostDisks() (advice string) {
	var empty, holders []string
	voters := 0
	for _, m := range r.Members() {
		isEmpty, withholds := r.decided.Position == nil || r.isRefilled(), r.withholds()
		if m.Name != r.Name {
			p := r.peer(m.Name)
			isEmpty, withholds = r.inTouch(p) && p.lostDisk(), r.inTouch(p) && p.report.Withholds
		}
		if withholds {
			holders = append(holders, m.Name)
		}
		if m.Voter {
			voters++
			if isEmpty {
				empty = append(empty, m.Name)
			}
		}
	}
	if len(holders) == 0 || 2*len(empty) < voters {
		return ""
	}
	return fmt.Sprintf("an operator, since %s have lost their disks, and saved changes may be gone; bring one back, or, to go on without them, run `tollgate vouch` on %s",
		strings.Join(empty, ", "), strings.Join(holders, ", "))
}

func (r *Replica) considerLostDisks() {
	r.restart.vouched = r.restart.vouched && !r.mostDisksRemain() // an operator vouches for one loss, not for the next
	r.considerLoss()
	advice := r.lostDisks()
	if advice == "" {
		r.restart.alarmed, r.restart.lostSince = false, r.now.Mono
	} else if !r.restart.alarmed && r.now.Mono-r.restart.lostSince > alarmAfter {
		r.restart.alarmed = true
		r.Logger.Error("a majority of disks is lost", "waiting_for", advice)
	}
}

// alarmAfter outlasts the founding of a cluster, in which most voters have just copied their first state.
const alarmAfter = 5 * silenceLimit

// ClosesWindows reports whether, after a vouch, the open windows of quota will be closed once an empty voter has copied our state.
func (r *Replica) ClosesWindows() bool { return r.restart.losses != 0 || r.vouchedForFew() }

// vouchedForFew reports whether an operator has let empty voters copy a minority of disks, in a format that records it.
func (r *Replica) vouchedForFew() bool {
	return r.restart.vouched && !r.mostDisksRemain() && !r.halfOfDisksRemain()
}

// halfOfDisksRemain reports whether every majority of an even number of voters has one that has lost nothing. The
// others can then have saved no change by themselves. That goes by our own list of voters, so it must be the newest.
func (r *Replica) halfOfDisksRemain() bool {
	isBehind := len(r.voters(func(p *peer) bool { return p.GetCommit() > r.decided.Index })) > 0 || r.log.commit > r.decided.Index
	if isBehind || len(r.decided.conf.VotersOutgoing) > 0 {
		return false
	}
	return !r.majority(func(p *peer) bool {
		if p == nil {
			return r.isRefilled()
		}
		return r.unheard(p) || p.lostDisk()
	})
}

// considerLoss notes that an empty voter may now copy our state, though the disks that remain may lack saved changes.
// Reports carry that to whoever is elected, and its first entry closes the open windows of quota (skip.go).
func (r *Replica) considerLoss() {
	emptied := func(p *peer) bool {
		return p.report != nil && r.now.Mono-p.received < silenceLimit && p.lostDisk() && r.decided.member(p.name).GetIncarnation() != 0
	}
	switch {
	case r.decided.Position == nil:
	case r.mostAreCurrent():
		r.restart.losses = 0
	case r.restart.losses < r.nextLosses() && r.vouchedForFew() && len(r.voters(emptied)) > 0:
		r.Logger.Warn("going on without most disks, so every open window of quota will be closed; `tollgate limit reopen --all` opens those of an hour or more")
		r.restart.losses = r.nextLosses()
	}
}

// nextLosses returns a count of losses above any in the logs that remain. One of those may end in an earlier vouch's closing,
// not yet decided, which says nothing of what was lost since. No entry has a count above its term, so the count skips past that.
func (r *Replica) nextLosses() uint32 {
	return max(r.decided.Losses, uint32(max(r.log.last.Term, r.restart.floor.Term))) + 1
}
