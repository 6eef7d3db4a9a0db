package safety

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The gate has heard that it is out of the latest roster, but that one is not yet in force when the limit is added.
func TestALimitThatIsAddedJustAfterAGateHasStoppedIsWhole(t *testing.T) {
	for _, names := range [][]string{{"east/gate", "west/gate"}, {"east/gate", "west/gate", "west/other"}} {
		for drain := time.Duration(0); drain <= 3*time.Second; drain += 600 * time.Millisecond {
			for after := time.Duration(0); after <= 3*time.Second; after += 300 * time.Millisecond {
				c := newCluster(t, names...)
				c.put(perMinute, limit{units: 100})
				c.run(5 * time.Second)
				west := c.gates[1]
				west.leaving = true
				c.run(drain)
				west.stop()
				c.run(after)
				c.put(perHalfHour, limit{units: 100})
				c.run(3 * time.Second)
				c.start(west.name).catchUp()
				c.run(5 * time.Second)
				if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
					t.Errorf("%d gates, one drains for %v, and the limit comes %v later: %d calls of 100 were allowed", len(names), drain, after, allowed)
				}
			}
		}
	}
}

// The roster without the first gate is sealed, and the one without the second is not yet.
func TestALimitThatIsAddedBetweenTwoStopsIsWhole(t *testing.T) {
	c := newCluster(t, "east/gate", "west/gate", "north/gate")
	east, west, north := c.gates[0], c.gates[1], c.gates[2]
	west.leaving = true
	c.run(600 * time.Millisecond)
	west.stop()
	north.leaving = true
	c.command(presence(east))
	c.put(perHalfHour, limit{units: 100})
	c.run(3 * time.Second)
	north.stop()
	c.run(3 * time.Second)
	c.startAgain([]*gate{west, north})
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

func TestALimitThatIsAddedJustAfterEveryGateHasStoppedIsWhole(t *testing.T) {
	c, east, west := twoRegions(t, perMinute)
	east.leaving, west.leaving = true, true
	c.run(600 * time.Millisecond)
	east.stop()
	west.stop()
	c.put(perHalfHour, limit{units: 100})
	c.run(3 * time.Second)
	c.startAgain([]*gate{east, west})
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// The heir has the stopped gate's word before the limit is added, and before that gate's last roster has ended.
func TestALimitThatIsAddedJustAfterAQuickRestartIsWhole(t *testing.T) {
	for after := time.Duration(0); after <= 3*time.Second; after += 150 * time.Millisecond {
		c, west := afterAStop(t, 0, 0)
		c.settle()
		c.startAgain([]*gate{west})
		c.run(after)
		c.put(perHalfHour, limit{units: 100})
		c.run(5 * time.Second)
		if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
			t.Errorf("the limit comes %v after the restart: %d calls of 100 were allowed", after, allowed)
		}
	}
}

func TestALimitThatIsAddedJustAfterAGateHasLeftCanBeSpentAtOnce(t *testing.T) {
	for name := range names {
		c := newCluster(t, "east/gate", "west/gate")
		c.gates[1].leaving = true
		c.settle()
		c.put(name, limit{units: 100})
		c.pass(10 * time.Millisecond)
		c.settle()
		if c.gates[0].call(name, 1) != 1 {
			t.Errorf("the first call on a window of %d s was refused", periods[name])
		}
	}
}

// The keepers cannot tell this from disks that only stalled while the gates went on.
func TestAWindowThatBeginsWhileTheWholeClusterIsDeadCanBeSpent(t *testing.T) {
	if knownbug.Shows(t, "Q16", " 0 calls of 100 were allowed") {
		return
	}
	c, east, west := twoRegions(t, perHalfHour)
	east.kill()
	west.kill()
	c.commands = nil
	c.pass(35 * time.Minute)
	c.startAgain([]*gate{east, west})
	c.run(5 * time.Second)
	if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// The limit is deleted shortly before a window, so its account outlives that window's start.
func TestALimitThatIsPutBackInALaterWindowAfterADeployIsWhole(t *testing.T) {
	for name, deploys := range map[string]bool{"deploy": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c, _, _ := twoRegions(t, perHalfHour)
			c.now = periods[perHalfHour].At(c.now).End.Add(-30 * time.Second)
			c.run(3 * time.Second)
			c.delete(perHalfHour)
			if c.run(40 * time.Second); deploys {
				c.deploy()
			}
			c.run(10 * time.Second)
			c.put(perHalfHour, limit{units: 100})
			c.run(5 * time.Second)
			if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
				t.Errorf("%d calls of 100 were allowed", allowed)
			}
		})
	}
}

func TestABucketThatIsAddedWhileNoGateRunsIsFull(t *testing.T) {
	for name, stops := range map[string]bool{"stop": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
			c.run(5 * time.Second)
			var stopped []*gate
			if stops {
				stopped = slices.Clone(c.gates)
			}
			for _, g := range stopped {
				g.stop()
			}
			c.run(5 * time.Second)
			c.putBucket(10, 100)
			c.run(5 * time.Second)
			c.startAgain(stopped)
			c.run(10 * time.Second)
			if allowed := c.spendAll(); allowed < 95 {
				t.Errorf("a new bucket of 100 allowed %d calls", allowed)
			}
		})
	}
}
