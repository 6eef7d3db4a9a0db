package safety

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// setClocks goes to a true time after an edge, with every gate's clock off by a skew. Both are in milliseconds.
func (c *bucketCluster) setClocks(edge account.Time, after, skew time.Duration) {
	c.now = edge.Add(after * time.Millisecond)
	for _, g := range c.gates {
		g.skew = skew * time.Millisecond
		g.catchUp()
	}
}

// playTightSpans plays only the spans in which a bucket's bound has no slack. Each begins as a slow clock ends one second, and ends as
// a fast clock begins another. Many moves are made at each of those instants, since the order of a call and a message can matter.
func playTightSpans(t quotasim.Tester, scene uint64) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, *bucketRun)), names: []int{perSecond}}
	var gates []string
	for range 2 + a.IntN(2) {
		gates = append(gates, a.gateName())
	}
	a.cluster = newClusterIn(t, one(a, []int{8, 9, 9, 9}), gates...)
	c := &bucketCluster{cluster: a.cluster, seconds: 1}
	rate := one(a, []uint64{7, 200, 1000})
	edit := func() { c.putBucket(rate, rate*one(a, []uint64{200, 200, 200, 202, 206, 300})/100) }
	edit()
	a.accounts[perSecond] = c.account
	a.put(perMinute, limit{units: 0})

	drainOne := func() { c.spend(one(a, a.gates), plenty) }
	withdraw := func() { c.withdraw(one(a, a.gates), one(a, []time.Duration{0, 0, time.Second}), everything) }
	receive := func() {
		for len(c.parcels) > 0 {
			c.receive(one(a, a.gates), 0)
		}
	}
	give := func() { // of the window that the giver's own clock is in
		if from := one(a, a.gates); c.withdraw(from, from.skew, everything) {
			c.receive(one(a, a.gates), len(c.parcels)-1)
		}
	}
	refuse := func() { // the bucket finds units for a call that another limit then refuses
		g := one(a, a.gates)
		g.Table.Charge([]uint32{c.account, a.accounts[perMinute]}, g.Now(), false, new(grant.Bill))
	}
	movePlan := func() {
		c.plan = a.IntN(3)
		c.putBucket(rate, uint64(c.edits[len(c.edits)-1].burst))
	}
	raiseFormat := func() {
		a.inFormat8 = false
		a.seal(a.last())
	}
	moves := []func(){drainOne, drainOne, drainOne, give, give, withdraw, receive, refuse}
	for _, fault := range []func(){edit, movePlan, raiseFormat, raiseFormat, a.stand, a.replace, a.reload, a.feed, a.send} {
		if a.IntN(5) == 0 {
			moves = append(moves, a.rarely(fault))
		}
	}
	play := func(most int) {
		for range a.IntN(most + 1) {
			one(a, moves)()
		}
	}
	for range 12 {
		a.settle()
		edge := account.Period(1).At(a.now).End.Add(one(a, []time.Duration{1, 2, 6}) * time.Second)
		c.setClocks(edge, 23, -24)
		play(2)
		c.spendAll()
		seconds := time.Duration(a.IntN(3))
		for second := range seconds {
			c.setClocks(edge, 1000*second+one(a, []time.Duration{27, 500, 950}), one(a, []time.Duration{-24, 24}))
			play(5)
		}
		c.setClocks(edge, max(1000*seconds+one(a, []time.Duration{-24, -24, 0, 400}), 23), 24)
		play(8)
		c.spendAll()
	}
}

func TestNoTightSpanOverspendsABucket(t *testing.T) {
	playScenes(t, *histories, playTightSpans)
}

// What overflowed at a gate lets it spend early, or lets it spend units that are late. It cannot do both.
func TestAGateThatHasSpentEarlySetsAsideWhatItIsSent(t *testing.T) {
	c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate", "d/gate", "e/gate"), seconds: 1}
	taker, givers := c.gates[0], c.gates[1:]
	c.putBucket(1000, 2000)
	edge := account.Period(1).At(c.now).End.Add(time.Minute)
	c.setClocks(edge, 23, -24)
	allowed := c.spendAll()
	c.setClocks(edge, 500, 0)
	for _, g := range givers {
		allowed += c.spend(g, plenty)
	}
	c.setClocks(edge, 1500, 0)
	for _, g := range givers {
		allowed += c.spend(g, plenty)
	}
	c.setClocks(edge, 1976, 24)
	for range 2 {
		for _, g := range givers {
			allowed += c.spend(taker, plenty)
			c.withdraw(g, g.skew, everything)
			c.receive(taker, 0)
		}
	}
	if allowed += c.spendAll(); allowed < 3900 {
		t.Errorf("only %d calls were allowed: %+v", allowed, c.allows)
	}
}

// playTightEdits edits a full bucket while some gates hear nothing for as long as their leases last. Units are moved to either
// side meanwhile. The bucket is drained only after the edit, so that no span has the margin of an edit, and then at every edge.
func playTightEdits(t quotasim.Tester, scene uint64) {
	a := &adversary{Rand: rand.New(rand.NewPCG(scene, *bucketRun)), names: []int{perSecond}}
	var gates []string
	for range 2 + a.IntN(4) {
		gates = append(gates, a.gateName())
	}
	a.cluster = newClusterIn(t, one(a, []int{8, 9, 9, 9}), gates...)
	c := &bucketCluster{cluster: a.cluster, seconds: 1}
	burst := one(a, []uint64{20, 300})
	edit := func() {
		c.putBucket(one(a, []uint64{1, 2, 3, burst / 5, burst / 3, burst / 2}), burst+one(a, []uint64{0, 0, 0, burst / 4}))
	}
	if a.IntN(2) == 0 {
		c.putBucket(burst/2, burst) // so that it is dealt in whole calls, and a gate's part changes with the rate
	}
	edit()
	a.accounts[perSecond] = c.account
	for range 4 {
		a.settle()
		a.pass(10 * time.Minute)
		a.settle()
		edge := account.Period(1).At(a.now).End
		c.setClocks(edge, one(a, []time.Duration{23, 80, 130, 500, 970}), one(a, []time.Duration{-24, 24}))
		a.Shuffle(len(a.gates), func(i, j int) { a.gates[i], a.gates[j] = a.gates[j], a.gates[i] })
		hearers, hoarder, gathers := a.gates[a.IntN(len(a.gates)):], one(a, a.gates), a.IntN(4) > 0
		gather := func() {
			for _, g := range a.gates {
				if gathers && g != hoarder {
					c.giveWithoutRoom(g, hoarder)
				}
			}
		}
		gather()
		for range 1 + a.IntN(4)/3 {
			edit()
		}
		for _, wait := range []time.Duration{0, time.Second, lease.Length - time.Second - time.Millisecond} {
			a.pass(wait)
			for _, g := range hearers {
				g.catchUp()
			}
			gather()
		}
		drainsFrom := a.IntN(4)
		if drainsFrom == 0 {
			c.spendAll()
		}
		edge = account.Period(1).At(a.now).End
		for second := range 6 {
			if second+1 == drainsFrom {
				c.setClocks(edge, time.Duration(1000*second+23), -24)
			} else if at := time.Duration(1000*second - 24); edge.Add(at*time.Millisecond) >= a.now {
				c.setClocks(edge, at, 24)
			}
			if second+1 >= drainsFrom {
				c.spendAll()
			}
		}
	}
}

func TestNoSpanJustAfterAnEditOverspendsABucket(t *testing.T) {
	playScenes(t, *histories*3, playTightEdits)
}
