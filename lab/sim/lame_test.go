package sim

import (
	"slices"
	"testing"
	"time"
)

func playSeeds(t *testing.T, seeds uint64, play func(w *world, cast []*keeper)) {
	t.Parallel()
	for seed := range seeds {
		plot := Plot{Name: t.Name(), play: func(w *world) {
			w.retain = 128 << 20
			play(w, w.settle())
		}}
		if _, err := Run(plot, seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// The others commit without its disk, so no proposal is late. But only a leader seals changes and moves votes.
func TestALeaderWhoseDiskOrStateStallsGivesUpTheLead(t *testing.T) {
	playSeeds(t, 8, func(w *world, cast []*keeper) {
		*pick(w, []*time.Duration{&cast[0].writeDelay, &cast[0].applyDelay}) = 50 * time.Second
		if !w.until(6*time.Second, func() bool { return slices.ContainsFunc(cast[1:], (*keeper).leads) }) {
			w.fail("no healthy voter leads: %+v", cast[1].replica.Status())
		}
		terms := len(w.judge.leaders)
		w.keepRevoking(cast[1:], 30*time.Second, 3*time.Second)
		if len(w.judge.leaders) > terms+1 {
			w.fail("the stalled keeper goes on causing elections: %v", w.judge.leaders)
		}
		cast[0].writeDelay, cast[0].applyDelay = 0, 0
		w.restart(cast[0])
	})
}

func TestABurstOfLargeEditsDeposesNobody(t *testing.T) {
	playSeeds(t, 6, func(w *world, cast []*keeper) {
		if w.chance(0.5) {
			w.net.width = 3 << 20
		} else {
			for _, k := range w.keepers {
				k.applyRate = 1<<20 + w.rand.IntN(1<<19)
			}
		}
		senders := pick(w, [][]*keeper{cast, cast[:1], cast[1:2], cast[3:]})
		var waiting []revocation
		for i := range 6 {
			waiting = append(waiting, w.revoke(senders[i%len(senders)], 4<<20))
		}
		for ; len(waiting) > 0; w.wait(500 * time.Millisecond) {
			waiting = w.pending(waiting, time.Minute)
		}
		w.keepRevoking(cast, 5*time.Second, 15*time.Second)
		w.deposedNobody()
		w.net.width = 0
		for _, k := range w.keepers {
			k.applyRate = 0
		}
	})
}

// Each leader looks too slow, and an election loses what was on its way.
func TestAnEditThatNoLeaderCanCommitInTimeIsSavedInTheEnd(t *testing.T) {
	playSeeds(t, 4, func(w *world, cast []*keeper) {
		w.net.width = 100 << 10
		for waiting := []revocation{w.revoke(pick(w, cast), 1<<20)}; len(waiting) > 0; w.wait(time.Second) {
			waiting = w.pending(waiting, 3*time.Minute)
		}
		w.net.width = 0
		w.wait(time.Minute)
	})
}

// Each of two leaders loses large messages from the moment that it leads, on the longest links. The second is found out only by its own trial.
func TestTwoBadLeadersInARowLeaveTimeToSpare(t *testing.T) {
	playSeeds(t, 40, func(w *world, cast []*keeper) {
		for a := range regions {
			for b := range a {
				d := w.between(100*time.Millisecond, 150*time.Millisecond)
				w.net.delay[a][b], w.net.delay[b][a] = d, d
			}
		}
		w.wait(2 * time.Second)

		var waiting []revocation
		for turn := range 2 {
			i := -1
			for end := w.now + 10*time.Second; i < 0; w.wait(20 * time.Millisecond) {
				if i = slices.IndexFunc(cast, (*keeper).leads); w.now > end {
					w.fail("no other voter leads")
				}
			}
			for other := range regions {
				w.net.flaws[other][cast[i].region].largest = 1400
			}
			cast = slices.Delete(cast, i, i+1)
			if turn == 0 {
				for _, k := range cast {
					waiting = append(waiting, w.revoke(k, 3000))
				}
			}
		}
		waiting = slices.DeleteFunc(waiting, func(r revocation) bool { return !slices.Contains(cast, r.to) })
		for ; len(waiting) > 0; w.wait(100 * time.Millisecond) {
			waiting = w.pending(waiting, 9*time.Second)
		}
		w.net.flaws = [regions][regions]flaw{}
	})
}

// The slow voter has the first turn. No leader is deposed, since the first is cut off and the slow one would lose its majority by itself.
func TestAVoterWithSlowLinksIsPassedOverWhenTheLeaderIsLost(t *testing.T) {
	playSeeds(t, 8, func(w *world, cast []*keeper) {
		slow := slices.MaxFunc(cast[1:], func(a, b *keeper) int { return a.region - b.region })
		for other := range regions {
			w.net.flaws[other][slow.region].delay = 650 * time.Millisecond
		}
		w.connect(cast[1:])
		healthy := slices.DeleteFunc(cast[1:], func(k *keeper) bool { return k == slow })
		w.keepRevoking(healthy, 3*time.Second, 4*time.Second)
		w.net.flaws = [regions][regions]flaw{}
	})
}

// The first leader's large edit is never committed, and must not buy time for the second as well.
func TestTwoBadLeadersInARowAreDeposedInTimeThoughALargeEditIsStuck(t *testing.T) {
	playSeeds(t, 12, func(w *world, cast []*keeper) {
		w.wait(2 * time.Second)

		var waiting []revocation
		for turn := range 2 {
			i := -1
			if !w.until(10*time.Second, func() bool { i = slices.IndexFunc(cast, (*keeper).leads); return i >= 0 }) {
				w.fail("no other voter leads")
			}
			bad := cast[i]
			cast = slices.Delete(cast, i, i+1)
			for other := range regions {
				w.net.flaws[bad.region][other].largest = 1
			}
			if turn == 0 {
				w.revoke(bad, 4<<20)
				for _, k := range cast {
					waiting = append(waiting, w.revoke(k, 0))
				}
			}
		}
		waiting = slices.DeleteFunc(waiting, func(r revocation) bool { return !slices.Contains(cast, r.to) })
		for ; len(waiting) > 0; w.wait(100 * time.Millisecond) {
			waiting = w.pending(waiting, 10*time.Second)
		}
		w.net.flaws = [regions][regions]flaw{}
	})
}
