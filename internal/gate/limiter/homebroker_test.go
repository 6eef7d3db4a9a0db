package limiter

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAKeeperThatIsAppointedAgainAndStaysSilentIsPassedOver(t *testing.T) {
	var h homeBroker
	h.follow("a/k")
	before := &nodev1.Broker{Name: "a/k", Incarnation: 1, Keeper: true}
	restarted := &nodev1.Broker{Name: "a/k", Incarnation: 2, Keeper: true}
	for i, vote := range []struct {
		against *nodev1.Broker
		tenure  uint64
		at      time.Duration
		deaf    string
	}{
		{before, 10, time.Second, ""},
		{before, 10, 2 * time.Second, ""},
		{restarted, 20, 3 * time.Second, ""},
		{restarted, 30, time.Minute, ""},
		{restarted, 40, time.Minute + time.Second, "a/k"},
	} {
		deaf := h.vote(vote.against, vote.tenure, vote.at)
		if atHome, _, _ := h.state(); deaf != vote.deaf || atHome != (deaf == "") {
			t.Errorf("after vote %d the deaf keeper is %q, and the gate makes way for its own: %v", i, deaf, atHome)
		}
	}
	h.forgive(restarted, 2*time.Minute)
	if atHome, _, _ := h.state(); !atHome {
		t.Error("the gate does not make way for a keeper that it can reach again")
	}
}
