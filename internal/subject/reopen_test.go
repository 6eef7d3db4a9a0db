package subject

import (
	"fmt"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The gate stops cleanly, so its disk has the count.
func TestAReopeningDoesNotGiveASubjectItsSpentDayAgain(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, restored bool) {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 20, 86400, 0))
		r.mustSpend(20, grant.Reached, item(id, 1))
		r.run(2 * time.Minute)
		disk := r.gates[0].bequeath()
		if restored {
			r.restore()
		}
		if err := r.start("eu/gate-0").inherit(disk); err != nil {
			t.Log("the gate goes on without its disk:", err)
		}
		r.run(10 * time.Second)
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Reopen: []uint32{id}, ReopenNew: true}) })
		r.work()
		if paid, _ := r.spend(item(id, 1)); paid != 0 {
			t.Errorf("%d calls were paid of a spent day; want 0", paid)
		}
	})
}

// A keeper that outlived the old epoch saves a list of gates that it made before they stopped.
func TestAReopeningOpensSubjectsThoughAnOldListNamesAStoppedGate(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, oldList bool) {
		r := newRegion(t, 1)
		id, stopped := r.limit(perKey("acme", 100, 86400, 0)), r.gates[0]
		r.mustPay(1, item(id, 1))
		stopped.paused, stopped.listed = true, oldList
		r.restore()
		r.run(2 * time.Second)
		r.restart("eu/gate-0", stopped.bequeath())
		r.run(10 * time.Second)
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Reopen: []uint32{id}, ReopenNew: true}) })
		r.work()
		r.mustPay(99, item(id, 1))
	})
}

// The gate was killed, so the next one has no counts, and waits for any that have. The old list must not lengthen that wait.
func TestAReopeningOpensSubjectsThoughAnOldListNamesAKilledGate(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, oldList bool) {
		r := newRegion(t, 1)
		id, killed := r.limit(perKey("acme", 100, 86400, 0)), r.gates[0]
		r.mustPay(1, item(id, 1))
		killed.paused, killed.listed = true, oldList
		r.restore()
		r.run(2 * time.Second)
		killed.kill()
		r.start("eu/gate-0")
		r.run(10 * time.Second)
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Reopen: []uint32{id}, ReopenNew: true}) })
		r.run(5*time.Minute - 9*time.Second)
		r.mustPay(99, item(id, 1))
	})
}

func TestAListOfGatesFromAnEarlierEpochIsIgnored(t *testing.T) {
	r := newRegion(t, 0)
	r.restore()
	old := &nodev1.Presence{Epoch: 1, Gates: []*nodev1.GateRow{{Incarnation: 7, Name: "eu/gate-0"}}}
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Presence: old}) })
	if r.ledger.Deal().Known(7) != nil {
		t.Error("the gate is listed")
	}
}

// Other gates count most of the tenants afterwards.
func TestCountsOutliveEpochsAtAnyGate(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		r := newRegion(t, 3)
		ids := r.dailyLimits()
		for range 2 {
			var disks [][]*nodev1.SubjectParcel
			for restarts && len(r.gates) > 0 {
				disks = append(disks, r.gates[0].bequeath())
			}
			r.restore()
			r.start(fmt.Sprint("eu/new-", r.starts))
			for _, disk := range disks {
				r.restart(fmt.Sprint("eu/new-", r.starts), disk)
			}
			r.run(20 * time.Second)
			r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
			r.run(time.Second)
			for _, id := range ids {
				r.mustPay(10, item(id, 1))
			}
		}
		for _, id := range ids {
			r.mustSpend(79, grant.Reached, item(id, 1))
		}
		r.check()
	}
}

func TestAReopeningCoversNoLaterCrash(t *testing.T) {
	r := newRegion(t, 1)
	id := r.limit(perKey("acme", 20, 86400, 0))
	r.restore()
	r.run(10 * time.Second)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	r.work()
	r.mustSpend(20, grant.Reached, item(id, 1))
	r.gates[0].kill()
	r.start("eu/again")
	r.run(10 * time.Second)
	r.mustSpend(0, grant.Empty, item(id, 1))
}

// spentAndRestored spends some daily limits, stops three gates together, and restores and reopens. It returns their disks.
func spentAndRestored(t *testing.T) (r *region, ids []uint32, disks [][]*nodev1.SubjectParcel) {
	r = newRegion(t, 3)
	ids = r.dailyLimits()
	for _, id := range ids {
		r.spend(item(id, 1))
	}
	for r.run(time.Second); len(r.gates) > 0; {
		disks = append(disks, r.gates[0].bequeath())
	}
	r.restore()
	r.run(time.Minute)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	return r, ids, disks
}

// wantNothingMore has the spent subjects call for some seconds.
func (r *region) wantNothingMore(ids []uint32) {
	r.Helper()
	for range 100 {
		r.run(200 * time.Millisecond)
		for _, id := range ids {
			if paid, _ := r.spend(item(id, 1)); paid != 0 {
				r.Fatalf("%d calls were paid of a spent day", paid)
			}
		}
	}
}

func TestAReopeningWaitsForGatesThatHaveYetToStart(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	for i, disk := range disks {
		r.restart(fmt.Sprint("eu/gate-", i), disk)
		r.wantNothingMore(ids)
		for _, id := range ids {
			if outcome := r.call(item(id, 2)).Outcome; outcome != grant.Paid && (outcome != grant.Unavailable || i == len(disks)-1) {
				t.Fatalf("with %d gates back, a new subject's outcome is %d", i+1, outcome)
			}
		}
	}
}

func TestAReopeningGivesNothingAgainThoughAGateNeverReturns(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	r.restart("eu/gate-0", disks[0])
	r.run(5*time.Minute + 10*time.Second)
	for _, id := range ids {
		r.mustPay(1, item(id, 2))
	}
	if !knownbug.Shows(t, "LE4", "calls were paid of a spent day") {
		r.wantNothingMore(ids)
	}
}

func TestAReopeningsWaitOutlastsARestart(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	r.restart("eu/gate-0", disks[0])
	r.run(10 * time.Second)
	r.restart("eu/gate-0", r.gates[0].bequeath())
	r.wantNothingMore(ids)
}

func TestAReopeningsWaitPassesToAGateWithNoDisk(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	r.restart("eu/gate-0", disks[0])
	r.run(10 * time.Second)
	r.start("eu/new")
	r.wantNothingMore(ids)
}

func TestNewGatesDoNotEndAReopeningsWait(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	r.restart("eu/gate-0", disks[0])
	r.run(10 * time.Second)
	r.start("eu/new-0")
	r.start("eu/new-1")
	r.wantNothingMore(ids)
	r.restart("eu/gate-1", disks[1])
	r.restart("eu/gate-2", disks[2])
	r.wantNothingMore(ids)
	for _, id := range ids {
		r.mustPay(1, item(id, 2))
	}
}

func TestASecondRestoreWaitsForEveryGateAgain(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	for i, disk := range disks {
		r.restart(fmt.Sprint("eu/gate-", i), disk)
	}
	r.wantNothingMore(ids)
	for _, id := range ids {
		r.mustSpend(100, grant.Reached, item(id, 2))
	}
	for i := range disks {
		disks[i] = r.gates[0].bequeath()
	}
	r.restore()
	r.run(time.Minute)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	r.restart("eu/gate-0", disks[0])
	r.run(20 * time.Second)
	for _, id := range ids {
		if paid, _ := r.spend(item(id, 2)); paid != 0 {
			t.Fatalf("%d calls were paid of a spent day", paid)
		}
	}
}

// A gate that hands its counts to another as it stops leaves none on its disk, so a plain stop of all gates leads to this.
func TestAFirstGateWithNoCountsWaitsForThoseThatHaveThem(t *testing.T) {
	r := newRegion(t, 2)
	ids := r.dailyLimits()
	for _, id := range ids {
		r.spend(item(id, 1))
	}
	if r.gates[0].stop() != nil {
		t.Fatal("the hand-over did not end")
	}
	disk := r.gates[0].bequeath()
	r.restore()
	r.run(10 * time.Minute)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	r.start("eu/gate-0")
	r.wantNothingMore(ids)
	r.mustPay(1, item(r.limit(perKey("newcomer", 1, 86400, 0)), 1))
	r.restart("eu/gate-1", disk)
	r.wantNothingMore(ids)
	for _, id := range ids {
		r.mustPay(1, item(id, 2))
	}
}

func TestAGateWithNoCountsWaitsThroughRestartsAndRestores(t *testing.T) {
	events := map[string]func(*region){
		"a restart": func(r *region) { r.restart("eu/new", r.gates[0].bequeath()) },
		"a restore": func(r *region) { r.restore() },
		"a restore while it is stopped": func(r *region) {
			disk := r.gates[0].bequeath()
			r.restore()
			r.restart("eu/new", disk)
		},
	}
	for name, event := range events {
		t.Run(name, func(t *testing.T) {
			r, ids, _ := spentAndRestored(t)
			r.start("eu/new")
			r.run(10 * time.Second)
			event(r)
			r.run(10 * time.Second)
			r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
			r.wantNothingMore(ids)
			r.run(5 * time.Minute)
			for _, id := range ids {
				r.mustPay(1, item(id, 2))
			}
		})
	}
}

func TestAReopeningWaitsForGatesThatShareAName(t *testing.T) {
	r := newRegion(t, 0)
	for _, address := range []string{"here", "there"} {
		g := r.startUnlisted("eu/gate")
		g.address, g.listed = address, true
	}
	r.announce()
	r.run(8 * time.Second)
	ids := r.dailyLimits()
	for _, id := range ids {
		r.spend(item(id, 1))
	}
	r.run(time.Second)
	first, second := r.gates[0].bequeath(), r.gates[0].bequeath()
	r.restore()
	r.run(time.Minute)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	for _, disk := range [][]*nodev1.SubjectParcel{first, second} {
		r.restart("eu/gate", disk)
		r.wantNothingMore(ids)
	}
	for _, id := range ids {
		r.mustPay(1, item(id, 2))
	}
}

func TestAReopeningWaitsForAGateThatWasLongAway(t *testing.T) {
	for _, runsThrough := range []bool{false, true} {
		r := newRegion(t, 2)
		ids := r.dailyLimits()
		for _, id := range ids {
			r.spend(item(id, 1))
		}
		away := r.gates[1].bequeath()
		r.announce()
		r.run(2 * stoppedTogetherFor)
		var disk []*nodev1.SubjectParcel
		if !runsThrough {
			disk = r.gates[0].bequeath()
		}
		r.restore()
		r.run(time.Minute)
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
		if !runsThrough {
			r.restart("eu/gate-0", disk)
		}
		r.wantNothingMore(ids)
		r.restart("eu/gate-1", away)
		r.wantNothingMore(ids)
		for _, id := range ids {
			r.mustPay(1, item(id, 2))
		}
	}
}

const stoppedTogetherFor = time.Duration(stoppedTogether/second) * time.Second

func TestAReopeningDoesNotWaitForAGateThatHandedOver(t *testing.T) {
	r := newRegion(t, 3)
	ids := r.dailyLimits()
	for _, id := range ids {
		r.spend(item(id, 1))
	}
	if r.gates[0].stop() != nil {
		t.Fatal("the hand-over did not end")
	}
	r.run(10 * time.Second)
	first, second := r.gates[0].bequeath(), r.gates[0].bequeath()
	r.restore()
	r.run(time.Minute)
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{ReopenNew: true}) })
	r.restart("eu/gate-1", first)
	r.wantNothingMore(ids)
	r.restart("eu/gate-2", second)
	r.wantNothingMore(ids)
	for _, id := range ids {
		r.mustPay(1, item(id, 2))
	}
}

func TestAStopBeforeAGateHasAnEpochDoesNotEndTheWait(t *testing.T) {
	r, ids, disks := spentAndRestored(t)
	blank := &nodev1.SubjectParcel{Region: "eu"} // what such a stop adds to the file
	for number := range uint32(account.Shards) {
		blank.Shards = append(blank.Shards, &nodev1.SubjectShard{Number: number})
	}
	r.restart("eu/gate-0", append(disks[0], blank))
	r.wantNothingMore(ids)
}
