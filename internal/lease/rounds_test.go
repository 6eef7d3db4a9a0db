package lease_test

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/tollgate/tollgate/internal/lease"
)

type answer struct {
	voter, commit uint64
	round         time.Duration
}

// proves is the definition: a majority of each set has answered that round, or a later one, with an
// index that is applied.
func proves(answers []answer, voters lease.Voters, applied uint64, round time.Duration) bool {
	for _, set := range voters {
		agreed := 0
		for _, voter := range set {
			if slices.ContainsFunc(answers, func(a answer) bool { return a.voter == voter && a.round >= round && a.commit <= applied }) {
				agreed++
			}
		}
		if len(set) > 0 && 2*agreed <= len(set) {
			return false
		}
	}
	return len(voters[0]) > 0
}

// Rounds may never prove more than the definition does. It must prove as much from the answers that
// came in order, which is all of them on a working link.
func TestRoundsAgreeWithTheDefinition(t *testing.T) {
	const lastRound = 12
	voter, index := rapid.Uint64Range(1, 6), rapid.Uint64Range(0, 8)
	set := rapid.SliceOfNDistinct(voter, 0, 5, rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		var rounds lease.Rounds
		var all, inOrder []answer
		voters := lease.Voters{set.Draw(t, "voters"), set.Draw(t, "outgoing")}
		for range rapid.IntRange(0, 60).Draw(t, "answers") {
			a := answer{voter.Draw(t, "voter"), index.Draw(t, "commit"), time.Duration(rapid.IntRange(1, lastRound).Draw(t, "round"))}
			rounds.Answer(a.voter, lease.Answer{Round: a.round, Commit: a.commit})
			if !slices.ContainsFunc(all, func(b answer) bool { return b.voter == a.voter && b.round >= a.round }) {
				inOrder = append(inOrder, a)
			}
			all = append(all, a)

			applied := index.Draw(t, "applied")
			switch proven := rounds.Proven(voters, applied); {
			case proven != 0 && !proves(all, voters, applied, proven):
				t.Fatalf("round %d is taken as proven", proven)
			case proves(inOrder, voters, applied, proven+1):
				t.Fatalf("only round %d is taken as proven", proven)
			}
		}
	})
}

func TestAKeeperFarBehindProvesNothingUntilItCatchesUp(t *testing.T) {
	const n = 10_000
	var rounds lease.Rounds
	voters := lease.Voters{{1}}
	for i := range uint64(n) {
		rounds.Answer(1, lease.Answer{Round: time.Duration(i + 1), Commit: i + 1})
	}
	if proven := rounds.Proven(voters, 100); proven > 100 {
		t.Errorf("round %d is proven at index 100", proven)
	}
	if proven := rounds.Proven(voters, n); proven != n {
		t.Errorf("only round %d of %d is proven", proven, n)
	}
}

func TestAProofNeedsOnlyWhatSomeMajorityHadCommitted(t *testing.T) {
	var r lease.Rounds
	voters := lease.Voters{{1, 2, 3, 4, 5}}
	for voter, commit := range map[uint64]uint64{1: 30, 2: 20, 3: 10} {
		r.Answer(voter, lease.Answer{Round: 1, Commit: 5})
		r.Answer(voter, lease.Answer{Round: 2, Commit: commit})
		r.Answer(voter, lease.Answer{Round: 3, Commit: 40})
	}
	if got := r.Needed(voters, 2); got != 30 {
		t.Errorf("the silent voters may have confirmed 30, and the proof needs %d", got)
	}
	r.Answer(4, lease.Answer{Round: 3, Commit: 15})
	if got := r.Needed(voters, 2); got != 20 {
		t.Errorf("no majority had more than 20, and the proof needs %d", got)
	}
}
