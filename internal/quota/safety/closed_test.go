package safety

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// restartSomehow restarts gates cleanly in one of several ways, and calls during, unless that is nil, while some are stopped. It returns how it did.
func (c *cluster) restartSomehow(r *rand.Rand, during func()) string {
	way := []string{"no restart", "a deploy", "a region's stop", "a stop of all"}[r.IntN(4)]
	region := regionOf(c.gates[r.IntN(len(c.gates))].name)
	stopping := slices.DeleteFunc(slices.Clone(c.gates), func(g *gate) bool {
		return way != "a stop of all" && (way != "a region's stop" || regionOf(g.name) != region)
	})
	drain := []time.Duration{0, 600 * time.Millisecond, 3 * time.Second}[r.IntN(3)]
	for _, g := range stopping {
		g.leaving = true
	}
	c.run(drain)
	for _, g := range stopping {
		g.stop()
		c.deliverAll()
	}
	if c.run(time.Duration(r.IntN(3000)) * time.Millisecond); during != nil {
		during()
	}
	c.run(time.Second)
	c.startAgain(stopping)
	if c.run(3 * time.Second); way == "a deploy" {
		c.deploy()
	}
	return fmt.Sprintf("%s after %v", way, drain)
}

// Gates restart while a limit is deleted, staged, a shadow or not yet made, for any length of time. It then comes into force, perhaps as they stop.
func TestALimitEndsExactlyWhateverItsStateWhileGatesRestart(t *testing.T) {
	eachCluster(t, 3**forecasts, func(c *cluster, r *rand.Rand, edit func(int)) string {
		units := func() int64 { return []int64{40, 100, 1000, 3000}[r.IntN(4)] }
		state, spent := []string{"deleted", "staged", "a shadow", "not made"}[r.IntN(4)], 0
		edge := periods[perHalfHour].At(c.now).End
		c.now = edge.Add(-[]time.Duration{25 * time.Minute, 10 * time.Minute, 3 * time.Minute}[r.IntN(3)])
		if c.settle(); state != "not made" {
			edit(int(units()))
			spent = c.spendUnevenly(r, r.IntN(2)*30)
		}
		switch state {
		case "a shadow":
			c.put(perHalfHour, limit{units: units(), shadow: true})
		case "deleted":
			c.delete(perHalfHour)
		case "staged":
			c.delete(perHalfHour)
			c.stage(perHalfHour, units())
		}
		if c.run(time.Second); r.IntN(3) > 0 { // on into a later window, in which the account may lapse or retire
			spent, c.now = 0, edge.Add([]time.Duration{time.Second, 3 * time.Minute, 5 * time.Minute, 35 * time.Minute, 65 * time.Minute}[r.IntN(5)])
			c.run(3 * time.Second)
		}
		story, last := c.restartSomehow(r, nil), units()
		story += ", then " + c.restartSomehow(r, func() {
			if state == "staged" {
				c.putStaged(perHalfHour, last)
			} else {
				c.put(perHalfHour, limit{units: last})
			}
		})
		c.run(loweringHoldsAfter)
		if spent += c.spendEverywhere(15 * time.Second); int64(spent) != last {
			return fmt.Sprintf("the limit was %s through %s, and ended at %d of %d", state, story, spent, last)
		}
		return ""
	})
}

func TestABucketIsFullWhateverItsStateWhileGatesRestart(t *testing.T) {
	eachCluster(t, *forecasts, func(gates *cluster, r *rand.Rand, _ func(int)) string {
		c, state := &bucketCluster{cluster: gates, seconds: 86400}, []string{"deleted", "staged", "not made"}[r.IntN(3)]
		switch state {
		case "deleted":
			c.putBucket(10, 100)
			c.run(3 * time.Second)
			c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
		case "staged":
			c.plan, c.closes = 1, 1
			c.putBucket(10, 100)
		}
		c.run(3 * time.Second)
		story := c.restartSomehow(r, nil)
		story += ", then " + c.restartSomehow(r, func() { c.closes = 0; c.putBucket(10, 100) })
		c.run(15 * time.Second)
		if allowed := c.spendAll(); allowed < 100-len(c.gates) { // each gate may be left with a part of a call
			return fmt.Sprintf("a bucket of 100 was %s through %s, and allowed %d calls", state, story, allowed)
		}
		return ""
	})
}

// The upgrade is finished while limits are deleted, staged or being born.
func TestCountOverspentHistoriesOfClosedLimitsInAnUpgrade(t *testing.T) {
	finishing := func(move func(*adversary)) func(*adversary) {
		return func(a *adversary) {
			a.finishAt = a.last() + a.Uint64N(200)
			move(a)
		}
	}
	restage, revive := finishing((*adversary).restage), finishing((*adversary).revive)
	countOverspentFrom(t, 8, movesInHistory/50, restage, restage, restage, revive, revive, finishing((*adversary).slip))
}

func TestABucketThatIsRaisedBeforeAnyGateRunsHasItsFirstBurst(t *testing.T) {
	for _, bursts := range [][]uint64{{200}, {200, 400, 4000}, {200, 100}, {200, 50, 300}} {
		c := &bucketCluster{cluster: newCluster(t), seconds: 86400}
		c.putBucket(10, 100)
		for _, burst := range bursts {
			c.run(5 * time.Second)
			c.putBucket(10, burst)
		}
		c.start("east/gate").catchUp()
		c.run(10 * time.Second)
		if allowed, want := c.spendAll(), min(100, int(slices.Min(bursts))); allowed < want-2 || allowed > want {
			t.Errorf("a bucket that was made with 100, and then had bursts of %v, allowed %d calls", bursts, allowed)
		}
	}
}

// In format 8 staging gives an account the staged terms, with their reserve. Draws from that would shrink the earlier ones, which may have been spent.
func TestADrawOnAStagedLimitOverspendsNothing(t *testing.T) {
	for _, format := range []int{8, 9} {
		c := newClusterIn(t, format, "a/gate", "b/gate")
		draw := func(g *gate) {
			end := int64(periods[perHalfHour].At(c.now).End)
			c.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: c.accounts[perHalfHour], End: end, Units: 1 << 30}}})
			c.settle()
		}
		c.put(perHalfHour, limit{units: 2000})
		c.run(time.Second)
		draw(c.gates[0])
		allowed := c.spendEverywhere(3 * time.Second)
		c.delete(perHalfHour)
		c.stage(perHalfHour, 10_000)
		c.settle()
		draw(c.gates[1])
		c.gates[0].kill()
		c.putStaged(perHalfHour, 2000)
		c.settle()
		if allowed += c.spendEverywhere(15 * time.Second); allowed != 2000 {
			t.Errorf("in format %d, a limit that was never above 2,000 allowed %d", format, allowed)
		}
	}
}

func TestADeletedBucketDoesNotFillAtARateThatIsOnlyStaged(t *testing.T) {
	for _, format := range []int{8, 9} {
		for _, rate := range []uint64{1, 100} {
			c := &bucketCluster{cluster: newClusterIn(t, format, "a/gate", "b/gate"), seconds: 1}
			c.putBucket(1, 4000)
			c.run(5 * time.Second)
			c.spendAll()
			c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
			c.plan, c.closes = 1, 1
			c.putBucket(100, 4000)
			c.edits = c.edits[:1] // so the judge knows only the terms that are in force
			c.run(20 * time.Second)
			c.closes = 0
			c.putBucket(rate, 4000)
			c.settle()
			c.spendAll()
			if c.run(10 * time.Second); c.spendAll() < 8*int(rate) {
				t.Errorf("in format %d, the bucket does not fill at %d a second: %+v", format, rate, c.allows)
			}
		}
	}
}

// A gate that starts with its folder sees each edit, where a new one sees only the last terms.
func TestAGateThatReplaysTheEditsOfAnUnfilledBucketHasItsFirstBurst(t *testing.T) {
	for _, bursts := range [][]uint64{{50}, {1000}, {200, 50, 300}} {
		c := &bucketCluster{cluster: newCluster(t), seconds: 86400}
		c.putBucket(10, 100)
		g := c.start("east/gate")
		g.takeSnapshot()
		g.kill() // so that the log does not list it yet
		for _, burst := range bursts {
			c.run(5 * time.Second)
			c.putBucket(10, burst)
		}
		c.gates = append(c.gates, g)
		g.catchUp()
		c.run(10 * time.Second)
		if allowed, want := c.spendAll(), min(100, int(slices.Min(bursts))); allowed < want-2 || allowed > want {
			t.Errorf("a bucket that was made with 100, and then had bursts of %v, allowed %d calls", bursts, allowed)
		}
	}
}
