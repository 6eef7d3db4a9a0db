package safety

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A drought is a weather whose one limit is a bucket of 1,000 a day, which gains a call in 86 s.
type drought struct {
	*weather
	bucket   *bucketCluster
	callers  map[*gate]bool
	toldAt   account.Time // when a gate first said limit_reached
	sinceSay int          // the calls that have been allowed since
}

func newDrought(t *testing.T, seed uint64) *drought {
	r := rand.New(rand.NewPCG(seed, 8))
	names := drawGates(r)
	if r.IntN(5) == 0 {
		names = []string{"r0/gate-0", "r0/gate-1", "r0/gate-2"}
	}
	w := &weather{cluster: newCluster(t, names...), Rand: r, cutUntil: map[string]account.Time{}, lives: map[*gate]*life{}}
	w.noDeaths = true // a gate that is taken for dead, and starts late with units on its disk, is Q17
	for _, g := range w.gates {
		w.bear(g)
	}
	d := &drought{weather: w, bucket: &bucketCluster{cluster: w.cluster, seconds: 86400}, callers: map[*gate]bool{}}
	d.bucket.putBucket(1000, []uint64{20, 100}[r.IntN(2)])
	w.settle()
	return d
}

func (d *drought) wait(span time.Duration) {
	for end := d.now.Add(span); d.now < end; {
		for _, l := range d.lives {
			l.busy = false // or the weather would make calls of its own
		}
		d.step()
		for _, g := range d.gates {
			if d.callers[g] && !g.paused && !g.Leaving && g.Now().Mono < g.lease.Until() && g.Table.Terms(1) != nil && d.IntN(3) == 0 {
				d.callAt(g)
				d.launch(g)
			}
		}
	}
}

func (d *drought) callAt(g *gate) {
	allowed := d.bucket.spend(g, 1)
	if allowed == 0 { // this is the call that has waited for a neighbour
		var bill grant.Bill
		if g.Table.Charge([]uint32{1}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
			allowed = 1
		} else if bill.Outcome == grant.Reached && d.toldAt == 0 {
			d.toldAt, d.told = d.now, fmt.Sprintf("%s said limit_reached after %d calls, at %v", g.name, d.spent, d.now.Sub(midnight))
			d.note("%s says limit_reached", g.name)
		}
	}
	if d.spent += allowed; d.toldAt != 0 && d.now.Sub(d.toldAt) < 80*time.Second {
		d.sinceSay += allowed
	}
}

func eachDrought(t *testing.T, faults func(*weather) []func()) {
	t.Parallel()
	seeds := []uint64{1644, 6475, 7088} // which have failed
	for i := range *forecasts {
		seeds = append(seeds, *firstForecast+i)
	}
	for _, seed := range seeds {
		d := newDrought(t, seed)
		for range 3 + d.IntN(6) {
			d.callers[one(&adversary{Rand: d.Rand}, d.gates)] = d.IntN(3) > 0
			d.wait(time.Duration(d.IntN([]int{500, 3000, 8000}[d.IntN(3)])) * time.Millisecond)
			one(&adversary{Rand: d.Rand}, faults(d.weather))()
		}
		d.wait(12 * time.Second)
		for _, g := range d.gates {
			d.callers[g] = true
		}
		for range 8 {
			if d.wait(5 * time.Second); d.toldAt != 0 {
				break
			}
		}
		if d.wait(5 * time.Second); d.toldAt == 0 {
			t.Errorf("seed %d: the tenant was not told limit_reached, after %d calls", seed, d.spent)
		} else if d.sinceSay > 1 { // one may come of the refill
			t.Errorf("seed %d: %s, and %d more were allowed%s", seed, d.told, d.sinceSay, d.story)
		}
	}
}

func TestABucketIsCalledEmptyOnlyOnceItIsWithNoFault(t *testing.T) {
	eachDrought(t, func(*weather) []func() { return []func(){func() {}} })
}

func TestABucketIsCalledEmptyOnlyOnceItIsThroughCutsAndPauses(t *testing.T) {
	eachDrought(t, func(w *weather) []func() { return []func(){w.cut, w.pause} })
}

func TestABucketIsCalledEmptyOnlyOnceItIsThroughCleanStops(t *testing.T) {
	eachDrought(t, func(w *weather) []func() { return []func(){w.stopOne, w.stopOne, w.cut, w.pause} })
}

// The holder has gathered the parts of a call, so its neighbour has next to nothing.
func TestAnEmptyBucketSaysWhenItWillHaveACall(t *testing.T) {
	for caller := range 2 {
		c := &bucketCluster{cluster: newCluster(t, "east/gate-0", "east/gate-1", "west/gate-0"), seconds: 86400}
		c.putBucket(1000, 20)
		c.run(6 * time.Second)
		g := c.gates[caller]
		c.drainBucket(g, 50*time.Second)
		var bill grant.Bill
		for end := c.now.Add(20 * time.Second); bill.Outcome != grant.Reached && c.now < end; {
			c.drainBucket(g, 150*time.Millisecond)
			g.Table.Charge([]uint32{c.account}, g.Now(), false, &bill)
		}
		// It was full for 6 s, and has since gained over half of a call.
		if bill.Outcome != grant.Reached || bill.RetryAfter < 20 || bill.RetryAfter > 45 {
			t.Errorf("at %s the outcome was %v, with a wait of %d s", g.name, bill.Outcome, bill.RetryAfter)
		}
	}
}
