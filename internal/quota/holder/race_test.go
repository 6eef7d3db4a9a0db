package holder

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
)

// Calls spend from two accounts at once, while the holder takes units out, puts them back and applies edits.
func TestCallsAndTheHolderShareEachUnitExactly(t *testing.T) {
	const opening = 17 // this gate's half of its region's third, at most
	for range 50 {
		h, now := firstGate(), at(500*time.Millisecond)
		minute, halfHour := testPeriods[1].At(noon), testPeriods[2].At(noon)
		had := [2]int64{h.table.Holding(2, minute).Units, h.table.Holding(3, halfHour).Units}
		var paid atomic.Int64
		var calls sync.WaitGroup
		for range 4 {
			calls.Go(func() {
				var bill grant.Bill
				for range opening {
					if h.table.Charge([]uint32{2, 3}, now, true, &bill); bill.Outcome == grant.Paid {
						paid.Add(1)
					}
				}
			})
		}
		for range opening {
			units := h.table.Withdraw(2, minute, 3)
			h.Apply(&nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{{Id: 2, Epoch: 1, Created: 1, Seconds: 60, Limit: limit, Shard: 1}}}, now)
			h.table.Receive(2, minute, units, 0, now)
			h.Work(now, 64)
		}
		calls.Wait()

		left := [2]int64{h.table.Holding(2, minute).Units, h.table.Holding(3, halfHour).Units}
		for _, p := range h.Flush().Near {
			for m := range custody.Decode(p.Frame.Messages) {
				left[m.Account-2] += m.Units
			}
		}
		if n := paid.Load(); n == 0 || had != [2]int64{left[0] + n, left[1] + n} {
			t.Fatalf("the gate had %v units, paid for %d calls, and has or has sent %v", had, n, left)
		}
	}
}
