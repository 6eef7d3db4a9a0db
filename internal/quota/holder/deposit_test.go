package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// Limits of bytes are large numbers, and so make long messages. A keeper drops a deposit of over 256 KiB.
func TestNoDepositIsTooLargeForAKeeper(t *testing.T) {
	const accounts, units = 8192, 1 << 46
	gate := &nodev1.GateRow{Incarnation: 1, Number: 1, Name: "a/gate-0"}
	u := &nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 1, Gates: []*nodev1.GateRow{gate}}}}
	for id := range uint32(accounts) {
		u.Accounts = append(u.Accounts, &nodev1.AccountRow{Id: id + 1, Epoch: 1, Created: 1, Seconds: 60, Limit: units})
	}
	u.Long = &nodev1.LongUpdate{Format: 8}
	h := newTestGate(1, 25*time.Millisecond)
	now := at(59500 * time.Millisecond)
	h.Apply(u, now)
	h.table.SetHorizon(horizonAt(noon.Add(59500 * time.Millisecond)))
	var held, deposited int64
	open := account.Period(60).At(noon)
	for id := range uint32(accounts) {
		for _, w := range []account.Window{open, account.Period(60).At(open.End)} {
			h.table.Receive(id+1, w, units/4, units/4, now)
			h.table.Succeed(id+1, w, grant.Handoff{Drawn: units / 4, Unplaced: units / 4})
			held += h.table.Holding(id+1, w).Units >> 20
		}
	}
	for next := uint32(1); next != 0; {
		next = h.HandOver(next, now)
		for _, d := range h.Flush().Command.GetDeposits() {
			if len(d.Messages) > 256<<10 {
				t.Errorf("a deposit has %d bytes", len(d.Messages))
			}
			for m := range custody.Decode(d.Messages) {
				deposited += m.Units >> 20
			}
		}
	}
	if deposited != held || held == 0 {
		t.Errorf("%d units were deposited, of %d", deposited, held)
	}
}

// An account's Created is beyond what one field of a message holds, once versions have skipped at a restore or a restart of most voters.
func TestAnHeirAdoptsOnlyWhatWasRenouncedThoughVersionsHaveSkipped(t *testing.T) {
	const leaver, heir, skipped = 1<<63 | 5, 7, 1_886_561_729_067_308
	gates := []*nodev1.GateRow{{Incarnation: leaver, Number: 1, Name: "a/gate"}, {Incarnation: heir, Number: 2, Name: "b/gate", Region: 1}}
	row := func(id uint32, created uint64) []*nodev1.AccountRow {
		return []*nodev1.AccountRow{{Id: id, Epoch: 1, Created: created, Seconds: 60, Limit: 100}}
	}
	start := func(incarnation uint64) *testGate {
		h := newTestGate(incarnation, 25*time.Millisecond)
		h.Apply(&nodev1.LedgerUpdate{
			Epoch: &nodev1.EpochRow{Epoch: 1}, Long: &nodev1.LongUpdate{Format: 8},
			Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 2, Gates: gates}}, Accounts: row(1, skipped),
		}, at(0))
		h.table.SetHorizon(horizonAt(noon))
		return h
	}
	from, to := start(leaver), start(heir)
	from.HandOver(1, at(0))
	from.Close(at(0))
	deposits := from.Flush().Command.Deposits
	to.Apply(&nodev1.LedgerUpdate{
		Accounts:   row(2, skipped+1),
		Rosters:    []*nodev1.RosterRow{{Number: 2, From: int64(noon.Add(time.Second)), LastGate: 2, Gates: gates[1:]}},
		Deliveries: []*nodev1.Deposit{{Gate: heir, Messages: deposits[0].Messages}, {Gate: heir, Messages: deposits[1].Messages}},
	}, at(5*time.Second))
	to.table.SetHorizon(horizonAt(noon.Add(5 * time.Second)))
	for to.Work(at(5*time.Second), 64) {
	}
	for id := uint32(1); id <= 2; id++ {
		if units := to.table.Holding(id, account.Period(60).At(noon)).Units; units != 100 {
			t.Errorf("the heir has %d units of account %d, whose limit is 100", units, id)
		}
	}
}
