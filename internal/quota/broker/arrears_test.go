package broker_test

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// enforcedInArrears enforces a shadow of 1,000 while a front owes counts. It returns what has the log note that they are paid.
func enforcedInArrears(t *testing.T, seed uint64, inPlan bool) (w *world, pay func()) {
	w = newWorld(t, seed, day, 5, 2)
	put := func(shadow bool) { w.put(0, terms{limit: 1000, shadow: shadow}) }
	if inPlan {
		put = func(shadow bool) { w.putPlan(1, terms{limit: 1000, shadow: shadow}) }
	}
	if put(true); inPlan {
		w.join(0, 1)
	}
	w.run(5 * time.Second)
	until := int64(w.now().Add(6 * time.Second))
	note := func(paid bool) {
		row := &nodev1.ArrearsRow{Incarnation: 7, Name: "west/front", Until: until, Paid: paid}
		w.commit(w.keepers[0], quotasim.Applying(&nodev1.QuotaCommand{Arrears: []*nodev1.ArrearsRow{row}}))
	}
	note(false)
	put(false)
	w.reload()
	w.compact()
	w.run(time.Second)
	w.spendInTheEast(t, 0)
	return w, func() { note(true) }
}

func TestAnEnforcedShadowWaitsForArrearsAndThenAllowsTheRest(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, pay := enforcedInArrears(t, seed, seed%2 == 1)
			w.takeLateCounts()
			pay()
			w.spendInTheEast(t, 100)
		})
	}
}

func TestArrearsThatAreNeverPaidCanBeWrittenOff(t *testing.T) {
	w, _ := enforcedInArrears(t, 1, false)
	w.reopen(0)
	w.spendInTheEast(t, 1000)
}

// takeLateCounts has a gate in the west take 900 of a front's.
func (w *world) takeLateCounts() {
	g, r := w.named("west/gate-0"), w.record(0, day.At(w.now()))
	g.do(func() {
		for range 900 {
			g.Table.ChargeItems([]grant.Item{{Account: 1, Shadow: true, Owed: true}}, g.Now(), false, new(grant.Bill))
		}
		r.charged, r.chargedAt[g] = 900, 900
	})
}

func TestAGateThatDiesWithLateCountsClosesTheWindow(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w, pay := enforcedInArrears(t, seed, seed%2 == 1)
			w.takeLateCounts()
			left := int64(0)
			if stops := seed >= 2; stops {
				w.named("west/gate-0").stop()
				left = 100
			} else {
				w.named("west/gate-0").kill()
			}
			w.run(time.Minute)
			pay()
			w.spendInTheEast(t, left)
		})
	}
}
