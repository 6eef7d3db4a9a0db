package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// Limits of bytes are large numbers, and so make long messages. A keeper drops a deposit of over 256 KiB.
func TestNoDepositIsTooLargeForAKeeper(t *testing.T) {
	const accounts, units = 2 * accountsAtOnce, 1 << 46
	gate := &nodev1.GateRow{Incarnation: 1, Number: 1, Name: "a/gate-0"}
	u := &nodev1.LedgerUpdate{Epoch: &nodev1.EpochRow{Epoch: 1}, Rosters: []*nodev1.RosterRow{{Number: 1, LastGate: 1, Gates: []*nodev1.GateRow{gate}}}}
	for id := range uint32(accounts) {
		u.Accounts = append(u.Accounts, &nodev1.AccountRow{Id: id + 1, Epoch: 1, Created: 1, Seconds: 60, Limit: units})
	}
	u.Long = &nodev1.LongUpdate{Format: 8}
	h := New(grant.New(1, 25*time.Millisecond), &tuning.Default)
	now := at(59500 * time.Millisecond)
	h.Apply(u, now)
	h.table.SetHorizon(horizonAt(noon.Add(59500 * time.Millisecond)))
	var held, deposited int64
	open := ledger.Period(60).At(noon)
	for id := range uint32(accounts) {
		for _, w := range []ledger.Window{open, ledger.Period(60).At(open.End)} {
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
			for m := range decode(d.Messages) {
				deposited += m.units >> 20
			}
		}
	}
	if deposited != held || held == 0 {
		t.Errorf("%d units were deposited, of %d", deposited, held)
	}
}
