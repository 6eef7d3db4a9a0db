package safety

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/quotasim"
)

func TestNoHistoryOverspendsABucket(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		for history := range uint64(5) {
			playBucket(t, rapid.Uint64().Draw(t, "scene"), history)
		}
	})
}

// The number of a history says which moves it has most of.
const (
	withDesertions = (iota + 1) << 32 // gates stop while they are out of touch
	withShrinking                     // lowerings while gates come and go
	withOutages                       // times with no gate in the roster
	withRestores                      // restores, which gates may outlive
	withRegions                       // regions are weighed and retired
	withSlowing                       // lower rates, which gates hear of one by one
)

var bucketRun = flag.Uint64("bucket-run", 0, "which set of histories TestCountOverspentHistoriesOfBuckets plays")

func TestCountOverspentHistoriesOfBuckets(t *testing.T)         { playBuckets(t, 0) }
func TestNoStopDuringACutOverspendsABucket(t *testing.T)        { playBuckets(t, withDesertions) }
func TestNoLoweringDuringADeployOverspendsABucket(t *testing.T) { playBuckets(t, withShrinking) }
func TestNoStopOfEveryGateOverspendsABucket(t *testing.T)       { playBuckets(t, withOutages) }
func TestNoRestoreOverspendsABucket(t *testing.T)               { playBuckets(t, withRestores) }
func TestNoChangeOfRegionsOverspendsABucket(t *testing.T)       { playBuckets(t, withRegions) }
func TestNoLowerRateOverspendsABucket(t *testing.T)             { playBuckets(t, withSlowing) }

func playBuckets(t *testing.T, kind uint64) {
	playScenes(t, *histories/2, func(t quotasim.Tester, scene uint64) { playBucket(t, scene, kind+*bucketRun) })
}

// playScenes plays the same histories on every run, and goes on after one that fails.
func playScenes(t *testing.T, scenes int, play func(t quotasim.Tester, scene uint64)) {
	t.Parallel()
	overspent := 0
	for scene := range uint64(scenes) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { play(t, scene) }); failure != "" {
			overspent++
			t.Errorf("history %d: %s", scene, failure)
		}
	}
	t.Logf("%d of %d histories overspend", overspent, scenes)
}

// A bucketAdversary has the moves of an adversary, and others that aim at the one bucket of its cluster.
type bucketAdversary struct {
	*adversary
	bucket *bucketCluster
}

func playBucket(t quotasim.Tester, scene, history uint64) {
	a := &bucketAdversary{adversary: &adversary{Rand: rand.New(rand.NewPCG(scene, history)), names: []int{perSecond}}}
	var gates []string
	for range 2 + a.IntN(4) {
		gates = append(gates, a.gateName())
	}
	a.cluster = newClusterIn(t, one(a, []int{8, 9, 9, 9}), gates...)
	c := &bucketCluster{cluster: a.cluster, seconds: one(a, []uint32{1, 1, 1, 10, 60})}
	a.bucket = c
	a.editBucket()
	a.accounts[perSecond] = c.account

	moves := []func(){a.tick, a.tick, a.feed, a.settle, a.rarely(func() { a.inFormat8 = false }), a.rest, a.rest, a.straddle, func() { c.spendAll() }, func() { c.spend(one(a, a.gates), 1+a.IntN(20)) }}
	for _, fault := range [][]func(){
		{a.displace, a.displace}, {a.outrun}, {a.blackout}, {a.miss}, {a.squeeze}, {a.withdraw, a.receive}, {a.siphon, a.siphon}, {a.send, a.misdeliver}, {a.skewClock}, {a.lagLog}, {a.announce, a.sealSome}, {a.stand, a.stand},
		{a.replace, a.join}, {a.rarely(a.editBucket)}, {a.restartKeeper, a.reload}, {a.rarely(a.rarely(a.flap))}, {a.rarely(a.beginEpoch)}, {a.rarely(a.hibernate)},
	} {
		if a.IntN(5) < 2 {
			moves = append(moves, fault...)
		}
	}
	length := 120
	if history >= withSlowing {
		a.inFormat8 = false
		moves, length = append(moves, slices.Repeat([]func(){a.slow}, 2*len(moves))...), 5
	} else if history >= withRegions {
		a.inFormat8 = false
		moves, length = append(moves, slices.Repeat([]func(){a.setRegion}, len(moves)/2)...), 40
	} else if history >= withRestores {
		moves, length = append(moves, slices.Repeat([]func(){a.rewind}, 2*len(moves))...), 4
	} else if history >= withOutages {
		moves, length = append(moves, slices.Repeat([]func(){a.outage}, 2*len(moves))...), 6
	} else if history >= withShrinking {
		moves, length = append(moves, slices.Repeat([]func(){a.shrink}, len(moves))...), 12
	} else if history >= withDesertions {
		moves, length = append(moves, slices.Repeat([]func(){a.desertBucket}, len(moves)/2)...), 30
	}
	for range length {
		one(a, moves)()
	}
}

func (a *bucketAdversary) editBucket() {
	c := a.bucket
	if c.account != 0 && a.IntN(3) == 0 { // the limit is deleted for a while
		c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
		a.pass(a.upTo(6 * time.Second))
		a.settle()
	}
	limit := one(a, []uint64{1, 7, 20, 100})
	least := (2*limit + uint64(c.seconds) - 1) / uint64(c.seconds)
	c.putBucket(limit, least*one(a, []uint64{1, 1, 2, 3, 8, 20})+one(a, []uint64{0, 0, 1, 20}))
}

// rest lets the bucket fill while some gates are idle, and others are touched.
func (a *bucketAdversary) rest() {
	c := a.bucket
	for range a.IntN(12) {
		a.pass(a.upTo(time.Duration(c.seconds) * time.Second))
		a.settle()
		c.spend(one(a, a.gates), a.IntN(2))
	}
}

// straddle drains at both sides of the next edges, as early and as late as clocks allow.
func (a *bucketAdversary) straddle() {
	a.settle()
	edge := account.Period(1).At(a.now.Add(tolerance)).End
	for _, step := range []struct{ at, skew time.Duration }{{23, -24}, {23, 0}, {977, 24}, {1977, 24}} {
		a.now = edge.Add(step.at * time.Millisecond)
		for _, g := range a.gates {
			g.skew = step.skew * time.Millisecond
			g.catchUp()
		}
		a.bucket.spendAll()
	}
}

func (a *bucketAdversary) someOffset() time.Duration {
	return one(a, []time.Duration{0, 0, 0, time.Second, -time.Second})
}

func (a *bucketAdversary) withdraw() {
	a.bucket.withdraw(one(a, a.gates), a.someOffset(), one(a, []int64{1, 1000, everything}))
}

func (a *bucketAdversary) receive() {
	c := a.bucket
	if len(c.parcels) > 0 {
		c.receive(one(a, a.gates), max(a.IntN(len(c.parcels)), len(c.parcels)-1-a.IntN(3)))
	}
}

// siphon has one gate send all that it can to another, second after second, and then drains them all. The
// receiver may spend it at once, or keep it. The giver may be idle in every other second.
func (a *bucketAdversary) siphon() {
	c := a.bucket
	from, to, offset, step, spends := one(a, a.gates), one(a, a.gates), a.someOffset(), time.Duration(1+a.IntN(2))*time.Second, a.IntN(2) == 0
	for range 1 + a.IntN(8) {
		a.settle()
		if spends {
			c.spend(to, plenty)
		}
		if c.withdraw(from, offset, everything) {
			c.receive(to, len(c.parcels)-1)
		}
		for range step / time.Second {
			a.pass(time.Second)
			if to.catchUp(); spends {
				c.spend(to, plenty)
			}
		}
		if spends && a.IntN(2) == 0 {
			from.catchUp()
			c.spend(from, plenty)
		}
	}
	a.straddle()
}

// displace takes room from gates that are full, and lets their surpluses move or lie while the others refill.
func (a *bucketAdversary) displace() {
	a.rest()
	one(a, []func(){a.announce, a.stand, a.replace, a.join})()
	if a.seal(a.last()); a.IntN(4) == 0 {
		a.editBucket()
	}
	for range a.IntN(12) {
		a.pass(a.upTo(1500 * time.Millisecond))
		for _, g := range a.gates {
			g.catchUp()
		}
		one(a, []func(){a.send, a.send, a.deliverAll, a.misdeliver, a.withdraw, a.receive})()
	}
	a.bucket.spendAll()
	a.straddle()
}

// blackout stops gates cleanly, and starts others once the bucket may have been edited.
func (a *bucketAdversary) blackout() {
	a.rest()
	if a.IntN(2) == 0 {
		a.editBucket()
		a.run(a.upTo(7 * time.Second))
	}
	var names []string
	for _, g := range slices.Clone(a.gates[a.IntN(2):]) {
		names = append(names, g.name)
		g.stop()
	}
	a.settle()
	for range a.IntN(3) {
		a.editBucket()
		a.pass(a.upTo(4 * time.Second))
	}
	for _, name := range names {
		a.start(name).catchUp()
	}
	a.run(a.upTo(5 * time.Second))
	a.straddle()
}

// outrun gathers a full bucket at one gate, and edits it. That gate hears nothing of the edit, and spends as its lease ends.
func (a *bucketAdversary) outrun() {
	c := a.bucket
	a.pass(one(a, []time.Duration{0, time.Minute, time.Hour}))
	a.settle()
	deaf, gathers := one(a, a.gates), a.IntN(2) == 0
	if a.IntN(3) == 0 && len(a.gates) < 7 { // others are dealt units, and hear of the bucket only after the edit
		for range 3 {
			a.start(a.gateName()).loading = true
		}
		for range 6 {
			c.spend(deaf, 1)
			a.run(time.Second)
		}
	}
	gather := func() {
		for _, g := range a.gates {
			if g != deaf {
				c.giveWithoutRoom(g, deaf)
			}
		}
	}
	a.now = account.Period(1).At(a.now).End.Add(a.upTo(time.Second))
	a.settle()
	gather()
	for range 1 + a.IntN(2) {
		burst := uint64(c.edits[len(c.edits)-1].burst)
		if limit := burst * uint64(c.seconds) / one(a, []uint64{3, 5, 6, 10}); limit > 0 {
			c.putBucket(limit, burst)
		}
	}
	for _, wait := range []time.Duration{0, time.Second, lease.Length - time.Second - time.Millisecond} {
		a.pass(wait)
		for _, g := range a.gates {
			if g != deaf {
				one(a, []func(){g.catchUp, g.catchUp, g.takeSnapshot})()
				g.prove()
				c.spend(g, 1)
			}
		}
		if gathers {
			gather()
		}
	}
	for _, g := range a.gates {
		g.loading = false
	}
	c.spendAll()
	a.now = account.Period(1).At(a.now).End
	c.spendAll()
}

// reshape edits the rate, the burst or both, and often undoes an earlier edit.
func (a *bucketAdversary) reshape() {
	c := a.bucket
	like := c.edits[len(c.edits)-1-a.IntN(min(len(c.edits), 2))]
	limit, burst := uint64(like.rate*float64(c.seconds)+0.5), uint64(like.burst)
	switch a.IntN(5) {
	case 0:
		limit = one(a, []uint64{1, 7, 100})
	case 1:
		burst = burst * one(a, []uint64{50, 70, 90}) / 100
	case 2:
		burst = one(a, []uint64{300, 1000})
	}
	if a.IntN(4) == 0 {
		c.plan = a.IntN(3)
	}
	c.putBucket(limit, max(burst, (2*limit+uint64(c.seconds)-1)/uint64(c.seconds)))
}

// miss has a gate out of touch, in the roster or out of it, while the bucket is edited. It may never have heard of the bucket.
func (a *bucketAdversary) miss() {
	c := a.bucket
	a.settle()
	g := one(a, a.gates)
	seesaw := a.IntN(2) == 0 // the rate falls and returns, in a bucket that is too deep to fill meanwhile
	if seesaw {
		c.putBucket(7*uint64(c.seconds), 4000)
		a.settle()
	}
	if c.spendAll(); a.IntN(4) == 0 {
		g = a.start(a.gateName())
	}
	g.loading, g.leaving = true, a.IntN(2) == 0
	for i := range 1 + a.IntN(3) {
		if seesaw {
			c.putBucket([]uint64{1, 7 * uint64(c.seconds)}[i%2], 4000)
		} else {
			a.reshape()
		}
		a.settle()
		a.pass(one(a, []time.Duration{time.Second, 5 * time.Second, time.Minute, 5 * time.Minute}))
		if a.settle(); a.IntN(6) == 0 {
			c.spendAll()
		}
		a.inFormat8 = a.inFormat8 && a.IntN(4) > 0
	}
	g.loading, g.leaving = false, false
	one(a, []func(){g.catchUp, g.takeSnapshot})()
	a.settle()
	c.spendAll()
	a.straddle()
}

// squeeze edits a full bucket whose units are on the move. Gates hear of it one by one, and units go on moving meanwhile.
func (a *bucketAdversary) squeeze() {
	c := a.bucket
	c.putBucket(one(a, []uint64{1, 7}), one(a, []uint64{300, 1000}))
	a.settle()
	a.pass(24 * time.Hour)
	a.settle()
	move := func() {
		one(a, []func(){a.withdraw, a.receive, a.send, a.announce, a.stand, a.sealSome, func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }})()
	}
	for range a.IntN(4) {
		one(a, []func(){move, move, a.replace})()
	}
	for range 1 + a.IntN(2) {
		a.reshape()
		for range a.IntN(12) {
			a.pass(a.upTo(600 * time.Millisecond))
			one(a, a.gates).catchUp()
			move()
			move()
		}
	}
	for range a.IntN(8) {
		a.pass(time.Second)
		a.settle()
	}
	c.spendAll()
	for len(c.parcels) > 0 {
		a.receive()
		c.spendAll()
	}
	a.straddle()
}

func (a *bucketAdversary) skewClock() {
	one(a, a.gates).skew = a.upTo(2*tolerance-2*time.Millisecond) - tolerance + time.Millisecond
}

// desertBucket has gates fall out of touch with a full bucket, which may then be edited. They are sent units, and stop or return.
func (a *bucketAdversary) desertBucket() {
	c := a.bucket
	c.putBucket(one(a, []uint64{1, 7}), one(a, []uint64{300, 1000}))
	a.settle()
	a.pass(24 * time.Hour)
	a.settle()
	if a.IntN(2) == 0 && len(a.gates) < 7 { // it is dealt units, and has never heard of the bucket
		a.start(a.gateName()).loading = true
		a.run(4 * time.Second)
	}
	for _, g := range a.gates {
		if a.IntN(2) == 0 {
			g.loading, g.leaving = true, a.IntN(2) == 0
		}
	}
	for range a.IntN(10) {
		switch g := one(a, a.gates); a.IntN(6) {
		case 0:
			a.reshape()
		case 1:
			g.stop()
			a.start(g.name).loading = a.IntN(2) == 0
		case 2:
			g.follow(a.last())
		case 3:
			g.catchUp()
			c.withdraw(one(a, a.gates), 0, everything)
			if len(c.parcels) > 0 {
				c.receive(g, len(c.parcels)-1)
			}
		default:
			a.run(a.upTo(3 * time.Second))
		}
	}
	for _, g := range a.gates {
		g.loading, g.leaving = false, false
	}
	a.run(a.upTo(8 * time.Second))
	c.spendAll()
	a.straddle()
}

// shrink lowers a full bucket again and again, while gates stop, start and fall out of touch, and hear of it one by one.
// A calm may come between, so that lowerings which shrink all units are mixed with those that each lot pays for.
func (a *bucketAdversary) shrink() {
	c := a.bucket
	c.putBucket(one(a, []uint64{1, 7}), 1000)
	a.settle()
	a.pass(24 * time.Hour)
	a.settle()
	var stopped []string
	lower := func() {
		last := c.edits[len(c.edits)-1]
		if a.IntN(4) == 0 {
			c.plan = a.IntN(3)
		}
		c.putBucket(uint64(last.rate*float64(c.seconds)+0.5), max(uint64(last.burst)*one(a, []uint64{30, 50, 80, 99, 120})/100, 200))
	}
	stop := func() {
		if g := one(a, a.gates); len(a.gates) > 1 {
			g.stop()
			stopped = append(stopped, g.name)
		}
	}
	start := func() {
		if len(stopped) > 0 {
			a.start(stopped[0]).loading, stopped = a.IntN(3) == 0, stopped[1:]
		}
	}
	cut := func() { g := one(a, a.gates); g.loading, g.leaving = a.IntN(2) == 0, a.IntN(3) == 0 }
	hear := func() { g := one(a, a.gates); one(a, []func(){g.catchUp, g.catchUp, g.takeSnapshot})() }
	give := func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }
	wait := func() {
		a.run(one(a, []time.Duration{150 * time.Millisecond, time.Second, 3 * time.Second, 13 * time.Second}))
	}
	for range 4 + a.IntN(16) {
		one(a, []func(){lower, lower, a.reshape, stop, stop, start, cut, hear, hear, give, a.withdraw, a.receive, a.send, a.announce, wait, a.rarely(a.beginEpoch)})()
	}
	for len(stopped) > 0 {
		start()
	}
	if a.IntN(2) == 0 { // those in touch are drained before the others return
		a.run(3 * time.Second)
		c.spendAll()
	}
	for _, g := range a.gates {
		g.loading, g.leaving = false, false
	}
	for range 4 {
		a.run(a.upTo(2 * time.Second))
		c.spendAll()
	}
	for len(c.parcels) > 0 {
		a.receive()
		c.spendAll()
	}
}

// outage empties the roster while a deep bucket is full. Gates stop, or live on unlisted, and others come and go meanwhile.
// The bucket may be edited, the log may lag, and gates draw what is dealt to nobody. Lots arrive before or after the newcomers are known.
func (a *bucketAdversary) outage() {
	c := a.bucket
	rate := one(a, []uint64{1, 1, 7, 20})
	c.putBucket(rate, one(a, []uint64{300, 4000}))
	a.settle()
	a.pass(72 * time.Hour)
	a.settle()
	if a.IntN(2) == 0 { // with one lot, no other makes up for what it fails to pay
		for _, g := range a.gates[1:] {
			c.giveWithoutRoom(g, a.gates[0])
		}
	}
	leave := func() {
		for _, g := range slices.Clone(a.gates[a.IntN(5)/4:]) { // now and then one stays
			switch a.IntN(4) {
			case 0:
				g.leaving, g.loading = true, a.IntN(2) == 0
			case 1:
				c.withdraw(g, 0, everything)
				g.kill()
			default:
				g.stop()
				a.deliverAll()
			}
		}
		one(a, []func(){a.settle, a.settle, a.settle, func() { a.command(presence()) }})()
	}
	arrive := func() {
		for range 1 + a.IntN(4) {
			a.start(a.gateName())
		}
		one(a, []func(){a.settle, a.settle, a.announce})()
	}
	draw := func() {
		for _, g := range a.gates {
			end := account.Period(1).At(a.now.Add(a.someOffset())).End
			a.command(&nodev1.QuotaCommand{Draws: []*nodev1.Draw{{Gate: g.Table.Incarnation(), Account: c.account, End: int64(end), Units: everything}}})
			if !g.loading && a.IntN(3) > 0 {
				g.catchUp()
				c.spend(g, 1)
			}
		}
	}
	wait := func() {
		a.pass(a.upTo(one(a, []time.Duration{3 * time.Second, time.Minute, 10 * time.Minute, 3 * time.Hour})))
		if a.IntN(4) > 0 {
			a.settle()
		}
	}
	leave()
	for range 1 + a.IntN(4) {
		one(a, []func(){wait, wait, wait, wait, a.reshape, a.lagLog, a.sealSome, a.restartKeeper, func() { arrive(); a.run(a.upTo(4 * time.Second)); leave() }})()
	}
	if a.IntN(4) == 0 { // the empty roster then stays in force for long after the next is announced
		a.votersAhead = a.upTo(20 * time.Second)
		a.lag = max(a.lag, a.upTo(time.Minute))
	}
	for _, g := range a.gates {
		g.leaving, g.loading = false, false
	}
	arrive()
	a.lag = 0
	for range a.IntN(8) {
		one(a, []func(){arrive, draw, draw, a.receive, a.tick, a.rarely(a.reshape), func() { a.run(a.upTo(2 * time.Second)) }})()
	}
	a.votersAhead = 0
	for range 3 {
		for a.settle(); len(c.parcels) > 0; {
			a.receive()
		}
		c.spendAll()
		a.run(a.upTo(2 * time.Second))
	}
	for len(a.gates) > 4 {
		a.gates[0].kill()
	}
}

// rewind restores a backup of a deep bucket. Since that was made, gates may have been cut off, and the bucket spent or edited.
func (a *bucketAdversary) rewind() {
	c := a.bucket
	rate, burst := one(a, []uint64{1, 7}), one(a, []uint64{300, 1000})
	c.putBucket(rate, burst)
	a.settle()
	a.pass(24 * time.Hour)
	a.settle()
	saved, terms := a.backUp(), c.edits[len(c.edits)-1]
	cutOff := func() {
		g := one(a, a.gates)
		g.leaving, g.loading = true, true
	}
	surge := func() {
		c.putBucket(50*uint64(c.seconds), burst)
		a.run(a.upTo(10 * time.Second))
		c.putBucket(rate, burst)
	}
	one(a, []func(){cutOff, a.tick})()
	for range a.IntN(4) {
		one(a, []func(){cutOff, surge, surge, a.reshape, a.withdraw, a.receive, func() { c.spendAll() }, func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }})()
		a.pass(a.upTo(one(a, []time.Duration{time.Second, 10 * time.Second, 2 * time.Minute})))
		a.settle()
	}
	if a.IntN(2) == 0 {
		a.run(4 * time.Second)
		c.spendAll()
	}
	a.restore(saved)
	terms.at = a.now
	c.edits = append(c.edits, terms)
	c.allows = append(c.allows, allows{c.now, 0, c.refilled()})
	for _, g := range slices.Clone(a.gates) {
		g.takeSnapshot() // so a gate that was cut off never hears the lost changes
		if g.leaving, g.loading = false, false; a.IntN(4) == 0 {
			g.kill()
			a.start(g.name)
		}
	}
	for range 4 {
		a.run(a.upTo(6 * time.Second))
		c.spendAll()
	}
}

// slow lowers the rate of a full bucket. Units move and are spent while gates hear of it, and all are drained at any moment after.
func (a *bucketAdversary) slow() {
	c, burst := a.bucket, one(a, []uint64{200, 300, 1000})
	c.putBucket(100*uint64(c.seconds), burst)
	a.settle()
	a.pass(time.Hour + a.upTo(time.Second))
	a.settle()
	lower := func() { c.putBucket(one(a, []uint64{1, 10, 60})*uint64(c.seconds), burst-one(a, []uint64{0, 0, 80})) }
	if a.IntN(2) == 0 { // so that gates hear of the edit under different weights
		a.stand()
		a.run(a.upTo(3 * time.Second))
	}
	lower()
	give := func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }
	hear := func() { one(a, a.gates).catchUp() }
	for range a.IntN(24) {
		a.pass(a.upTo(500 * time.Millisecond))
		one(a, []func(){hear, hear, hear, a.settle, give, a.withdraw, a.receive, a.skewClock, a.rarely(a.stand), a.rarely(lower)})()
	}
	for range 8 {
		c.spendAll()
		a.pass(a.upTo(time.Second))
		a.settle()
	}
}
