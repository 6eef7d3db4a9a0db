package safety

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// deploy restarts the gates that hear the log, one at a time, except some.
func (c *trial) deploy(except ...*gate) {
	for _, g := range slices.Clone(c.gates) {
		if !g.loading && !slices.Contains(except, g) {
			c.restart(g)
			c.run(2 * time.Second)
		}
	}
}

func (c *trial) silence(g *gate) {
	c.note("%s falls silent", g.name)
	g.loading, g.leaving = true, true
}

// isolate has the network drop every frame to or from a gate.
func (c *trial) isolate(g *gate) {
	c.note("%s is isolated", g.name)
	number := c.Ledger.Deal().Known(g.Table.Incarnation()).Number
	c.loses = func(p custody.Parcel) bool { return p.To.Number == number || p.Frame.From == number }
}

// newTrialWithDebtor has an isolated gate owe 80 calls. The bucket was enforced 20 s ago.
func newTrialWithDebtor(t *testing.T, isSilent bool) (*trial, *gate) {
	c := newTrial(t, 6, 3600, 100, "r0/gate-0", "r0/gate-1", "r1/gate-0", "r2/gate-0", "r2/gate-1")
	debtor := c.gates[3]
	c.isolate(debtor)
	if c.call(debtor, 80); isSilent {
		c.silence(debtor)
	}
	c.run(5 * time.Second)
	c.edit(false)
	c.run(20 * time.Second)
	return c, debtor
}

func TestADeployDoesNotLiftABucketsFenceWhileItsDebtorIsSilent(t *testing.T) {
	for name, isSilentAtEdit := range map[string]bool{"since before the edit": true, "since after the deploy": false} {
		t.Run(name, func(t *testing.T) {
			c, debtor := newTrialWithDebtor(t, isSilentAtEdit)
			c.deploy(debtor)
			c.silence(debtor)
			c.drainFor(10 * time.Second)
			debtor.loading, debtor.leaving, c.loses = false, false, nil
			c.mustLeave(5)
		})
	}
}

func TestADeployAfterACrashDoesNotEmptyABucketWhoseFenceHadOpened(t *testing.T) {
	c := newSlowTrial(t)
	c.edit(false)
	c.run(20 * time.Second)
	c.replace(c.gates[2])
	c.deploy()
	c.mustLeave(65)
}

func TestNoFaultsAfterABucketIsEnforcedLeaveItMoreThanACentralOne(t *testing.T) {
	t.Parallel()
	for seed := *firstForecast; seed < *firstForecast+*forecasts; seed++ {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playAftermath(t, seed) }); failure != "" {
			t.Errorf("seed %d: %s", seed, failure)
		}
	}
}

// playAftermath enforces a bucket whose debtor is out of reach, and then replaces gates.
func playAftermath(t quotasim.Tester, seed uint64) {
	r := rand.New(rand.NewPCG(seed, 54))
	c := newTrial(t, 6, 3600, 100, drawGates(r)...)
	debtor := one(r, c.gates)
	if c.cutOff(regionOf(debtor.name)); seed%2 == 1 {
		c.isolate(debtor)
	}
	c.call(debtor, 50+r.IntN(51))
	moves := []func(){
		func() { c.silence(debtor) }, func() { c.deploy(debtor) }, func() { c.deploy(debtor) }, func() { c.run(20 * time.Second) },
		func() { c.restart(one(r, c.gates)) }, func() { c.replace(one(r, c.gates)) }, func() { c.silence(one(r, c.gates)) },
	}
	one(r, moves)()
	c.edit(false)
	for range 4 {
		one(r, moves)()
		c.drainFor(time.Second)
	}
	for _, g := range c.gates {
		g.loading, g.leaving = false, false
	}
	c.loses = nil
	c.drainFor(5 * time.Second)
}

// newTrialAfterSilence makes the shadow bucket 25 s after a gate has fallen silent.
func newTrialAfterSilence(t *testing.T) (c *trial, silent *gate) {
	gates := &bucketCluster{cluster: newCluster(t, "r0/gate-0", "r0/gate-1", "r1/gate-0", "r2/gate-0"), seconds: 3600}
	c = &trial{bucketCluster: gates, limit: 6, burst: 100, level: 100}
	silent = c.gates[3]
	c.silence(silent)
	c.run(25 * time.Second)
	c.edit(true)
	c.run(5 * time.Second)
	return c, silent
}

func TestAGateThatFellSilentBeforeAShadowBucketWasMadeDoesNotShutIt(t *testing.T) {
	c, _ := newTrialAfterSilence(t)
	c.mustLeave(100)
}

// A gate that the roster lacks allows a shadow's calls only once the log has its notice.
func TestAShadowBucketWaitsForASilentGateThatWasBackTooBrieflyToBeListed(t *testing.T) {
	c, silent := newTrialAfterSilence(t)
	c.cutOff("r2")
	notice := &nodev1.ArrearsRow{Incarnation: silent.Table.Incarnation(), Name: silent.name, Until: int64(c.now.Add(6 * time.Second))}
	c.command(&nodev1.QuotaCommand{Arrears: []*nodev1.ArrearsRow{notice}})
	silent.catchUp()
	silent.work()
	c.call(silent, 100)
	c.run(5 * time.Second)
	c.mustLeave(0)
}

// restartAll stops every gate before it starts any. One of them, unless that is nil, crashes instead.
func (c *trial) restartAll(crashes *gate) {
	c.note("all gates restart")
	all := slices.Clone(c.gates)
	for _, g := range all {
		g.leaving = true
	}
	c.settle()
	for _, g := range all {
		if g == crashes {
			g.crash()
		} else {
			g.stop()
		}
	}
	for _, g := range all {
		c.start(g.name)
	}
	c.run(5 * time.Second)
}

func TestRestartingAllGatesAfterACrashDoesNotEmptyABucketWhoseFenceHadOpened(t *testing.T) {
	if knownbug.Shows(t, "UG4", "stranded") {
		return
	}
	c := newSlowTrial(t)
	c.edit(false)
	c.run(20 * time.Second)
	c.replace(c.gates[2])
	c.restartAll(nil)
	c.mustLeave(50)
}

func TestRestartingAllGatesDoesNotForgiveADebtorThatDiedLongAfterABucketWasEnforced(t *testing.T) {
	c, debtor := newTrialWithDebtor(t, false)
	c.restartAll(debtor)
	c.loses = nil
	c.mustLeave(0)
}

// A gate that no frame reaches stands for one of 0.2.0, which answers no count.
func TestAShadowBucketThatHasFilledAmongOlderGatesIsFullOnceEnforced(t *testing.T) {
	if knownbug.Shows(t, "UG6", "stranded") {
		return
	}
	gates := &bucketCluster{cluster: newClusterIn(t, 8, "r0/gate-0", "r1/gate-0", "r2/gate-0"), seconds: 1}
	c := &trial{bucketCluster: gates, limit: 5, burst: 50, level: 50}
	c.edit(true)
	c.run(3 * time.Second)
	c.isolate(c.gates[2])
	c.call(c.gates[0], 150)
	c.call(c.gates[1], 150)
	c.run(40 * time.Second)
	c.edit(false)
	c.run(time.Second)
	if allowed := c.drainFor(1 * time.Second); allowed < 30 {
		t.Fatalf("stranded: it allowed %d calls%s", allowed, c.story)
	}
}

func TestCountsOfAShadowBucketThatCannotEndGrowRare(t *testing.T) {
	for name, fault := range map[string]func(*trial){
		"a gate is silent":       func(c *trial) { c.silence(c.gates[5]) },
		"a gate does not answer": func(*trial) {},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSlowTrial(t)
			debtor, bystander, mute, frames := c.gates[0], c.gates[2], c.gates[5], 0
			fault(c)
			c.loses = func(p custody.Parcel) bool {
				if p.To.Name == bystander.name && len(p.Frame.Messages) > 0 {
					frames++
				}
				return p.To.Name == mute.name
			}
			c.run(5 * time.Second)
			c.call(debtor, 150)
			c.run(time.Minute)
			frames = 0
			if c.run(2 * time.Minute); frames > 12 { // two for each count
				t.Errorf("a gate was sent %d frames in two minutes with no calls", frames)
			}
			mute.loading, mute.leaving, c.loses = false, false, nil
			c.mustLeave(0)
		})
	}
}

func TestALowerRateKeepsABucketsFenceWhileItsDebtorIsSilent(t *testing.T) {
	c := newTrial(t, 100, 60, 100, "r0/gate-0", "r0/gate-1", "r1/gate-0", "r2/gate-0", "r2/gate-1")
	debtor := c.gates[2]
	c.cutOff("r1")
	c.call(debtor, 100)
	c.silence(debtor)
	c.edit(false)
	c.drainFor(time.Second)
	c.limit = 1
	c.edit(false)
	c.drainFor(90 * time.Second) // by when it would have filled at the old rate
	debtor.loading, debtor.leaving, c.loses = false, false, nil
	c.drainFor(10 * time.Second)
	c.run(10 * time.Minute)
	c.mustLeave(10)
}

func TestRestartingAllButASilentGateDoesNotShutABucketWhoseFenceHadOpened(t *testing.T) {
	if knownbug.Shows(t, "UK5", "stranded") {
		return
	}
	c := newSlowTrial(t)
	c.edit(false)
	c.run(20 * time.Second)
	silent := c.gates[2]
	c.silence(silent)
	c.run(10 * time.Second)
	others := slices.DeleteFunc(slices.Clone(c.gates), func(g *gate) bool { return g == silent })
	for _, g := range others {
		g.leaving = true
	}
	c.settle()
	for _, g := range others {
		g.stop()
	}
	for _, g := range others {
		c.start(g.name)
	}
	c.run(5 * time.Second)
	c.mustLeave(50)
}
