package broker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAGateThatSeesItsBrokerEndHasAnotherAfterOneCommit(t *testing.T) {
	w := newWorld(t, 1, day, 3, 1)
	w.put(0, terms{limit: 1_000_000})
	w.run(time.Second)
	g := w.named("west/gate-0")
	w.named("west/keeper").kill()
	g.do(g.Spender().NoteBrokerGone)
	w.run(commitDelay + 50*time.Millisecond)
	if allowed := g.allows(100); allowed != 100 {
		t.Errorf("%d of 100 calls were allowed", allowed)
	}
}

func TestAQuietTenantsBurstPassesAsItsBrokerDies(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, dies bool) {
		if dies && knownbug.Shows(t, "TN5", `only \d+ of 100 calls`) {
			return
		}
		w := newWorld(t, 1, day, 3, 1)
		w.put(0, terms{limit: 1_000_000})
		w.run(time.Second)
		g := w.named("west/gate-0")
		g.allows(1)
		if w.run(8 * time.Second); dies {
			w.named("west/keeper").kill()
		}
		calls := g.calls(0, 100)
		w.run(time.Second)
		if paid := slices.DeleteFunc(calls, func(c *call) bool { return c.bill.Outcome != grant.Paid }); len(paid) != 100 {
			t.Errorf("only %d of 100 calls were allowed", len(paid))
		}
	})
}
