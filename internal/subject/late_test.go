package subject

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A gate stops out of touch, and leaves its counts on its disk. Before it is back, gates of another region come and go.
func TestAGateKeepsItsCountsThoughHundredsComeAndGoWhileItIsAway(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hundreds bool) {
		others := uint64(10)
		if hundreds {
			if others = 600; knownbug.Shows(t, "HP6", "tenants are shut out") {
				return
			}
		}
		r := newRegion(t, 2)
		ids, stays := r.dailyLimits(), r.gates[1]
		stays.paused = true
		disk := r.gates[0].bequeath()
		stays.paused = false
		r.announce()
		r.run(10 * time.Second)
		own := &nodev1.GateRow{Incarnation: stays.table.Incarnation(), Name: stays.name, Address: stays.name}
		for i := range others {
			other := &nodev1.GateRow{Incarnation: 1e6 + i, Name: "us/gate", Address: "us/gate"}
			for _, gates := range [][]*nodev1.GateRow{{own, other}, {own}} {
				r.unaware = r.horizon
				r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: gates}}) })
				r.seal()
			}
			r.now += time.Second
		}
		r.work()
		r.restart("eu/late", disk)
		r.run(10 * time.Second)
		r.wantNoneShutOut(ids)
	})
}

// The subject has spent nothing. In the control the burst was always 10.
func TestACrashAfterALoweredBurstRefusesNoIdleSubjectForLong(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, lowered bool) {
		if lowered && knownbug.Shows(t, "crash-forgives-a-lowered-burst", "0 calls were paid") {
			return
		}
		r, first := newRegion(t, 1), perKey("acme", 1, 1, 10)
		if lowered {
			first = perKey("acme", 1, 1, 500)
		}
		id := r.limit(first)
		r.put(id, perKey("acme", 1, 1, 10))
		r.run(30 * time.Second)
		r.gates[0].kill()
		r.start("eu/again")
		r.run(time.Minute)
		r.mustSpend(10, grant.Reached, item(id, 1))
	})
}
