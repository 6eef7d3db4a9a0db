package subject

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control the gate stops cleanly.
func TestACrashShutsNoSubjectOut(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crashes bool) {
		if crashes && knownbug.Shows(t, "crash-closes-subjects", "tenants are shut out") {
			return
		}
		r := newRegion(t, 2)
		ids := r.dailyLimits()
		if r.run(5 * time.Second); crashes {
			r.gates[0].kill()
		} else {
			r.gates[0].stop()
		}
		r.announce()
		r.run(10 * time.Second)
		r.wantNoneShutOut(ids)
	})
}

func TestACrashForgivesNothingAboveALoweredBurst(t *testing.T) {
	for _, crashesFirst := range []bool{false, true} {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 1, 1, 500))
		r.mustSpend(500, grant.Reached, item(id, 1))
		for _, crashes := range []bool{crashesFirst, !crashesFirst} {
			if crashes {
				r.gates[0].kill()
				r.start("eu/again")
			} else {
				r.put(id, perKey("acme", 1, 1, 10))
			}
			r.run(30 * time.Second)
		}
		r.mustSpend(0, grant.Empty, item(id, 1))
		r.run(425 * time.Second)
		r.mustSpend(0, grant.Empty, item(id, 1))
		r.run(50 * time.Second) // it may have owed the whole 500 at the crash
		r.mustSpend(10, grant.Reached, item(id, 1))
	}
}

func TestABurstThatHasRefilledSinceItWasLoweredAddsNothingToACrash(t *testing.T) {
	for edits := range uint64(8) {
		r := newRegion(t, 1)
		id := r.limit(perKey("acme", 1, 1, 500))
		r.put(id, perKey("acme", 1, 1, 10))
		r.run(10*time.Minute + account.HeardBy)
		for i := range edits {
			r.put(id, perKey("acme", 2+i%2, 1, 10))
			r.run(time.Second)
		}
		r.gates[0].kill()
		r.start("eu/again")
		r.run(20 * time.Second)
		r.mustSpend(10, grant.Reached, item(id, 1))
	}
}
