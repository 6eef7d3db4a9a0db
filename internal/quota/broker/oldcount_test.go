package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control, the gate dies after the upgrade.
func TestACountThatDiedInFormat8DoesNotPassAnEnforcedShadow(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, diesInFormat8 bool) {
		w := newWorldIn(8, t, 1, day, 5, 2)
		w.put(0, terms{limit: 1000, shadow: true})
		w.inFormat8 = diesInFormat8
		w.run(5 * time.Second)
		g := w.named("west/gate-0")
		g.calls(0, 700)
		g.kill()
		w.run(time.Minute)
		w.inFormat8 = false
		w.run(10 * time.Second)
		w.put(0, terms{limit: 1000})
		w.run(5 * time.Second)
		w.callInTheEast()
		if r := w.record(0, day.At(w.now())); r.charged > 1000 {
			t.Errorf("the window is at %d of 1,000, of which a shadow had allowed %d", r.charged, r.charged-r.allowed)
		}
	})
}

// An upgraded keeper refuses this edit, but one of an older release takes it. In the control it comes after `upgrade finish`.
func TestAShadowThatAnOldKeeperEnforcesIsNotPassed(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, early bool) {
		if early && knownbug.Shows(t, "tightenings-in-an-upgrade", `the window is at \d+ of 1,000`) {
			return
		}
		w := newWorldIn(8, t, 1, day, 5, 2)
		w.put(0, terms{limit: 1000, shadow: true})
		w.run(5 * time.Second)
		g := w.named("west/gate-0")
		g.calls(0, 700)
		g.kill()
		w.run(time.Minute)
		w.inFormat8 = early
		w.run(10 * time.Second)
		w.put(0, terms{limit: 1000})
		w.run(5 * time.Second)
		w.callInTheEast()
		if r := w.record(0, day.At(w.now())); r.charged > 1000 {
			t.Errorf("the window is at %d of 1,000", r.charged)
		}
	})
}
