package safety

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// afterAStop returns a cluster whose last gate has just stopped, while a roster that lists it is still in force.
// Unless edgeIn is zero, a window ends in about that long.
func afterAStop(t *testing.T, lag, edgeIn time.Duration) (*cluster, *gate) {
	c := newCluster(t, "east/gate", "north/gate", "west/gate")
	c.lag = lag
	if edgeIn != 0 {
		c.now = periods[perHalfHour].At(c.now).End.Add(-edgeIn - 10*time.Second - 300*time.Millisecond)
	}
	c.run(10 * time.Second)
	west := c.gates[2]
	west.leaving = true
	c.run(300 * time.Millisecond)
	west.stop()
	return c, west
}

func TestALimitThatChangesBeforeItsBirthIsWhole(t *testing.T) {
	for name, change := range map[string]func(c *cluster, units int64){
		"raised": func(c *cluster, units int64) {
			c.put(perHalfHour, limit{units: units / 2})
			c.settle()
			c.put(perHalfHour, limit{units: units})
		},
		"lowered": func(c *cluster, units int64) {
			c.put(perHalfHour, limit{units: units * 2})
			c.settle()
			c.put(perHalfHour, limit{units: units})
		},
		"put back": func(c *cluster, units int64) {
			c.put(perHalfHour, limit{units: units})
			c.settle()
			c.delete(perHalfHour)
			c.settle()
			c.put(perHalfHour, limit{units: units})
		},
		"in a plan": func(c *cluster, units int64) {
			c.put(perHalfHour, limit{units: units / 4})
			c.settle()
			c.putInPlan(perHalfHour, units/2)
			c.putInPlan(perHalfHour, units)
		},
		"reloaded": func(c *cluster, units int64) {
			c.Ledger = c.Rows.Load(c.slotTerms())
			c.put(perHalfHour, limit{units: units})
		},
		"second stop": func(c *cluster, units int64) {
			c.put(perHalfHour, limit{units: units})
			north := c.gates[1]
			north.leaving = true
			c.run(300 * time.Millisecond)
			north.stop()
			c.run(6 * time.Second)
			c.startAgain([]*gate{north})
		},
	} {
		for _, units := range []int64{100, 4000} {
			for _, edgeIn := range []time.Duration{0, 300 * time.Millisecond, 1200 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s, %d, %v", name, units, edgeIn), func(t *testing.T) {
					c, west := afterAStop(t, 0, edgeIn)
					change(c, units)
					c.run(6 * time.Second)
					c.startAgain([]*gate{west})
					c.run(5 * time.Second)
					if allowed := c.spendEverywhere(20 * time.Second); allowed != int(units) {
						t.Errorf("%d calls of %d were allowed", allowed, units)
					}
				})
			}
		}
	}
}

// Whatever waits in the log for the stopped gate's heir, the others may not call the limit spent meanwhile.
func TestALimitIsNotCalledSpentWhileAStoppedGatesPartWaits(t *testing.T) {
	for _, lag := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond} {
		c, west := afterAStop(t, lag, 0)
		c.put(perHalfHour, limit{units: 4000})
		c.settle()
		allowed := 0
		for i := range 40 {
			if i == 20 {
				c.startAgain([]*gate{west})
			}
			allowed += c.drain(perHalfHour)
			for _, g := range c.gates {
				var bill grant.Bill
				g.Table.Charge([]uint32{c.accounts[perHalfHour]}, g.Now(), false, &bill)
				if bill.Outcome == grant.Paid {
					allowed++
				} else if bill.Outcome == grant.Reached && allowed < 4000 {
					t.Fatalf("with a lag of %v, the limit was called spent after %d calls of 4000", lag, allowed)
				}
			}
			c.run(300 * time.Millisecond)
		}
		if allowed != 4000 {
			t.Errorf("with a lag of %v, %d calls of 4000 were allowed", lag, allowed)
		}
	}
}

func TestALimitThatIsAddedJustAfterARegionHasStoppedForGoodIsWhole(t *testing.T) {
	for _, lag := range []time.Duration{0, 500 * time.Millisecond, 1500 * time.Millisecond} {
		c, _ := afterAStop(t, lag, 0)
		c.put(perHalfHour, limit{units: 4000})
		c.settle()
		if allowed := c.spendEverywhere(6 * time.Second); allowed != 4000 {
			t.Errorf("with a lag of %v, %d calls of 4000 were allowed", lag, allowed)
		}
	}
}

func TestABucketThatIsAddedJustAfterAStopIsFull(t *testing.T) {
	for _, seconds := range []uint32{1, 60, 86400} {
		for _, edited := range []bool{false, true} {
			for after := time.Duration(0); after <= 2*time.Second; after += 300 * time.Millisecond {
				stopped, west := afterAStop(t, 0, 0)
				c := &bucketCluster{cluster: stopped, seconds: seconds}
				c.run(after)
				if edited {
					c.putBucket(20, 300)
					c.settle()
				}
				c.putBucket(10, 100)
				c.settle()
				allowed := c.spendAll()
				for i := range 60 {
					if c.run(150 * time.Millisecond); i == 25 {
						c.startAgain([]*gate{west})
					}
					allowed += c.spendAll()
				}
				if allowed < 100 {
					t.Errorf("a bucket of 100, with a window of %d s, that came %v after the stop allowed %d calls", seconds, after, allowed)
				}
			}
		}
	}
}

func TestALimitThatIsAddedJustAfterAStopWhileTheLogLagsIsWhole(t *testing.T) {
	for name, lag := range map[string]time.Duration{"lag": 3 * time.Second, "control": 1500 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			c, west := afterAStop(t, lag, 0)
			c.put(perHalfHour, limit{units: 100})
			c.run(10 * time.Second)
			c.startAgain([]*gate{west})
			c.run(10 * time.Second)
			if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
				t.Errorf("%d calls of 100 were allowed", allowed)
			}
		})
	}
}

// By the gate's clock its last roster has ended. By the log's it has not.
func TestALimitThatIsAddedAfterASlowStopWhileTheLogLagsIsWhole(t *testing.T) {
	for name, lag := range map[string]time.Duration{"lag": 1500 * time.Millisecond, "control": 600 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			for drain := 1500 * time.Millisecond; drain <= 3*time.Second; drain += 150 * time.Millisecond {
				c := newCluster(t, "east/gate", "west/gate")
				c.lag = lag
				c.run(10 * time.Second)
				west := c.gates[1]
				west.leaving = true
				c.run(drain)
				west.stop()
				c.put(perHalfHour, limit{units: 100})
				c.run(10 * time.Second)
				c.startAgain([]*gate{west})
				c.run(10 * time.Second)
				if allowed := c.spendEverywhere(20 * time.Second); allowed != 100 {
					t.Errorf("after a drain of %v, %d calls of 100 were allowed", drain, allowed)
				}
			}
		})
	}
}
