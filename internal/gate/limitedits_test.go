package gate

import (
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/holder"
)

// withBusyHolder runs a test on the gate of newHotPath, whose holder takes no update until release is called.
func withBusyHolder(t *testing.T, test func(b bench, release func())) {
	inHotPath(t, func(h *hotPath) {
		h.applyLedger(new(nodev1.LedgerUpdate))
		synctest.Wait()
		released := make(chan struct{})
		release := sync.OnceFunc(func() { close(released) })
		defer release()
		h.quota.InTurn(func() { <-released })
		test(h.bench, release)
	})
}

// lowerAmple takes the limit on /ample down to nothing.
func (b bench) lowerAmple(version uint64) {
	row := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 1800, Cost: 1, Grain: 1}
	limit := &tollgatev1.Limit{Tenant: "acme", Name: "ample", PathPrefix: "/ample"}
	u := &nodev1.Update{Version: version, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}}}
	b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: u}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}}))
}

func (b bench) wantAfter(uri string, maxWait time.Duration, reason batch.Reason, took time.Duration) {
	b.Helper()
	began, c, a := time.Now(), callWith(0, maxWait), new(Answer)
	c.URI = []byte(uri)
	if b.Decide(c, a); publicReasons[a.Reason] != reason || time.Since(began) != took {
		b.Errorf("%s got %q after %v, and not %q after %v", uri, publicReasons[a.Reason], time.Since(began), reason, took)
	}
}

func TestABusyHolderHoldsUpNoRevocation(t *testing.T) {
	withBusyHolder(t, func(b bench, _ func()) {
		began, id := time.Now(), policy.HashKey([]byte(testKey))
		b.start(1, 12)
		b.must(b.install())
		for version := uint64(13); version < 100; version++ {
			b.lowerAmple(version)
		}
		slot := &nodev1.Slot{Number: 1, Limit: &tollgatev1.Limit{Name: "api", Limit: 5, WindowSeconds: 60}}
		b.must(b.take(&nodev1.Feed{Index: 100, Ledger: &nodev1.LedgerUpdate{Slots: []*nodev1.Slot{slot}}}))
		b.must(b.take(&nodev1.Feed{Index: 101, Ledger: &nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 2}}}))
		b.must(b.update(&nodev1.Update{Version: 102, Revoked: id[:]}))
		if took := time.Since(began); took != 0 {
			b.Errorf("the feed waited for quota for %v", took)
		}
		b.want(callWith(0, 0), batch.KeyRevoked, 102)
	})
}

func TestOnlyCallsToAnEditedLimitWaitForTheHolder(t *testing.T) {
	withBusyHolder(t, func(b bench, release func()) {
		b.wantAfter("/ample", 0, batch.Allowed, 0)
		b.lowerAmple(12)
		b.wantAfter("/free", 0, batch.Allowed, 0)
		b.wantAfter("/hourly", 0, batch.Allowed, 0)
		b.wantAfter("/ample", 0, batch.QuotaUnavailable, holder.Timeout)
		b.wantAfter("/ample", time.Second/2, batch.QuotaUnavailable, time.Second/2)
		time.AfterFunc(holder.Timeout/2, release)
		b.wantAfter("/ample", 0, batch.LimitReached, holder.Timeout/2)
	})
}

func TestACallIsNotChargedByAPlansOlderTerms(t *testing.T) {
	withBusyHolder(t, func(b bench, release func()) {
		release()
		b.editPlan(12, 1<<40, &nodev1.AccountRow{Id: 1, Epoch: 1, Slot: 3, Seconds: 1800, Limit: 1 << 40, Cost: 1, Grain: 1})
		b.wantAfter("/plan", 0, batch.Allowed, 0)

		time.Sleep(b.LeaseLeft() - leaseMargin) // so that the feed has none to spare
		b.quota.InTurn(func() { time.Sleep(holder.Timeout / 2) })
		b.editPlan(13, 0)
		b.wantAfter("/hourly", 0, batch.Allowed, 0)
		b.wantAfter("/plan", 0, batch.LimitReached, holder.Timeout/2)
	})
}

func TestNoLimitIsChargedUntilTheHolderHasASnapshot(t *testing.T) {
	withBusyHolder(t, func(b bench, _ func()) {
		b.quota.Install(nil, nil)
		b.wantAfter("/free", 0, batch.Allowed, 0)
		b.wantAfter("/hourly", 0, batch.QuotaUnavailable, holder.Timeout)
	})
}

func TestAGateWhoseQuotaIsBehindWarnsOnceASecond(t *testing.T) {
	withBusyHolder(t, func(b bench, _ func()) {
		const seconds = 3
		var log strings.Builder
		b.log = slog.New(slog.NewTextHandler(&log, nil))
		b.lowerAmple(12)
		b.prove(1, 12, -time.Hour)
		for range seconds * time.Second / holder.Timeout {
			b.wantAfter("/ample", 0, batch.QuotaUnavailable, holder.Timeout)
		}
		if n := strings.Count(log.String(), "quota is behind"); n == 0 || n > seconds+1 {
			b.Errorf("it warned %d times in %d s", n, seconds)
		}
	})
}

func TestAWaitForAnEditCountsAsAWaitForUnits(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		editIn := func(d time.Duration) { time.AfterFunc(d, b.quota.BeginEdit()) }
		editIn(holder.Timeout * 9 / 10)
		b.wantAfter("/a", -1, batch.QuotaUnavailable, holder.Timeout)
		editIn(holder.Timeout * 9 / 10)
		b.wantAfter("/a", 0, batch.QuotaUnavailable, DefaultWait+holder.Timeout)
		editIn(time.Second / 2)
		b.wantAfter("/a", time.Second, batch.QuotaUnavailable, time.Second/2+holder.Timeout)
	})
}

// editPlan gives acme's calls to /plan a limit from a plan. It returns how long the feed took.
func (b bench) editPlan(version, units uint64, accounts ...*nodev1.AccountRow) time.Duration {
	began := time.Now()
	slots := []*nodev1.Slot{{Number: 3, Limit: &tollgatev1.Limit{Name: "plan", Limit: units, WindowSeconds: 1800, PathPrefix: "/plan"}}}
	u := &nodev1.Update{Version: version, Slots: slots, PlanAccounts: []*nodev1.PlanAccounts{{Tenant: "acme", Slots: []uint32{3}, Accounts: []uint32{1}}}}
	b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: u}, Ledger: &nodev1.LedgerUpdate{Slots: slots, Accounts: accounts}}))
	return time.Since(began)
}

func TestAnEditOfALargePlanRefusesNoCall(t *testing.T) {
	withBusyHolder(t, func(b bench, release func()) {
		release()
		b.editPlan(12, 1<<40, &nodev1.AccountRow{Id: 1, Epoch: 1, Slot: 3, Seconds: 1800, Limit: 1 << 40, Cost: 1, Grain: 1})
		b.awaitHolder()
		b.prove(1, 12, 0)
		b.quota.InTurn(func() { time.Sleep(5 * holder.Timeout) })
		var feed sync.WaitGroup
		defer feed.Wait()
		feed.Go(func() { b.editPlan(13, 1<<41) })
		for range 10 {
			time.Sleep(holder.Timeout * 3 / 5)
			b.wantAfter("/plan", 0, batch.Allowed, 0)
		}
	})
}

func TestEditsOfPlansCostNoLeaseWhileTheHolderHangs(t *testing.T) {
	withBusyHolder(t, func(b bench, _ func()) {
		b.prove(1, 11, 0)
		if b.editPlan(12, 5); b.LeaseLeft() < leaseMargin {
			b.Errorf("the feed went on with %v of its lease left", b.LeaseLeft())
		}
		b.prove(1, 12, 0)
		if took := b.editPlan(13, 6); took != 0 {
			b.Errorf("the feed waited again, for %v", took)
		}
		b.wantAfter("/plan", 0, batch.QuotaUnavailable, holder.Timeout)
	})
}

func TestACallIsNotChargedByAPlansOlderTermsAfterTheFeedHasWaited(t *testing.T) {
	for name, busy := range map[string]time.Duration{"long enough": holder.Timeout / 2, "in vain": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			withBusyHolder(t, func(b bench, release func()) {
				release()
				b.editPlan(12, 1<<40, &nodev1.AccountRow{Id: 1, Epoch: 1, Slot: 3, Seconds: 1800, Limit: 1 << 40, Cost: 1, Grain: 1})
				b.prove(1, 12, 0)
				defer time.Sleep(busy) // until the holder is done
				b.quota.InTurn(func() { time.Sleep(busy) })
				if b.editPlan(13, 0); busy < time.Second {
					b.wantAfter("/plan", 0, batch.LimitReached, 0)
				} else {
					b.wantAfter("/plan", 0, batch.QuotaUnavailable, holder.Timeout)
				}
			})
		})
	}
}

// Each edit is finished in time, so the feed never gives up. Keepers go on proving the revocation that is behind them all.
func TestEditsOfPlansKeepNoRevokedKeyAliveForTwoSeconds(t *testing.T) {
	withBusyHolder(t, func(b bench, release func()) {
		release()
		b.prove(1, 11, 0)
		const revokedAt = 40
		var feed sync.WaitGroup
		defer time.Sleep(time.Minute) // until the holder is done
		defer feed.Wait()
		feed.Go(func() {
			for version := uint64(12); version < revokedAt; version++ {
				b.quota.InTurn(func() { time.Sleep(3 * holder.Timeout) })
				b.editPlan(version, 5)
			}
			id := policy.HashKey([]byte(testKey))
			b.must(b.update(&nodev1.Update{Version: revokedAt, Revoked: id[:]}))
		})
		for range 10 {
			time.Sleep(190 * time.Millisecond)
			b.prove(1, revokedAt, 0)
		}
		b.want(callWith(0, 0), batch.KeyRevoked, revokedAt)
	})
}
