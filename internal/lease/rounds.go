package lease

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// Voters names who counts: one set, or two while the configuration changes.
type Voters [2][]uint64

// Reached returns the highest value that a majority of each set has reached.
func (v Voters) Reached(value func(voter uint64) int64) int64 {
	if len(v[0]) == 0 {
		return 0
	}
	reached := int64(math.MaxInt64)
	for _, set := range v {
		if len(set) == 0 {
			continue
		}
		values := make([]int64, 0, 8)
		for _, voter := range set {
			values = append(values, value(voter))
		}
		slices.Sort(values)
		reached = min(reached, values[(len(values)-1)/2])
	}
	return reached
}

// Rounds is a keeper's half of a proof, which needs no leader.
//
// A round is named by the keeper's monotonic time as it began. Each voter answers the latest round
// it has seen with an index that is committed on its disk. A change is acknowledged only once a majority has
// named an index that covers it, and two majorities meet. So when a majority has answered a round with
// indexes that the keeper has applied, it has applied every change acknowledged before that round.
//
// Asking which answers are covered, in place of waiting for the highest of the first majority, has
// two effects. A voter that names an index and then dies holds up nobody. And answers are always
// counted under the configuration at the applied index, so a proof cannot cross a change of voters
// unawares: the change's own index would be in the way.
//
// The zero value is ready to use.
type Rounds struct {
	answers map[uint64][]Answer // for each voter, with rising rounds
}

// An Answer says that, some time after Round began, Commit was the highest index that a voter had named.
type Answer struct {
	Round  time.Duration
	Commit uint64
	// Horizon is a time in Unix milliseconds, or zero. A voter's horizons never fall within one Era. See horizon.go.
	Horizon clock.UnixMillis
	// Floor covers the horizons that the voter gave before it last started, as far as any proof used them. It may fall.
	Floor clock.UnixMillis
	Era   uint32
}

// maxAnswers bounds what is remembered of a voter. Forgetting an answer only delays a proof.
const maxAnswers = 128

// Answer records a voter's answer.
func (r *Rounds) Answer(voter uint64, a Answer) {
	if r.answers == nil {
		r.answers = map[uint64][]Answer{}
	}
	answers := r.answers[voter]
	if n := len(answers); n > 0 && answers[n-1].Round >= a.Round {
		return
	}
	if len(answers) == maxAnswers {
		answers = answers[1:]
	}
	r.answers[voter] = append(answers, a)
}

// Forget drops a voter's answers.
func (r *Rounds) Forget(voter uint64) { delete(r.answers, voter) }

// Proven returns the latest round that the applied index covers, given the voters at that index.
func (r *Rounds) Proven(voters Voters, applied uint64) time.Duration {
	return time.Duration(voters.Reached(func(voter uint64) int64 { return int64(r.covered(voter, applied).Round) }))
}

// covered returns a voter's latest answer that the applied index covers, or the zero Answer.
func (r *Rounds) covered(voter, applied uint64) Answer {
	for _, a := range slices.Backward(r.answers[voter]) {
		if a.Commit <= applied {
			return a
		}
	}
	return Answer{}
}

// Needed returns the lowest index that proves a round, which Proven has returned for these voters. Any index that is applied
// here would be as true, but a gate must wait for the index that it is given, and the latest is not yet confirmed.
func (r *Rounds) Needed(voters Voters, round time.Duration) uint64 {
	// Reached finds what a majority is at or above. With the signs turned, it finds what one is at or below.
	return uint64(-voters.Reached(func(voter uint64) int64 {
		lowest := uint64(math.MaxInt64)
		for _, a := range slices.Backward(r.answers[voter]) {
			if a.Round < round {
				break
			}
			lowest = min(lowest, a.Commit)
		}
		return -int64(lowest)
	}))
}
