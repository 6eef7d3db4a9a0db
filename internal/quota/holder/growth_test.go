package holder

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// To move millions of them would hold up the feed, and every call that waits for the holder.
func TestNewAccountsDoNotMoveTheOldOnes(t *testing.T) {
	h := newTestGate(1, time.Millisecond)
	add := func(id uint32) {
		h.Apply(&nodev1.LedgerUpdate{Accounts: []*nodev1.AccountRow{{Id: id, Created: 1, Seconds: 1, Limit: 1}}}, clock.Instant{})
	}
	add(1)
	first := &h.accounts[1].serial
	if add(10_000); first != &h.accounts[1].serial {
		t.Error("the first account has moved")
	}
}
