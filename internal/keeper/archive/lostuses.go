package archive

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A gate has a key's use only in memory until it reports it. So if a gate is silent, or has ended with no last
// claim, any key that existed while it ran may have been used, and none of them is called unused.

// lostUses names a row among the keepers'. Its time is the latest until which such a gate, which has ended, may have decided calls.
const lostUses = "(last uses that gates have lost)"

// mayHoldUsesUntil returns a time after which a start has decided no call, or zero if it has handed over its uses.
func mayHoldUsesUntil(gate *nodev1.UsageReporter) clock.UnixMillis {
	isOfGates := pki.CheckName(gate.Name) == nil || gate.Name == store.OtherGates(gate.Name)
	switch {
	case gate.Stopped || !isOfGates:
		return 0
	case gate.Died && gate.Through > gate.Leased:
		return gate.Through + store.LeaseLag.Milliseconds()
	}
	return max(gate.Through, gate.Leased) + showsWithin.Milliseconds() // the log hears of a lease only so often
}

// addLostUses raises that row, which outlasts those of the gates.
func addLostUses(c *nodev1.UsageCommand, v *store.View) {
	now, until := v.Head.Position.Time, clock.UnixMillis(0)
	for _, gate := range v.UsageGates() {
		if v.IsOver(gate, now) {
			until = max(until, min(mayHoldUsesUntil(gate), now))
		}
	}
	if until > v.UsageKeeper(lostUses).GetThrough() {
		c.Reporters = append(c.Reporters, &nodev1.UsageReporter{Name: lostUses, Keeper: true, Through: until})
	}
}

// gatesMayHaveUse reports whether a gate may hold, or have lost, the use of a key that was created at some time.
func gatesMayHaveUse(v *store.View, created time.Time) bool {
	existedBy := func(until clock.UnixMillis) bool { return until != 0 && created.UnixMilli() <= until }
	now := v.Head.Position.Time
	return existedBy(v.UsageKeeper(lostUses).GetThrough()) || slices.ContainsFunc(v.UsageGates(), func(gate *nodev1.UsageReporter) bool {
		isBehind := now-store.UpTo(gate, now) > showsWithin.Milliseconds()
		return (isBehind || v.IsOver(gate, now)) && existedBy(mayHoldUsesUntil(gate))
	})
}
