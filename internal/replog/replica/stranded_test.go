package replica

import (
	"strings"
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestAKeeperWithEntriesThatTheOthersHaveLostGivesNoProof(t *testing.T) {
	for nonce, proves := range map[uint64]bool{2: true, 3: false} {
		at := Genesis(history, EntryID{1, 500}, founders())
		for _, m := range at.Members {
			m.Incarnation, m.Nonce = 5, 2
		}
		s := startAt(t, at)
		s.hear(&nodev1.Report{Nonce: nonce, Standing: current, Term: 2, Commit: 200, LastTerm: 2, LastIndex: 200}, voters...)
		if proven := s.Proven() != 0; proven != proves {
			t.Errorf("its log has the voters' incarnations: %v; it gives a proof: %v", proves, proven)
		}
	}
}

// The others' log is shorter than its own when it returns early, and longer when it returns late.
func TestAStandbyWithEntriesThatTheOthersHaveLostIsNotCurrent(t *testing.T) {
	for name, away := range map[string][]string{
		"4s":                {"run 4s"},
		"30s":               {"run 30s"},
		"4s, and restarts":  {"run 4s", "kill a/2", "start a/2"},
		"30s, and restarts": {"run 30s", "kill a/2", "start a/2"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c")
			w.add("a", "a/2")
			w.play("back-up a b c", "propose a lost", "run 10s", "cut a/2", "kill a b c", "put-back a b c")
			clear(w.decided)
			w.play("start a b c")
			w.play(away...)
			w.play("heal a/2", "run 3s")
			if s := w.node("a/2").Status(); s.Standing == current || !strings.Contains(s.WaitingFor, "empty its data folder") || w.proves("a/2") {
				t.Errorf("it is %s", w.node("a/2").describe())
			}
			for _, m := range w.node("a").Status().Members {
				if isCurrent := m.Standing == current; isCurrent == (m.Name == "a/2") {
					t.Errorf("a voter takes %s to be %v", m.Name, m.Standing)
				}
			}
			w.play("kill a/2", "wipe a/2", "start a/2", "run 3s")
			if !w.proves("a/2") {
				t.Errorf("with an empty disk it is %s", w.node("a/2").describe())
			}
		})
	}
}
