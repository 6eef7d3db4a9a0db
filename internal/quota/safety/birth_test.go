package safety

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/quotasim"
)

func TestABucketThatIsAddedWhileAGateStopsDuringACutIsFull(t *testing.T) {
	for name, stops := range map[string]bool{"stop": true, "control": false} {
		t.Run(name, func(t *testing.T) {
			c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
			west := c.gates[1]
			west.loading = true
			c.putBucket(10, 100)
			c.run(time.Second)
			west.leaving = true
			if c.run(5 * time.Second); stops {
				west.stop()
				c.startAgain([]*gate{west})
			}
			west.loading, west.leaving = false, false
			c.run(15 * time.Second)
			if allowed := c.spendAll(); allowed < 95 {
				t.Errorf("a new bucket of 100 allowed %d calls", allowed)
			}
		})
	}
}

// The other histories of buckets begin with a birth in a calm. In these, gates stop, start and fall out of touch around it.
func TestNoBirthDuringADeployOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, func(t quotasim.Tester, scene uint64) { playBirth(t, scene, *bucketRun, false) })
}

func TestNoStagedBirthOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, func(t quotasim.Tester, scene uint64) { playBirth(t, scene, *bucketRun, true) })
}

// editedUnseen begins the histories in which a bucket is made and edited while no gate runs.
const editedUnseen = 1 << 40

func TestNoEditBeforeAnyGateRunsOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, func(t quotasim.Tester, scene uint64) { playBirth(t, scene, editedUnseen+*bucketRun, false) })
}

func playBirth(t quotasim.Tester, scene, history uint64, staged bool) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, history)), names: []int{perSecond}}
	var stopped []string
	for range 2 + a.IntN(3) {
		stopped = append(stopped, a.gateName())
	}
	a.cluster, stopped = newClusterIn(t, one(a, []int{8, 9, 9, 9}), stopped...), nil
	c := &bucketCluster{cluster: a.cluster, seconds: one(a, []uint32{1, 60, 86400})}
	some := func(move func(*gate)) func() {
		return func() {
			if len(a.gates) > 0 {
				move(one(a, a.gates))
			}
		}
	}
	stop := func(g *gate) {
		g.stop()
		stopped = append(stopped, g.name)
	}
	stopAll := func() {
		for _, g := range slices.Clone(a.gates) {
			stop(g)
		}
		a.run(a.upTo(5 * time.Second))
	}
	// It hears of the bucket between its renunciation and the hand-over of that account.
	stopSlowly := func(g *gate) {
		g.TendLinks()
		g.Holder.HandOver(1<<20, g.Now())
		g.catchUp()
		stop(g)
	}
	start := func() {
		if len(stopped) > 0 {
			a.start(stopped[0]).loading, stopped = a.IntN(3) == 0, stopped[1:]
		}
	}
	put := func() { c.putBucket(one(a, []uint64{1, 7}), one(a, []uint64{30, 100, 1000})) }
	cut := func(g *gate) { g.loading, g.leaving = a.IntN(4) > 0, a.IntN(2) == 0 }
	wait := func() { a.run(a.upTo(one(a, []time.Duration{time.Second, 5 * time.Second}))) }
	moves := []func(){
		some(stop), some(stop), some(stopSlowly), stopAll, start, start, some(cut), some(cut), some((*gate).catchUp), some((*gate).takeSnapshot),
		wait, wait, wait, a.settle, a.lagLog, a.restartKeeper, func() { a.inFormat8 = false },
	}
	for range a.IntN(6) {
		one(a, moves)()
	}
	create := put
	if staged { // the next put brings it into force
		c.plan, create = 1, func() { c.closes = 1; put(); c.closes = 0 }
	}
	if history >= editedUnseen {
		stopAll()
		for range 1 + a.IntN(3) {
			put()
			wait()
			one(a, []func(){wait, wait, a.restartKeeper, a.lagLog, start})()
		}
	}
	create()
	a.accounts[perSecond] = c.account
	spend := func() { c.spendAll() }
	remove := func() { c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) }); wait(); create() }
	moves = append(moves, spend, spend, spend, put, a.rarely(remove), a.rarely(a.beginEpoch))
	for range a.IntN(14) {
		one(a, moves)()
	}
	if staged {
		put()
	}
	for a.lag = 0; len(stopped) > 0; {
		start()
	}
	for range 4 {
		if a.run(a.upTo(4 * time.Second)); a.IntN(2) == 0 {
			spend()
		}
		for _, g := range a.gates {
			g.loading, g.leaving = false, false
		}
	}
	spend()
}

// Here gates go on running while no roster lists them, or are killed. Heirs stop in their turn, and a bucket may be a plan's.
func TestNoBirthAmongUnlistedGatesOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, func(t quotasim.Tester, scene uint64) { playUnlistedBirth(t, scene, *bucketRun) })
}

func playUnlistedBirth(t quotasim.Tester, scene, history uint64) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, history)), names: []int{perSecond}}
	a.cluster = newCluster(t, "r0/gate-0", "r0/gate-1", "r1/gate-0")
	c := &bucketCluster{cluster: a.cluster, seconds: one(a, []uint32{60, 86400}), plan: a.IntN(2)}
	some := func(move func(*gate)) func() { return func() { move(one(a, a.gates)) } }
	wait := func() { a.run(a.upTo(one(a, []time.Duration{time.Second, 5 * time.Second}))) }
	unlistAll := func() {
		for _, g := range a.gates {
			g.leaving = true
		}
		wait()
	}
	restart := func(end func(*gate)) func() {
		return some(func(g *gate) {
			end(g)
			next := a.start(g.name)
			next.loading, next.leaving = a.IntN(3) == 0, a.IntN(3) == 0
		})
	}
	moves := []func(){
		unlistAll, unlistAll, restart((*gate).stop), restart((*gate).stop), restart((*gate).kill), wait, wait, a.tick, a.feed, a.announce, a.sealSome,
		some(func(g *gate) { g.leaving, g.loading = false, false; a.settle() }), some(func(g *gate) { g.loading = true }),
		some(func(g *gate) { g.skew = a.upTo(2*tolerance-2*time.Millisecond) - tolerance + time.Millisecond }),
		some((*gate).catchUp), some((*gate).takeSnapshot), a.lagLog, a.restartKeeper,
	}
	for range a.IntN(6) {
		one(a, moves)()
	}
	put := func() { c.putBucket(one(a, []uint64{1, 7}), one(a, []uint64{100, 1000})) }
	put()
	a.accounts[perSecond] = c.account
	spend := func() { c.spendAll() }
	moves = append(moves, spend, spend, spend, spend, a.stand, a.rarely(put), a.rarely(a.beginEpoch))
	for range a.IntN(25) {
		one(a, moves)()
	}
	for _, g := range a.gates {
		g.loading, g.leaving = false, false
	}
	for a.lag = 0; a.IntN(4) > 0; a.run(2 * time.Second) {
		spend()
	}
	a.run(5 * time.Second)
	spend()
}

// A raise of the burst adds room, and no units.
func TestABucketThatWasRaisedBeforeAnyGateHadItDoesNotStartAtTheNewBurst(t *testing.T) {
	for _, format := range []int{8, 9} {
		for _, cut := range []bool{false, true} {
			c := &bucketCluster{cluster: newClusterIn(t, format, "east/gate"), seconds: 86400}
			g := c.gates[0]
			if g.loading = cut; !cut {
				g.stop()
				c.run(5 * time.Second)
			}
			c.putBucket(10, 10)
			c.run(5 * time.Second)
			c.putBucket(10, 4000)
			c.inFormat8, g.leaving = false, true
			if c.run(5 * time.Second); cut {
				g.stop()
			}
			c.startAgain([]*gate{g})
			c.run(10 * time.Second)
			if allowed := c.spendAll(); allowed > 10 {
				t.Errorf("format %d, cut %v: a bucket that was made with 10 allowed %d calls", format, cut, allowed)
			}
		}
	}
}

func TestABucketThatWasSpentIsNotFilledByTheFirstGatesOfANewEpoch(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "east/gate"), seconds: 86400}
	c.putBucket(10, 100)
	if c.run(5 * time.Second); c.spendAll() < 95 {
		t.Fatal("the bucket did not begin full")
	}
	g := c.gates[0]
	g.kill()
	c.beginEpoch()
	c.run(30 * time.Second)
	c.startAgain([]*gate{g})
	c.run(10 * time.Second)
	c.spendAll()
}

func TestABucketThatIsAddedAndEditedWhileNoGateRunsIsFull(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t), seconds: 86400}
	c.putBucket(10, 100)
	c.run(5 * time.Second)
	c.putBucket(20, 100)
	c.start("east/gate").catchUp()
	c.run(10 * time.Second)
	if allowed := c.spendAll(); allowed < 95 {
		t.Errorf("a new bucket of 100 allowed %d calls", allowed)
	}
}

// The gates stop at once or after a drain, and the bucket is added at each moment until they are back.
func TestABucketThatIsAddedAtAnyMomentOfARestartIsFull(t *testing.T) {
	for stopping := 1; stopping <= 2; stopping++ {
		for _, drain := range []time.Duration{0, 600 * time.Millisecond, 3 * time.Second} {
			for after := time.Duration(0); after <= 3*time.Second; after += 300 * time.Millisecond {
				c := &bucketCluster{cluster: newCluster(t, "east/gate", "west/gate"), seconds: 86400}
				stopped := slices.Clone(c.gates[:stopping])
				for _, g := range stopped {
					g.leaving = true
				}
				c.run(drain)
				for _, g := range stopped {
					g.stop()
				}
				c.run(after)
				c.putBucket(10, 100)
				c.run(3 * time.Second)
				c.startAgain(stopped)
				c.run(15 * time.Second)
				if allowed := c.spendAll(); allowed < 95 {
					t.Errorf("%d gates drain for %v, and a bucket of 100 comes %v later: it allowed %d calls", stopping, drain, after, allowed)
				}
			}
		}
	}
}
