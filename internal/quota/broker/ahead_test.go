package broker_test

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
)

// The gate's answer names a version at which the window has room for ten calls.
func TestAGateIsNotToldThatAWindowIsSpentByAnEditThatOnlyItsBrokerHas(t *testing.T) {
	for name, next := range map[string]terms{"cost": {limit: 100, cost: 25}, "limit": {limit: 50}} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1, day, 1, 2)
			w.put(0, terms{limit: 100})
			w.run(2 * time.Second)
			w.gates[0].allows(90)
			w.run(30 * time.Second)
			behind := w.gates[1]
			behind.deafUntil = w.mono + time.Second
			w.put(0, next)
			w.run(400 * time.Millisecond)
			if behind.ask(0).Outcome == grant.Reached {
				t.Error("the call was told limit_reached")
			}
			w.run(3 * time.Second)
			if got := behind.ask(0).Outcome; got != grant.Reached {
				t.Errorf("once the gate has the edit, the outcome is %v", got)
			}
		})
	}
}
