package safety

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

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

// newTrialWithDebtor has r1's only gate owe 80 calls, and no frame reach it. The bucket was enforced 20 s ago.
func newTrialWithDebtor(t *testing.T, isSilent bool) (*trial, *gate) {
	c := newTrial(t, 6, 3600, 100, "r0/gate-0", "r0/gate-1", "r1/gate-0", "r2/gate-0", "r2/gate-1")
	debtor := c.gates[2]
	c.cutOff("r1")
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
	c.cutOff(regionOf(debtor.name))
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
