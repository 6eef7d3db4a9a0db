package reporter

import (
	"log/slog"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Host is what a Reporter has of its gate.
type Host struct {
	Gate        Gate
	Clock       *clock.Clock
	Credentials *pki.Credentials
	Log         *slog.Logger
	TempDir     string // where a stop leaves counts that neither a keeper nor the data folder takes; or empty
}

// A Gate has counts to report, and keepers to report them to.
type Gate interface {
	// Policy returns the present one, which has the keys' last uses.
	Policy() *policy.Policy
	Meters() *usage.Meters
	Totals() Totals
	// Keepers returns them all, best first.
	Keepers() []Keeper
	// IsOtherCluster reports whether the gate refuses to follow a history.
	IsOtherCluster(history uint64, foundedEmpty bool) bool
}

// Totals are the sums over a gate's checks, since it started.
type Totals struct {
	ByReason [policy.Reasons]uint64
	Latency  usage.Histogram
	Took     uint64 // in microseconds
	Adjusted uint64 // settlements that have changed a bill
}

// A Keeper is one of the gate's, as it stands now.
type Keeper struct {
	config.Peer
	Chosen    bool // the gate follows it
	Connected bool // its feed's lane is up
}
