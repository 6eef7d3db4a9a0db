package replica

import (
	"slices"
	"strings"
	"testing"
)

// emptiesTheFoundersAfterEveryVoteHasMoved leaves only them running. Their configs still call them the voters.
func emptiesTheFoundersAfterEveryVoteHasMoved(t *testing.T) changingWorld {
	w := startChangingWorld(t, "a b c")
	for _, standby := range []string{"a/2", "b/2", "c/2"} {
		w.add("a", standby)
		w.promote("a", standby)
		w.play("run 8s")
	}
	w.votersAre("a", "a/2 b/2 c/2")
	w.play("propose a revocation", "run 2s", "kill a b c a/2 b/2 c/2", "run 1s", "wipe a b c", "start a b c", "run 20s")
	if w.node("a").Status().History != 0 {
		t.Fatal("they founded a cluster without hearing the standbys")
	}
	return w
}

func TestNoClusterIsFoundedUntilEveryListedKeeperHasBeenHeard(t *testing.T) {
	w := emptiesTheFoundersAfterEveryVoteHasMoved(t)
	if advice := w.node("b").Status().WaitingFor; !strings.Contains(advice, "a/2, b/2, c/2") || !strings.Contains(advice, "`tollgate vouch` on a") {
		t.Errorf("a keeper says that it waits for %s", advice)
	}
	w.play("start a/2 b/2 c/2", "run 20s")
	if a := w.node("a"); !w.proves("a") || !slices.Contains(a.disk.payloads, "revocation") {
		t.Errorf("a has not rejoined the true cluster: %s", a.describe())
	}
}

func TestAnOperatorCanFoundAClusterWithoutItsStandbys(t *testing.T) {
	w := emptiesTheFoundersAfterEveryVoteHasMoved(t)
	clear(w.decided)
	if w.play("vouch a", "run 10s"); !w.proves("b") {
		t.Errorf("there is no cluster: %s", w.node("b").describe())
	}
}
