package gate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/wire/link"
)

func namesOf(ks *keepers, keep func(*keeper) bool) string {
	var names []string
	for _, k := range ks.all {
		if keep(k) {
			names = append(names, k.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestGatesOfARegionRankItsKeepersAlike(t *testing.T) {
	peers := []config.Peer{{Name: "near/b"}, {Name: "far/a"}, {Name: "home/a", Standby: true}, {Name: "home/b"}, {Name: "near/a"}}
	for range 2 {
		if got := namesOf(newKeepers("home", peers), func(*keeper) bool { return true }); got != "home/b home/a near/a near/b far/a" {
			t.Errorf("ranked %s", got)
		}
		peers[2], peers[3] = peers[3], peers[2]
	}
}

// A watch reviews four keepers in virtual time.
type watch struct {
	*testing.T
	*keepers
	now       time.Duration
	condition condition
}

func newWatch(t *testing.T) *watch {
	ks := newKeepers("a", []config.Peer{{Name: "a/k"}, {Name: "b/k"}, {Name: "c/k"}, {Name: "d/k"}})
	w := &watch{T: t, keepers: ks, now: time.Second, condition: condition{leased: true}}
	w.pass(2*time.Second, "a/k", "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k")
	return w
}

// pass lets time go by, while proofs come from the keepers named.
func (w *watch) pass(d time.Duration, proving ...string) {
	for end := w.now + d; w.now < end; w.now += reviewEvery {
		for _, k := range w.all {
			if slices.Contains(proving, k.Name) {
				k.updateSigns(func(s *signs) { s.proofs, s.feed, s.heard, s.asked = true, true, w.now, w.now-700*time.Millisecond })
			}
		}
		w.review(w.now, w.condition)
	}
}

func (w *watch) want(chosen, wanted string) {
	w.Helper()
	if got := namesOf(w.keepers, func(k *keeper) bool { return k.wanted }); w.chosen.Name != chosen || got != wanted {
		w.Fatalf("chose %s and dialled %s; want %s and %s", w.chosen.Name, got, chosen, wanted)
	}
}

func TestASilentKeeperIsLeftAndReturnedTo(t *testing.T) {
	w := newWatch(t)
	w.pass(maxQuiet-reviewEvery, "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k")
	w.pass(3*reviewEvery, "b/k", "c/k")
	w.want("b/k", "a/k b/k c/k d/k")
	w.pass(steadyAfter/2, "a/k", "b/k", "c/k")
	w.want("b/k", "a/k b/k c/k d/k")
	w.pass(steadyAfter, "a/k", "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k")
}

func TestADeadKeeperIsLeftAtOnce(t *testing.T) {
	w := newWatch(t)
	w.all[0].updateSigns(func(s *signs) { *s = signs{} })
	w.pass(reviewEvery, "b/k", "c/k")
	w.want("b/k", "a/k b/k c/k d/k")
}

func TestWhenAllAreSilentTheChoiceStands(t *testing.T) {
	w := newWatch(t)
	w.pass(5 * time.Second)
	w.want("a/k", "a/k b/k c/k d/k")
}

func TestAFeedThatStarvesTheLeaseIsLeft(t *testing.T) {
	w := newWatch(t)
	w.all[0].updateSigns(func(s *signs) { s.waiting, s.fed = true, w.now })
	w.pass(5*time.Second, "a/k", "b/k", "c/k") // quiet, since nothing changes
	w.want("a/k", "a/k b/k c/k")
	w.condition = condition{owed: true} // too late: starting again elsewhere would only cost time
	w.pass(5*time.Second, "a/k", "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k")
	w.condition.leased = true
	w.pass(maxQuiet+2*reviewEvery, "a/k", "b/k", "c/k")
	w.want("b/k", "a/k b/k c/k d/k")
}

func TestASnapshotIsNotAbandonedForAWorseKeeper(t *testing.T) {
	w := newWatch(t)
	w.condition = condition{loading: true}
	w.pass(5*time.Second, "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k d/k")
}

func TestTwoKeepersAtHomeNeedNoDistantSpare(t *testing.T) {
	w := &watch{T: t, keepers: newKeepers("a", []config.Peer{{Name: "a/k"}, {Name: "a/l"}, {Name: "b/k"}})}
	w.pass(2*time.Second, "a/k", "a/l", "b/k")
	w.want("a/k", "a/k a/l")
	w.pass(maxQuiet/2 + 2*reviewEvery)
	w.want("a/k", "a/k a/l b/k")
}

func TestASpareTellsTheTimeOnlyWhileTheChosenKeeperIsSilent(t *testing.T) {
	w := newWatch(t)
	own, spare := w.all[0], w.all[1]
	if !w.tellsTime(own, w.now) || w.tellsTime(spare, w.now) {
		t.Error("the gate's own keeper is well, and should be the only one to set its clock")
	}
	if !w.tellsTime(spare, w.now+2*time.Second) {
		t.Error("after a freeze, a spare's proof could give a lease before the clock was put right")
	}
}

func TestAfterACutTheFeedIsAskedForWithTheFirstProof(t *testing.T) {
	w := newWatch(t)
	w.condition = condition{holds: true}
	for _, k := range w.all[1:] {
		k.updateSigns(func(s *signs) { *s = signs{} })
	}
	w.pass(10 * time.Second)
	w.all[2].updateSigns(func(s *signs) { s.feed, s.dialled = true, w.now })
	w.pass(time.Second)
	w.want("c/k", "a/k b/k c/k d/k")
	w.pass(time.Second) // it proves nothing after all
	w.want("a/k", "a/k b/k c/k d/k")
}

func TestADistantSnapshotIsAbandonedForOneAtHome(t *testing.T) {
	w := newWatch(t)
	w.pass(time.Second, "b/k", "c/k")
	w.condition = condition{loading: true}
	w.pass(reviewEvery, "a/k", "b/k", "c/k")
	w.want("a/k", "a/k b/k c/k d/k")
}

func TestAKeeperThatWasLeftIsKeptUntilItsSessionsAreAnswered(t *testing.T) {
	w := newWatch(t)
	w.pass(2*time.Second, "d/k")
	w.want("d/k", "a/k b/k c/k d/k")
	w.pass(steadyAfter+link.SessionTimeout/2, "a/k", "b/k", "c/k", "d/k")
	w.want("a/k", "a/k b/k c/k d/k")
	w.pass(link.SessionTimeout, "a/k", "b/k", "c/k", "d/k")
	w.want("a/k", "a/k b/k c/k")
}

// newWideWatch reviews five regions of two keepers, for a gate that has settled on the two at home.
func newWideWatch(t *testing.T) *watch {
	var peers []config.Peer
	for _, region := range "abcde" {
		peers = append(peers, config.Peer{Name: string(region) + "/k"}, config.Peer{Name: string(region) + "/l", Standby: true})
	}
	w := &watch{T: t, keepers: newKeepers("a", peers), now: reviewEvery, condition: condition{leased: true}}
	w.pass(reviewEvery, "a/k", "a/l")
	w.want("a/k", "a/k a/l b/k c/k")
	w.pass(time.Minute, "a/k", "a/l")
	w.want("a/k", "a/k a/l")
	return w
}

// starve lets time go by, while every keeper that is wanted gives a proof now and then, and each is old.
func (w *watch) starve(d time.Duration) {
	for end := w.now + d; w.now < end; w.pass(maxQuiet + 4*reviewEvery) {
		for _, k := range w.all {
			if k.wanted {
				k.updateSigns(func(s *signs) { s.proofs, s.feed, s.heard, s.asked = true, true, w.now, w.now-time.Second })
			}
		}
	}
}

func TestAGateWhoseKeepersAreAllLateDialsOnlyTwoMore(t *testing.T) {
	w := newWideWatch(t)
	w.pass(maxQuiet/2 + 2*reviewEvery)
	w.want("a/k", "a/k a/l b/k c/k")
	w.starve(time.Minute)
	w.want("a/k", "a/k a/l b/k c/k")
	for _, k := range w.all {
		k.updateSigns(func(s *signs) { s.unsaving = true }) // as in an election
	}
	w.starve(widenEvery / 2)
	w.want("a/k", "a/k a/l b/k c/k")
	w.starve(widenEvery)
	w.want("a/k", "a/k a/l b/k c/k d/k")
}

func TestAGateWhoseKeepersAreSilentDialsEveryOne(t *testing.T) {
	w := newWideWatch(t)
	w.pass(lateFor + 2*reviewEvery)
	w.want("a/k", "a/k a/l b/k c/k")
	for _, k := range w.all[:2] {
		k.updateSigns(func(s *signs) { *s = signs{} }) // their lanes have timed out
	}
	w.pass(reviewEvery)
	w.want("a/k", "a/k a/l b/k c/k d/k e/k")
	w.pass(dialWithin + reviewEvery)
	w.want("a/k", "a/k a/l b/k b/l c/k c/l d/k d/l e/k e/l")
}

// Keepers that are cut off from the majority keep their lanes open.
func TestAGateWhoseKeepersAllStopGivingProofsDialsAnother(t *testing.T) {
	w := newWideWatch(t)
	w.starve(2 * dialWithin)
	w.pass(2*lateFor, "c/k")
	w.want("c/k", "a/k a/l b/k c/k")
	w.pass(lateFor + 2*reviewEvery)
	w.want("c/k", "a/k a/l b/k c/k d/k")
}

func TestAGateThatHasShunnedAllItsKeepersDialsAnother(t *testing.T) {
	w := newWideWatch(t)
	w.starve(2 * dialWithin)
	for _, k := range w.spares[:mostInHand] {
		k.shun(w.now)
	}
	w.starve(time.Second)
	w.want("d/k", "a/k a/l b/k c/k d/k")
}

func TestASpareIsNotHungUpOnBetweenTwoHiccups(t *testing.T) {
	w := newWideWatch(t)
	spare := w.spares[2]
	w.pass(maxQuiet/2 + 2*reviewEvery)
	if w.pass(keepFor/2, "a/k", "a/l"); spare.wanted || !spare.kept(w.now) {
		t.Errorf("wanted: %v; kept: %v", spare.wanted, spare.kept(w.now))
	}
	if w.pass(keepFor, "a/k", "a/l"); spare.kept(w.now) {
		t.Error("a distant spare is kept for ever")
	}
}
