package replica

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

func TestOneClockThatWasAheadDoesNotPutOffASeal(t *testing.T) {
	const usual, ahead = 2000, 19_000
	begin := func() *solo {
		s := start(t)
		s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: usual}, voters[:2]...)
		s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: ahead}, voters[2])
		if through, horizon := s.Seal(1); through != 0 {
			t.Errorf("it sealed at %d, without waiting for another voter", horizon)
		}
		return s
	}
	s := begin()
	s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: usual}, voters[3])
	if _, horizon := s.Seal(1); horizon != usual {
		t.Errorf("with a majority of good clocks, it sealed at %d", horizon)
	}
	s = begin()
	s.pass(time.Second)
	if _, horizon := s.Seal(1); horizon != ahead {
		t.Errorf("with no other voter up, it sealed at %d", horizon)
	}
}
