package safety

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// editsReachEveryPart lowers an unused window and puts it back, and holds it to the limit each time.
func (c *cluster) editsReachEveryPart(units int) {
	c.t.Helper()
	c.put(perHalfHour, limit{units: int64(units / 10)})
	c.run(5 * time.Second)
	spent := c.spendEverywhere(6 * time.Second)
	if spent != units/10 {
		c.t.Fatalf("%d was lowered to %d, and %d calls were allowed", units, units/10, spent)
	}
	c.put(perHalfHour, limit{units: int64(units)})
	if spent += c.spendEverywhere(15 * time.Second); spent != units {
		c.t.Fatalf("the limit was put back to %d, and the window ended at %d", units, spent)
	}
}

func TestAnEditReachesLongStoppedRegionsAmongOver50Gates(t *testing.T) {
	t.Parallel()
	var names []string
	for i := range 52 {
		names = append(names, fmt.Sprintf("r%d/gate-%d", i%2, i))
	}
	c := newCluster(t, append(names, "west/gate", "north/gate")...)
	c.put(perHalfHour, limit{units: 1000})
	c.settle()
	for _, g := range slices.Clone(c.gates[52:]) {
		g.leave()
	}
	c.settle()
	c.pass(time.Minute)
	c.run(time.Second)
	c.gates[0].restart() // it was given both deposits
	c.start("west/gate")
	c.start("north/gate")
	c.run(3 * time.Second)
	c.editsReachEveryPart(1000)
}

func TestAnEditReachesStoppedGatesBeyondARegionsFirst28(t *testing.T) {
	t.Parallel()
	var names []string
	for i := range 32 {
		names = append(names, fmt.Sprint("east/gate-", i))
	}
	c := newCluster(t, names...)
	c.put(perHalfHour, limit{units: 1000})
	c.settle()
	for _, g := range slices.Clone(c.gates[26:]) {
		g.restart()
	}
	c.run(3 * time.Second)
	c.editsReachEveryPart(1000)
}

func TestAnEditReachesTheSeatsOfOver88Newcomers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "east/gate-0", "east/gate-1")
	c.put(perHalfHour, limit{units: 4000})
	c.settle()
	for range 100 {
		c.gates[0].restart()
		c.pass(time.Second)
	}
	c.run(3 * time.Second)
	c.editsReachEveryPart(4000)
}
