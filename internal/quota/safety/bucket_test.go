package safety

import (
	"fmt"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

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

func TestABucketThatIsPutBackSmallerHasOnlyItsNewBurst(t *testing.T) {
	for _, oldLimit := range []uint64{500, 1500, 1_000_000} {
		for _, deletedFor := range []time.Duration{0, 3 * time.Second, 12 * time.Second} {
			c := &bucketCluster{cluster: newCluster(t, "a/gate", "b/gate", "c/gate"), seconds: 86400}
			c.putBucket(oldLimit, 400)
			c.run(2 * time.Second)
			c.commit(func(l *ledger.Ledger, _ ledger.Entry) { l.Delete(c.account) })
			c.run(deletedFor)
			c.putBucket(1500, 100)
			c.settle()
			if allowed := c.spendAll(); allowed < 97 || allowed > 100 { // each gate may be left with a part of a call
				t.Errorf("a bucket of 100 allowed %d calls, %v after one of 400 and %d a day was deleted", allowed, deletedFor, oldLimit)
			}
		}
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
	c := &bucketCluster{cluster: newClusterIn(t, 8), seconds: 1}
	for i := range 8 {
		c.start(fmt.Sprintf("r%d/gate", i)).loading = true
	}
	c.run(5 * time.Second)
	c.putBucket(7, 14) // so that it is dealt in whole calls
	c.putBucket(1, 40) // in format 10 this would bring a finer grain
	c.inFormat8 = false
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
