package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Voters commit entries and raise their horizons as they like, and each of two keepers hears only some of their answers.
func TestNoProofThatLacksAnEntryHasAHorizonPastItsSeal(t *testing.T) {
	const entries = 4
	voters, sealed := Voters{{1, 2, 3, 4, 5}}, 0
	rapid.Check(t, func(t *rapid.T) {
		var prover, sealer Rounds
		var latest [6]Answer
		var proven [entries + 1]int64 // the highest horizon so far, by the index that it rests on
		seals := map[uint64]int64{}
		for round := range time.Duration(100) {
			voter := rapid.Uint64Range(1, 5).Draw(t, "voter")
			a := &latest[voter]
			a.Round, a.Commit = round+1, min(a.Commit+rapid.Uint64Max(1).Draw(t, "commits"), entries)
			a.Horizon += rapid.Int64Range(0, 9).Draw(t, "raises")
			for _, keeper := range []*Rounds{&prover, &sealer} {
				if rapid.Bool().Draw(t, "heard") {
					keeper.Answer(voter, *a)
				}
			}
			for index := range uint64(entries + 1) {
				proven[index] = max(proven[index], prover.Horizon(voters, index, 0))
				if horizon, ok := sealer.HorizonBefore(voters, index, 0); ok && seals[index] == 0 {
					seals[index] = horizon
				}
			}
		}
		for index, seal := range seals {
			sealed++
			for applied, horizon := range proven[:index] {
				if horizon > seal {
					t.Fatalf("a proof of entry %d has the horizon %d, and the seal of entry %d has %d", applied, horizon, index, seal)
				}
			}
		}
	})
	if sealed == 0 {
		t.Error("nothing was ever sealed")
	}
}

func TestAHorizonIsThatOfAMajorityInOneEra(t *testing.T) {
	var r Rounds
	voters := Voters{{1, 2, 3}}
	check := func(era uint32, wantProof, wantSeal int64) {
		t.Helper()
		seal, ok := r.HorizonBefore(voters, 7, era)
		if !ok {
			seal = 0
		}
		if proof := r.Horizon(voters, 7, era); proof != wantProof || seal != wantSeal {
			t.Errorf("in era %d a proof has %d and a seal %d, and they should have %d and %d", era, proof, seal, wantProof, wantSeal)
		}
	}
	r.Answer(1, Answer{Round: 1, Commit: 7, Horizon: 9000})
	check(0, 0, 0)
	r.Answer(2, Answer{Round: 1, Commit: 7}) // it has just started, and has no horizon yet
	check(0, 0, 0)
	r.Answer(2, Answer{Round: 2, Commit: 7, Horizon: 2000})
	check(0, 2000, 9000)
	r.Answer(3, Answer{Round: 1, Commit: 7, Horizon: 2100})
	check(0, 2100, 2100) // one clock that is far ahead delays nothing, once the others have answered

	r.Answer(1, Answer{Round: 2, Commit: 7, Horizon: 500, Era: 1})
	check(1, 0, 0)
	r.Answer(3, Answer{Round: 2, Commit: 7, Horizon: 600, Era: 1})
	check(1, 500, 600)
}

func TestAHorizonWaitsForTheFeed(t *testing.T) {
	var h Horizon
	h.Prove(1000, 5)
	h.Prove(2000, 8)
	for _, step := range [][2]int64{{4, 0}, {5, 1000}, {7, 1000}, {9, 2000}} {
		if h.Apply(uint64(step[0])); h.Time() != step[1] {
			t.Errorf("at index %d the horizon is %d, and should be %d", step[0], h.Time(), step[1])
		}
	}
}
