package ledger

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The last gate of a region hands over five limits of each of 120,000 tenants, in deposits of 4,096 accounts at 16 bytes each.
func TestTheLogKeepsAllThatALastGateDeposits(t *testing.T) {
	if knownbug.Shows(t, "K17", "the log kept [0-9]+ of 147 deposits") {
		return
	}
	const deposits = 5*120_000/4096 + 1
	l := inUse(t)
	kept := 0
	for range deposits {
		before := l.lastDeposit
		l.command(t, &nodev1.QuotaCommand{Deposits: []*nodev1.Deposit{{Epoch: 1, Region: "b", Gate: 2, Messages: make([]byte, 4096*16)}}})
		kept += int(l.lastDeposit - before)
	}
	if kept != deposits {
		t.Errorf("the log kept %d of %d deposits", kept, deposits)
	}
}
