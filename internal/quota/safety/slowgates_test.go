package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAWindowIsCalledSpentThoughNeighboursAreSlowToAnswer(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, slow bool) {
		if slow && knownbug.Shows(t, "T17", "calls of a spent window were told to retry") {
			return
		}
		c := newCallers(t, 1)
		if slow {
			c.near = 300 * time.Millisecond
		}
		if late, empty := c.lateAnswers(); empty > 0 {
			t.Errorf("%d of %d calls of a spent window were told to retry", empty, late)
		}
	})
}
