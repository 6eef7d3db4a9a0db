package subject

import (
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
		if crashes && knownbug.Shows(t, "TJ7", "of 40 had the outcome") {
			return
		}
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
