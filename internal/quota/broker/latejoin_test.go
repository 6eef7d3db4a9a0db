package broker_test

import (
	"testing"
	"time"
)

// The west is cut off, so it has not settled the lowering.
func TestAPlansEarlierLimitIsNotHeldAgainstATenantThatJoinsLater(t *testing.T) {
	w := newWorld(t, 1, day, 5, 1)
	w.put(0, terms{limit: 100})
	w.putPlan(1, terms{limit: 6000})
	w.join(1, 1)
	w.run(time.Second)
	w.cut["west"] = true
	w.putPlan(1, terms{limit: 100})
	w.join(0, 1)
	record := w.Ledger.Long()
	if record.Lowered(record.Account(w.policy().limits[0].account), day.At(w.now())) {
		t.Error("the tenant's window counts as lowered")
	}
}

func TestTheHistoryOfALateJoinerStrandsNothing(t *testing.T) {
	playMoves(t, 7750161, func(string) {}, false)
}
