package broker_test

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// A keeper's list can reach the log after a gate in it has stopped, and after the next gate of that name has been listed.
// The log then gives the stopped gate a number that it never had, and only its successor can say that nothing was counted under it.
func TestAnOldListThatNamesAStoppedGateCostsAnEnforcedShadowNothing(t *testing.T) {
	for name, meanwhile := range map[string]func(w *world){
		"its successor hears at once": func(*world) {},
		"its successor hears late":    func(w *world) { w.named("west/gate-1").deafUntil = w.mono + 8*time.Second },
		"its successor restarts": func(w *world) {
			w.named("west/gate-1").stop()
			w.after(8*time.Second, func() { w.startGate("west/gate-1") })
		},
		"the broker dies": func(w *world) { w.named("west/keeper").kill() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 2, 2)
			w.put(0, terms{limit: 100, shadow: true})
			w.run(time.Second)
			stopped := w.named("west/gate-1")
			stopped.calls(0, 30)
			list := &nodev1.Presence{Gates: []*nodev1.GateRow{w.named("west/gate-0").Row(), stopped.Row()}}
			stopped.stop()
			w.run(5 * time.Second)
			w.startGate("west/gate-1")
			w.run(2 * time.Second)

			w.commit(w.named("west/keeper"), quotasim.Applying(&nodev1.QuotaCommand{Presence: list}))
			meanwhile(w)
			w.run(15 * time.Second)
			w.put(0, terms{limit: 100})
			w.run(5 * time.Second)
			w.named("east/gate-0").spends(70)
		})
	}
}
