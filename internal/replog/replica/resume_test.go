package replica

import (
	"slices"
	"testing"
	"time"
)

func (w changingWorld) wantServing(names ...string) {
	w.t.Helper()
	for _, name := range names {
		if !w.proves(name) {
			w.t.Errorf("%s gives no proofs: it is %s", name, w.node(name).describe())
		}
	}
}

func (w changingWorld) wantWaiting(name string) {
	w.t.Helper()
	if n := w.node(name); n.standing() != waiting {
		w.t.Errorf("%s takes part, though its disk may be old: it is %s", name, n.describe())
	}
}

func TestEachKeeperCanBeRestartedCleanlyWhileAMinorityIsDown(t *testing.T) {
	t.Parallel()
	for voters, dead := range map[string]string{"a b c": "c", "a b c d": "d", "a b c d e": "d e"} {
		for _, pause := range []string{"100ms", "1m"} {
			t.Run(voters+" "+pause, func(t *testing.T) {
				w := startChangingWorld(t, voters)
				w.play("kill "+dead, "run 5s")
				for _, name := range []string{"a", "b", "a"} { // one of them leads
					w.play("stop "+name, "boot "+name, "run "+pause, "start "+name, "run 4s")
					w.wantServing("a", "b")
					if through, _ := w.node(name).Seal(w.node(name).Confirmed()); through == 0 {
						t.Errorf("among %s, no edit of a limit can be sealed after the restart of %s", voters, name)
					}
				}
			})
		}
	}
}

func TestOnlyTheDiskOfTheLatestCleanStopIsResumed(t *testing.T) {
	t.Parallel()
	for name, story := range map[string][]string{
		"it was killed":                  {"kill a"},
		"its disk is from before it":     {"back-up a", "run 1s", "stop a", "put-back a"},
		"it has resumed once":            {"stop a", "back-up a", "start a", "run 5s", "kill a", "put-back a"},
		"it has since stopped again":     {"stop a", "back-up a", "start a", "run 5s", "stop a", "put-back a"},
		"a sponsor has restarted":        {"stop a", "kill b", "start b"},
		"its state is of another moment": {"stop a", "back-up a", "start a", "run 5s", "stop a"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.play("kill d e", "run 5s")
			if w.play(story...); name == "its state is of another moment" {
				w.node("a").disk.log = w.node("a").copy.log
			}
			w.play("start a", "run 10s")
			w.wantWaiting("a")
			w.play("start d e", "run 10s")
			w.wantServing("a", "b", "e")
		})
	}
}

// The second process votes and acknowledges, and is gone before any sponsor has heard that its entry is committed.
func TestASponsorSpeaksForOnlyOneProcess(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("kill c", "run 5s", "stop a", "back-up a", "run 3s", "start a")
	for w.node("a").standing() == waiting {
		w.step()
	}
	w.play("kill a", "put-back a", "start a", "run 10s")
	w.wantWaiting("a")
}

// The sponsor never hears the second process, and does not learn that the others have committed its entry.
func TestASponsorLooksAtTheEndOfItsLog(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("run 2s")
	leader := w.node("a").leader()
	others := map[string][2]string{"a": {"b", "c"}, "b": {"a", "c"}, "c": {"a", "b"}}[leader]
	stopped, sponsor := others[0], w.node(others[1])
	// runLosing runs until something holds, or for a time, and loses some messages.
	runLosing := func(lost func(from, to string) bool, limit time.Duration, done func() bool) {
		for end := w.now + limit; w.now < end && (done == nil || !done()); w.step() {
			w.inFlight = slices.DeleteFunc(w.inFlight, func(l letter) bool { return lost(l.from.name, l.To) })
		}
	}
	runLosing(func(from, to string) bool { return from == leader && to == stopped }, 200*time.Millisecond, nil) // so that the leader is not named
	w.play("stop "+stopped, "back-up "+stopped, "start "+stopped)
	if named := cleanStopIn(w.node(stopped).copy.log.Hard).GetSponsors(); len(named) != 1 || named[0].Name != sponsor.name {
		t.Fatalf("the sponsors are %v", named)
	}
	w.inFlight = nil
	isUnheard := func(from, to string) bool { return from == stopped && to == sponsor.name }
	runLosing(isUnheard, 5*time.Second, func() bool { return sponsor.tailMayHaveReplaced(sponsor.peer(stopped)) })
	runLosing(func(from, to string) bool { return to == sponsor.name }, 300*time.Millisecond, nil)
	if w.node(stopped).standing() != current || sponsor.peer(stopped).heir.nonce != 0 || sponsor.decided.member(stopped).Nonce == w.node(stopped).Nonce {
		t.Fatal("the second process is not current, or the sponsor knows of it")
	}
	w.inFlight = nil
	w.play("kill "+leader+" "+stopped, "put-back "+stopped, "start "+stopped, "run 10s")
	w.wantWaiting(stopped)
}

// The sponsors come back with their logs, but have forgotten the second process.
func TestASponsorThatHasRestartedDoesNotCount(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("kill d e", "run 5s", "stop a", "back-up a", "run 3s", "start a")
	for w.node("a").standing() == waiting {
		w.step()
	}
	w.play("kill a", "put-back a", "kill b c", "run 100ms", "start b c d e", "run 1s", "vouch b c d e", "run 10s")
	w.wantServing("b", "c")
	w.play("kill d e", "run 5s", "start a", "run 10s")
	w.wantWaiting("a")
}
