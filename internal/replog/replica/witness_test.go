package replica

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

func (w changingWorld) era(name string) uint32 {
	return w.node(name).disk.position.GetTimekeeping().GetEra()
}

func TestAKeeperThatKeptALostPastClosesTheOpenWindowsOnce(t *testing.T) {
	for name, returns := range map[string][]string{
		"it was cut off": {"heal a/2"},
		"it was down":    {"kill a/2", "heal a/2", "start a/2"},

		"it missed a later recovery too": {"kill a b c a/2", "start a b c", "run 5s", "heal a/2", "start a/2"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c")
			w.add("a", "a/2")
			w.play("back-up a b c", "propose a lost", "run 10s", "cut a/2", "kill a b c", "put-back a b c")
			clear(w.decided)
			w.play("start a b c", "run 20s")
			if w.era("a") != 0 {
				t.Fatal("the voters cannot know of the loss yet")
			}
			w.play(returns...)
			returned := w.clock().Wall / 1e6
			w.play("run 3s")
			era := w.era("a")
			if used := logtime.Used(w.node("a").disk.position); len(used) != 1 || used[0].To < returned-1000 || !w.proves("a") {
				t.Fatalf("the windows of %v are closed; the voter is %s, and the witness %s", used, w.node("a").describe(), w.node("a/2").describe())
			}
			w.play("run 3s", "kill a b c", "start a b c", "run 8s")
			if w.era("a") != era || !w.proves("a") {
				t.Errorf("the same witness closed the windows again: %v", w.node("a").disk.position)
			}
		})
	}
}

func TestAKeeperThatMissedAPowerCutClosesNoWindow(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.add("a", "a/2")
	w.play("cut a/2", "kill a b c", "start a b c", "run 5s", "heal a/2", "run 3s")
	for range 3 { // nor does one that is up throughout
		w.play("kill a b c", "start a b c", "run 4s")
	}
	if w.era("a") != 0 || !w.proves("a/2") {
		t.Errorf("it is %s, at %v", w.node("a/2").describe(), w.node("a").disk.position)
	}
}

// It is heard before it can catch up, at a version from before one recovery, or two.
func TestAKeeperThatIsOnlyBehindARecoveryIsNoWitness(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.add("a", "a/2")
	for cuts := range 2 {
		w.play("cut a/2")
		for range cuts + 1 {
			w.play("kill a b c", "start a b c", "run 5s")
		}
		w.losesBulk = true
		w.play("heal a/2", "run 1s")
		if a := w.node("a"); !a.inTouch(a.peer("a/2")) || w.version("a/2") >= a.disk.position.Resumed {
			t.Fatalf("it was not heard while it was behind, and is %s", w.node("a/2").describe())
		}
		w.losesBulk = false
		if w.play("run 8s"); w.era("a") != 0 || !w.proves("a/2") {
			t.Fatalf("it is %s, at %v", w.node("a/2").describe(), w.node("a").disk.position)
		}
	}
}

// The witness may be the thief of a gate's key.
func TestWitnessesCloseTheWindowsOnlyOnceForEachRecovery(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	closes := func(version uint64) bool {
		before := w.era("a")
		w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Witness{Witness: version}})
		w.play("run 1s")
		return w.era("a") != before
	}
	if closes(1) || closes(1<<62) {
		t.Error("the windows were closed, though there has been no recovery")
	}
	for range 2 {
		w.play("kill a b c", "start a b c", "run 5s")
		resumed := w.node("a").disk.position.Resumed
		if closes(resumed) || !closes(resumed-2) || closes(resumed-1) {
			t.Errorf("the log is at %v", w.node("a").disk.position)
		}
	}
	w.play("kill a b c", "wipe b c", "start a b c", "run 5s", "vouch a", "run 5s")
	if closes(w.node("a").disk.position.Resumed - 1) {
		t.Error("a vouch had closed the windows, and a witness of the same loss closed them again")
	}
}
