package replica

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
)

var horizonSeeds = flag.Int("horizon-seeds", 2, "how many more histories TestNoHistoryForgetsAHorizon plays")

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

// givenHorizon returns the horizon that a keeper reports, relative to the true time.
func (w changingWorld) givenHorizon(name string) time.Duration {
	h := w.node(name).horizon
	return time.Duration(min(max(h.time, h.floor), 1<<42)*int64(time.Millisecond) - w.clock().Wall)
}

// runWithClocks lets time pass while the clocks of some keepers are off.
func (w changingWorld) runWithClocks(d, off time.Duration, names ...string) {
	for _, name := range names {
		w.node(name).skew = off
	}
	w.play("run " + d.String())
}

func TestAClockThatIsAheadAtTheStartLeavesNoHorizonAhead(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("kill a", "start a")
	w.runWithClocks(2*TickEvery, 50*time.Second, "a") // until it has heard the others' clocks
	w.runWithClocks(3*time.Second, 0, "a")
	if lead := w.givenHorizon("a"); lead <= 0 || lead > lease.Lead {
		t.Errorf("its horizon is %v ahead", lead)
	}
}

// The log stands still while gates go on opening windows. Then the voters restart with clocks that have stepped back.
func TestARestartForgetsNoHorizonThoughTheClocksStepBack(t *testing.T) {
	for name, restarts := range map[string][]string{"all at once": {"a b c"}, "one by one": {"a", "b", "c"}} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c")
			w.losesBulk = true
			w.play("run 20s")
			used, _ := w.node("a").Horizon()
			if used <= w.node("a").applied.Time+lease.Lead.Milliseconds() {
				t.Fatal("gates did not go on without the log")
			}
			w.runWithClocks(TickEvery, -time.Minute, "a", "b", "c")
			w.losesBulk = false
			for _, names := range restarts {
				w.play("kill "+names, "start "+names, "run 10s")
			}
			w.play("propose a change", "run 2s")
			a := w.node("a")
			if horizon, ok := a.rounds.HorizonBefore(a.applied.voters(), a.Confirmed(), 0); !ok || horizon < used {
				t.Errorf("a change would be sealed %d ms inside the time that gates have used (known: %v)", used-horizon, ok)
			}
		})
	}
}

func TestAHorizonGoesOnWhileTheLogStandsStill(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.losesBulk = true
	w.play("run 28s")
	if lead := w.givenHorizon("a"); lead < time.Second {
		t.Errorf("its horizon is only %v ahead", lead)
	}
	for range 300 {
		w.play("run 1s")
		if given, _ := w.node("a").Horizon(); given < w.clock().Wall/int64(time.Millisecond)+1000 {
			t.Fatalf("gates can open no window of the next second, after %v", w.now)
		}
	}
}

func TestAHorizonStopsLongAfterTheDisksHave(t *testing.T) {
	w := startChangingWorld(t, "a b c")
	w.play("stall a b c", "run 28s")
	if lead := w.givenHorizon("a"); lead < time.Second {
		t.Errorf("its horizon is only %v ahead", lead)
	}
	w.play("run 1m")
	if a := w.node("a"); a.horizon.time > a.applied.Time+longestLead.Milliseconds() {
		t.Errorf("its horizon is %d ms after the log's time", a.horizon.time-a.applied.Time)
	}
}

func TestABootAfterACleanStopPutsOffNoChange(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("kill a", "start a") // which stops before it is current again
	w.play("stop a b c d e", "boot a b c d e", "run 1s", "start a b c d e", "run 2s")
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead {
			t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
		}
	}
}

func TestAPowerCutPutsOffNoChangeForLongerThanAStallCanHaveLasted(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("kill a b c d e", "boot a b c d e", "run 27s", "start a b c d", "run 1s", "start e", "run 2s")
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead {
			t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
		}
	}
}

// A voter that slept through the putting back of the log's time has a ceiling from the wrong time on its disk.
func TestAClaimOfAnEarlierEraPutsOffNoChange(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	all := []string{"a", "b", "c", "d", "e"}
	w.play("kill a b c d e", "start a b c d e")
	w.runWithClocks(5*time.Second, 24*time.Hour, all...)
	w.play("stop e")
	w.runWithClocks(3*time.Second, 0, all...)
	_, err := w.node("a").Submit(&nodev1.Proposal{Kind: &nodev1.Proposal_ConfirmTime{ConfirmTime: &nodev1.TimeConfirmation{Now: w.clock().Wall / 1e6, PutBack: true}}})
	w.check(err)
	w.play("run 3s", "stop a b c d", "boot a b c d e", "start a b c d e", "run 4s")
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); n.horizon.era != 1 || lead <= 0 || lead > lease.Lead {
			t.Errorf("%s has a horizon of era %d that is %v ahead", n.name, n.horizon.era, lead)
		}
	}
}

// Gates go on for long without the log. Then clocks step, and keepers stop, crash, boot and lose disks, in any order and while they are cut off.
func TestNoHistoryForgetsAHorizon(t *testing.T) {
	seeds := []uint64{35} // which fails if a voter that has heard too few others takes its horizons to have kept near the log's time
	for seed := range uint64(*horizonSeeds) {
		seeds = append(seeds, 100+seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playHorizons(t, seed) })
	}
}

func playHorizons(t *testing.T, seed uint64) {
	random, w := rand.New(rand.NewPCG(seed, 0)), startChangingWorld(t, "a b c d e")
	w.play("back-up a b c d e")
	used, lost := int64(0), map[*node]bool{}
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; {
			w.step()
			for _, n := range w.nodes {
				if n.Replica == nil || !n.horizon.began {
					continue
				}
				if horizon, _ := n.Horizon(); n.now.Mono-n.Proven() < time.Second {
					used = max(used, horizon)
				}
				// Its disk is as good as the others' once that covers what it has learned of its past.
				lost[n] = lost[n] && (n.horizon.floor > n.anchoring.claim.time || max(n.allowedBy(n.anchoring.durable), n.anchoring.durable.past) < n.horizon.floor || n.stalled)
			}
		}
	}
	check := func() {
		before := used
		var latest lease.Rounds
		run(3 * TickEvery)
		for _, n := range w.nodes {
			if n.Replica != nil && n.standing() == current {
				latest.Answer(n.id, lease.Answer{Round: 1, Horizon: n.horizon.time, Floor: n.horizon.floor})
			}
		}
		voters := lease.Voters{{ID("a"), ID("b"), ID("c"), ID("d"), ID("e")}}
		if horizon, ok := latest.HorizonBefore(voters, 0, 0); ok && horizon < before {
			t.Fatalf("seed %d: a change could be sealed %d ms inside the time that gates have used", seed, before-horizon)
		}
	}
	for range 12 {
		w.losesBulk = random.IntN(2) == 0
		for _, n := range w.nodes {
			n.isCut, n.stalled = random.IntN(5) == 0, n.stalled || random.IntN(12) == 0
		}
		run([]time.Duration{time.Second, 3 * time.Second, 45 * time.Second}[random.IntN(3)])
		check()
		step, share := []time.Duration{0, 0, -50 * time.Second, 20 * time.Second}[random.IntN(4)], random.IntN(6)
		for _, n := range w.nodes {
			if n.skew += step; random.IntN(5) >= share {
				continue
			}
			if random.IntN(3) == 0 {
				w.doTo("back-up", n)
			}
			if n.stalled || random.IntN(3) > 0 {
				w.doTo("kill", n)
			} else {
				w.doTo("stop", n)
			}
			n.reboots += random.Uint64N(2)
			if others := slices.DeleteFunc(slices.Clone(w.nodes), func(o *node) bool { return o == n || !lost[o] }); len(others) < 2 && random.IntN(2) == 0 {
				w.doTo([]string{"wipe", "put-back"}[random.IntN(2)], n)
				lost[n] = true
			}
			w.doTo("start", n)
		}
		w.losesBulk = false
		for range 8 {
			check()
		}
		for _, n := range w.nodes {
			n.isCut = n.isCut && random.IntN(2) == 0
		}
		for range 20 {
			check()
		}
	}
	for _, n := range w.nodes {
		if n.isCut = false; n.stalled {
			w.play("kill "+n.name, "start "+n.name)
		}
	}
	run(15 * time.Second)
	for _, n := range w.nodes {
		if !n.horizon.began || n.horizon.floor == unknownFloor {
			t.Fatalf("seed %d: %s counts towards no seal, though it hears every voter", seed, n.name)
		}
	}
}

func TestARestartOfEveryKeeperPutsOffNoChangeUnlessTheMachinesBooted(t *testing.T) {
	for _, down := range []string{"50ms", "3s", "15s"} {
		t.Run(down, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.play("kill a b c d e", "run "+down, "start a b c d e", "run 2s")
			for _, n := range w.nodes {
				if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead {
					t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
				}
			}
		})
	}
}

func TestAKeeperWhoseMachineBootedPutsOffNoChangeOnceItHasHeardMostOthers(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.node("a").reboots++
	w.play("kill a b c d e", "start a b c d e")
	for w.node("a").standing() == waiting {
		w.step()
	}
	w.play("cut d e", "run 5s")
	if lead := w.givenHorizon("a"); lead < 10*time.Second {
		t.Fatalf("it has heard only two others, and puts changes off by only %v", lead)
	}
	w.play("heal d", "run 3s")
	if lead := w.givenHorizon("a"); lead > lease.Lead {
		t.Errorf("it has heard three others, and puts changes off by %v", lead)
	}
}

func TestTwoLostDisksPutOffNoChange(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("back-up a", "run 10s", "kill c", "run 10s", "kill a b d e", "put-back a", "wipe b", "run 1s", "start a b c d e", "run 3s")
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead {
			t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
		}
	}
}

// Time moves in a stall, or the clocks step forward in it. Then every keeper crashes, and the clocks are put back.
func TestNoHorizonIsForgottenWhateverHappensToMachinesAndDisks(t *testing.T) {
	all := []string{"a", "b", "c", "d", "e"}
	for name, after := range map[string]func(w changingWorld){
		"nothing":     func(changingWorld) {},
		"old disks":   func(w changingWorld) { w.play("put-back a b") },
		"empty disks": func(w changingWorld) { w.play("wipe a b") },
		"a second crash, before any is current": func(w changingWorld) {
			w.play("start a b c d e", "run 1s", "kill a b c d e")
		},
		"a second crash, once all are": func(w changingWorld) {
			w.losesBulk = false
			w.play("start a b c d e", "run 3s", "kill a b c d e")
		},
		"the disks of two are lost, and then of two more": func(w changingWorld) {
			w.losesBulk = false
			w.play("put-back a b", "start a b c d e", "run 3s", "kill a b c d e", "wipe c d")
		},
		"the machines boot": func(w changingWorld) {
			for _, n := range w.nodes {
				n.reboots++
			}
		},
	} {
		for _, step := range []time.Duration{0, 20 * time.Second} {
			t.Run(fmt.Sprint(name, ", ", step), func(t *testing.T) {
				w := startChangingWorld(t, "a b c d e")
				w.play("back-up a b", "run 2s")
				w.losesBulk = true
				w.runWithClocks(25*time.Second-step, step, all...)
				used, _ := w.node("a").Horizon()
				w.do("kill", all)
				w.runWithClocks(TickEvery, -25*time.Second, all...)
				after(w)
				w.losesBulk = false
				w.play("start a b c d e", "run 4s")
				for _, n := range w.nodes {
					if given := max(n.horizon.time, n.horizon.floor); given < used {
						t.Errorf("%s has a horizon that is %d ms inside the time that gates have used", n.name, used-given)
					}
				}
			})
		}
	}
}

// Every clock steps back while the log stands still, and those of three voters do so last. The standby that takes
// the vote of one of them is then in a majority with the two voters that never let gates run so far.
func TestAStandbyThatTakesAVoteTakesOverItsHorizon(t *testing.T) {
	for name, before := range map[string][]string{
		"at once":         nil,
		"after a restart": {"kill a/2", "start a/2", "run 2s"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.add("b", "a/2")
			w.losesBulk = true
			w.runWithClocks(25*time.Second, -time.Minute, "d", "e", "a/2")
			used, _ := w.node("a").Horizon()
			w.runWithClocks(TickEvery, -time.Minute, "a", "b", "c")
			w.losesBulk = false
			w.play("run 2s")
			w.play(before...)
			w.promote("d", "a/2")
			w.play("run 2s")
			w.votersAre("d", "a/2 b c d e")
			w.play("cut a b c", "run 2s", "propose d change", "run 2s")
			d := w.node("d")
			if used <= d.horizon.time {
				t.Fatal("gates did not run ahead")
			}
			if horizon, ok := d.rounds.HorizonBefore(d.applied.voters(), d.Confirmed(), 0); !ok || horizon < used {
				t.Errorf("a change would be sealed %d ms inside the time that gates have used (known: %v)", used-horizon, ok)
			}
		})
	}
}

// A horizon follows a step only as fast as the uptime passes. Every voter takes the highest claim after an outage, so a claim must not run ahead of that.
func TestAClockThatStepsJustBeforeEveryKeeperStopsPutsOffNoChange(t *testing.T) {
	stopAllAfterAFastClock(t, TickEvery)
}

func TestAClockThatWasFastForLongBeforeEveryKeeperStopsPutsOffNoChange(t *testing.T) {
	stopAllAfterAFastClock(t, 25*time.Second)
}

func stopAllAfterAFastClock(t *testing.T, fastFor time.Duration) {
	w := startChangingWorld(t, "a b c d e")
	w.runWithClocks(fastFor, 20*time.Second, "e")
	w.play("propose a change", "run 200ms", "kill e", "stop a b c d", "boot a b c d")
	w.runWithClocks(time.Second, 0, "e")
	w.play("start a b c d e", "run 2s")
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead+time.Second {
			t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
		}
	}
}

func TestHorizonsFollowAStepOfMostClocksThoughTheLogStandsStill(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.losesBulk = true
	w.runWithClocks(5*time.Second, 10*time.Second, "a", "b", "c")
	w.runWithClocks(5*time.Second, 30*time.Second, "c")
	if given, _ := w.node("d").Horizon(); given < w.clock().Wall/int64(time.Millisecond)+lease.Lead.Milliseconds()-100 {
		t.Errorf("gates can open no window of the next second")
	}
	w.play("run 1m") // a step is followed once the disks have a ceiling for it
	if a, c := w.givenHorizon("a"), w.givenHorizon("c"); a < 11*time.Second || c > a+echoLimit {
		t.Errorf("most clocks are 10 s ahead; the horizon of one is %v ahead, and that of a faster one %v", a, c)
	}
}

// The clocks do as in TestAStandbyThatTakesAVoteTakesOverItsHorizon. But the standby dies as it is promoted, and so takes nothing over.
func TestAHorizonOutlastsTheMoveOfAVoteToAStandbyThatDies(t *testing.T) {
	for name, then := range map[string][]string{
		"it restarts":                         {"start a/2", "run 2s", "cut b c"},
		"all restart, and two disks are lost": {"kill a b c d e", "wipe b c", "start a/2 b c d e"},
	} {
		t.Run(name, func(t *testing.T) {
			w := startChangingWorld(t, "a b c d e")
			w.add("b", "a/2")
			w.losesBulk = true
			w.runWithClocks(25*time.Second, -time.Minute, "d", "e", "a/2")
			used, _ := w.node("a").Horizon()
			w.runWithClocks(TickEvery, -time.Minute, "a", "b", "c")
			w.losesBulk = false
			w.play("run 2s", "kill a/2")
			w.promote("d", "a/2")
			w.play("run 3s")
			w.votersAre("d", "a/2 b c d e")
			w.play(then...)
			w.play("run 5s", "propose d change", "run 2s")
			d := w.node("d")
			if used <= d.horizon.time || !slices.Contains(d.disk.payloads, "change") {
				t.Fatalf("gates did not run ahead, or it is %s", d.describe())
			}
			if through, horizon := d.Seal(d.Confirmed()); through != 0 && horizon < used {
				t.Errorf("a change is sealed %d ms inside the time that gates have used", used-horizon)
			}
			w.runWithClocks(time.Second, -30*time.Second, "a/2", "b", "c", "d", "e") // no seal is written far ahead of the log's time
			w.play("heal b c", "run 2s")
			if through, horizon := d.Seal(d.Confirmed()); through == 0 || horizon < used {
				t.Errorf("with every voter up, a change is sealed through %d, and %d ms after the time that gates have used", through, horizon-used)
			}
		})
	}
}

// A voter that joins while there is a leader takes no claims as it does so. In a storm three can come to do that, and
// each then hears only two others that know their own horizons.
func TestThreeVotersThatMissedARecoveryDoNotWaitForEachOthersFloors(t *testing.T) {
	w := startChangingWorld(t, "a b c d e")
	w.play("stop a b c d e", "boot c d e", "start a b c d e")
	for range 300 {
		w.step()
		for _, n := range w.nodes[2:] {
			n.anchoring.claimed = nil
		}
	}
	for _, n := range w.nodes {
		if lead := w.givenHorizon(n.name); lead <= 0 || lead > lease.Lead {
			t.Errorf("%s has a horizon that is %v ahead", n.name, lead)
		}
	}
}
