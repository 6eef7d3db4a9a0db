package replica

import (
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/lease"
)

// Like package replog, the test takes a proof at the moment that the proven round moves on.
func TestAKeeperThatIsAheadGivesProofsThatGatesCanUse(t *testing.T) {
	for _, slow := range []string{"b c d e", "c d e", "a b c"} {
		t.Run(slow+" are slow", func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			for _, name := range strings.Fields(slow) {
				w.node(name).slow = true
			}
			quick := w.node("a")
			if quick.slow {
				quick = w.node("e")
			}
			w.play("propose " + quick.name + " costly")
			var proven, useful time.Duration
			var horizon int64
			w.stepped = func() {
				if round := quick.Proven(); round > proven && quick.Needed() <= quick.Confirmed() {
					useful = round
					horizon, _ = quick.ConfirmedHorizon()
				}
				proven = quick.Proven()
			}
			for range 100 {
				w.play("run 100ms")
				if age := quick.now.Mono - useful; age > time.Second {
					t.Fatalf("the last proof that gates can use is %v old", age)
				}
				if lead := time.Duration(horizon)*time.Millisecond - time.Duration(w.clock().Wall); lead < lease.Lead-time.Second {
					t.Fatalf("its horizon is %v ahead", lead)
				}
			}
			if len(quick.disk.payloads) == 0 || len(quick.toConfirm) == 0 {
				t.Fatalf("%s was not ahead", quick.name)
			}
		})
	}
}

// The quick keeper cannot hear the third, so it needs its own answer, and no proof can do without the entry.
func TestAKeeperThatIsAheadStillProvesIfTooFewSlowerVotersAnswer(t *testing.T) {
	s := start(t)
	s.incarnation, s.lead.ahead, s.lead.index = 1, true, 1
	s.applied.Index = 5
	for round := time.Second; round <= 3*time.Second; round += TickEvery {
		for i, name := range []string{"a/k", "b/k", "c/k"} {
			s.rounds.Answer(ID(name), lease.Answer{Round: round, Commit: uint64(5 - 2*i)})
		}
	}
	if got := s.usefulRound(); got != 3*time.Second || s.Confirmed() >= 5 {
		t.Errorf("it has proven the round at %v, with %d confirmed", got, s.Confirmed())
	}
}

// The other two voters may have pledged the entry unheard. They and this keeper could then seal it at the earlier time.
func TestTheSecondHorizonRestsOnNoAnswerThatNamesALaterEntry(t *testing.T) {
	s := start(t)
	s.incarnation, s.applied.Index = 1, 5
	s.rounds.Answer(ID("a/k"), lease.Answer{Round: time.Second, Commit: 3, Horizon: 1000})
	s.rounds.Answer(ID("a/k"), lease.Answer{Round: 2 * time.Second, Commit: 5, Horizon: 9000})
	for _, name := range []string{"b/k", "c/k"} {
		s.rounds.Answer(ID(name), lease.Answer{Round: time.Second, Commit: 3, Horizon: 9000})
	}
	if horizon, index := s.ConfirmedHorizon(); horizon != 1000 || index != 3 {
		t.Errorf("the second horizon is %d from entry %d, want 1000 from 3", horizon, index)
	}
	if horizon, _ := s.Horizon(); horizon != 9000 {
		t.Errorf("the first horizon is %d, want 9000", horizon)
	}
}
