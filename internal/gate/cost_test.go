package gate

import (
	"testing"

	"github.com/tollgate/tollgate/internal/usage"
)

// A keeper of format 8 would take a row with costs for malformed, and have the gate drop every tenant's counts.
func TestUsageHasCostsOnlyFromFormat9(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		for format, want := range map[uint32]usage.Counts{8: {Allowed: 1}, 9: {Allowed: 1, Extra: 6}} {
			b.format.Store(format)
			c := callWith(0, 0)
			c.Cost = 7
			b.Decide(c, new(Answer))
			var got usage.Counts
			host{b.Gate}.Meters().Drain(b.Now(), func(_ usage.Hour, _ string, t *usage.Tally) { got.Add(t.Counts()) })
			if got != want {
				t.Errorf("in format %d the call counts as %+v", format, got)
			}
		}
	})
}
