package safety

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// playEarly attacks the rules of grant/early.go. A shallow bucket is left to fill or nearly so, and is then spent and moved at the
// points of a second at which those rules change, by gates whose clocks are as wrong as they may be.
func playEarly(t quotasim.Tester, scene uint64) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, *bucketRun)), names: []int{perSecond}}
	var gates []string
	for range 1 + a.IntN(3) {
		gates = append(gates, a.gateName())
	}
	a.cluster = newClusterIn(t, one(a, []int{8, 9, 9, 9}), gates...)
	c := &bucketCluster{cluster: a.cluster, seconds: 1}
	edit := func() {
		c.putBucket(one(a, []uint64{100, 100, 100, 40}), one(a, []uint64{200, 200, 203, 206, 250, 400}))
	}
	edit()
	a.accounts[perSecond] = c.account

	withdraw := func() {
		c.withdraw(one(a, a.gates), one(a, []time.Duration{0, 0, time.Second}), one(a, []int64{30_000, everything}))
	}
	receive := func() {
		for len(c.parcels) > 0 {
			c.receive(one(a, a.gates), 0)
		}
	}
	moves := []func(){
		func() { c.spendAll() }, func() { c.spendAll() }, func() { c.spend(one(a, a.gates), 1+a.IntN(100)) },
		withdraw, receive, func() { withdraw(); receive() }, func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) },
	}
	for _, fault := range []func(){edit, a.stand, a.replace, a.join, func() { a.inFormat8 = false }} {
		if a.IntN(4) == 0 {
			moves = append(moves, fault)
		}
	}
	// Each is a true time after an edge, and how far the clocks are off, in milliseconds.
	points := []struct{ at, skew time.Duration }{{0, 0}, {23, -24}, {27, 24}, {500, 24}, {976, 24}, {999, 24}}
	for range 30 {
		edge := account.Period(1).At(a.now).End.Add(one(a, []time.Duration{0, 0, 0, 1, 5}) * time.Second)
		for _, p := range points {
			if a.IntN(2) == 0 {
				continue
			}
			a.now = edge.Add(p.at * time.Millisecond)
			for _, g := range a.gates {
				g.skew = one(a, []time.Duration{1, 1, 1, -1}) * p.skew * time.Millisecond
			}
			a.settle()
			one(a, moves)()
			one(a, moves)()
		}
	}
}

func TestNoEarlySpendingOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, playEarly)
}

func TestAFullBucketPassesNearlyAllOfItsBurstAtAnyPointOfASecond(t *testing.T) {
	for _, burst := range []int{200, 204, 210, 300, 1000} {
		for _, at := range []time.Duration{0, 10, 49, 500, 990} {
			t.Run(fmt.Sprintf("%d at %d ms", burst, at), func(t *testing.T) {
				c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1}
				c.putBucket(100, uint64(burst))
				c.now = account.Period(1).At(c.now).End.Add(time.Minute + at*time.Millisecond)
				c.settle()
				if got, want := c.spendAll(), burst-5; got < want { // the clocks' tolerance is worth five calls
					t.Errorf("%d calls passed, and not %d", got, want)
				}
			})
		}
	}
}

// The giver has nothing of the last window to set aside, so the taker must.
func TestUnitsOfAShallowBucketAreLateWhereverTheyAre(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
	giver, taker := c.gates[0], c.gates[1]
	c.putBucket(100, 200)
	edge := account.Period(1).At(c.now).End.Add(time.Minute)
	drainAt := func(after, skew time.Duration) int {
		c.now, giver.skew, taker.skew = edge.Add(after*time.Millisecond), skew*time.Millisecond, skew*time.Millisecond
		giver.catchUp()
		taker.catchUp()
		return c.spendAll()
	}
	for _, before := range []time.Duration{-3500, -2500, -1500} {
		drainAt(before, 0)
	}
	drainAt(23, -24)
	drainAt(500, 0)
	c.withdraw(giver, time.Second, everything)
	c.receive(taker, 0)
	if drainAt(976, 24) < 90 {
		t.Errorf("the units did not move: %+v", c.allows)
	}
}
