package replica

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// This keeper has entries 2 and 3 committed on its disk, and has applied neither. b/k and c/k have applied them and one more.
func TestAPledgeIsHeldBackOnlyWhileAProofCanDoWithoutIt(t *testing.T) {
	s := start(t)
	s.incarnation, s.log.commit = 1, 3
	pledgesAfterHearing := func(slow ...string) uint64 {
		for end := s.now.Mono + goneAfter; s.now.Mono <= end; s.pass(TickEvery) {
			for _, name := range slow {
				s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 1}))
			}
			for _, name := range voters[:2] {
				s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 4}))
			}
		}
		return s.lastReportTo("b/k").GetCommit()
	}
	if got := pledgesAfterHearing("d/k", "e/k"); got != 1 {
		t.Errorf("it pledged %d, though it and two others can give proofs of 1", got)
	}
	s.At(Now{Mono: s.now.Mono + 10*goneAfter})
	s.Receive("b/k", s.reporting(history, &nodev1.Report{Standing: current, Commit: 4}))
	s.Receive("c/k", s.reporting(history, &nodev1.Report{Standing: current, Commit: 4}))
	if s.pass(TickEvery); s.pledge() != 1 {
		t.Error("it took two voters for gone, because it was paused itself")
	}
	if got := pledgesAfterHearing("d/k"); got != 3 {
		t.Errorf("with one of those two gone it pledged %d; want all that is on its disk", got)
	}
}

// d/k and e/k answer every round, seconds late. A proof that rested on them would be too old for a lease.
func TestAPledgeIsNotHeldBackForVotersThatAnswerTooLate(t *testing.T) {
	const delay = 3 * time.Second
	s := start(t)
	s.incarnation, s.log.commit = 1, 3
	s.At(Now{Mono: s.now.Mono + 2*delay})
	for end := s.now.Mono + 2*goneAfter; s.now.Mono <= end; s.pass(TickEvery) {
		for _, name := range voters[2:] {
			s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 1, EchoRound: int64(s.now.Mono - delay)}))
		}
		for _, name := range voters[:2] {
			s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 4}))
		}
	}
	if got := s.lastReportTo("b/k").GetCommit(); got != 3 {
		t.Errorf("it pledged %d; want all that is on its disk", got)
	}
}

// d/k and e/k are cut off one way: their reports arrive, and they hear nothing. No proof can rest on them.
func TestAPledgeIsNotHeldBackForVotersThatCannotHear(t *testing.T) {
	s := start(t)
	s.incarnation, s.log.commit = 1, 3
	s.pass(TickEvery)
	for lastHeard := s.now.Mono; s.now.Mono <= lastHeard+2*goneAfter; s.pass(TickEvery) {
		for _, name := range voters[2:] {
			s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 1, EchoRound: int64(lastHeard)}))
		}
		for _, name := range voters[:2] {
			s.Receive(name, s.reporting(history, &nodev1.Report{Standing: current, Commit: 4}))
		}
		if s.now.Mono < lastHeard+goneAfter/2 && s.pledge() != 1 {
			t.Fatalf("it pledged %d, while they could still help", s.pledge())
		}
	}
	if got := s.lastReportTo("b/k").GetCommit(); got != 3 {
		t.Errorf("it pledged %d; want all that is on its disk", got)
	}
}
