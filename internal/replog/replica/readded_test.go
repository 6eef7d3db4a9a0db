package replica

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

func TestAStandbyThatIsAddedAgainInACutGoesOnInFormat8(t *testing.T) {
	if knownbug.Shows(t, "CO3", "c/2 was removed from the cluster") {
		return
	}
	w := startChangingWorld(t, "a b c")
	w.add("a", "c/2")
	w.node("c/2").MayPass = func() bool { return false }
	w.play("cut c/2", "run 2s")
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: "c/2"}})
	w.play("run 2s")
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Add{Add: &nodev1.Member{Name: "c/2"}}})
	if w.play("run 2s", "heal c/2", "run 6s"); !w.proves("c/2") {
		t.Errorf("the standby is %s", w.node("c/2").describe())
	}
}
