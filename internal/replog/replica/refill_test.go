package replica

import (
	"slices"
	"strings"
	"testing"
	"time"
)

// Only a, b and c have the revocation. One loses its disk and copies a laggard, and then the other two lose theirs.
func TestADiskThatWasRefilledFromALaggardStillCountsAsLost(t *testing.T) {
	for name, then := range map[string][]string{
		"it keeps running": nil,
		"it restarts":      {"kill a", "start a", "run 1s", "kill a d e", "start a d e"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.play("kill d e", "run 3s", "propose b revocation", "run 1s", "kill a b c", "wipe a")
			w.play("start a b d e")
			for range 5 * time.Second / messageDelay {
				w.inFlight = slices.DeleteFunc(w.inFlight, func(l letter) bool { return l.from.name == "b" && l.Bulk })
				w.step()
			}
			if a := w.node("a"); a.disk.position == nil || len(a.disk.payloads) > 0 {
				t.Fatalf("it has not copied a laggard: %s", a.describe())
			}
			w.play("kill b", "wipe b c")
			clear(w.decided)
			w.play(append(then, "start b c", "run 10s")...)
			for _, n := range w.nodes {
				if w.proves(n.name) && !slices.Contains(n.disk.payloads, "revocation") {
					t.Fatalf("%s lacks the revocation: %s", n.name, n.describe())
				}
			}
			if advice := w.node("d").Status().WaitingFor; !strings.Contains(advice, "a, b, c have lost their disks") {
				t.Errorf("it waits for %s", advice)
			}
			if w.play("vouch d", "run 8s"); !w.proves("a") || w.node("a").disk.position.Losses == 0 {
				t.Errorf("after a vouch it is %s, at %v", w.node("a").describe(), w.node("a").disk.position)
			}
		})
	}
}

// Every disk of a new cluster began empty, and has lost nothing.
func TestAPowerCutAtAnyMomentOfAFoundingNeedsNoVouch(t *testing.T) {
	for after := 200 * time.Millisecond; after < 2*time.Second; after += 2 * messageDelay {
		w := changingWorld{&world{t: t, now: time.Second, decided: map[[2]uint64]string{}}}
		w.play("voters a b c", "start a b c", "run "+after.String(), "kill a b c", "start a b c", "run 20ms", "kill a b c", "start a b c", "run 5s")
		if !w.proves("a") {
			t.Fatalf("the power was cut after %v, and it is %s", after, w.node("a").describe())
		}
	}
}

// d has not heard that c's disk is lost too, so it withholds nothing. That is no operator's word.
func TestAVoterThatMissedALossReleasesNoRefilledDisks(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	runWithout := func(d time.Duration, isLost func(letter) bool) {
		for range d / messageDelay {
			w.inFlight = slices.DeleteFunc(w.inFlight, isLost)
			w.step()
		}
	}
	w.play("kill d e", "run 3s", "propose b revocation", "run 1s", "kill a b c", "wipe a b", "start a b c d e")
	runWithout(5*time.Second, func(l letter) bool { return l.from.name == "c" && l.Bulk })
	w.play("kill c", "wipe c", "start c")
	clear(w.decided)
	runWithout(10*time.Second, func(l letter) bool {
		return l.from.name == "c" && l.To == "d" || l.from.name == "d" && l.To == "c"
	})
	for _, n := range w.nodes {
		if w.proves(n.name) && !slices.Contains(n.disk.payloads, "revocation") {
			t.Fatalf("%s lacks the revocation: %s", n.name, n.describe())
		}
	}
	if w.play("run 3s", "vouch d", "run 8s"); !w.proves("a") {
		t.Errorf("after a vouch it is %s", w.node("a").describe())
	}
}
