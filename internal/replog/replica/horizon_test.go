package replica

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const usualHorizon, farHorizon = 2000, 19_000

// withOneHorizonFarAhead returns a keeper that has heard from a bare majority, one of whose clocks has been ahead.
func withOneHorizonFarAhead(t *testing.T) *solo {
	s := start(t)
	s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: usualHorizon}, voters[:2]...)
	s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: farHorizon}, voters[2])
	s.seals(1, 0, 0, "another voter may have a lower horizon")
	return s
}

func (s *solo) seals(latest, wantThrough uint64, wantHorizon int64, why string) {
	s.t.Helper()
	if through, horizon := s.Seal(latest); through != wantThrough || horizon != wantHorizon {
		s.t.Fatalf("it sealed through %d at %d, and not through %d at %d, though %s", through, horizon, wantThrough, wantHorizon, why)
	}
}

func TestOneClockThatWasAheadDoesNotPutOffASeal(t *testing.T) {
	s := withOneHorizonFarAhead(t)
	s.pass(5 * time.Second)
	s.seals(1, 0, 0, "the other voters may yet return")
	s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: usualHorizon}, voters[3])
	s.seals(1, 1, usualHorizon, "a majority has good clocks")
}

func TestAFarSealIsWrittenWhenItsTimeComesThoughChangesKeepComing(t *testing.T) {
	s := withOneHorizonFarAhead(t)
	s.hear(&nodev1.Report{Standing: current, Commit: 2, Horizon: 2 * farHorizon}, voters[:3]...)
	s.applied.Index = 2
	s.seals(2, 0, 0, "both horizons are far ahead")
	s.applied.Time = farHorizon - usualHorizon
	s.seals(2, 1, farHorizon, "the first horizon is near")
	s.seals(2, 0, 0, "the second is far ahead")
}

func TestAFarSealDoesNotOutliveItsEra(t *testing.T) {
	s := withOneHorizonFarAhead(t)
	s.applied.Time, s.applied.Timekeeping = farHorizon, &nodev1.Timekeeping{Era: 1}
	s.hear(&nodev1.Report{Standing: current, Commit: 1, Horizon: 2 * farHorizon, Era: 1}, voters[:3]...)
	s.seals(1, 0, 0, "the only near horizon is of another era")
}
