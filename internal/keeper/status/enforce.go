package status

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const lookEvery = 10 * time.Millisecond

// Enforce waits until no gate can decide on less than a version that has been acknowledged.
//
// Every proof asked for from now on covers the version, so only leases from earlier proofs
// matter, and they are all over within leaseBound. That wait is the promise. Views only cut
// it short: when every keeper's floor has reached the version, each such lease has run out or
// belongs to a gate that has applied it. A view counts only if it was asked for after the
// acknowledgement, since its keeper might have restarted and proved less in between.
func (c *Tracker) Enforce(ctx context.Context, version uint64) (*tollgatev1.EnforceResponse, error) {
	start := c.now()
	gates := map[string]*tollgatev1.GateEnforcement{}
	for {
		waited := c.now() - start
		views, _ := c.survey(start)
		past, _ := c.Tail.Past()
		r := &tollgatev1.EnforceResponse{WaitedMs: uint32(waited.Milliseconds())}
		for _, name := range slices.Sorted(maps.Keys(views)) {
			a := views[name]
			if isSince(a, start) && c.servesOtherCluster(a) {
				return nil, fmt.Errorf("%s %w", name, ErrOtherCluster)
			}
			if !isSince(a, start) || a.Floor < version {
				r.Unaccounted = append(r.Unaccounted, name)
			}
			recordGates(gates, a, past, version, r.WaitedMs)
		}
		if len(r.Unaccounted) == 0 || waited >= leaseBound {
			r.Gates = byName(gates)
			return r, nil
		}
		if !clock.Sleep(ctx, lookEvery) {
			return nil, ctx.Err()
		}
	}
}

// recordGates notes which gates have applied a version. One that has its number from a past that was lost has not.
func recordGates(gates map[string]*tollgatev1.GateEnforcement, a *nodev1.KeeperView, past lease.Past, version uint64, waitedMs uint32) {
	for _, g := range a.GetGates() {
		if !gates[g.Name].GetApplied() {
			gates[g.Name] = &tollgatev1.GateEnforcement{Name: g.Name, Applied: g.Version >= version && isOf(past, g.Chapter, g.Version), AfterMs: waitedMs}
		}
	}
}

// isOf reports whether a gate's version is of a past. A gate from before format 8 names no chapter, and is taken at its word.
func isOf(past lease.Past, chapter *uint64, version uint64) bool {
	return chapter == nil || past.Has(*chapter, version)
}

func byName[T any](m map[string]T) []T {
	values := make([]T, 0, len(m))
	for _, name := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[name])
	}
	return values
}
