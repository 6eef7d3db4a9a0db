package subject

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The gate stops cleanly, so its disk has the count.
func TestAReopeningDoesNotGiveASubjectItsSpentDayAgain(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, restored bool) {
		if restored && knownbug.Shows(t, "LE4", "20 calls were paid .*; want 0") {
			return
		}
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
		if oldList && knownbug.Shows(t, "OP7", "call 1 of 99 had the outcome") {
			return
		}
		r := newRegion(t, 1)
		id, stopped := r.limit(perKey("acme", 100, 86400, 0)), r.gates[0]
		r.mustPay(1, item(id, 1))
		stopped.paused, stopped.listed = true, oldList
		r.restore()
		r.run(2 * time.Second)
		stopped.kill()
		r.start("eu/gate-0")
		r.run(10 * time.Second)
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Reopen: []uint32{id}, ReopenNew: true}) })
		r.work()
		r.mustPay(99, item(id, 1))
	})
}
