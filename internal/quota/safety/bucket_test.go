package safety

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A bucketCluster has one limit, a token bucket with a cost of one, and holds every span of true time to its bound.
type bucketCluster struct {
	*cluster
	account uint32
	seconds uint32
	plan    int   // whose slot the next edit makes it follow; zero for none
	closes  int64 // of that slot
	edits   []bucketEdit
	allows  []allows
	parcels []parcel
}

type bucketEdit struct {
	at          account.Time
	burst, rate float64
}

type allows struct {
	at       account.Time
	calls    int
	refilled float64 // by then, in all
}

// A parcel is units on their way between two gates.
type parcel struct {
	window      account.Window
	units, room int64
	epoch       uint64
	paid        account.Toll
}

func (c *bucketCluster) putBucket(limit, burst uint64) {
	put := &tollgatev1.Limit{Tenant: "t", Limit: limit, WindowSeconds: c.seconds, Burst: burst}
	terms, fresh := account.TermsOf(put), c.account == 0
	var slot *nodev1.Slot
	if c.plan != 0 {
		slot = &nodev1.Slot{Number: uint32(c.plan), Edits: c.slots[c.plan].GetEdits(), Limit: put, Closes: c.closes}
		c.slots[c.plan], terms = slot, account.SlotTerms(slot, c.Ledger.Deal().Epoch)
	}
	if fresh {
		c.account = c.Ledger.NextID()
	}
	c.commit(func(l *ledger.Ledger, _ ledger.Entry) {
		if fresh {
			l.Create(c.account, terms)
		} else if slot != nil && l.Account(c.account).Slot == slot.Number {
			l.EditSlots([]*nodev1.Slot{slot})
		} else {
			l.Edit(c.account, terms)
		}
	})
	c.edits = append(c.edits, bucketEdit{c.now, float64(burst), float64(limit) / float64(c.seconds)})
	c.allows = append(c.allows, allows{c.now, 0, c.refilled()}) // so that a span begins here
}

// spend makes up to so many calls at a gate, and returns how many were allowed.
func (c *bucketCluster) spend(g *gate, calls int) (allowed int) {
	now := g.Now()
	var bill grant.Bill
	for ; allowed < calls && now.Mono < g.lease.Until() && g.Table.Terms(c.account) != nil; allowed++ {
		if g.Table.Charge([]uint32{c.account}, now, true, &bill); bill.Outcome == grant.Wait {
			g.Await(&bill)
		}
		if bill.Outcome != grant.Paid {
			break
		}
	}
	if g.checkBooks(); allowed > 0 {
		c.allows = append(c.allows, allows{c.now, allowed, c.refilled()})
		c.checkSpans()
	}
	return allowed
}

func (c *bucketCluster) spendAll() (allowed int) {
	for _, g := range c.gates {
		allowed += c.spend(g, plenty)
	}
	return allowed
}

// refilled returns all that the bucket can have gained so far. While gates may go by either of two rates, the higher counts.
func (c *bucketCluster) refilled() (calls float64) {
	ends, times := make([]account.Time, len(c.edits)), []account.Time{c.now}
	for i, e := range c.edits {
		if ends[i] = c.now; i+1 < len(c.edits) {
			ends[i] = min(account.Period(1).At(c.edits[i+1].at.Add(2*time.Second)-1).End.Add(tolerance), c.now)
		}
		times = append(times, e.at, ends[i])
	}
	slices.Sort(times)
	for j, from := range times[:len(times)-1] {
		rate := 0.0
		for i, e := range c.edits {
			if e.at <= from && from < ends[i] {
				rate = max(rate, e.rate)
			}
		}
		calls += rate * times[j+1].Sub(from).Seconds()
	}
	return calls
}

// checkSpans checks those that end now. An edit holds from the first second that begins 2 s after it. A span may have
// the burst that it began with, and each moment's refill. Only one in which an edit was made may have two seconds more, at the highest rate.
func (c *bucketCluster) checkSpans() {
	next, first := len(c.edits)-1, len(c.edits)-1 // the edits that may be in force as the span begins
	spent, margin, most := 0, 0.0, c.edits[next]
	for _, a := range slices.Backward(c.allows) {
		for ; next > 0 && c.edits[next].at.Add(2*time.Second) > account.Period(1).At(a.at.Add(-tolerance)).Start; next-- {
			earlier := c.edits[next-1]
			most.burst, most.rate = max(most.burst, earlier.burst), max(most.rate, earlier.rate)
		}
		if len(c.edits) > 1 && a.at <= c.edits[len(c.edits)-1].at {
			margin = 2
		}
		for first > 0 && c.edits[first].at > a.at {
			first--
		}
		burst := 0.0
		for _, e := range c.edits[next : max(first, next)+1] {
			burst = max(burst, e.burst)
		}
		if a.at.Sub(c.edits[0].at) <= 2*time.Second { // a new bucket is full by any terms that it soon gets
			burst = most.burst
		}
		span, refill := c.now.Sub(a.at).Seconds(), c.allows[len(c.allows)-1].refilled-a.refilled
		if spent += a.calls; float64(spent) > burst+refill+most.rate*margin+1e-4 {
			c.t.Fatalf("overspent: %d calls in %.3f s up to %d, where %.1f are promised, with the terms %+v", spent, span, c.now, burst+refill+most.rate*margin, c.edits[next:])
		}
	}
}

func (c *bucketCluster) knows(g *gate) bool {
	g.Holder.Work(g.Now(), 0) // which tells the table the time
	return g.Table.Terms(c.account) != nil
}

const everything = 1 << 40

// withdraw makes a parcel of the window at some offset from now, and reports whether the gate knew of the bucket.
func (c *bucketCluster) withdraw(g *gate, offset time.Duration, most int64) bool {
	if !c.knows(g) {
		return false
	}
	w := account.Period(1).At(c.now.Add(offset))
	paid := g.Table.TollPaid(c.account)
	units := g.Table.Withdraw(c.account, w, most)
	c.parcels = append(c.parcels, parcel{w, units, g.Table.LendRoom(c.account, w, units), g.Table.Deal().Epoch, paid})
	return true
}

func (c *bucketCluster) receive(g *gate, i int) {
	if p := c.parcels[i]; c.knows(g) && p.epoch == g.Table.Deal().Epoch {
		g.Table.ReceiveInBucket(c.account, p.window, p.units, p.room, p.paid, g.Now())
	}
	c.parcels = slices.Delete(c.parcels, i, i+1)
}

// giveWithoutRoom moves all of a gate's units, as a hand-over does.
func (c *bucketCluster) giveWithoutRoom(from, to *gate) {
	if w := account.Period(1).At(c.now); c.knows(from) {
		c.parcels = append(c.parcels, parcel{w, from.Table.Withdraw(c.account, w, everything), 0, from.Table.Deal().Epoch, from.Table.TollPaid(c.account)})
		c.receive(to, len(c.parcels)-1)
	}
}

func TestNoHistoryOverspendsABucket(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		for history := range uint64(5) {
			playBucket(t, rapid.Uint64().Draw(t, "scene"), history)
		}
	})
}

// TestCountOverspentHistoriesOfBuckets plays the same histories on every run, and goes on after one that fails.
func TestCountOverspentHistoriesOfBuckets(t *testing.T) {
	t.Parallel()
	overspent := 0
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, *bucketRun) }); failure != "" {
			overspent++
			t.Errorf("history %d: %s", scene, failure)
		}
	}
	t.Logf("%d of %d histories overspend", overspent, *histories/2)
}

// From this number on, histories also have gates that stop while they are out of touch.
const withDesertions = 1 << 32

func TestNoStopDuringACutOverspendsABucket(t *testing.T) {
	t.Parallel()
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, withDesertions+*bucketRun) }); failure != "" {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
}

// From this number on, they also have lowerings while gates come and go.
const withShrinking = 2 * withDesertions

func TestNoLoweringDuringADeployOverspendsABucket(t *testing.T) {
	t.Parallel()
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, withShrinking+*bucketRun) }); failure != "" {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
}

// From this number on, they also have times with no gate in the roster.
const withOutages = 3 * withDesertions

func TestNoStopOfEveryGateOverspendsABucket(t *testing.T) {
	t.Parallel()
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, withOutages+*bucketRun) }); failure != "" {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
}

// From this number on, they have restores in place of those, which gates may outlive.
const withRestores = 4 * withDesertions

func TestNoRestoreOverspendsABucket(t *testing.T) {
	t.Parallel()
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, withRestores+*bucketRun) }); failure != "" {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
}

// From this number on, they have regions that are weighed and retired, in place of those.
const withRegions = 5 * withDesertions

func TestNoChangeOfRegionsOverspendsABucket(t *testing.T) {
	t.Parallel()
	for scene := range uint64(*histories / 2) {
		if failure := quotasim.FailureOf(func(t quotasim.Tester) { playBucket(t, scene, withRegions+*bucketRun) }); failure != "" {
			t.Errorf("history %d: %s", scene, failure)
		}
	}
}

var bucketRun = flag.Uint64("bucket-run", 0, "which set of histories TestCountOverspentHistoriesOfBuckets plays")

func playBucket(t quotasim.Tester, scene, history uint64) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, history)), names: []int{perSecond}}
	var gates []string
	for range 2 + a.IntN(4) {
		gates = append(gates, a.gateName())
	}
	a.cluster = newClusterIn(t, one(a, []int{8, 9, 9, 9}), gates...)
	c := &bucketCluster{cluster: a.cluster, seconds: one(a, []uint32{1, 1, 1, 10, 60})}
	edit := func() {
		if c.account != 0 && a.IntN(3) == 0 { // the limit is deleted for a while
			c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
			a.pass(a.upTo(6 * time.Second))
			a.settle()
		}
		limit := one(a, []uint64{1, 7, 20, 100})
		least := (2*limit + uint64(c.seconds) - 1) / uint64(c.seconds)
		c.putBucket(limit, least*one(a, []uint64{1, 1, 2, 3, 8, 20})+one(a, []uint64{0, 0, 1, 20}))
	}
	edit()
	a.accounts[perSecond] = c.account

	// rest lets the bucket fill while some gates are idle, and others are touched.
	rest := func() {
		for range a.IntN(12) {
			a.pass(a.upTo(time.Duration(c.seconds) * time.Second))
			a.settle()
			c.spend(one(a, a.gates), a.IntN(2))
		}
	}
	// straddle drains at both sides of the next edges, as early and as late as clocks allow.
	straddle := func() {
		a.settle()
		edge := account.Period(1).At(a.now.Add(tolerance)).End
		for _, step := range []struct{ at, skew time.Duration }{{23, -24}, {23, 0}, {977, 24}, {1977, 24}} {
			a.now = edge.Add(step.at * time.Millisecond)
			for _, g := range a.gates {
				g.skew = step.skew * time.Millisecond
				g.catchUp()
			}
			c.spendAll()
		}
	}
	someOffset := func() time.Duration { return one(a, []time.Duration{0, 0, 0, time.Second, -time.Second}) }
	withdraw := func() { c.withdraw(one(a, a.gates), someOffset(), one(a, []int64{1, 1000, everything})) }
	receive := func() {
		if len(c.parcels) > 0 {
			c.receive(one(a, a.gates), max(a.IntN(len(c.parcels)), len(c.parcels)-1-a.IntN(3)))
		}
	}
	// siphon has one gate send all that it can to another, second after second, and then drains them all. The
	// receiver may spend it at once, or keep it. The giver may be idle in every other second.
	siphon := func() {
		from, to, offset, step, spends := one(a, a.gates), one(a, a.gates), someOffset(), time.Duration(1+a.IntN(2))*time.Second, a.IntN(2) == 0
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
		straddle()
	}
	// displace takes room from gates that are full, and lets their surpluses move or lie while the others refill.
	displace := func() {
		rest()
		one(a, []func(){a.announce, a.stand, a.replace, a.join})()
		if a.seal(a.last()); a.IntN(4) == 0 {
			edit()
		}
		for range a.IntN(12) {
			a.pass(a.upTo(1500 * time.Millisecond))
			for _, g := range a.gates {
				g.catchUp()
			}
			one(a, []func(){a.send, a.send, a.deliverAll, a.misdeliver, withdraw, receive})()
		}
		c.spendAll()
		straddle()
	}
	// blackout stops gates cleanly, and starts others once the bucket may have been edited.
	blackout := func() {
		rest()
		if a.IntN(2) == 0 {
			edit()
			a.run(a.upTo(7 * time.Second))
		}
		var names []string
		for _, g := range slices.Clone(a.gates[a.IntN(2):]) {
			names = append(names, g.name)
			g.stop()
		}
		a.settle()
		for range a.IntN(3) {
			edit()
			a.pass(a.upTo(4 * time.Second))
		}
		for _, name := range names {
			a.start(name).catchUp()
		}
		a.run(a.upTo(5 * time.Second))
		straddle()
	}
	// outrun gathers a full bucket at one gate, and edits it. That gate hears nothing of the edit, and spends as its lease ends.
	outrun := func() {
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
	reshape := func() {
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
	miss := func() {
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
				reshape()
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
		straddle()
	}
	// squeeze edits a full bucket whose units are on the move. Gates hear of it one by one, and units go on moving meanwhile.
	squeeze := func() {
		c.putBucket(one(a, []uint64{1, 7}), one(a, []uint64{300, 1000}))
		a.settle()
		a.pass(24 * time.Hour)
		a.settle()
		move := func() {
			one(a, []func(){withdraw, receive, a.send, a.announce, a.stand, a.sealSome, func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }})()
		}
		for range a.IntN(4) {
			one(a, []func(){move, move, a.replace})()
		}
		for range 1 + a.IntN(2) {
			reshape()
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
			receive()
			c.spendAll()
		}
		straddle()
	}
	skew := func() { one(a, a.gates).skew = a.upTo(2*tolerance-2*time.Millisecond) - tolerance + time.Millisecond }
	moves := []func(){a.tick, a.tick, a.feed, a.settle, a.rarely(func() { a.inFormat8 = false }), rest, rest, straddle, func() { c.spendAll() }, func() { c.spend(one(a, a.gates), 1+a.IntN(20)) }}
	for _, fault := range [][]func(){
		{displace, displace}, {outrun}, {blackout}, {miss}, {squeeze}, {withdraw, receive}, {siphon, siphon}, {a.send, a.misdeliver}, {skew}, {a.lagLog}, {a.announce, a.sealSome}, {a.stand, a.stand},
		{a.replace, a.join}, {a.rarely(edit)}, {a.restartKeeper, a.reload}, {a.rarely(a.rarely(a.flap))}, {a.rarely(a.beginEpoch)}, {a.rarely(a.hibernate)},
	} {
		if a.IntN(5) < 2 {
			moves = append(moves, fault...)
		}
	}
	// desert has gates fall out of touch with a full bucket, which may then be edited. They are sent units, and stop or return.
	desert := func() {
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
				reshape()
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
		straddle()
	}
	// shrink lowers a full bucket again and again, while gates stop, start and fall out of touch, and hear of it one by one.
	// A calm may come between, so that lowerings which shrink all units are mixed with those that each lot pays for.
	shrink := func() {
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
			one(a, []func(){lower, lower, reshape, stop, stop, start, cut, hear, hear, give, withdraw, receive, a.send, a.announce, wait, a.rarely(a.beginEpoch)})()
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
			receive()
			c.spendAll()
		}
	}
	// outage empties the roster while a deep bucket is full. Gates stop, or live on unlisted, and others come and go meanwhile.
	// The bucket may be edited, the log may lag, and gates draw what is dealt to nobody. Lots arrive before or after the newcomers are known.
	outage := func() {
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
				end := account.Period(1).At(a.now.Add(someOffset())).End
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
			one(a, []func(){wait, wait, wait, wait, reshape, a.lagLog, a.sealSome, a.restartKeeper, func() { arrive(); a.run(a.upTo(4 * time.Second)); leave() }})()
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
			one(a, []func(){arrive, draw, draw, receive, a.tick, a.rarely(reshape), func() { a.run(a.upTo(2 * time.Second)) }})()
		}
		a.votersAhead = 0
		for range 3 {
			for a.settle(); len(c.parcels) > 0; {
				receive()
			}
			c.spendAll()
			a.run(a.upTo(2 * time.Second))
		}
		for len(a.gates) > 4 {
			a.gates[0].kill()
		}
	}
	// rewind restores a backup of a deep bucket. Since that was made, gates may have been cut off, and the bucket spent or edited.
	rewind := func() {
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
			one(a, []func(){cutOff, surge, surge, reshape, withdraw, receive, func() { c.spendAll() }, func() { c.giveWithoutRoom(one(a, a.gates), one(a, a.gates)) }})()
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
	length := 120
	if history >= withRegions {
		a.inFormat8 = false
		moves, length = append(moves, slices.Repeat([]func(){a.setRegion}, len(moves)/2)...), 40
	} else if history >= withRestores {
		moves, length = append(moves, slices.Repeat([]func(){rewind}, 2*len(moves))...), 4
	} else if history >= withOutages {
		moves, length = append(moves, slices.Repeat([]func(){outage}, 2*len(moves))...), 6
	} else if history >= withShrinking {
		moves, length = append(moves, slices.Repeat([]func(){shrink}, len(moves))...), 12
	} else if history >= withDesertions {
		moves, length = append(moves, slices.Repeat([]func(){desert}, len(moves)/2)...), 30
	}
	for range length {
		one(a, moves)()
	}
}

// The bound is easy to keep by allowing nothing. These are the times when a merchant must find the bucket full.
func TestABucketIsFullWhenItIsNewAndAfterARest(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 60}
	c.putBucket(10, 21)
	expect := func(when string, least int) {
		t.Helper()
		if c.settle(); c.spendAll() < least {
			t.Errorf("%s, the bucket allowed %+v, and not %d calls more", when, c.allows, least)
		}
	}
	expect("when new", 20)
	c.pass(time.Minute)
	expect("a minute after it was emptied", 9) // each gate is left with a part of a call

	c.pass(time.Hour)
	for i := range 20 {
		c.settle()
		c.command(&nodev1.QuotaCommand{Standings: []*nodev1.StandingRequest{{Account: c.account, Weights: []byte{byte(100 + i%2), 100}}}})
		c.settle()
		c.pass(5 * time.Second)
	}
	c.settle()
	c.putBucket(10, 22)
	expect("after a rest with new weights and an edit", 20)
}

func TestABucketThatIsLoweredWhileBusyRefillsAtItsNewRate(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 60}
	c.putBucket(6000, 300)
	for range 3 {
		c.pass(time.Second)
		c.settle()
		c.spendAll()
	}
	c.putBucket(60, 10)
	allowed := 0
	for range 40 {
		c.settle()
		c.pass(time.Second)
		allowed += c.spendAll()
	}
	if allowed < 36 {
		t.Errorf("40 s at one a second allowed %d calls", allowed)
	}
}

func TestABucketThatIsPutBackWithOtherTermsKeepsItsUnits(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 86400}
	c.putBucket(1000, 100)
	c.settle()
	c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
	c.settle()
	c.pass(5 * time.Second)
	c.settle()
	c.putBucket(1000, 200)
	if c.settle(); c.spendAll() < 98 {
		t.Errorf("a full bucket of 100 allowed %+v", c.allows)
	}
}

// A gate that has not heard of a higher rate pays only the old one for its surplus, while the others gain the new one.
func TestASurplusAndARateThatIsRaisedKeepTheBound(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 1}
	deaf, others := c.gates[0], c.gates[1:]
	c.putBucket(1, 500)
	c.run(5 * time.Second)
	for _, g := range others {
		c.giveWithoutRoom(g, deaf)
	}
	c.now = account.Period(1).At(c.now).End.Add(900 * time.Millisecond)
	for _, g := range c.gates {
		g.catchUp()
	}
	c.putBucket(100, 500)
	for _, wait := range []time.Duration{0, 1099 * time.Millisecond} {
		c.pass(wait)
		for _, g := range others {
			g.catchUp()
			c.spend(g, 1)
		}
	}
	c.spendAll()
	c.pass(2 * time.Millisecond)
	c.spendAll()

	c.settle()
	c.pass(4 * time.Second)
	if c.settle(); c.spendAll() < 160 {
		t.Errorf("the new rate did not come into force: %+v", c.allows)
	}
}

// At one call a second, one gate is dealt the whole refill and has all the room. At a higher rate the others have most of it.
func TestRoomThatARaiseMovesIsNotFilledTwice(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t), seconds: 1}
	for i := range 8 {
		c.start(fmt.Sprintf("r%d/gate", i)).loading = true
	}
	c.run(5 * time.Second)
	c.putBucket(7, 14) // so that it is dealt in whole calls
	c.putBucket(1, 40)
	deaf := c.gates[slices.IndexFunc(c.gates, func(g *gate) bool {
		units, _ := c.Ledger.Deal().Opening(c.Ledger.Account(c.account), account.Period(1).At(c.now), g.Table.Incarnation())
		return units > 0
	})]
	deaf.loading = false
	c.run(time.Minute)
	c.putBucket(8, 40)
	for _, g := range c.gates {
		if g != deaf {
			g.catchUp()
		}
	}
	if c.spendAll() < 35 {
		t.Fatalf("the bucket was not full: %+v", c.allows)
	}
	c.pass(time.Second)
	c.spendAll()
}

// A gate that is dealt units while it loads cannot know by which rate those windows went.
func TestAGateThatLoadsJustAfterARateIsRaisedKeepsTheBound(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1}
	deaf := c.gates[0]
	c.putBucket(1, 500)
	c.run(5 * time.Second)
	for _, name := range []string{"b/gate", "c/gate", "d/gate", "e/gate"} {
		c.start(name).loading = true
	}
	for range 6 { // its calls make it keep its surplus
		c.spend(deaf, 1)
		c.run(time.Second)
	}
	c.putBucket(100, 500)
	for _, g := range c.gates[1:] {
		g.catchUp()
		g.loading = false
	}
	c.spendAll()
	c.pass(time.Second)
	c.spendAll()

	c.run(6 * time.Second)
	if c.spendAll() < 200 {
		t.Errorf("the new rate did not come into force: %+v", c.allows)
	}
}

func TestABucketFillsFromWhenAGateLoadedIt(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t), seconds: 1}
	c.putBucket(1, 40)
	c.putBucket(1, 50)
	c.start("a/gate").catchUp()
	c.settle()
	c.pass(2 * time.Minute)
	if c.settle(); c.spendAll() < 45 {
		t.Errorf("two minutes after an edit, a bucket of 50 allowed %+v", c.allows)
	}
}

func TestAGateIsNotCreditedForALoweringThatItMissedAndThatWasUndone(t *testing.T) {
	for _, format := range []int{8, 9} {
		c := &bucketCluster{cluster: newClusterIn(t, format, "a/gate"), seconds: 1}
		g := c.gates[0]
		c.putBucket(10, 10_000)
		c.run(5 * time.Second)
		c.settle()
		if c.spend(g, 20_000) < 9000 {
			t.Fatal("the bucket did not begin full")
		}
		c.putBucket(1, 10_000)
		c.pass(60 * time.Second)
		c.putBucket(10, 10_000)
		c.pass(250 * time.Second)
		g.takeSnapshot()
		g.prove()
		g.work()
		c.pass(3 * time.Second)
		c.settle()
		// Two seconds' refill may be left over from before, and two more are allowed for an edit.
		if allowed, most := c.spend(g, 20_000), 60*1+253*10+4*10; allowed > most {
			t.Errorf("format %d: the bucket had gained at most %d, and allowed %d", format, most, allowed)
		}
		c.run(3 * time.Second)
		if c.settle(); c.spend(g, 20_000) == 0 {
			t.Errorf("format %d: the bucket does not refill", format)
		}
	}
}

// A gate that was dealt a bucket's first window starts its part full, but only by the terms of that time.
func TestAGateThatMissedABucketsBirthIsNotCreditedByLaterTerms(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
	deaf := c.gates[1]
	deaf.loading = true
	c.putBucket(1, 10)
	c.run(5 * time.Second)
	c.putBucket(1, 4000)
	c.settle()
	c.pass(5 * time.Minute)
	deaf.takeSnapshot()
	deaf.loading = false
	if c.settle(); c.spendAll() > 10+310 {
		t.Errorf("a bucket of 10 that gained a call a second for five minutes allowed %+v", c.allows)
	}
}

// While the units are on their way, the gates refill at a rate that is gone when they arrive.
func TestUnitsThatComeLatePayForARateThatWasRaisedAndLoweredMeanwhile(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
	c.putBucket(1, 4000)
	c.run(5 * time.Second)
	c.withdraw(c.gates[0], 0, everything)
	c.putBucket(20, 4000)
	c.run(200 * time.Second)
	c.putBucket(1, 4000)
	c.run(5 * time.Second)
	if c.spendAll() < 3800 {
		t.Fatalf("the bucket did not refill: %+v", c.allows)
	}
	c.receive(c.gates[1], 0)
	c.spendAll()
}

// The lender has not heard of a lowering, and the borrower has never known the burst that the room was a part of.
func TestAGateThatLoadsJustAfterALoweringBorrowsNoRoomOfTheOldBurst(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate"), seconds: 1}
	deaf := c.gates[0]
	c.putBucket(3, 1000)
	newcomer := c.start("c/gate")
	newcomer.loading = true
	c.run(time.Minute)
	c.now = account.Period(8).At(c.now).End
	c.settle()
	c.putBucket(3, 300)
	c.gates[1].catchUp()
	newcomer.catchUp()
	newcomer.loading = false
	c.withdraw(deaf, 0, everything)
	c.receive(newcomer, 0)
	for range 4 {
		c.pass(time.Second)
		for _, g := range c.gates {
			g.catchUp()
		}
	}
	if c.spendAll() < 190 {
		t.Errorf("the bucket was not full: %+v", c.allows)
	}
}

// If the hand-over were taken to show that all have heard of the lowering, units from a gate that has not would pay no toll.
func TestAHandOverFromBeforeAnEditSettlesNothing(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate"), seconds: 1}
	deaf, heir := c.gates[0], c.gates[1]
	c.putBucket(1, 1000)
	c.run(10 * time.Second)
	w := account.Period(1).At(c.now)
	edition := deaf.Table.SettledEdition(c.account, w)
	c.putBucket(1, 300)
	for _, g := range c.gates[1:] {
		g.catchUp()
	}
	heir.Table.NoteSettled(c.account, w, edition)
	c.pass(time.Second)
	heir.catchUp()
	c.spend(heir, 1)
	c.giveWithoutRoom(deaf, heir)
	for range 4 {
		c.pass(time.Second)
		for _, g := range c.gates {
			g.catchUp()
		}
	}
	if c.spendAll() < 190 {
		t.Errorf("the bucket was not full: %+v", c.allows)
	}
}

func TestASurveyTellsABucketThatIsNotYetOpenFromAnEmptyOne(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate"), seconds: 1}
	g := c.gates[0]
	ask := func() *nodev1.SurveyLine {
		line := &nodev1.SurveyLine{Account: c.account, End: int64(account.Period(1).At(c.now).End)}
		g.Holder.Answer(&nodev1.Survey{Lines: []*nodev1.SurveyLine{line}}, g.Now())
		return line
	}
	c.putBucket(1, 50)
	if line := ask(); !line.Unopened {
		t.Errorf("a gate that has not heard of the bucket answers %v", line)
	}
	c.settle()
	if line := ask(); line.Unopened || line.Units == 0 {
		t.Errorf("a gate that has the full bucket answers %v", line)
	}
	c.pass(time.Minute)
	if line := ask(); !line.Unopened {
		t.Errorf("a gate that has no proof answers %v", line)
	}
}
