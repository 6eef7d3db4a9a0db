package subject

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func inShadow(i grant.Item) grant.Item { i.Shadow = true; return i }

func TestWhatAShadowCountsInDoubtIsAddedToWhatComesLater(t *testing.T) {
	r := newRegion(t, 1)
	call := item(r.limit(perKey("acme", 100, 86400, 0)), 1)
	r.mustPay(30, inShadow(call))
	late := r.gates[0].bequeath()
	for _, name := range []string{"eu/second", "eu/third"} { // each counts without the first gate's disk
		old := r.gates
		r.start(name)
		if r.run(10 * time.Second); len(old) > 0 && old[0].stop() != nil {
			t.Fatal("a gate with an heir left its counts on its disk")
		}
		r.mustPay(20, inShadow(call))
	}
	for range 2 { // a hand-over may be repeated
		if err := r.gates[0].inherit(late); err != nil {
			t.Fatal(err)
		}
	}
	r.run(time.Second)
	r.mustPay(5, inShadow(call))
	r.mustSpend(25, grant.Reached, call)

	r.run(24 * time.Hour)
	r.gates[0].Tidy(r.gates[0].clock())
	r.mustSpend(100, grant.Reached, call)
	r.check()
}

func TestAShadowsCallsOverItsLimitCountAgainstAHigherOne(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 10, 86400, 0))
	r.mustPay(80, inShadow(item(id, 1)))
	r.put(id, perKey("acme", 100, 86400, 0))
	r.work()
	r.mustSpend(20, grant.Reached, item(id, 1))
}

func TestWhatAShadowBucketCountsInDoubtIsAddedToWhatComesLater(t *testing.T) {
	r := newRegion(t, 1)
	call := item(r.limit(perKey("acme", 100, 86400, 100)), 1)
	r.mustPay(50, inShadow(call))
	late := r.gates[0].bequeath()
	r.start("eu/second")
	r.run(10 * time.Second)
	r.mustPay(50, inShadow(call))
	if err := r.gates[0].inherit(late); err != nil {
		t.Fatal(err)
	}
	r.run(time.Second)
	r.mustSpend(0, grant.Reached, call)
}

func TestNoEditEndsTheWaitForArrears(t *testing.T) {
	for _, kind := range []struct {
		seconds uint32
		burst   uint64
	}{{86400, 0}, {1800, 0}, {86400, 200}} {
		r := newRegion(t, 1)
		limit, shadow := perKey("acme", 200, kind.seconds, kind.burst), perKey("acme", 200, kind.seconds, kind.burst)
		shadow.Shadow = true
		id := r.limit(shadow)
		join := func(s *nodev1.Slot) { r.commit(func() { r.ledger.Edit(id, account.SlotTerms(s, 1)) }) }
		wantWait := func(after string) {
			if r.work(); !r.gates[0].table.AwaitsArrears(id, "eu", r.gates[0].clock()) {
				t.Errorf("%+v: nothing waits for the front after %s", kind, after)
			}
		}
		join(&nodev1.Slot{Number: 1, Epoch: 1, Limit: shadow})
		notice := &nodev1.ArrearsRow{Incarnation: 7, Name: "eu/front", Until: r.now.Milliseconds() + 6000}
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Arrears: []*nodev1.ArrearsRow{notice}}) })
		r.commit(func() { r.ledger.EditSlots([]*nodev1.Slot{{Number: 1, Epoch: 1, Limit: limit}}) })
		wantWait("the plan's enforcement")
		join(&nodev1.Slot{Number: 2, Epoch: 1, Limit: limit})
		wantWait("a move to another plan")
		r.put(id, limit)
		wantWait("a limit of the tenant's own")
	}
}

func TestAShadowBucketOwesOneBurstAtMostAfterACrash(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crashes bool) {
		r := newRegion(t, 1)
		call := item(r.limit(perKey("acme", 1, 1, 40)), 1)
		if crashes {
			r.gates[0].kill()
			r.start("eu/again")
		}
		r.run(6 * time.Second)
		r.mustPay(40, inShadow(call))
		r.run(44 * time.Second)
		r.mustPay(40, call)
	})
}

// The bucket is enforced while the crash is still feared, and its tab has passed to another gate.
func TestAShadowBucketRefillsFromItsLastCallAfterACrash(t *testing.T) {
	r := newRegion(t, 1)
	call := item(r.limit(perKey("acme", 1, 1, 40)), 1)
	r.gates[0].kill()
	r.start("eu/again")
	r.run(6 * time.Second)
	r.mustPay(40, inShadow(call))
	charged := r.now
	r.start("eu/heir")
	r.gates[0].stop()
	r.run(charged + 20500*time.Millisecond - r.now)
	r.mustSpend(20, grant.Empty, call)
	r.check()
}

// One counter would count each call of the shadow that its bucket has room for. No gate may find more left than that would.
func TestNoFaultLeavesAShadowBucketMoreThanOneCounterWould(t *testing.T) {
	const burst = 40
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		random, r := rand.New(rand.NewPCG(seed, 7)), newRegion(t, 2)
		id := r.limit(perKey("acme", 1, 1, burst))
		var fullAt [3]time.Duration // by subject
		for range 60 {
			switch g := r.gates[random.IntN(len(r.gates))]; random.IntN(12) {
			case 0:
				g.kill()
				r.start(fmt.Sprint("eu/gate-", r.starts))
			case 1:
				g.paused = false
				r.restart(fmt.Sprint("eu/gate-", r.starts), g.stop())
			case 2, 3:
				g.paused, g.listed = !g.paused, g.paused
				r.announce()
			}
			r.run(time.Duration(random.IntN(6000)) * time.Millisecond)
			for subject := range uint64(len(fullAt)) {
				g, owed := r.owner(id), max(fullAt[subject]-r.now, 0)
				if g == nil || g.paused {
					break
				}
				// A call that is over the shadow at a gate may fit at the one counter, by less than a token.
				if _, left, _ := g.Look(id, subject, g.clock()); time.Duration(left-1)*time.Second > burst*time.Second-owed {
					t.Fatalf("history %d: %d are left of a bucket that lacks %v", seed, left, owed)
				}
				for range random.IntN(3) / 2 * random.IntN(burst) {
					if counted := len(g.charge(inShadow(item(id, subject))).Uncounted) == 0; counted && owed <= (burst-1)*time.Second {
						owed += time.Second
					}
				}
				fullAt[subject] = r.now + owed
			}
		}
		r.check()
	}
}
