package replica

import (
	"testing"
	"time"
)

// A busy host freezes all of its keepers together, and at any point between two ticks.
func TestAFreezeOfEveryKeeperBeginsNoElection(t *testing.T) {
	w, voters := startSlowWorld(t, true)
	leader := w.node(voters[0])
	term := leader.term()
	w.stepped = func() {
		for _, n := range w.nodes {
			if n.term() != term || n.leader() != leader.name || n.election.deaf {
				t.Fatalf("%s has lost its leader: %+v", n.name, n.Status())
			}
		}
	}
	for i := range 20 {
		w.now += 2500 * time.Millisecond
		for j := range w.held {
			w.held[j].due += 2500 * time.Millisecond // the network is on that host too
		}
		w.run(400*time.Millisecond + time.Duration(i)*messageDelay)
	}
	w.saves("change", voters...)
}

// Time awake runs slow, but it runs.
func TestKeepersThatKeepStallingReplaceADeadLeader(t *testing.T) {
	w, voters := startSlowWorld(t, false)
	w.do("kill", voters[:1])
	for range 40 {
		w.now += time.Second
		w.run(2 * TickEvery)
	}
	if leader := w.node(voters[1]).leader(); leader == "" || leader == voters[0] {
		t.Errorf("the leader is %q", leader)
	}
}
