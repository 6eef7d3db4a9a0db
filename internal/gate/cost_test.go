package gate

import (
	"testing"

	"github.com/tollgate/tollgate/internal/usage"
)

func TestUsageHasACallsCost(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		c := callWith(0, 0)
		c.Cost = 7
		b.Decide(c, new(Answer))
		var got usage.Counts
		host{b.Gate}.Meters().Drain(b.Now(), func(_ usage.Hour, _ string, t *usage.Tally) { got.Add(t.Counts()) })
		if got != (usage.Counts{Allowed: 1, Extra: 6}) {
			t.Errorf("the call counts as %+v", got)
		}
	})
}
