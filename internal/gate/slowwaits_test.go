package gate

import (
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// starveOfUnits gives acme a limit and spends this gate's part of it. The holder is a neighbour that never answers.
func (b bench) starveOfUnits() {
	const neighbour = 2 // a gate's own incarnation is odd
	var owned ledger.ShardSet
	owned.Add(0)
	limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 1000, WindowSeconds: 60}
	b.must(b.take(&nodev1.Feed{
		Kind: &nodev1.Feed_Update{Update: &nodev1.Update{
			Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
		}},
		Ledger: &nodev1.LedgerUpdate{
			Epoch:    &nodev1.EpochRow{Epoch: 1},
			Accounts: []*nodev1.AccountRow{{Id: 1, Epoch: 1, Seconds: 60, Limit: 1000, Cost: 1, Grain: 1}},
			Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 2, Gates: []*nodev1.GateRow{
				{Incarnation: b.quota.Table().Incarnation(), Name: "home/gate", Number: 1},
				{Incarnation: neighbour, Name: "home/neighbour", Number: 2, Shards: owned.Bytes()},
			}}},
		},
	}))
	b.awaitHolder()
	b.quota.WithHolder(func(h *holder.Holder) { h.SetLink(neighbour, true, false) })
	time.Sleep(time.Second) // away from the window's edge
	b.prove(1, 11, -time.Hour)
	far := account.TimeOf(b.Now().Wall).Add(time.Hour)
	b.quota.Table().SetHorizon(grant.Horizon{Epoch: 1, Deal: far, Lease: far})
	for bill := new(grant.Bill); bill.Outcome == grant.Paid; {
		b.quota.Table().Charge([]uint32{1}, b.Now(), false, bill)
	}
}

func TestWaitsForUnitsAreBriefWhileManyAreSlow(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		wantWaits := func(calls int, want time.Duration) {
			var all sync.WaitGroup
			for range calls {
				all.Go(func() {
					began := time.Now()
					a := new(Answer)
					if b.Decide(callWith(0, 0), a); time.Since(began) != want {
						t.Errorf("one of %d calls got %q after %v, want a wait of %v", calls, a.Reason, time.Since(began), want)
					}
				})
			}
			all.Wait()
		}
		wantWaits(manySlowWaits-1, holder.Timeout)
		wantWaits(1, holder.Timeout)
		wantWaits(1, briefWait)
		time.Sleep(time.Second)
		wantWaits(1, holder.Timeout)
	})
}

func TestAGateThatIsShortOfCPUKeepsOnlyCallsThatAskToWait(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		// waits checks many calls that are ahead of the gate, and begins their waits late, as a busy scheduler would.
		waits := func(maxWait, lateBy time.Duration) (waited bool) {
			var all sync.WaitGroup
			defer all.Wait()
			for range manySlowWaits {
				c, a := callWith(11, maxWait), new(Answer)
				done := b.Check(c, b.Now(), a)
				if a.Reason != policy.VersionAhead {
					t.Fatalf("got %q", a.Reason)
				}
				if !done {
					waited = true
					all.Go(func() {
						time.Sleep(lateBy)
						b.Wait(c, a)
					})
				}
			}
			return waited
		}
		if !waits(0, 0) || !waits(2*briefWait, 0) || !waits(0, briefWait) {
			t.Error("waits that took only as long as they should kept later calls from waiting")
		}
		if waits(0, 0) {
			t.Error("calls still wait, though many waits were slow")
		}
		if !waits(DefaultWait, 0) {
			t.Error("calls that ask to wait do not")
		}
		time.Sleep(time.Second)
		if !waits(0, 0) {
			t.Error("a second later, calls still do not wait")
		}
	})
}
