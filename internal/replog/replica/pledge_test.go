package replica

import (
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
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

// Two voters are far, and the state of a third is stuck. However far they are, the near three must have a proof that leaves a gate time to ask for it.
func TestLeasesGoOnBesideASlowStateHoweverLateTwoVotersAre(t *testing.T) {
	const timeToAsk = 200 * time.Millisecond
	for late := time.Second; late <= 2*time.Second; late += 100 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			w, names := startSlowWorld(t, false)
			near, far := names[:3], names[3:]
			w.delay = func(from string, _ Send) time.Duration {
				if slices.Contains(far, from) {
					return late
				}
				return 0
			}
			w.run(5 * time.Second)
			w.node(near[2]).slow = true
			w.do("propose", []string{near[0], "costly"})
			needs := map[time.Duration]uint64{} // the least that any proof of a round has needed
			w.stepped = func() {
				for _, name := range near {
					if n := w.node(name); needs[n.Proven()] == 0 || n.Needed() < needs[n.Proven()] {
						needs[n.Proven()] = n.Needed()
					}
				}
			}
			for end := w.now + 3*time.Second; w.now < end; {
				w.run(messageDelay)
				var useful time.Duration
				for round, index := range needs {
					if index <= w.node(near[0]).Confirmed() {
						useful = max(useful, round)
					}
				}
				if age := w.now - useful; age > lease.Length-timeToAsk {
					t.Fatalf("the last proof that gates can use is %v old", age)
				}
			}
		})
	}
}
