package record

// Outcome is what a client learned from one attempt to change something.
type Outcome uint8

// The outcomes.
const (
	Unknown  Outcome = iota // a timeout, a broken connection, unavailable or a 503
	Saved                   // acknowledged, with a version
	Rejected                // refused for good: this attempt changed nothing
	Conflict                // already_exists: the id was used for other edits
)

// Attempt is one request to change something, and its answer.
type Attempt struct {
	Node           string // the keeper or gate that was asked
	Sent, Answered int64
	Outcome        Outcome
	Version        uint64 // if Saved
	Status         uint16 // for sessions and settlements: the HTTP status, or zero
	Reason         Reason // for sessions: why it was refused
}

// Change is one call of Apply, with its retries. Every change to the cluster
// during the run must be recorded, whatever became of it. An id may be recorded
// more than once: sending old ids again, at the end and to every keeper, is
// the sharpest test that they were saved.
type Change struct {
	ID       string
	Edits    Edits
	Keys     []uint32 // the index of each key whose id the edits mention, in any order
	Attempts []Attempt
}

// Session is one attempt to start a session.
type Session struct {
	Number uint32 // above zero and unique in the record; calls refer to it
	Key    uint32
	Attempt
	ID      Digest // if Saved
	Expires int64  // if Saved: expires_at, in Unix nanoseconds
	// Forged marks a token that the client made up without asking anyone.
	// Its Version is the one that the token claims.
	Forged bool
}

// SessionEnd is one attempt to end a session.
type SessionEnd struct {
	Number uint32
	Key    uint32
	Attempt
}

// Fault is one thing that the lab did to the cluster, repairs included.
type Fault struct {
	// Verb is one of those of "tollgate-lab fault". A gate's version may fall
	// only across a "start" that names it or its region.
	Verb        string
	Targets     []string // regions, or nodes as "region/name"; none means everything
	Began, Done int64    // just before it was asked for, and once it was in place
}

// Events is everything in a record but its calls.
type Events struct {
	Changes  []Change
	Sessions []Session
	Ends     []SessionEnd
	Faults   []Fault

	Settlements []Settlement
}
