package replica

import (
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
