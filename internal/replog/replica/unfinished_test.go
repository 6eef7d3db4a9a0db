package replica

import (
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// These tests are about changes of members that meet a fault.

// savesAChange reports whether a keeper can have a change applied within ten seconds.
func (w changingWorld) savesAChange(via string) bool {
	w.play("propose "+via+" change", "run 10s")
	return slices.Contains(w.node(via).disk.payloads, "change")
}

func TestAStandbyThatIsAddedAgainInACutGoesOn(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, isAddedAgain bool, meanwhile ...string) {
		w := startChangingWorld(t, "a b c")
		w.add("a", "c/2")
		w.play("cut c/2", "run 2s")
		if w.play(meanwhile...); isAddedAgain {
			w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: "c/2"}})
			w.play("run 2s")
			w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: "c/2"}}})
		}
		if w.play("run 2s", "heal c/2", "run 6s"); !w.proves("c/2") {
			t.Errorf("the standby is %s", w.node("c/2").describe())
		}
		if !w.savesAChange("c/2") {
			t.Error("the standby's proposals take no effect")
		}
	}
	t.Run("only cut off", func(t *testing.T) { play(t, false) })
	t.Run("with a write waiting", func(t *testing.T) { play(t, true, "propose c/2 waiting") })
	t.Run("removed and added", func(t *testing.T) {
		play(t, true)
	})
}

// The promotion cannot be carried out while two regions are cut off. One of those is back for a while, after the standby has stopped.
func TestAVoteDoesNotMoveToAStandbyThatIsDown(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, isPromoted bool) {
		w := startChangingWorld(t, "a b c d e")
		w.add("b", "a/2")
		if w.play("cut d e", "run 5s"); isPromoted {
			w.promote("b", "a/2")
		}
		w.play("run 3s", "stop a/2", "run 5s", "heal d", "run 10s", "cut d", "run 5s")
		if !w.savesAChange("b") {
			t.Errorf("the three keepers that served before save nothing: b is %s", w.node("b").describe())
		}
	}
	t.Run("not promoted", func(t *testing.T) { play(t, false) })
	t.Run("promoted", func(t *testing.T) {
		play(t, true)
	})
}

// With e dead, only one of b and c can give up its vote.
func TestADemotionThatCannotBeCarriedOutLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, twoAtOnce bool, votingRegions uint32) {
		w := startChangingWorld(t, "a b c d e")
		w.play("kill e", "run 5s")
		if w.demote("a", "b"); twoAtOnce {
			w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_DemoteRegion{DemoteRegion: "c"}, VotingRegions: votingRegions})
		}
		w.play("run 10s")
		w.demote("a", "e")
		w.play("run 10s", "start e", "run 10s")
		w.votersAre("a", "a c d")
	}
	t.Run("one", func(t *testing.T) { play(t, false, 5) })
	t.Run("two at once", func(t *testing.T) { play(t, true, 5) })
}

func TestFourVotersThatWaitForAVouchSaySo(t *testing.T) {
	t.Parallel()
	play := func(t *testing.T, onlyHalf bool) {
		lost := "b c d"
		if onlyHalf {
			lost = "c d"
		}
		w := startChangingWorld(t, "a b c d e")
		w.demote("a", "e")
		w.play("run 5s", "kill e "+lost, "wipe "+lost, "start "+lost, "run 20s")
		if a := w.node("a"); !w.proves("a") && !strings.Contains(a.Status().WaitingFor, "vouch") {
			t.Errorf("nothing asks for a vouch: a is %s", a.describe())
		}
	}
	t.Run("three disks lost", func(t *testing.T) { play(t, false) })
	t.Run("two disks lost", func(t *testing.T) {
		play(t, true)
	})
}

// To join afresh, it must pass over a proposal whose caller still awaits the outcome.
func TestAStandbyThatIsAddedAgainPassesOverNoAwaitedProposalInSilence(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.add("a", "c/2")
	w.play("cut c/2", "run 2s", "propose c/2 awaited")
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: "c/2"}})
	w.play("run 2s")
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: "c/2"}}})
	w.play("run 2s")
	standby := w.node("c/2")
	b, awaited := new(Batch), standby.outbox.unapplied[0].seq
	if standby.hand(b, w.node("a").decided); b.GivesUp != awaited {
		t.Errorf("proposal %d is the last, and is awaited, but those up to %d are given up", awaited, b.GivesUp)
	}
}

// The leader rests after a change, and so learns of the standby and of its promotion at once.
func TestAKeeperThatWaitsForItsVoteCanCatchUp(t *testing.T) {
	at, err := placeAt(Genesis(history, EntryID{1, 1}, []*nodev1.Member{{Name: "a", Voter: true}}))
	if err != nil {
		t.Fatal(err)
	}
	at.Members = []*nodev1.Member{{Name: "a"}, {Name: "a/2", Voter: true}}
	changes := at.reconfiguration(func(string) bool { return false })
	if len(changes) != 1 || changes[0].GetType() != pb.ConfChangeAddLearnerNode || changes[0].GetNodeId() != ID("a/2") {
		t.Errorf("a/2 must become a learner, and the changes are %v", changes)
	}
}

func TestAChangeThatMovesNoVoteEndsAtOnce(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: "c/2"}}})
	w.play("run 800ms")
	if conf := w.node("a").decided.conf; len(conf.Learners) != 1 || len(conf.VotersOutgoing) > 0 {
		t.Errorf("the addition is unfinished, and holds up the next: %v", conf)
	}
}
