package gate

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
)

const (
	tenSeconds account.Period = 10
	ms                        = time.Millisecond
)

// withEmptyShare runs a test a second into a window, when the gate has given away all its units of that one and the next.
func withEmptyShare(t *testing.T, waitMs uint32, test func(bench)) {
	inVirtualTime(t, func(b bench) {
		limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100_000, WindowSeconds: 10, WaitMs: waitMs}
		b.must(b.update(&nodev1.Update{
			Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
		}))
		table := b.quota.Table()
		table.Apply(&nodev1.LedgerUpdate{
			Epoch:    &nodev1.EpochRow{Epoch: 1},
			Accounts: []*nodev1.AccountRow{{Id: 1, Epoch: 1, Seconds: 10, Limit: 100_000, Cost: 1, Grain: 1}},
			Rosters:  []*nodev1.RosterRow{{Number: 1, LastGate: 1, Gates: []*nodev1.GateRow{{Incarnation: table.Incarnation(), Name: "home/gate", Number: 1}}}},
		})
		b.sleepUntil(time.Second)
		table.Withdraw(1, b.window(), 100_000)
		table.Withdraw(1, tenSeconds.At(b.window().End), 100_000)
		b.quota.AssumeDealt()
		test(b)
	})
}

func (b bench) window() account.Window { return tenSeconds.At(account.TimeOf(b.Now().Wall)) }

// sleepUntil goes on to so long after the next window's start, and renews the lease.
func (b bench) sleepUntil(afterEdge time.Duration) {
	time.Sleep(b.window().End.Sub(account.TimeOf(b.Now().Wall)) + afterEdge)
	b.prove(1, 11, 0)
	far := account.TimeOf(b.Now().Wall).Add(time.Hour)
	b.quota.Table().SetHorizon(grant.Horizon{Epoch: 1, Deal: far, Lease: far})
}

func (b bench) receive(w account.Window, units int64) {
	b.quota.Table().Receive(1, w, units, 0, b.Now())
}

// burst begins so many calls. The function that it returns waits for them, and counts their answers.
func (b bench) burst(calls int, places *Places) func() map[policy.Reason]int {
	var all sync.WaitGroup
	answers := make([]Answer, calls)
	for i := range answers {
		c := callWith(0, 0)
		c.Places = places
		all.Go(func() { b.Decide(c, &answers[i]) })
	}
	synctest.Wait()
	return func() map[policy.Reason]int {
		all.Wait()
		counts := map[policy.Reason]int{}
		for i := range answers {
			counts[answers[i].Reason]++
		}
		return counts
	}
}

func TestAHeldCallPassesWhenUnitsComeAndIsRefusedWhenItsWaitEnds(t *testing.T) {
	withEmptyShare(t, 800, func(b bench) {
		time.AfterFunc(149*ms, func() { b.receive(b.window(), 1) })
		b.wantAfter("/a", 0, batch.Allowed, 150*ms)
		b.wantAfter("/a", 0, batch.ShareEmpty, 800*ms)
	})
}

// asNewGate runs a test at a gate that the log has just listed, 3 s before it is dealt units. Its neighbour lends it none.
func asNewGate(t *testing.T, waitMs uint32, linked bool, test func(bench)) {
	inVirtualTime(t, func(b bench) {
		limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100, WindowSeconds: 10, WaitMs: waitMs}
		b.must(b.update(&nodev1.Update{
			Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
		}))
		old := &nodev1.GateRow{Incarnation: 2, Name: "home/neighbour", Number: 1}
		own := &nodev1.GateRow{Incarnation: b.quota.Table().Incarnation(), Name: "home/gate", Number: 2}
		b.quota.Apply(&nodev1.LedgerUpdate{
			Epoch:    &nodev1.EpochRow{Epoch: 1},
			Accounts: []*nodev1.AccountRow{{Id: 1, Epoch: 1, Seconds: 10, Limit: 100, Cost: 1, Grain: 1}},
			Rosters: []*nodev1.RosterRow{
				{Number: 1, LastGate: 1, Gates: []*nodev1.GateRow{old}},
				{Number: 2, LastGate: 2, Gates: []*nodev1.GateRow{old, own}, From: int64(b.window().End.Add(4 * time.Second))},
			},
		}, false)
		b.awaitHolder()
		b.sleepUntil(time.Second)
		b.quota.WithHolder(func(h *holder.Holder) { h.SetLink(old.Incarnation, linked, false) })
		b.quota.Greet()
		test(b)
	})
}

func TestAGateThatIsReadyHoldsACallForItsWait(t *testing.T) {
	asNewGate(t, 800, true, func(b bench) {
		defer time.AfterFunc(149*ms, func() { b.receive(b.window(), 1) }).Stop()
		for _, want := range []policy.Reason{policy.Allowed, policy.ShareEmpty} {
			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason != want {
				t.Errorf("a gate that can borrow answered %q, and not %q", a.Reason, want)
			}
		}
	})
}

func TestANewGateWithNoLenderSendsCallsElsewhere(t *testing.T) {
	asNewGate(t, 800, false, func(b bench) { b.wantAfter("/a", 0, batch.QuotaUnavailable, 0) })
}

func TestWithNoWaitARefusalSaysAtOnceWhenToRetryAndIsCounted(t *testing.T) {
	withEmptyShare(t, 0, func(b bench) {
		a, public := new(Answer), new(batch.Answer)
		done := b.Check(callWith(0, 0), b.Now(), a)
		if a.Public(public); !done || public.Reason != batch.ShareEmpty || public.RetryAfterMs == 0 || public.RetryAfterMs > 1000 {
			t.Errorf("done: %v, with %+v", done, public)
		}
		b.receive(b.window(), 1)
		b.Decide(callWith(0, 0), a)
		if a.Public(public); public.Reason != batch.Allowed || public.RetryAfterMs != 0 {
			t.Errorf("the next answer is %+v", public)
		}
		for _, want := range []int64{1, 0} {
			time.Sleep(13 * time.Hour)
			if got := b.quota.Table().RefusedWithRoom(1, b.Now()); got != want {
				t.Errorf("at %v, today's count is %d", time.Now(), got)
			}
		}
	})
}

func TestAKeyThatIsRevokedWhileItsCallsAreHeldDoesNotPassLate(t *testing.T) {
	withEmptyShare(t, 800, func(b bench) {
		answers, id := b.burst(20, nil), policy.HashKey([]byte(testKey))
		b.must(b.update(&nodev1.Update{Version: 12, Revoked: id[:]}))
		b.receive(b.window(), 20)
		if got := answers(); got[policy.KeyRevoked] != 20 {
			t.Error(got)
		}
	})
}

func TestAHeldCallDoesNotOutliveTheLease(t *testing.T) {
	withEmptyShare(t, 800, func(b bench) {
		time.Sleep(lease.Length - 101*ms)
		answers := b.burst(20, nil)
		time.Sleep(102 * ms)
		b.receive(b.window(), 20)
		if got := answers(); got[policy.Stale] != 20 {
			t.Error(got)
		}
	})
}

func TestHeldCallsAreDemandOnceEachAndSpendOnlyWhatComes(t *testing.T) {
	withEmptyShare(t, 800, func(b bench) {
		answers, table := b.burst(300, nil), b.quota.Table()
		time.Sleep(400 * ms)
		if d := table.Demand(1, b.Now()); d.Fresh != 300 || d.Backlog != 300 {
			t.Errorf("while they are held the demand is %+v", d)
		}
		b.receive(b.window(), 200)
		if time.Sleep(2 * lookEvery); b.waiting.Load() != 100 {
			t.Errorf("%d calls are still held", b.waiting.Load())
		}
		if got := answers(); got[policy.Allowed] != 200 || got[policy.ShareEmpty] != 100 {
			t.Error(got)
		}
		if d := table.Demand(1, b.Now()); d.Fresh != 300 || d.Backlog != 100 || table.RefusedWithRoom(1, b.Now()) != 100 {
			t.Errorf("afterwards the demand is %+v, and %d were refused with room", d, table.RefusedWithRoom(1, b.Now()))
		}
		if len(b.holds.lines) != 0 || b.waiting.Load() != 0 {
			t.Error("a line or a place was not given up")
		}
	})
}

func TestOneTenantsHeldCallsLeaveRoomForOthers(t *testing.T) {
	withEmptyShare(t, 800, func(b bench) {
		places := NewPlaces(64)
		answers := b.burst(100, places)
		defer answers()
		if held := b.waiting.Load(); held < firstFew || held > 32 || b.holds.crowdedOut.Load() != uint64(100-held) {
			t.Errorf("%d calls are held, and %d were refused at once", held, b.holds.crowdedOut.Load())
		}
		if _, ok := places.take("another"); !ok {
			t.Error("another tenant's call cannot wait")
		}
	})
}

func TestNearAnEdgeOnlyACallThatLacksTheEarlierWindowIsHeld(t *testing.T) {
	for _, c := range []struct {
		afterEdge      time.Duration
		earlier, later int64
		want           batch.Reason
		took           time.Duration
	}{
		{-10 * ms, 1, 1, batch.Allowed, 0},
		{-10 * ms, 0, 1, batch.Allowed, 35 * ms},
		{-10 * ms, 1, 0, batch.ShareEmpty, 0},
		{0, 0, 1, batch.Allowed, 25 * ms},
		{24 * ms, 0, 1, batch.Allowed, ms},
		{10 * ms, 0, 0, batch.ShareEmpty, 0},
	} {
		withEmptyShare(t, 0, func(b bench) {
			b.receive(b.window(), c.earlier)
			b.receive(tenSeconds.At(b.window().End), c.later)
			b.sleepUntil(c.afterEdge)
			b.wantAfter("/a", 0, c.want, c.took)
		})
	}
}

func TestATenantThatUsesUpItsWindowsIsNotHeldAtTheirEdges(t *testing.T) {
	withEmptyShare(t, 0, func(b bench) {
		b.receive(tenSeconds.At(b.window().End), 1)
		b.sleepUntil(-200 * ms)
		b.wantAfter("/a", 0, batch.ShareEmpty, 0)
		b.sleepUntil(10 * ms)
		b.wantAfter("/a", 0, batch.ShareEmpty, 0)
	})
}

func TestAHeldCallOutlastsABrokerThatIsSlowToAnswer(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		day, table := b.withDailyLimit(100), b.quota.Table()
		limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100, WindowSeconds: 86400, WaitMs: 800}
		b.must(b.update(&nodev1.Update{
			Version: 12, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
		}))
		b.wantAfter("/a", 0, batch.QuotaUnavailable, 0)

		table.Grant(1, day, grant.Answer{Epoch: 1, Limit: 100, Advice: grant.Advice{DryUntil: b.Now().Mono + grant.DryFor}})
		time.AfterFunc(299*ms, func() { table.Grant(1, day, grant.Answer{Epoch: 1, Limit: 100, Units: 1}) })
		b.wantAfter("/a", 0, batch.Allowed, 300*ms)
	})
}
