package gate

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/batch"
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/long"
)

// A gate applies an entry to its ledger first, and then to its policy, which can take a while if the edit has many rules.
func TestAnAnswerGivesTheLimitOfItsOwnVersion(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100, WindowSeconds: 10}
		b.must(b.update(&nodev1.Update{
			Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
		}))
		table, at := b.quota.Table(), account.TimeOf(b.Now().Wall)
		raised := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 10, Limit: 5000, Cost: 1, Grain: 1}
		table.Apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Accounts: []*nodev1.AccountRow{raised}})
		table.SetHorizon(grant.Horizon{Epoch: 1, Deal: at.Add(time.Hour), Lease: at.Add(time.Hour)})
		period := table.Terms(1).Period
		table.Receive(1, period.Window(period.Number(at)), 1000, 0, b.Now())
		time.Sleep(time.Second) // away from the window's edge

		var a Answer
		b.Decide(callWith(0, 0), &a)
		if a.Reason != policy.Allowed || a.Version != 11 || a.Windows[0].Limit != 100 || a.Windows[0].Remaining > 100 {
			t.Errorf("got %q at version %d with %+v; want the limit of 100 that version 11 has", a.Reason, a.Version, a.Windows)
		}
	})
}

func TestALimitIsAShadowOnlyIfItIsAtTheAnswersVersion(t *testing.T) {
	for shadow, want := range map[bool]policy.Reason{true: policy.Allowed, false: policy.LimitReached} {
		inVirtualTime(t, func(b bench) {
			limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", WindowSeconds: 10, Shadow: shadow}
			b.must(b.update(&nodev1.Update{
				Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
			}))
			table, at := b.quota.Table(), account.TimeOf(b.Now().Wall)
			edited := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 10, Cost: 1, Grain: 1, Shadow: !shadow}
			table.Apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Accounts: []*nodev1.AccountRow{edited}})
			table.SetHorizon(grant.Horizon{Epoch: 1, Deal: at.Add(time.Hour), Lease: at.Add(time.Hour)})
			time.Sleep(time.Second) // away from the window's edge

			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason != want {
				t.Errorf("a limit of zero with shadow = %v gave %q", shadow, a.Reason)
			}
		})
	}
}

func TestTheWaitForALoanCountsTowardsACallsDeadline(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		b.starveOfUnits()
		c, a, began := callWith(0, 0), new(Answer), time.Now()
		b.Check(c, b.Now(), a)
		new(Needs).Add(a)
		time.Sleep(grant.LoanTimeout - time.Millisecond)
		if !b.Resume(c, a) {
			b.Wait(c, a)
		}
		if waited := time.Since(began); waited != holder.Timeout {
			t.Errorf("the call waited %v", waited)
		}
	})
}

// withDailyLimit gives acme 100 calls a day at version 11, and has the table take the limit for the given one.
func (b bench) withDailyLimit(inTable int64) account.Window {
	limit := &tollgatev1.Limit{Tenant: "acme", Name: "api", Limit: 100, WindowSeconds: 86400}
	b.must(b.update(&nodev1.Update{
		Version: 11, LimitAccounts: []uint32{1}, Changes: []*tollgatev1.Change{{Kind: &tollgatev1.Change_PutLimit{PutLimit: limit}}},
	}))
	time.Sleep(time.Second) // away from the window's edge
	table, at := b.quota.Table(), account.TimeOf(b.Now().Wall)
	row := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 86400, Limit: inTable, Cost: 1, Grain: 1}
	table.Apply(&nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Accounts: []*nodev1.AccountRow{row}})
	table.SetLongUntil(at)
	b.quota.AssumeDealt()
	return account.Period(86400).At(at)
}

func TestAnAnswerShowsWhatAnOperatorHasGranted(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		day, table := b.withDailyLimit(100), b.quota.Table()
		table.Correct(1, day, long.Division{Granted: 20})
		table.Grant(1, day, grant.Answer{Epoch: 1, Limit: 100, Units: 1, Advice: grant.Advice{Reached: true}})
		for _, want := range []struct {
			reason    policy.Reason
			remaining uint64
		}{{policy.Allowed, 119}, {policy.LimitReached, 0}} {
			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason != want.reason || a.Windows[0].Limit != 120 || a.Windows[0].Remaining != want.remaining {
				t.Errorf("got %q with %+v; want %q with %d left of 120", a.Reason, a.Windows, want.reason, want.remaining)
			}
		}
	})
}

// The answer's version has room for the call, and only a lowering that the policy has yet to show has none.
func TestAWindowIsNotCalledSpentByALimitOfALaterVersion(t *testing.T) {
	for inTable, want := range map[int64]policy.Reason{50: policy.ShareEmpty, 100: policy.LimitReached} {
		inVirtualTime(t, func(b bench) {
			b.quota.Table().Refresh(1, b.withDailyLimit(inTable), inTable)
			var a Answer
			if b.Decide(callWith(0, 0), &a); a.Reason != want || (a.RetryAfter == 1) != (want == policy.ShareEmpty) {
				t.Errorf("with %d spent of the version's 100, got %q and a wait of %d s", inTable, a.Reason, a.RetryAfter)
			}
		})
	}
}

// The call is judged at one version, and the next has raised its cost by the time that it is charged.
func TestACallIsNotToldLimitReachedByTermsOfALaterVersion(t *testing.T) {
	withBusyHolder(t, func(b bench, release func()) {
		release()
		c, a := callWith(0, 0), new(Answer)
		c.URI = []byte("/ample")
		b.judge((*policy.Policy).Decide, c, b.Now(), a)
		row := &nodev1.AccountRow{Id: 1, Epoch: 1, Seconds: 1800, Limit: 1 << 40, Cost: 1 << 41, Grain: 1}
		b.must(b.take(&nodev1.Feed{Kind: &nodev1.Feed_Update{Update: &nodev1.Update{Version: 12}}, Ledger: &nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{row}}}))
		b.awaitHolder()
		if b.charge(a, false); a.Reason != policy.ShareEmpty || a.RetryAfter != 1 {
			t.Errorf("at version %d, got %q and a wait of %d s", a.Version, a.Reason, a.RetryAfter)
		}
		b.wantAfter("/ample", 0, batch.LimitReached, 0)
	})
}

func TestAGateThatWaitsToBeDealtUnitsDecidesAndIsNotReady(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		defer b.quota.BeginJoining().Stop()
		time.Sleep(1500 * time.Millisecond)
		b.prove(1, 10, 0)
		if b.want(callWith(0, 0), batch.Allowed, 10); b.Ready() {
			t.Error("the gate is ready, and has no units")
		}
	})
}
