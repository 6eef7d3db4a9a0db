package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A trial is a shadow bucket beside one central bucket, which sees every call that the gates allow.
type trial struct {
	*bucketCluster
	limit, burst uint64
	level        float64 // of the central bucket, at levelAt
	levelAt      account.Time
	enforcedIn   uint64 // the entry that last enforced it
	story        string
}

func newTrial(t quotasim.Tester, limit uint64, seconds uint32, burst uint64, gates ...string) *trial {
	c := &trial{bucketCluster: &bucketCluster{cluster: newCluster(t, gates...), seconds: seconds}, limit: limit, burst: burst, level: float64(burst)}
	c.farewellsWait, c.levelAt = true, c.now
	c.edit(true)
	c.run(3 * time.Second)
	return c
}

// newSlowTrial has a bucket of 100 that gains no call during a test.
func newSlowTrial(t *testing.T) *trial {
	return newTrial(t, 6, 3600, 100, "r0/gate-0", "r0/gate-1", "r1/gate-0", "r1/gate-1", "r2/gate-0", "r2/gate-1")
}

func (c *trial) note(format string, args ...any) {
	c.story += fmt.Sprintf("\n%v: ", c.now.Sub(midnight)) + fmt.Sprintf(format, args...)
}

func (c *trial) rate() float64 { return float64(c.limit) / float64(c.seconds) }

// mostHeld returns the highest burst that may be in force. A lower one holds within 3 s.
func (c *trial) mostHeld() (burst float64) {
	for _, e := range slices.Backward(c.edits) {
		if burst = max(burst, e.burst); c.now.Sub(e.at) > 3*time.Second {
			break
		}
	}
	return burst
}

func (c *trial) edit(shadow bool) {
	c.note("shadow: %v, burst %d, plan %d", shadow, c.burst, c.plan)
	enforces := c.shadow && !shadow
	c.shadow = shadow
	if c.putBucket(c.limit, c.burst); enforces {
		c.enforcedIn = c.last()
	}
}

// call makes up to so many calls at a gate. Once the gate enforces the bucket, the central one must have each, give or take the two seconds of an edit.
func (c *trial) call(g *gate, calls int) (allowed int) {
	c.level, c.levelAt = min(c.level+c.rate()*c.now.Sub(c.levelAt).Seconds(), c.mostHeld()), c.now
	terms := g.Table.Terms(c.account)
	for ; allowed < calls && terms != nil && g.Now().Mono < g.lease.Until(); allowed++ {
		var bill grant.Bill
		if g.Table.Charge([]uint32{c.account}, g.Now(), false, &bill); bill.Outcome != grant.Paid || len(bill.Uncounted) > 0 {
			break
		}
		if isJudged := !terms.Shadow && !c.shadow && g.index >= c.enforcedIn; isJudged || c.level >= 1 {
			c.level--
		}
	}
	if g.checkBooks(); allowed > 0 {
		c.note("%s allows %d, which leaves %.2f", g.name, allowed, c.level)
	}
	if c.level < -2*c.rate() {
		c.t.Fatalf("overspent: a bucket of %d that gains %.4f a second%s", c.burst, c.rate(), c.story)
	}
	return allowed
}

// drainFor calls every gate that hears the log for some time, and returns how many calls were allowed.
func (c *trial) drainFor(d time.Duration) (allowed int) {
	for end := c.now.Add(d); c.now < end; c.run(300 * time.Millisecond) {
		for _, g := range c.gates {
			if !g.loading {
				g.catchUp()
				allowed += c.call(g, int(c.burst))
			}
		}
	}
	return allowed
}

// mustLeave enforces the bucket, and expects it to allow about so many calls.
func (c *trial) mustLeave(calls int) {
	c.edit(false)
	if allowed := c.drainFor(20 * time.Second); allowed < calls-3 {
		c.t.Fatalf("stranded: it allowed %d calls of %d%s", allowed, calls, c.story)
	}
}

func (c *trial) cutOff(region string) {
	c.note("no frame reaches %s", region)
	c.loses = func(p custody.Parcel) bool { return regionOf(p.To.Name) == region }
}

func (c *trial) restart(g *gate) {
	c.note("%s restarts", g.name)
	g.leaving, g.loading = true, false
	c.settle()
	g.stop()
	c.start(g.name)
	c.settle()
}

func (c *trial) replace(g *gate) {
	c.note("%s is killed", g.name)
	g.crash()
	c.start(g.name)
	c.settle()
}

func TestAShadowBucketsDebtOutlastsACutBetweenGates(t *testing.T) {
	c := newSlowTrial(t)
	c.cutOff("r1")
	c.call(c.gates[2], 80)
	c.run(9 * time.Second)
	c.loses = nil
	c.run(3 * time.Second)
	c.mustLeave(20)
}

func TestCallsThatAShadowBucketTookForOverInACutStaySpent(t *testing.T) {
	c := newSlowTrial(t)
	c.cutOff("r1")
	for range 8 {
		c.call(c.gates[2], 10)
		c.run(time.Second)
	}
	c.loses = nil
	c.mustLeave(20)
}

func TestAShadowBucketThatIsEnforcedJustAfterABurstHasOnlyTheRest(t *testing.T) {
	c := newSlowTrial(t)
	c.call(c.gates[2], 80)
	c.mustLeave(20)
}

// An edit reaches an account before it reaches the policy, so some calls are still the shadow's.
func TestCallsThatComeAsAShadowBucketIsEnforcedAreCollected(t *testing.T) {
	c := newSlowTrial(t)
	g := c.gates[2]
	c.edit(false)
	g.catchUp()
	for range 80 {
		g.Table.ChargeItems([]grant.Item{{Account: c.account, Shadow: true}}, g.Now(), false, new(grant.Bill))
		c.level--
	}
	c.mustLeave(20)
}

func TestAGateThatStopsPassesOnAShadowBucketsDebt(t *testing.T) {
	for _, stopped := range []int{1, 2} { // with no neighbour left, the debt goes through the log
		c := newSlowTrial(t)
		region := slices.Clone(c.gates[2:4])
		c.cutOff("r1")
		c.call(region[0], 80)
		for _, g := range region[:stopped] {
			g.leaving = true
		}
		c.settle()
		c.loses = nil
		for _, g := range region[:stopped] {
			g.stop()
		}
		c.mustLeave(20)
	}
}

func TestAShadowBucketsDebtOutlastsAnEditThatItsGateMisses(t *testing.T) {
	c := newSlowTrial(t)
	g := c.gates[2]
	c.call(g, 80)
	g.loading, g.leaving = true, true
	c.cutOff("r1")
	c.run(5 * time.Second)
	c.limit++
	c.edit(false)
	c.drainFor(5 * time.Second)
	g.loading, g.leaving, c.loses = false, false, nil
	c.mustLeave(10)
}

func TestAShadowBucketStartsEmptyIfAGateHasDiedWithItsDebt(t *testing.T) {
	c := newTrial(t, 1, 1, 100, "r0/gate-0", "r1/gate-0", "r2/gate-0")
	c.call(c.gates[1], 100)
	c.replace(c.gates[1])
	c.mustLeave(15) // of the refill
}

// Until the next second begins, the gates have more than the new burst.
func TestALostDebtEmptiesAShadowBucketThatIsEnforcedWithALowerBurst(t *testing.T) {
	for wait := range 7 {
		c := newTrial(t, 6, 3600, 1000, "r0/gate-0", "r1/gate-0", "r2/gate-0")
		c.call(c.gates[1], 1000)
		c.replace(c.gates[1])
		c.run(time.Duration(wait) * 150 * time.Millisecond)
		c.burst = 50
		c.mustLeave(0)
	}
}

// The log forgets a missing gate after an hour.
func TestAShadowBucketsDebtOutlastsTheRecordOfItsDeadGate(t *testing.T) {
	if knownbug.Shows(t, "UA3", "overspent") {
		return
	}
	c := newSlowTrial(t)
	c.call(c.gates[2], 100)
	c.replace(c.gates[2])
	c.pass(61 * time.Minute)
	c.run(3 * time.Second)
	c.restart(c.gates[0])
	c.mustLeave(0)
}

func TestACrashLongAfterABucketWasEnforcedDoesNotEmptyIt(t *testing.T) {
	c := newSlowTrial(t)
	c.edit(false)
	c.run(20 * time.Second)
	c.replace(c.gates[2])
	c.mustLeave(65)
}

func TestNoHistoryOfAShadowBucketLeavesItMoreThanACentralOne(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playTrial(t, seed) }); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

func playTrial(t quotasim.Tester, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 53))
	terms := one(r, [][3]uint64{{6, 3600, 100}, {6, 3600, 100}, {10, 60, 20}, {1, 1, 60}, {10, 1, 400}, {10, 1, 100}})
	c := newTrial(t, terms[0], uint32(terms[1]), terms[2], drawGates(r)...)
	heal := func() {
		c.note("all heals")
		for _, g := range c.gates {
			g.loading, g.leaving = false, false
		}
		c.loses = nil
	}
	edit := func() {
		if r.IntN(4) == 0 {
			c.plan = r.IntN(3)
		}
		if r.IntN(2) == 0 {
			c.burst = max(c.burst/one(r, []uint64{2, 5}), terms[2]/4)
		}
		c.edit(r.IntN(3) == 0)
	}
	silence := func() {
		g := one(r, c.gates)
		c.note("%s falls silent", g.name)
		g.loading, g.leaving = true, true
	}
	wait := func() { c.run(time.Duration(r.IntN(8000)) * time.Millisecond) }
	moves := []func(){edit, wait, wait, wait, heal}
	for _, fault := range []func(){
		func() { c.cutOff(regionOf(one(r, c.gates).name)) }, silence, func() { one(r, c.gates).takeSnapshot() },
		func() { c.restart(one(r, c.gates)) }, func() { c.replace(one(r, c.gates)) },
	} {
		if r.IntN(2) == 0 {
			moves = append(moves, fault)
		}
	}
	for range 12 {
		one(r, moves)()
		for range r.IntN(3) {
			c.call(one(r, c.gates), 1+r.IntN(int(c.burst))/one(r, []int{1, 3, 10}))
			c.run(time.Duration(r.IntN(3)) * 150 * time.Millisecond)
		}
	}
	c.burst = max(c.burst/one(r, []uint64{1, 4}), terms[2]/4)
	c.edit(false)
	c.drainFor(2 * time.Second)
	heal()
	if allowed := c.drainFor(20 * time.Second); c.rate() >= 1 && float64(allowed) < 5*c.rate() {
		t.Fatalf("stranded: it allowed %d calls in 20 s%s", allowed, c.story)
	}
}
