package limiter

import (
	"context"
	"time"

	"github.com/tollgate/tollgate/internal/wire/link"
)

// A Mirror is the gate's copy of the policy, as far as quota needs it.
type Mirror interface {
	// Place returns how far the feed has come. The history is zero if the gate has never had a policy.
	Place() (history, chapter, index uint64)
	// Lacks reports whether an earlier start's place is in a past that the keepers have lost, if that is known yet.
	Lacks(history, chapter, index uint64) (lost, known bool)
	// Withhold hides the lease from checks, or shows it again.
	Withhold(withheld bool)
	// LeaseLeft returns how long the gate may go on deciding without a new proof.
	LeaseLeft() time.Duration
}

// Keepers is the gate's choice among its keepers, which it knows by name.
type Keepers interface {
	// Ranked returns them all, best first.
	Ranked() []string
	// Chosen returns the one that the gate follows. It is empty until the first choice.
	Chosen() string
	// Proving reports whether a keeper's proofs are fresh.
	Proving(name string) bool
}

// Charges is the gate's part in charging calls at their owners.
type Charges interface {
	// ServeCharges answers a lane on which another gate sends charges.
	ServeCharges(context.Context, *link.Conn)
	// Reaches reports whether this gate has a lane on which to send charges to another.
	Reaches(incarnation uint64) bool
}

// askMirrorEvery is how often a gate that has started looks whether it can take up what its last stop left.
const askMirrorEvery = 25 * time.Millisecond
