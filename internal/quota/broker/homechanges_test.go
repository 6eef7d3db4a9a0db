package broker_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// wantBurst sends a gate so many calls of tenant 0 at once, and fails unless it allows them all.
func (g *process) wantBurst(calls int) {
	sent := g.calls(0, calls)
	g.w.run(time.Second)
	if paid := slices.DeleteFunc(sent, func(c *call) bool { return c.bill.Outcome != grant.Paid }); len(paid) != calls {
		g.w.Fatalf("%s allowed %d of a burst of %d\n%s", g.name, len(paid), calls, g.w.describe(0))
	}
}

func TestANewTenantOfARaisedPlanHasItsFirstBurstAtHome(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wasRaised bool) {
		w := newWorld(t, 1, day, 5, 1)
		if w.declare(0, "west"); wasRaised {
			w.putPlan(1, terms{limit: 100})
		} else {
			w.putPlan(1, terms{limit: 1000})
		}
		w.join(1, 1)
		w.run(5 * time.Second)
		w.putPlan(1, terms{limit: 1000})
		w.run(30 * time.Second)
		w.join(0, 1)
		w.run(10 * time.Second)
		w.named("west/gate-0").wantBurst(800)
	})
}

// With no home, a loss of power takes 57% of a window at most.
func TestARegionThatIsNoLongerTheHomeGivesItsPartBack(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hadHome bool) {
		w := newWorld(t, 1, day, 5, 1)
		if hadHome {
			w.declare(0, "west")
		}
		w.put(0, terms{limit: 1000})
		w.run(3 * time.Second)
		w.declare(0, "")
		if w.run(30 * time.Second); w.leftIn("west") > 570 {
			t.Errorf("the west still has %d of 1,000, which its death would forfeit", w.leftIn("west"))
		}
	})
}

func TestAHomeThatIsDeclaredJustBeforeAWindowHasItsBurst(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, late bool) {
		w, lead := newWorld(t, 1, day, 5, 1), 15*time.Second
		if late {
			lead = 5 * time.Second
		}
		w.put(0, terms{limit: 100})
		w.leap(day.At(w.now()).End.Add(-lead - time.Second))
		w.run(time.Second)
		w.declare(0, "west")
		w.run(lead + 20*time.Second)
		w.named("west/gate-0").wantBurst(80)
	})
}
