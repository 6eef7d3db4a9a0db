package limiter

import (
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// The log never lets the gate go, so it waits for as long as it ever will.
func TestOnlyAGateWithSubjectsIsSlowToGiveUpOnItsHeir(t *testing.T) {
	for _, c := range []struct {
		hasSubjects  bool
		lease, tries time.Duration
	}{
		{true, time.Hour, 21 * time.Second},
		{true, time.Second, 5 * time.Second},
		{false, time.Hour, 6 * time.Second},
		{false, time.Second, time.Second},
	} {
		inVirtualTime(t, func(b bench) {
			b.starveOfUnits()
			b.quota.Apply(&nodev1.LedgerUpdate{
				Accounts: []*nodev1.AccountRow{{Id: 2, Epoch: 1, Seconds: 60, Limit: 5, Cost: 1, Grain: 1, PerSubject: c.hasSubjects}}, Long: &nodev1.LongUpdate{Format: 9},
			}, false)
			synctest.Wait()
			b.lease(c.lease)
			began := time.Now()
			if b.quota.HandOverSubjects(); time.Since(began).Round(time.Second) != c.tries {
				t.Errorf("%+v: it tried for %v", c, time.Since(began))
			}
		})
	}
}
