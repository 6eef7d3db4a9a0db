package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Each of these tests shows an edit that costs a tenant units.

func TestALowerRateLeavesABucketFullThroughADeploy(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, deploys bool) {
		if deploys && knownbug.Shows(t, "TI4", "a full bucket of 300 allowed") {
			return
		}
		wantFullAtALowerRate(t, 100, 300, deploys)
	})
}

func TestALowerRateLeavesASmallBucketFull(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wasFaster bool) {
		rate := uint64(1)
		if wasFaster {
			if rate = 20; knownbug.Shows(t, "TI4", "a full bucket of 40 allowed") {
				return
			}
		}
		wantFullAtALowerRate(t, rate, 40, false)
	})
}

// wantFullAtALowerRate lowers a full bucket's rate to one unit a second.
func wantFullAtALowerRate(t *testing.T, rate, burst uint64, thenDeploys bool) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
	c.putBucket(rate, burst)
	c.run(10 * time.Second)
	if c.putBucket(1, burst); thenDeploys {
		c.deploy()
	}
	c.run(5 * time.Second)
	if allowed := c.spendAll(); allowed < int(burst)*8/10 {
		t.Errorf("a full bucket of %d allowed %d calls", burst, allowed)
	}
}

func TestABucketThatIsAddedAndEditedWhileAGateStopsDuringACutIsFull(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, edited bool) {
		if edited && knownbug.Shows(t, "C31", "a new bucket of 100 allowed") {
			return
		}
		c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
		west := c.gates[1]
		west.loading = true
		c.putBucket(10, 100)
		c.run(time.Second)
		if west.leaving = true; edited {
			c.putBucket(20, 100)
		}
		c.run(5 * time.Second)
		west.stop()
		c.startAgain([]*gate{west})
		c.run(15 * time.Second)
		if allowed := c.spendAll(); allowed < 95 {
			t.Errorf("a new bucket of 100 allowed %d calls", allowed)
		}
	})
}

// Nothing has been spent. One gate is listed, but hears nothing from the log.
func TestAnEnforcedWindowAllowsCallsThoughAGateIsSilent(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, silent bool) {
		if silent && knownbug.Shows(t, "fenced-window-allows-nothing", "0 calls of 10 were allowed") {
			return
		}
		c := newCluster(t, "east/gate", "west/gate", "north/gate")
		c.put(perHalfHour, limit{units: 1000, shadow: true})
		c.run(3 * time.Second)
		c.gates[2].loading = silent
		c.put(perHalfHour, limit{units: 1000})
		c.run(9 * time.Second)
		if allowed := c.gates[0].call(perHalfHour, 10); allowed < 10 {
			t.Errorf("9 s after the edit, %d calls of 10 were allowed", allowed)
		}
	})
}
