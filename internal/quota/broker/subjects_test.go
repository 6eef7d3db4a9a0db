package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A migration begins an epoch, and the store then carries a count of zero into each new limit. In the control an operator
// reopens the limit instead. Package subject allows no call of a closed window unless the gate's table calls it reopened.
func TestANewLimitIsOpenToSubjectsAfterAMigration(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, carried bool) {
		w := newWorld(t, 1, day, 2, 1)
		w.backUp()()
		w.run(10 * time.Second)
		if w.put(0, terms{limit: 20}); carried {
			w.operate(*w.policy(), func(l *ledger.Ledger, _ ledger.Entry) { l.CarrySpent(1, day.At(w.now()), 0) })
		} else {
			w.reopen(0)
		}
		w.run(5 * time.Second)
		if !w.gates[0].Table.Reopened(1, day.At(w.now())) {
			t.Error("the day is closed to subjects")
		}
		w.gates[0].spends(20)
	})
}
