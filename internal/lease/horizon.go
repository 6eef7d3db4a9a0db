package lease

import (
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A lease bounds for how long a gate decides on an old policy. A horizon bounds which windows of quota it
// may open on an old ledger. It is a wall time, but what makes it safe is majorities and not clocks.
//
// Each voter's answer carries a horizon, which never falls. A proof carries the lowest horizon of a
// majority whose answers it covers. Suppose that a majority has since committed some entry, and take the
// highest horizon that they gave with it. Two majorities share a voter, so no proof that lacks the entry has
// a higher one. The ledger may therefore deal the times after that horizon as the entry says.
//
// A voter that restarts has forgotten its horizon, and may be the only one that the two majorities share. So it also gives
// a floor, from the other voters' horizons or from what it wrote down before it gave its own (replog/replica/horizon.go).

// Lead is how far ahead of its clock a voter puts its horizon. It is a little longer than a lease, so a
// gate that may decide at all may also open the present window, with or without a leader.
const Lead = 2 * time.Second

// Horizon returns the horizon that the applied index supports, given the voters and the era at that index.
func (r *Rounds) Horizon(voters Voters, applied uint64, era uint32) int64 {
	return voters.Reached(func(voter uint64) int64 {
		if a := r.covered(voter, applied); a.Era == era {
			return a.Horizon
		}
		return 0
	})
}

// HorizonBefore returns a time that is no earlier than the horizon of any proof that lacks an index.
// It fails until a majority has said that it has committed that index.
func (r *Rounds) HorizonBefore(voters Voters, index uint64, era uint32) (horizon clock.UnixMillis, ok bool) {
	// Reached finds what a majority is at or above. With the signs turned, it finds what one is at or below.
	horizon = -voters.Reached(func(voter uint64) int64 {
		answers := r.answers[voter]
		for _, a := range answers {
			if a.Commit >= index && a.Era == era && a.Horizon != 0 {
				if latest := answers[len(answers)-1]; latest.Era == era && latest.Horizon != 0 {
					a.Floor = min(a.Floor, latest.Floor)
				}
				return -max(a.Horizon, a.Floor)
			}
		}
		return -math.MaxInt64
	})
	return horizon, horizon != 0 && horizon != math.MaxInt64
}

// AllHaveHorizons reports whether every voter counts towards HorizonBefore.
func (r *Rounds) AllHaveHorizons(voters Voters, index uint64, era uint32) bool {
	for _, voter := range slices.Concat(voters[:]...) {
		if _, ok := r.HorizonBefore(Voters{{voter}}, index, era); !ok {
			return false
		}
	}
	return true
}

// A Horizon is a gate's half of the above: the latest time that proofs allow it, on what it has applied.
// The zero value allows none. It belongs to one epoch.
type Horizon struct{ lease Lease }

// Prove takes in a proof's horizon, which holds once the feed has been applied up to index.
func (h *Horizon) Prove(horizon clock.UnixMillis, index uint64) {
	h.lease.extend(proof{index, time.Duration(horizon) * time.Millisecond})
}

// Apply notes that the feed has been applied up to an index.
func (h *Horizon) Apply(index uint64) { h.lease.Apply(index) }

// Time returns the horizon, in Unix milliseconds.
func (h *Horizon) Time() int64 { return h.lease.Until().Milliseconds() }
