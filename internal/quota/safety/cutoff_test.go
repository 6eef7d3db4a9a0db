package safety

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A gate that is out of touch may open no window of the present second, and so can neither give nor take units in it.
func TestASlowBucketKeepsItsUnitsThoughGatesStopDuringACut(t *testing.T) {
	cut := func(gates ...*gate) {
		for _, g := range gates {
			g.loading, g.leaving = true, true
		}
		gates[0].run(8 * time.Second)
	}
	heal := func(g *gate) { g.loading, g.leaving = false, false }
	for name, history := range map[string]func(c *bucketCluster, first, second *gate){
		"both gates of a region stop": func(c *bucketCluster, first, second *gate) {
			cut(first, second)
			first.stop()
			second.stop()
			c.start(first.name)
			c.start(second.name)
		},
		"the burst is raised meanwhile": func(c *bucketCluster, first, second *gate) {
			cut(first, second)
			c.putBucket(1000, 200)
			first.stop()
			second.stop()
			c.start(first.name)
		},
		"one stops, and its neighbour is cut off": func(c *bucketCluster, first, second *gate) {
			second.loading = true
			c.run(3 * time.Second)
			first.stop()
			c.run(3 * time.Second)
			heal(second)
		},
		"that neighbour then stops too": func(c *bucketCluster, first, second *gate) {
			second.loading = true
			c.run(3 * time.Second)
			first.stop()
			c.run(3 * time.Second)
			second.stop()
			c.start(second.name)
		},
		"a deposit comes before the first lease": func(c *bucketCluster, first, second *gate) {
			first.stop()
			c.run(time.Second)
			second.stop()
			c.run(time.Second)
			next := c.start(first.name)
			next.loading = true
			next.follow(c.last())
			c.run(3 * time.Second)
			next.follow(c.last())
			heal(next)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := &bucketCluster{cluster: newCluster(t, "east/gate-0", "east/gate-1", "west/gate-0"), seconds: 86400}
			c.putBucket(1000, 100)
			c.run(6 * time.Second)
			history(c, c.gates[0], c.gates[1])
			c.run(20 * time.Second)
			if allowed := c.spendAll(); allowed < 98 { // each region is left with a part of a call
				t.Errorf("a bucket of 100 allowed %d calls", allowed)
			}
		})
	}
}

// drainBucket calls a gate for some time, and reports whether it was told that the bucket is empty.
func (c *bucketCluster) drainBucket(g *gate, d time.Duration) (reached bool) {
	for end := c.now.Add(d); c.now < end; c.run(150 * time.Millisecond) {
		var bill grant.Bill
		if g.Table.Charge([]uint32{c.account}, g.Now(), true, &bill); bill.Outcome == grant.Wait {
			g.Await(&bill)
			c.settle()
			g.Table.Charge([]uint32{c.account}, g.Now(), false, &bill)
		}
		reached = reached || bill.Outcome == grant.Reached
	}
	return reached
}

func TestABucketIsNotCalledEmptyWhileARegionThatIsCutOffHasUnits(t *testing.T) {
	for _, names := range [][]string{{"east/gate", "west/gate"}, {"east/gate", "west/gate", "north/gate"}} {
		c := &bucketCluster{cluster: newCluster(t, names...), seconds: 86400}
		east, west := c.gates[0], c.gates[1]
		c.putBucket(1000, 30)
		c.run(6 * time.Second)
		west.kill()
		c.run(5 * time.Second)
		if c.drainBucket(east, 20*time.Second) {
			t.Errorf("with %d regions, the bucket was called empty during the cut", len(names))
		}
		c.gates = append(c.gates, west)
		if !c.drainBucket(east, 20*time.Second) {
			t.Errorf("with %d regions, the bucket was not called empty after the cut", len(names))
		}
	}
}

// The west's calls have stopped, but the east takes them to have gone on.
func TestAFastBucketIsNotCalledEmptyByAGuess(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 1}
	east, west := c.gates[0], c.gates[1]
	c.putBucket(1, 20)
	c.run(6 * time.Second)
	c.drainBucket(west, 10*time.Second)
	c.drainBucket(east, 10*time.Second)
	c.loses = func(custody.Parcel) bool { return true }
	for range 200 {
		if c.drainBucket(east, 150*time.Millisecond) && c.spend(west, 1) > 0 {
			t.Fatal("the bucket was called empty, and then allowed a call in the same instant")
		}
	}
}

// The gate has left its units in the log, and is then in touch again for long enough to pass on what else it is sent.
func TestAGateThatHasAbandonedItsUnitsHandsThemOverNoMore(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
	east := c.gates[0]
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	east.loading, east.leaving = true, true
	c.run(8 * time.Second)
	east.HandOver()
	east.catchUp()
	if left := east.Table.Holding(c.account, account.Period(1).At(c.now)).Units; left >= east.Table.Terms(c.account).Cost {
		t.Errorf("it still has %d calls", left/east.Table.Terms(c.account).Cost)
	}
}

// A request may name the last window that a gate can open, and come when the gate can no longer carry its units to the present.
// The length of the pause decides which of the gate's balances that window would replace.
func TestASlowBucketKeepsItsUnitsThoughALateRequestFindsAGateOutOfTouch(t *testing.T) {
	for pause := time.Second; pause < 9*time.Second; pause += 250 * time.Millisecond {
		c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
		east, west := c.gates[0], c.gates[1]
		c.putBucket(1000, 100)
		c.run(6 * time.Second)
		allowed := c.spend(east, 1)
		c.run(pause)

		east.loading = true
		c.run(time.Second)
		var late []custody.Parcel
		c.loses = func(p custody.Parcel) bool {
			late = append(late, p)
			return true
		}
		allowed += c.spend(west, plenty)
		c.run(time.Second)
		c.loses = nil
		for _, p := range late {
			c.deliver(p)
		}
		east.loading = false
		c.run(20 * time.Second)
		if allowed += c.spendAll(); allowed < 98 { // each region is left with a part of a call
			t.Errorf("after a pause of %v, a bucket of 100 allowed %d calls", pause, allowed)
		}
	}
}
