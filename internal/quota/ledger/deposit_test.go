package ledger

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// manyDeposits is five limits of each of 120,000 tenants, in deposits of 4,096 accounts.
const manyDeposits = 5*120_000/4096 + 1

// depositMany has a region's last gate hand those over, at 16 bytes an account. kept counts those that wait or have been delivered.
func depositMany(t *testing.T, otherRegionsAreUp bool) (kept, confirmed int) {
	l := inUse(t)
	if !otherRegionsAreUp {
		l.command(t, &nodev1.QuotaCommand{Presence: &nodev1.Presence{Gates: []*nodev1.GateRow{{Incarnation: 2, Name: "b/gate"}}}})
	}
	for serial := range uint64(manyDeposits) {
		d := &nodev1.Deposit{Epoch: 1, Region: "b", Gate: 2, GateNumber: l.deal.Known(2).Number, Serial: serial + 1, Messages: make([]byte, 4096*16)}
		u := l.command(t, &nodev1.QuotaCommand{Deposits: []*nodev1.Deposit{d}})
		kept, confirmed = kept+len(u.GetDeliveries()), confirmed+len(u.GetTaken())
	}
	return kept + len(l.deposits), confirmed
}

// A gate keeps the others on its disk, and sends them again.
func TestTheLogConfirmsOnlyTheDepositsThatItKeeps(t *testing.T) {
	if kept, confirmed := depositMany(t, false); kept != confirmed || kept == 0 {
		t.Errorf("the log kept %d deposits, and confirmed %d", kept, confirmed)
	}
}

func TestDepositsThatFillTheirRegionsRoomGoToAnother(t *testing.T) {
	if kept, confirmed := depositMany(t, true); kept != manyDeposits || confirmed != manyDeposits {
		t.Errorf("of %d deposits the log kept or delivered %d, and confirmed %d", manyDeposits, kept, confirmed)
	}
}

// No gate is left in any region.
func TestTheLogKeepsAllThatALastGateWithNoDiskDeposits(t *testing.T) {
	if knownbug.Shows(t, "K17", "the log kept [0-9]+ of 147 deposits") {
		return
	}
	if kept, _ := depositMany(t, false); kept != manyDeposits {
		t.Errorf("the log kept %d of %d deposits", kept, manyDeposits)
	}
}
