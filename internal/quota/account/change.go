package account

import (
	"time"

	"github.com/tollgate/tollgate/internal/lease"
)

// Lead is how far ahead of the time a gate may open windows. So it is also about how long a change to
// the deal takes to come into force, and how long a dead gate is still dealt units.
const Lead = lease.Lead

// DrawAhead is how long before a window starts its reserve may be drawn. It is well within Lead, so no
// roster can yet be announced for that window, and no edit that follows is promised to hold in it.
const DrawAhead = time.Second

// A Change says when a new roster, or an account's new weights, come into force.
//
// The entry that makes a change cannot name that time, because nobody knows how long the entry
// will take to reach every gate. So a change is made in two steps. The first entry announces it.
// Then a keeper waits until a majority of voters have committed that entry, takes the horizons that
// they reported with it, and writes a second entry, the seal. A gate that lacks the first entry has a
// horizon from an earlier report of one of those voters, and so cannot use any time after the seal's.
//
// A gate that has the first entry and not the second takes the lower of its old and new openings.
type Change struct {
	// From is the first time at which the change is in force. The seal may make it later, never earlier.
	From Time
	// Unsealed is the index of the entry that announced the change, and zero once it is sealed.
	Unsealed uint64
}

// Sealed reports whether From is final.
func (c Change) Sealed() bool { return c.Unsealed == 0 }

// Seal makes From final, if the seal covers the change. It reports whether it did.
func (c *Change) Seal(through uint64, horizon Time) bool {
	if c.Sealed() || c.Unsealed > through {
		return false
	}
	c.From, c.Unsealed = max(c.From, horizon+1), 0
	return true
}
