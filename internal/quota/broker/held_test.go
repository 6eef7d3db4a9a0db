package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// A gate sends back as many held guests as fit. It has only a few of a long window's units in hand, and gets more as calls ask.
func TestTheHeldCallsThatFitIncludeThoseThatTheBrokerCanPayFor(t *testing.T) {
	w := newWorld(t, 1, day, 1, 2)
	w.put(0, terms{limit: 600})
	w.run(3 * time.Second)
	g := w.named("east/gate-0")
	for range 50 {
		g.ask(0)
	}
	w.run(50 * time.Millisecond)
	bill := grant.Bill{DryRun: true}
	g.Table.Charge([]uint32{g.policy().limits[0].account}, g.Now(), true, &bill)
	if bill.Outcome != grant.Paid || bill.Fits != 550 {
		t.Errorf("with 550 units left in the region, the outcome is %v, and %d calls fit", bill.Outcome, bill.Fits)
	}
}
