package safety

import (
	"slices"
	"testing"
	"time"
)

func TestALimitThatIsPutBackIsWholeHoweverTheGatesStopped(t *testing.T) {
	putBackAfterStops(t, 30*time.Second, 239*time.Second, 240*time.Second)
}

func TestALimitThatIsPutBackLongAfterItsDeletionIsWhole(t *testing.T) {
	putBackAfterStops(t, 241*time.Second, 20*time.Minute)
}

// The gate stops before it has heard that the limit is back.
func TestALimitThatIsPutBackJustAsAGateStopsIsWhole(t *testing.T) {
	for name, before := range map[string]time.Duration{"long after": 20 * time.Minute, "control": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c, _, west := twoRegions(t, perHalfHour)
			c.run(5 * time.Second)
			edge := periods[perHalfHour].At(c.now.Add(before + time.Minute)).End
			c.now = edge.Add(-before)
			c.settle()
			c.delete(perHalfHour)
			c.run(time.Second)
			c.now = edge
			c.run(10 * time.Second)
			c.put(perHalfHour, limit{units: 100})
			west.stop()
			c.start(west.name)
			c.run(10 * time.Second)
			if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
				t.Errorf("%d calls of 100 were allowed", allowed)
			}
		})
	}
}

// putBackAfterStops deletes a limit at each of some times before a window, stops every gate in that window, and puts the limit back.
func putBackAfterStops(t *testing.T, befores ...time.Duration) {
	stops := map[string]func(*cluster){
		"two deploys": func(c *cluster) {
			c.run(10 * time.Second)
			c.deploy()
			c.deploy()
		},
		"out of touch": func(c *cluster) {
			c.pass(10 * time.Second)
			for _, g := range slices.Clone(c.gates) {
				g.stop()
				c.start(g.name)
			}
		},
	}
	for name, stop := range stops {
		for _, before := range befores {
			for _, units := range []int{40, 100, 3000} {
				c := newCluster(t, "east/gate", "west/gate", "west/other")
				c.put(perHalfHour, limit{units: 100})
				c.run(5 * time.Second)
				edge := periods[perHalfHour].At(c.now.Add(before + time.Minute)).End
				c.now = edge.Add(-before)
				c.settle()
				c.delete(perHalfHour)
				c.run(time.Second)
				c.now = edge.Add(-5 * time.Second)
				c.settle()
				stop(c)
				c.run(10 * time.Second)
				c.put(perHalfHour, limit{units: int64(units)})
				c.run(5 * time.Second)
				if allowed := c.spendEverywhere(20 * time.Second); allowed != units {
					t.Errorf("%s, deleted %v before the window: %d calls of %d were allowed", name, before, allowed, units)
				}
			}
		}
	}
}

// The log's time lags, so the deletion closes a window that has been spent. A lowering can then leave a gate with nothing issued, and in debt.
func TestASpentWindowThatALateDeletionClosesIsNotDealtAgain(t *testing.T) {
	for _, lag := range []time.Duration{10 * time.Second, 3 * time.Minute} {
		for _, inPlan := range []bool{false, true} {
			editLateAndRestore(t, lag, inPlan, 100, 0)
			editLateAndRestore(t, lag, inPlan, 1, 0)
		}
	}
	editLateAndRestore(t, 10*time.Minute, false, 100, 0)
}

// Gates have had proofs all along. By its date the lowering is too old to matter, and the window would be pinned at the lower limit.
func TestALoweringWhileTheLogsTimeLagsByMinutesIsRemembered(t *testing.T) {
	editLateAndRestore(t, 10*time.Minute, false, 1)
	editLateAndRestore(t, 10*time.Minute, false, 1, 0)
	editLateAndRestore(t, 10*time.Minute, true, 1, 0)
}

// editLateAndRestore spends a window of 100, and edits its limit while the log's time lags. Zero deletes it. After two deploys it is 100 again.
func editLateAndRestore(t *testing.T, lag time.Duration, inPlan bool, limits ...int64) {
	c, _, _ := twoRegions(t, perHalfHour)
	c.run(5 * time.Second)
	c.now, c.lag = periods[perHalfHour].At(c.now.Add(lag)).End, lag
	allowed := c.spendEverywhere(2 * time.Second)
	for _, units := range limits {
		if units == 0 {
			c.delete(perHalfHour)
		} else {
			c.put(perHalfHour, limit{units: units})
		}
		c.settle()
		if units != 0 {
			allowed += c.drain(perHalfHour)
		}
	}
	c.lag = 0
	c.deploy()
	c.deploy()
	if c.put(perHalfHour, limit{units: 100}); inPlan {
		c.putInPlan(perHalfHour, 100)
	}
	c.run(5 * time.Second)
	if allowed += c.spendEverywhere(5 * time.Second); allowed != 100 {
		t.Errorf("a lag of %v, limits of %v, in a plan %v: %d calls of 100 were allowed", lag, limits, inPlan, allowed)
	}
}

// The gate that has spent its part is killed, so nobody collects its debt from the reserve. The lowering may still be waiting for its seal.
func TestALateLoweringPinsNoWindow(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		c, east, west := twoRegions(t, perHalfHour)
		c.run(5 * time.Second)
		c.now, c.lag = periods[perHalfHour].At(c.now.Add(10*time.Minute)).End, 10*time.Minute
		allowed := c.spendEverywhere(2 * time.Second)
		if c.put(perHalfHour, limit{units: 1}); sealed {
			c.seal(c.last())
		}
		c.lag = 0
		west.kill()
		c.command(presence(east))
		c.put(perHalfHour, limit{units: 100})
		if allowed += c.spendEverywhere(10 * time.Second); allowed != 100 {
			t.Errorf("sealed %v: %d calls of 100 were allowed", sealed, allowed)
		}
	}
}

// By the log's time, the limit was deleted long before the window that has been spent.
func TestALimitThatWasDeletedWhileTheLogsTimeLaggedComesBackSpent(t *testing.T) {
	c, _, _ := twoRegions(t, perHalfHour)
	c.run(5 * time.Second)
	c.now, c.lag = periods[perHalfHour].At(c.now.Add(10*time.Minute)).End, 10*time.Minute
	allowed := c.spendEverywhere(2 * time.Second)
	c.delete(perHalfHour)
	c.settle()
	c.lag = 0
	c.pass(10 * time.Minute)
	c.put(perHalfHour, limit{units: 100})
	if allowed += c.spendEverywhere(10 * time.Second); allowed != 100 {
		t.Errorf("%d calls of 100 were allowed", allowed)
	}
}

// By its date the raise is so old that the gate would take it to have held for most of the windows that it was dealt while it loaded.
func TestAGateThatLoadsAfterALateRaiseOfABucketIsNotCreditedByIt(t *testing.T) {
	for _, sealed := range []bool{false, true} {
		for plan := range 2 {
			c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1, plan: plan}
			c.putBucket(1, 40_000)
			g := c.start("b/gate")
			g.loading = true
			c.run(10 * time.Second)
			c.spend(c.gates[0], 40_000)
			c.now, c.lag = c.now.Add(10*time.Minute), 10*time.Minute
			c.gates[0].catchUp() // proofs go on while the log stands still
			if c.putBucket(100, 40_000); sealed {
				c.seal(c.last())
			}
			g.takeSnapshot()
			g.loading, c.lag = false, 0
			c.settle()
			if allowed := c.spend(g, 40_000); allowed > 1000 {
				t.Errorf("sealed %v: a bucket that had gained about 600 allowed %d", sealed, allowed)
			}
			if c.run(10 * time.Second); c.spend(g, 40_000) < 250 {
				t.Errorf("sealed %v: the new rate did not come into force: %+v", sealed, c.allows)
			}
		}
	}
}
