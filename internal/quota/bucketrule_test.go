package quota_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// These adversaries play histories with no fault, and hold a bucket to one central bucket from both sides.

var bucketHistories = flag.Uint64("bucket-histories", 24, "how many histories each adversary of a bucket's losses plays")

// An auditedBucket is a merchant's bucket, beside a central one that pays for the same calls.
type auditedBucket struct {
	merchant
	t       *testing.T
	central centralBucket
}

func eachBucketHistory(t *testing.T, buckets []bucket, play func(*auditedBucket, *rand.Rand)) {
	for seed := range *bucketHistories {
		b := buckets[seed%uint64(len(buckets))]
		t.Run(fmt.Sprintf("%d/%v", seed, product(b)), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 2))
			gates, hasHome := 2+r.IntN(2), r.IntN(3) == 0
			t.Logf("gates in a region: %d, declared home: %v", gates, hasHome)
			w := newWorld(gates, &tuning.Default, seed)
			w.runTo(time.Second)
			a := &auditedBucket{merchant{world: w, account: w.create(b.atHome(hasHome))}, t, centralBucket{bucket: b}}
			w.runTo(5*time.Second + seconds(r.Float64()))
			play(a, r)
		})
	}
}

// level returns what the central bucket holds.
func (a *auditedBucket) level() float64 {
	c := &a.central
	c.lacks, c.at = max(c.lacks-c.rate()*(a.now-c.at).Seconds(), 0), a.now
	return float64(c.burst) - c.lacks
}

// send makes a call at a random gate of a region, and runs paid if it passes.
func (a *auditedBucket) send(region, cost int, paid func()) {
	gates := slices.DeleteFunc(slices.Clone(a.gates[region]), func(g *gate) bool { return g.Leaving })
	gates[a.rand.IntN(len(gates))].callAt(a.account, int64(cost), func(o grant.Outcome) {
		if o != grant.Paid {
			return
		}
		if level := a.level(); level < float64(cost)-1e-6 {
			a.t.Fatalf("overspent: at %v a call of %d was paid, and a central bucket had %.2f", a.now, cost, level)
		}
		a.central.lacks += float64(cost)
		paid()
	})
}

// shortfall runs for some seconds, and returns by how many seconds' refill the gates were short of the central bucket throughout.
// Units that are on their way are not counted, so it takes the best moment.
func (a *auditedBucket) shortfall() float64 {
	least := float64(a.central.burst)
	for range 10 {
		a.runTo(a.now + 210*time.Millisecond)
		short := a.level()
		for _, calls := range a.callsInHand(a.account) {
			short -= calls
		}
		least = min(least, short)
	}
	return least / a.central.rate()
}

func TestDeploysAndSteadyCallsCostABucketAtMostThreeSecondsRefill(t *testing.T) {
	if knownbug.Shows(t, "bucket-lacks-seconds", `the bucket lacks [\d.]+ seconds' refill`) {
		return
	}
	buckets := []bucket{{10, 1, 1000}, {100, 1, 1000}, {20, 1, 400}, {120, 60, 300}, {50, 1, 5000}}
	eachBucketHistory(t, buckets, func(a *auditedBucket, r *rand.Rand) {
		to := [][]int{{0, 1, 2, 3, 4}, {0, 1, 2, 3, 4, 1, 1, 1, 1, 1}, {3}, {0, 2}}[r.IntN(4)]
		use := 0.2 + 0.6*r.Float64()
		a.every(0, seconds(1/use/a.central.rate()), func() { a.send(to[r.IntN(len(to))], 1, func() {}) })
		for a.now < 50*time.Second {
			region, move := r.IntN(regions), "calls"
			switch n := r.IntN(4); {
			case n == 0 && len(a.gates[region]) > 1:
				a.stopFirstGate(region)
				move = "a stop"
			case n == 1:
				a.addGate(region)
				move = "a start"
			}
			if short := a.shortfall(); short > 3 {
				a.t.Fatalf("at %v, after %s, with %.0f%% of the rate sent to %v, the bucket lacks %.1f seconds' refill", a.now, move, 100*use, to, short)
			}
		}
	})
}

func TestSomeRetriedCallThatFitsABucketPassesWithinFiveSeconds(t *testing.T) {
	if knownbug.Shows(t, "TK3", "has passed for 5 s") {
		return
	}
	buckets := []bucket{{20, 1, 1000}, {100, 1, 300}, {10, 1, 200}, {2000, 1, 10_000}, {120, 60, 100}}
	eachBucketHistory(t, buckets, func(a *auditedBucket, r *rand.Rand) {
		var costs []int
		fitsFrom, size := a.now, 0.15+0.65*r.Float64()
		paid := func() {
			lacking := float64(slices.Min(costs))
			for _, calls := range a.callsInHand(a.account) {
				lacking -= calls
			}
			fitsFrom = a.now + seconds(max(lacking, 0)/a.central.rate())
		}
		for _, region := range r.Perm(regions)[:1+r.IntN(4)] {
			cost := int(float64(a.central.burst) * (size + 0.02*float64(r.IntN(3))))
			costs = append(costs, cost)
			a.every(seconds(r.Float64()), time.Second+3*time.Millisecond, func() { a.send(region, cost, paid) })
		}
		for a.now < 2*time.Minute {
			if a.runTo(a.now + 100*time.Millisecond); a.now-fitsFrom > 5*time.Second {
				a.t.Fatalf("at %v, none of the calls of %v has passed for 5 s, though a central bucket has %.0f. The regions have %.0f", a.now, costs, a.level(), a.callsInHand(a.account))
			}
		}
	})
}
