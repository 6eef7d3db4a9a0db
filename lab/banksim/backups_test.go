package main

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// The bank waits for a dead backup until the log drops it. The other must go on hearing from the bank, or it races that with its own appointment.
func TestAKeepersDeathDeposesNoBank(t *testing.T) {
	for election := 500 * time.Millisecond; election < 1500*time.Millisecond; election += 100 * time.Millisecond {
		r := story([]int{2}, window(100_000, time.Hour))
		before := r.log.post(0)
		for _, p := range r.where(func(p *process) bool { return p.role == keeper }) {
			p.kill(true)
		}
		r.log.leaderlessUntil = r.now + election
		r.runFor(3 * time.Second)
		if after := r.log.post(0); len(before.Backups) != 2 || after.Tenure != before.Tenure || len(after.Backups) != 1 {
			t.Errorf("with no leader for %v, the post %+v became %+v", election, before, after)
		}
	}
}

// Only the log can drop a dead keeper, and a leader's death leaves no log for a while.
func TestFleetingLimitsOutlastADeadKeeperAndNoLeader(t *testing.T) {
	for _, gates := range []int{1, 3} {
		for _, l := range []limit{window(200, time.Second), bucket(200, time.Second, 600)} {
			r := newRun(1, []int{gates}, []tenant{{limits: []limit{l}, rate: 300, atHome: 1, seed: 1, weight: 1}})
			r.at(r.start+10*time.Second, func() {
				r.running(0, keeper)[0].kill(true)
				r.log.leaderlessUntil = r.now + time.Minute
			})
			unavailable := 0
			r.onAnswer = func(a arrival, c *bank.Charge, _ bool) {
				if c.Outcome == bank.Unavailable && a.at > 11*time.Second {
					unavailable++
				}
			}
			r.play(r.draw(40 * time.Second))
			if got := r.admitted(10*time.Second, 40*time.Second, nil).ofCentral.percent(); !(got >= 90) || unavailable > 0 {
				t.Errorf("%v on %d gates: the tenant got %.1f%% of its limit, and %d calls got no decision", l, gates, got, unavailable)
			}
		}
	}
}

// The bank has gone on without the keeper, and does not know that it has been replaced.
func TestAKeeperThatTakesOverAllowsForAllThatItMayHaveMissed(t *testing.T) {
	r := story([]int{1}, window(100, time.Second))
	b, k := r.bankOf(0), r.running(0, keeper)[0]
	r.log.leaderlessUntil = r.now + 4*time.Second
	b.separate(k, time.Minute, true)
	r.runFor(3900 * time.Millisecond)
	b.unfedUntil = r.now + time.Minute
	heirs := r.world.start(0, gate)
	heirs.apartUntil[b.self.ID] = r.now + time.Minute
	paid := map[book.Window]int{}
	for range 2000 {
		for _, p := range []*process{b, heirs} {
			c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: 1, Limit: 100}}}
			p.charge(c, func(bool) {
				if c.Outcome == bank.Paid {
					paid[c.Items[0].Window]++
				}
			})
		}
		r.runFor(2 * time.Millisecond)
	}
	if most := slices.Max(slices.Collect(maps.Values(paid))); most > 100 || len(paid) < 4 {
		t.Errorf("overspent: the windows paid %v", paid)
	}
}

// A call that crashes each gate that it is tried at does this.
func TestAKeeperSavesTheLineOfGatesThatDieOneAfterAnother(t *testing.T) {
	for gap := time.Duration(0); gap < 400*time.Millisecond; gap += 10 * time.Millisecond {
		r := story([]int{2}, window(1000, month))
		b, heir, line := r.bankOf(0), r.otherGate(0), r.log.post(0).Line
		r.call(b, 0, 100)
		b.kill(false)
		r.runFor(gap)
		heir.kill(false)
		r.runFor(time.Second)
		p := b.restart()
		r.runFor(10 * time.Second)
		if paid, _ := r.spend(p, 0); r.log.post(0).Line != line || paid < 850 || paid > 900 {
			t.Errorf("with %v between the deaths, %d of 900 were paid, and the post is %+v", gap, paid, r.log.post(0))
		}
	}
}

// One gate gives back its units at about the time that the bank hands over, and another pays for calls that hop.
func TestAHandOverLosesNoUnit(t *testing.T) {
	const units = 2000
	for gap := time.Duration(0); gap < 500*time.Millisecond; gap += 5 * time.Millisecond {
		r := story([]int{4}, window(units, 2*time.Minute))
		r.log.submit(func() { r.log.ledger.Create(2, book.Spec{Period: 3600, Limit: units, PerSubject: true}) })
		r.runFor(time.Second)
		r.weather.linkDelay = 5 * time.Millisecond
		r.bankOf(0).stop(10*time.Second, func(bool) {})
		other := r.plainGate(0)
		r.after(gap, func() { other.stop(10*time.Second, func(bool) {}) })
		p, paid := r.some(func(p *process) bool { return p.takesCalls() && p != other }), int64(0)
		for range 600 {
			c := &bank.Charge{Items: []bank.Item{{Account: 1, Cost: 1, Limit: units}, {Account: 2, Cost: 1, Limit: units, PerSubject: true}}}
			p.charge(c, func(bool) {
				if c.Outcome == bank.Paid {
					paid++
				}
			})
			r.runFor(5 * time.Millisecond)
		}
		r.runFor(time.Second)
		r.weather.linkDelay = 0
		if rest, reached := r.spend(p, 0); paid != 600 || paid+rest != units || !reached {
			t.Errorf("stranded: with stops %v apart, %d and then %d were paid, and reached is %v", gap, paid, rest, reached)
		}
	}
}

// The backups miss a sale whose gate then dies, so it is final though no caller has had it. Their heir has those units.
func TestAWindowIsNotReachedWhileAnHeirWouldHaveMore(t *testing.T) {
	r := story([]int{4}, window(3, month))
	b, p := r.bankOf(0), r.plainGate(0)
	r.log.leaderlessUntil = r.now + 2*time.Second
	for _, n := range r.log.post(0).Backups {
		b.separate(r.find(n.ID), time.Minute, false)
	}
	r.begin(p, bank.Item{Cost: 3, Limit: 3})
	r.runFor(10 * time.Millisecond)
	p.kill(false)
	r.runFor(1500 * time.Millisecond)
	said := r.call(b, 0, 1)
	b.kill(true)
	r.runFor(40 * time.Second)
	if paid, _ := r.spend(r.bankOf(0), 0); paid != 3 {
		t.Errorf("the heir paid %d of the 3 that it had", paid)
	} else if said == bank.Reached {
		t.Error("reached early: the heir paid 3 more")
	}
}

// Only the gate among the backups has the bank's last sale. It takes over, says that the window is spent, and dies too.
func TestAKeeperThatMissedAFlushIsNoHeirToTheNextBank(t *testing.T) {
	r := story([]int{3}, window(3, month))
	b, p := r.bankOf(0), r.plainGate(0)
	b.separate(r.running(0, keeper)[0], time.Minute, false)
	r.begin(p, bank.Item{Cost: 3, Limit: 3})
	r.runFor(10 * time.Millisecond)
	b.kill(true)
	r.runFor(40 * time.Second)
	heir := r.bankOf(0)
	if paid, reached := r.spend(heir, 0); paid != 0 || !reached {
		t.Fatalf("the heir paid %d, and reached is %v", paid, reached)
	}
	heir.kill(false)
	p.kill(false)
	r.runFor(time.Second)
	p = p.restart()
	r.runFor(10 * time.Second)
	if paid, _ := r.spend(p, 0); paid > 0 {
		t.Errorf("reached early: %d were paid after the keeper took over", paid)
	}
}

// The account is idle from before the heir starts, so no flush brings its row.
func TestALateBackupKnowsWhatWasSpentBeforeItCame(t *testing.T) {
	const limit = 30
	r := story([]int{1}, window(limit, month))
	old := r.bankOf(0)
	paid, _ := r.spend(old, 0)
	r.runFor(time.Minute)
	heir := r.world.start(0, gate)
	r.runFor(5 * time.Second)
	old.kill(false)
	r.runFor(5 * time.Second)
	if r.bankOf(0) != heir || paid != limit {
		t.Fatalf("%d were paid, and the post is %+v", paid, r.log.post(0))
	}
	if more, _ := r.spend(heir, 0); more > 0 {
		t.Errorf("overspent: the heir paid %d more", more)
	}
}
