package replica

import "time"

// A keeper may apply a costly entry seconds before the others. The first majority to answer a round then includes that keeper,
// so the proof names the entry, and gates are not shown it until it is confirmed. The slower voters can prove the same round without
// it, and their answers come a moment later. So a keeper that is ahead waits for those. Either proof is true.

const (
	// aheadAfter is how long an applied entry must stay unconfirmed before its keeper counts as ahead. It usually takes one round trip.
	aheadAfter = 400 * time.Millisecond
	// slowerAnswersWithin is how much older the slower voters' proof may be. If there is none so new, the first will have to do.
	slowerAnswersWithin = 500 * time.Millisecond
)

// A lead follows one applied entry at a time until it is confirmed.
type lead struct {
	index uint64
	since time.Duration
	ahead bool
}

// observeLead is called at every tick. A keeper that stays ahead through a run of costly entries counts as ahead between them too.
func (r *Replica) observeLead() {
	late := r.now.Mono-r.lead.since >= aheadAfter
	if applied := r.applied.GetIndex(); r.Confirmed() >= min(r.lead.index, applied) {
		r.lead = lead{applied, r.now.Mono, late && r.lead.ahead}
	} else if late {
		r.lead.ahead = true
	}
}

// usefulRound returns the latest round that is proven, by an index that gates can be shown if this keeper is ahead.
func (r *Replica) usefulRound() time.Duration {
	voters := r.applied.voters()
	round := r.rounds.Proven(voters, r.applied.GetIndex())
	if r.lead.ahead {
		// The voters at the index must be the present ones.
		if slower := r.rounds.Proven(voters, max(r.Confirmed(), r.applied.GetConfIndex())); round-slower <= slowerAnswersWithin {
			return slower
		}
	}
	return round
}
