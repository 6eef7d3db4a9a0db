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

func TestAViewThatIsUsedAgainRemembersNothing(t *testing.T) {
	g := newSpentGate()
	old, place := g.view()
	old.gates[1].windows[place].has, old.regions[1].windows[place].has, old.strikes = 7, 7, 1
	g.memory.drop(g.accounts[halfHourly])
	s := g.shareOf(g.table.Terms(halfHourly))
	if s != old {
		t.Error("a dropped view is not used again")
	}
	if s.gates[1].windows[place].has != 0 || s.regions[1].windows[place].has != 0 || s.strikes != 0 {
		t.Errorf("the new view is %+v", *s)
	}
}
