package safety

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These count what a bucket still holds after a fault or an edit, and what gates say of it.

// A bucket of 1,000 a day gains nothing in the time of these histories, so whatever it lacks at the end has been lost.
func TestASlowBucketKeepsItsUnits(t *testing.T) {
	histories := map[string]func(c *bucketCluster, r *rand.Rand) (spent int){
		"a deploy": func(c *bucketCluster, _ *rand.Rand) int {
			c.deploy()
			return 0
		},
		"new weights": func(c *bucketCluster, _ *rand.Rand) int {
			c.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: c.account, Weights: []byte{200, 20, 20}}}})
			return 0
		},
		"refusals that are not retried": func(c *bucketCluster, r *rand.Rand) int {
			g := c.gates[r.IntN(len(c.gates))]
			for range 100 {
				g.Table.Charge([]uint32{c.account}, g.Now(), false, new(grant.Bill))
			}
			return int(g.Table.Holding(c.account, account.Period(1).At(c.now)).Spent / g.Table.Account(c.account).Cost)
		},
		"cuts": func(c *bucketCluster, _ *rand.Rand) int {
			for _, g := range slices.Clone(c.gates) {
				g.kill()
				c.run(5 * time.Second)
				c.gates = append(c.gates, g)
				c.run(5 * time.Second)
			}
			return 0
		},
	}
	for name, history := range histories {
		for seed := range uint64(8) {
			r := rand.New(rand.NewPCG(seed, 0))
			c := &bucketCluster{cluster: newCluster(t, drawGates(r)...), seconds: 86400}
			c.putBucket(1000, 100)
			c.run(6 * time.Second)
			allowed := history(c, r)
			c.run(20 * time.Second)
			for _, g := range c.gates {
				if _, surplus, _ := g.Table.Surplus(c.account); surplus > g.Table.Account(c.account).Cost {
					t.Errorf("after %s, with seed %d, %s still has a surplus, which would dwindle", name, seed, g.name)
				}
			}
			if allowed += c.spendAll(); allowed < 96 { // each region is left with a part of a call
				t.Errorf("after %s, with seed %d, a bucket of 100 allowed %d calls", name, seed, allowed)
			}
		}
	}
}

func TestEveryGateSaysThatAFullBucketIsFull(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate-0", "east/gate-1"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(2 * time.Second)
	for _, g := range c.gates {
		var bill grant.Bill
		if g.Table.Charge([]uint32{c.account}, g.Now(), true, &bill); bill.Outcome == grant.Wait {
			g.Await(&bill)
			c.settle()
			g.Table.Charge([]uint32{c.account}, g.Now(), false, &bill)
		}
		if line := bill.Lines[0]; line.Remaining < 90 || line.NextRefill == 0 || line.NextRefill > 87 {
			t.Errorf("%s says %+v", g.name, line)
		}
	}
}

func TestABucketSurvivesACleanStopOfEveryGate(t *testing.T) {
	for _, lowered := range []bool{false, true} {
		names := []string{"east/gate-0", "east/gate-1", "west/gate"}
		c := &bucketCluster{cluster: newCluster(t, names...), seconds: 86400}
		c.putBucket(1000, 100)
		c.run(6 * time.Second)
		for _, g := range slices.Clone(c.gates) {
			g.stop()
			c.deliverAll()
		}
		if c.run(10 * time.Second); lowered { // the deposits must then not bring the old burst back
			c.putBucket(1000, 10)
			c.run(10 * time.Second)
			c.putBucket(1000, 100)
			c.edits = []bucketEdit{{c.now, 11, 1000.0 / 86400}} // it has had no time to gain more
		}
		for _, name := range names {
			c.start(name).catchUp()
			c.run(time.Second)
		}
		if c.run(10 * time.Second); c.spendAll() < 96 && !lowered {
			t.Errorf("an unused bucket of 100 allowed %+v", c.allows)
		}
	}
}

func TestABucketThatIsEditedWhileItsUnitsAreInTheLogKeepsThem(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	c.gates[0].stop()
	c.run(time.Second)
	c.putBucket(1000, 99)
	c.start("east/gate").catchUp()
	if c.run(10 * time.Second); c.spendAll() < 95 {
		t.Errorf("an unused bucket of 99 allowed %+v", c.allows)
	}
}

func TestASlowBucketKeepsItsUnitsWhateverMovesAtAnEdit(t *testing.T) {
	faults := map[string]func(c *bucketCluster, edit func()){
		"a deploy": func(c *bucketCluster, edit func()) {
			for _, g := range slices.Clone(c.gates) {
				g.leaving = true
				c.run(3 * time.Second)
				g.stop()
				edit()
				c.start(g.name).catchUp()
				c.run(3 * time.Second)
			}
		},
		"a stop of every gate": func(c *bucketCluster, edit func()) {
			gates := slices.Clone(c.gates)
			for _, g := range gates {
				g.stop()
				c.deliverAll()
			}
			c.run(time.Second)
			edit()
			for _, g := range gates {
				c.start(g.name).catchUp()
			}
		},
		"new weights": func(c *bucketCluster, edit func()) {
			c.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: c.account, Weights: []byte{200, 20, 20}}}})
			c.run(3 * time.Second)
			edit()
		},
		"a cut": func(c *bucketCluster, edit func()) {
			g := c.gates[0]
			g.kill()
			c.run(5 * time.Second)
			edit()
			c.run(5 * time.Second)
			c.gates = append(c.gates, g)
		},
		"a slow link, and then a snapshot": func(c *bucketCluster, edit func()) {
			g := c.gates[0]
			g.loading = true
			c.run(5 * time.Second)
			edit()
			c.run(5 * time.Second)
			g.takeSnapshot()
			g.loading = false
		},
	}
	edits := map[string]func(c *bucketCluster, n uint64){
		"a higher burst": func(c *bucketCluster, n uint64) { c.putBucket(1000, 100+50*n) },
		"another rate":   func(c *bucketCluster, n uint64) { c.putBucket(1000-500*(n%2), 100) },
		"another plan":   func(c *bucketCluster, n uint64) { c.plan = int(1 + n%2); c.putBucket(1000+n, 100) },
		"its plan":       func(c *bucketCluster, n uint64) { c.plan = 1; c.putBucket(999, 100+n); c.putBucket(1000+n, 100+n) },
	}
	for fault, play := range faults {
		for name, edit := range edits {
			for seed := range uint64(3) {
				c, n := &bucketCluster{cluster: newCluster(t, drawGates(rand.New(rand.NewPCG(seed, 0)))...), seconds: 86400}, uint64(0)
				c.putBucket(1000, 100)
				c.run(6 * time.Second)
				play(c, func() { n++; edit(c, n) })
				c.run(20 * time.Second)
				if allowed := c.spendAll(); allowed < 94 { // each region is left with a part of a call, and units dwindle while they wait
					t.Errorf("after %s during %s, with seed %d, a bucket of 100 allowed %d calls", name, fault, seed, allowed)
				}
			}
		}
	}
}

func TestABucketThatIsHalvedWhileAllItsUnitsAreInTheLogKeepsHalf(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	for _, g := range slices.Clone(c.gates) {
		g.stop()
	}
	c.run(time.Second)
	c.putBucket(1000, 50)
	c.start("east/gate").catchUp()
	c.start("west/gate").catchUp()
	if c.run(10 * time.Second); c.spendAll() < 47 {
		t.Errorf("an unused bucket of 50 allowed %+v", c.allows)
	}
}

func TestABucketThatIsEditedJustBeforeADeployKeepsItsUnits(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	c.putBucket(1000, 99)
	c.run(6 * time.Second)
	c.deploy()
	if c.run(10 * time.Second); c.spendAll() < 95 {
		t.Errorf("an unused bucket of 99 allowed %+v", c.allows)
	}
}

// One client empties a bucket of 1,000 a day at random gates. limit_reached would send it away for 86 s.
func TestASlowBucketIsCalledEmptyOnlyOnceItIs(t *testing.T) { emptyAtRandomGates(t, 1000, 86400) }

func TestABucketOfTenAMinuteIsCalledEmptyOnlyOnceItIs(t *testing.T) { emptyAtRandomGates(t, 10, 60) }

func emptyAtRandomGates(t *testing.T, limit uint64, seconds uint32) {
	for seed := range uint64(20) {
		r := rand.New(rand.NewPCG(seed, 0))
		c := &bucketCluster{cluster: newCluster(t, drawGates(r)...), seconds: seconds}
		c.putBucket(limit, 100)
		c.run(6 * time.Second)
		allowed, began, lastAllowed := 0, c.now, c.now
		for {
			g := c.gates[r.IntN(len(c.gates))]
			var bill grant.Bill
			if g.Table.Charge([]uint32{c.account}, g.Now(), true, &bill); bill.Outcome == grant.Wait {
				g.Await(&bill)
				c.settle()
				g.Table.Charge([]uint32{c.account}, g.Now(), false, &bill)
			}
			if bill.Outcome == grant.Reached {
				break
			} else if allowed > 1000 {
				t.Fatalf("with seed %d, a bucket of 100 never runs out", seed)
			} else if bill.Outcome == grant.Paid {
				allowed, lastAllowed = allowed+1, c.now
			} else if c.now.Sub(lastAllowed) > 20*time.Second {
				t.Fatalf("with seed %d, a bucket that had allowed %d calls was not called empty in 20 s", seed, allowed)
			}
			c.settle()
			c.pass(time.Duration(r.IntN(300)) * time.Millisecond)
			c.settle()
		}
		if left := c.spendAll(); allowed < 100 || left > 0 {
			t.Errorf("with seed %d, a bucket of 100 was called empty after %d calls in %v, and then allowed %d", seed, allowed, c.now.Sub(began), left)
		}
	}
}

// If each lot of units paid for each lowering, a deploy would cost many times what the edits take.
func TestABucketThatIsLoweredDuringADeployStaysFull(t *testing.T) {
	for name, bursts := range map[string][]uint64{"a little, and often": {101, 100}, "steeply": {60}} {
		for seed := range uint64(6) {
			c := &bucketCluster{cluster: newCluster(t, drawGates(rand.New(rand.NewPCG(seed, 0)))...), seconds: 86400}
			c.plan = int(seed % 2)
			c.putBucket(1000, 100)
			c.run(6 * time.Second)
			away := c.gates[len(c.gates)-1]
			away.loading, away.leaving = true, true
			gates := slices.Clone(c.gates)
			for _, g := range gates {
				g.stop()
				c.deliverAll()
			}
			c.run(time.Second)
			for range 3 {
				for _, burst := range bursts {
					c.putBucket(1000, burst)
				}
			}
			for _, g := range gates {
				c.start(g.name).catchUp()
			}
			c.run(20 * time.Second)
			// Each region is left with a part of a call, and each lowering by one takes one.
			if allowed, want := c.spendAll(), int(bursts[len(bursts)-1])-3*len(bursts); allowed < want {
				t.Errorf("lowered %s, with seed %d, the bucket allowed %d calls; want %d", name, seed, allowed, want)
			}
		}
	}
}

// The log cannot tell how full a bucket is, so during a deploy a lowering takes the same part of its units as of its burst.
func TestAHalfEmptyBucketThatIsHalvedDuringADeployKeepsItsUnits(t *testing.T) {
	if knownbug.Shows(t, "K3", "of the 50 that were left") {
		return
	}
	c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	for _, g := range slices.Clone(c.gates) {
		c.spend(g, 25)
		g.stop()
	}
	c.run(time.Second)
	c.putBucket(1000, 50)
	c.start("east/gate").catchUp()
	c.start("west/gate").catchUp()
	c.run(10 * time.Second)
	if allowed := c.spendAll(); allowed < 47 {
		t.Errorf("the bucket allowed %d calls of the 50 that were left", allowed)
	}
}

func TestAHalfEmptyBucketThatIsHalvedWhileAllIsCalmKeepsItsUnits(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(time.Second)
	c.deploy()
	c.run(20 * time.Second)
	for _, g := range c.gates {
		c.spend(g, 25)
	}
	c.putBucket(1000, 50)
	if c.run(10 * time.Second); c.spendAll() < 47 {
		t.Errorf("the bucket allowed %+v", c.allows)
	}
}

// If every unit shrank with the burst, a fault in one region of five would cost four fifths of them.
func TestASteepLoweringCostsNoMoreThanTheUnitsThatAreAway(t *testing.T) {
	for name, fault := range map[string]func(c *bucketCluster, g *gate, lower func()){
		"a restart": func(c *bucketCluster, g *gate, lower func()) {
			g.stop()
			c.run(time.Second)
			lower()
			c.start(g.name).catchUp()
		},
		"a cut": func(c *bucketCluster, g *gate, lower func()) {
			g.loading, g.leaving = true, true
			c.run(8 * time.Second)
			lower()
			c.run(8 * time.Second)
			g.loading, g.leaving = false, false
		},
		"a crash": func(c *bucketCluster, g *gate, lower func()) {
			g.kill()
			c.run(5 * time.Second)
			c.start(g.name).catchUp()
			c.run(30 * time.Second)
			lower()
		},
	} {
		for plan := range 2 {
			c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 86400, plan: plan}
			c.putBucket(1000, 500)
			c.run(20 * time.Second)
			for _, g := range c.gates {
				c.spend(g, 80)
			}
			fault(c, c.gates[0], func() { c.putBucket(1000, 100) })
			c.run(20 * time.Second)
			if allowed := c.spendAll(); allowed < 75 { // each region is left with a part of a call
				t.Errorf("after %s, with plan %d, the bucket allowed %d calls of the 100 that were left", name, plan, allowed)
			}
		}
	}
}

func TestAFullBucketStaysFullIfItIsLoweredByNoMoreThanThePartThatIsAway(t *testing.T) {
	for _, test := range []struct {
		weights []byte
		burst   uint64
	}{{[]byte{20, 20, 20, 20, 20}, 420}, {[]byte{160, 10, 10, 10, 10}, 150}} {
		c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 86400}
		c.putBucket(1000, 500)
		c.run(20 * time.Second)
		c.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: c.account, Weights: test.weights}}})
		c.run(20 * time.Second)
		c.gates[0].stop()
		c.run(time.Second)
		c.putBucket(1000, test.burst)
		c.start("a/gate").catchUp()
		c.run(20 * time.Second)
		if allowed := c.spendAll(); allowed < int(test.burst)-6 {
			t.Errorf("with the weights %v, a bucket of %d allowed %d calls", test.weights, test.burst, allowed)
		}
	}
}

func TestAnUnusedBucketStaysFullWhileEveryGateIsStoppedForAMinute(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	gates := slices.Clone(c.gates)
	for _, g := range gates {
		g.stop()
		c.deliverAll()
	}
	c.run(time.Minute)
	for _, g := range gates {
		c.start(g.name).catchUp()
	}
	c.run(20 * time.Second)
	for _, g := range c.gates[1:] { // so that no parts of a call are left over
		c.giveWithoutRoom(g, c.gates[0])
	}
	if allowed := c.spendAll(); allowed < 99 {
		t.Errorf("an unused bucket of 100 allowed %d calls", allowed)
	}
}

// Each lot gives up the whole bucket's refill while other gates gain it, since it cannot tell whether any other lot does.
// With no gate at all, the lots still pay for the seats that newcomers may take.
func TestAnUnusedBucketStaysFullHoweverItsRegionsStop(t *testing.T) {
	for name, test := range map[string]struct {
		regions int
		away    time.Duration
	}{"four of five for a minute": {4, time.Minute}, "all for an hour": {5, time.Hour}} {
		t.Run(name, func(t *testing.T) {
			if knownbug.Shows(t, "K3", "an unused bucket of 100 allowed") {
				return
			}
			if allowed := afterRegionsStop(t, test.regions, test.away); allowed < 99 {
				t.Errorf("an unused bucket of 100 allowed %d calls", allowed)
			}
		})
	}
}

// All lots together give up a quarter of the refill, which is ten calls in that hour.
func TestAnUnusedBucketKeepsMostOfItsUnitsWhileEveryGateIsStoppedForAnHour(t *testing.T) {
	if allowed := afterRegionsStop(t, 5, time.Hour); allowed < 88 {
		t.Errorf("an unused bucket of 100 allowed %d calls", allowed)
	}
}

// afterRegionsStop returns what a full bucket of 100 allows after some of five regions have had no gate for a while.
func afterRegionsStop(t *testing.T, regions int, away time.Duration) (allowed int) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.run(6 * time.Second)
	gates := slices.Clone(c.gates[:regions])
	for _, g := range gates {
		g.stop()
		c.deliverAll()
	}
	c.run(time.Second)
	c.pass(away - time.Second)
	for _, g := range gates {
		c.start(g.name).catchUp()
	}
	c.run(20 * time.Second)
	for _, g := range c.gates[1:] { // so that no parts of a call are left over
		c.giveWithoutRoom(g, c.gates[0])
	}
	return c.spendAll()
}
