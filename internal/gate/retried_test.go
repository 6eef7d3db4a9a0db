package gate

import (
	"testing"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// journal/bugs/retried-call-counts-twice.md says why no gate that decides by itself can pass this.
func TestACallThatIsRetriedAtAnotherGateCountsOnce(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, answerIsLost bool) {
		if answerIsLost && knownbug.Shows(t, "retried-call-counts-twice", "one call is counted 2 times") {
			return
		}
		inVirtualTime(t, func(first bench) {
			second := newBench(first.TB, config.Gate{})
			second.load(1, 10)
			second.prove(1, 10, 0)
			if first.Decide(callWith(0, 0), new(Answer)); answerIsLost {
				second.Decide(callWith(0, 0), new(Answer))
			}
			if counted := first.Totals().ByReason[policy.Allowed] + second.Totals().ByReason[policy.Allowed]; counted != 1 {
				first.Errorf("one call is counted %d times", counted)
			}
		})
	})
}
