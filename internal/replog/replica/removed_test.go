package replica

import (
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAKeeperThatWasRemovedInACutStopsOnceMostVotersSaySo(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.add("a", "c/2")
	report := &nodev1.PeerMessage{Kind: &nodev1.PeerMessage_Report{Report: new(nodev1.Report)}}
	if w.play("cut c/2", "run 2s"); w.node("a").Disowns("c/2", report) != nil {
		t.Fatal("a member is disowned")
	}
	w.submit("a", &nodev1.Proposal{Kind: &nodev1.Proposal_Remove{Remove: "c/2"}})
	w.play("run 2s")
	hear := func(from string) error {
		w.node("c/2").Receive(from, w.node(from).Disowns("c/2", report))
		return w.node("c/2").Output().Fatal
	}
	if err := hear("a"); err != nil {
		t.Errorf("on one voter's word it stops: %v", err)
	}
	if err := hear("b"); err == nil || !strings.Contains(err.Error(), "was removed") {
		t.Errorf("on the word of most it gets %v", err)
	}
}
