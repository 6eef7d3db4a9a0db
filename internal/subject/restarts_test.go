package subject

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// restart starts a gate with what another has left on its disk.
func (r *region) restart(name string, disk []*nodev1.SubjectParcel) *gate {
	g := r.start(name)
	if err := g.inherit(disk); err != nil {
		r.Fatal(err)
	}
	return g
}

// dailyLimits gives each of 24 tenants 100 calls a day for each key, of which subject 1 spends one.
func (r *region) dailyLimits() (ids []uint32) {
	for i := range 24 {
		ids = append(ids, r.limit(perKey(fmt.Sprint("t", i), 100, 86400, 0)))
		r.mustPay(1, item(ids[i], 1))
	}
	return ids
}

func (r *region) wantNoneShutOut(ids []uint32) {
	r.Helper()
	shutOut := 0
	for _, id := range ids {
		if r.call(item(id, 1)).Outcome == grant.Empty {
			shutOut++
		} else {
			r.mustSpend(98, grant.Reached, item(id, 1))
		}
	}
	if shutOut > 0 {
		r.Errorf("%d of %d tenants are shut out", shutOut, len(ids))
	}
}

func TestAGateThatIsBackLateKeepsItsCountsThoughAnotherRegionDeploys(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, deploys bool) {
		r := newRegion(t, 2)
		ids := r.dailyLimits()
		early, late := r.gates[0].bequeath(), r.gates[0].bequeath()
		r.announce()
		r.run(5 * time.Second)
		r.restart("eu/early", early)
		r.run(10 * time.Second)
		for range 70 {
			if deploys {
				r.start("us/gate").kill()
			}
			r.seal()
			r.now += 3 * time.Second
			r.work()
		}
		r.restart("eu/late", late)
		r.run(10 * time.Second)
		r.wantNoneShutOut(ids)
	})
}

func TestTwoRestartsInARowKeepTheCounts(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, quick bool) {
		r, between := newRegion(t, 1), 5*time.Second
		if quick {
			between = 500 * time.Millisecond
		}
		ids := r.dailyLimits()
		second := r.restart("eu/gate-0", r.gates[0].bequeath())
		r.run(between)
		r.restart("eu/gate-0", second.bequeath())
		r.run(10 * time.Second)
		r.wantNoneShutOut(ids)
	})
}

func TestOthersFullTablesDoNotSpoilAQuietTenantsHandOver(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, flooded bool) {
		r := newRegion(t, 0)
		r.memory = 64 << 10
		for i := range 4 {
			r.start(fmt.Sprint("eu/gate-", i))
		}
		r.run(8 * time.Second)
		ids := r.dailyLimits()
		for i := 0; flooded && i < 40; i++ {
			id := r.limit(perKey(fmt.Sprint("flooded-", i), 100, 86400, 0))
			g := r.owner(id)
			for subject := uint64(0); g.charge(item(id, subject)).Outcome == grant.Paid; {
				subject++
			}
		}
		for len(r.gates) > 1 {
			r.gates[0].stop()
			r.run(5 * time.Second)
		}
		r.wantNoneShutOut(ids)
	})
}

func TestACallDuringAPauseCostsABucketOneToken(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, callsInThePause bool) {
		r := newRegion(t, 2)
		id := r.limit(perKey("acme", 1, 1, 500))
		r.run(5 * time.Second)
		sleeper := r.owner(id)
		sleeper.paused, sleeper.listed = true, false
		r.announce()
		if r.run(12 * time.Second); callsInThePause {
			r.mustPay(1, item(id, 1))
		}
		sleeper.paused, sleeper.listed = false, true
		r.announce()
		r.run(14 * time.Second)
		if paid, _ := r.spend(item(id, 1)); paid < 499 {
			t.Errorf("the bucket allowed only %d of 500", paid)
		}
	})
}

// The gate reads its disk before the log lists it. In the control, another region's gate runs throughout.
func TestABucketRefillsWhileEveryGateIsStopped(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, allStop bool) {
		r := newRegion(t, 1)
		if !allStop {
			r.start("us/gate")
		}
		id := r.limit(perKey("acme", 5, 1, 100))
		r.run(5 * time.Second)
		r.mustSpend(100, grant.Reached, item(id, 1))
		disk := r.gates[0].bequeath()
		r.announce()
		r.run(22 * time.Second)
		g := r.startUnlisted("eu/gate-0")
		if err := g.inherit(disk); err != nil {
			t.Fatal(err)
		}
		g.listed = true
		r.announce()
		r.run(4 * time.Second)
		if paid, _ := r.spend(item(id, 1)); paid != 100 {
			t.Errorf("the bucket allowed only %d of 100", paid)
		}
	})
}

// Every subject of the floods has spent its one call, so none may pass again, at the heir or after its restart.
func TestRowsThatDoNotFitAreFeared(t *testing.T) {
	for _, beforeFormat10 := range []bool{false, true} {
		r := newRegionIn(t, beforeFormat10, 1)
		ids := []uint32{r.limit(perKey("acme", 1, 86400, 0)), r.limit(perKey("acme", 1, 86400, 1))}
		const flood = 5000
		paid := func() (calls int) {
			for _, id := range ids {
				for subject := range uint64(flood) {
					if r.gates[0].charge(item(id, subject)).Outcome == grant.Paid {
						calls++
					}
				}
			}
			return calls
		}
		first := paid()
		r.memory = 16 << 10
		r.start("eu/small")
		r.run(8 * time.Second)
		if r.gates[0].stop() != nil {
			t.Fatal("the hand-over did not end")
		}
		r.gates[0].Tidy(r.gates[0].clock())
		atHeir := paid()
		r.memory = 1 << 30
		r.restart("eu/large", r.gates[0].bequeath())
		r.run(8 * time.Second)
		afterRestart := paid()
		r.run(25 * time.Hour)
		if nextDay := paid(); first != 2*flood || atHeir+afterRestart != 0 || nextDay != first {
			t.Errorf("before format 10: %v: %d, %d, %d and %d calls were paid", beforeFormat10, first, atHeir, afterRestart, nextDay)
		}
	}
}

// The subject calls at half of its rate, so one counter would have its bucket all but full. In the control no gate pauses.
func TestCallsDuringAPauseAreRefilledInIt(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, pauses bool) {
		if pauses && knownbug.Shows(t, "tab-refills-late", `the bucket allowed only 4\d\d of 500`) {
			return
		}
		r := newRegion(t, 2)
		id := r.limit(perKey("acme", 2, 1, 500))
		sleeper := r.owner(id)
		sleeper.paused, sleeper.listed = pauses, !pauses
		r.announce()
		for range 4 {
			r.run(5 * time.Second)
			r.mustPay(5, item(id, 1))
		}
		sleeper.paused = false
		r.run(3 * time.Second)
		if paid, _ := r.spend(item(id, 1)); paid != 500 {
			t.Errorf("the bucket allowed only %d of 500", paid)
		}
	})
}

// deployAbroad has another region's gates come and go for some hours, so that the log drops rosters.
func (r *region) deployAbroad() {
	for range 200 {
		r.start("us/gate").kill()
		r.seal()
		r.now += time.Minute
	}
}

func TestARegionThatIsNewOrWasLongAwayFearsOnlyItsOwnCrash(t *testing.T) {
	for name, want := range map[string]int{"new": 100, "stopped": 70, "crashed": 0} {
		t.Run(name, func(t *testing.T) {
			r := newRegion(t, 0)
			id := r.limit(perKey("acme", 100, 86400, 0))
			var disk []*nodev1.SubjectParcel
			if r.deployAbroad(); name != "new" {
				g := r.start("eu/gate")
				r.run(10 * time.Second)
				r.mustPay(30, item(id, 1))
				disk = g.bequeath()
			}
			if r.deployAbroad(); name == "crashed" { // and a later gate stops cleanly, so that the log forgets the first
				g := r.start("eu/gate")
				r.run(10 * time.Second)
				disk = g.bequeath()
				r.deployAbroad()
			}
			r.restart("eu/gate", disk)
			r.run(10 * time.Second)
			if paid, _ := r.spend(item(id, 1)); paid != want {
				t.Errorf("%d calls were paid; want %d", paid, want)
			}
		})
	}
}

func TestADiskThatIsOfferedBeforeTheLogIsHeardCanBeOfferedAgain(t *testing.T) {
	r := newRegion(t, 1)
	ids := r.dailyLimits()
	disk := r.gates[0].bequeath()
	g := r.start("eu/gate-0")
	if err := g.Take(disk[0], g.clock()); err != ErrEarly {
		t.Fatalf("it gave %v", err)
	} else if err := g.inherit(disk); err != nil {
		t.Fatal(err)
	}
	r.run(10 * time.Second)
	r.wantNoneShutOut(ids)
}
