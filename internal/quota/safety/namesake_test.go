package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A gate dies with its keeper, whose last list keeps it in the roster for 2 s. In the control, it is dropped before it starts again.
func TestAWindowIsCalledSpentThoughADeadGateWasListedBesideItsNamesake(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, overlap bool) {
		c := newCluster(t, "east/gate-0", "east/gate-1", "west/gate")
		c.put(perHalfHour, limit{units: 100})
		c.settle()
		dead, west := c.gates[1], c.gates[2]
		dead.kill()
		if c.start(dead.name); overlap {
			c.command(presence(append(slices.Clone(c.gates), dead)...))
		}
		c.run(3 * time.Second)
		if allowed, reached := west.spend(perHalfHour, 30*time.Second); !reached {
			t.Errorf("after %d calls the tenant had nothing left, and was not told limit_reached", allowed)
		}
	})
}
