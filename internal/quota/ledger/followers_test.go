package ledger

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
)

// There may be millions of other accounts. Here they are missing, so that to read one is to crash.
func TestAnEditOfASlotReadsOnlyTheAccountsThatFollowIt(t *testing.T) {
	l := inUse(t)
	slots := func(limit uint64) []*nodev1.Slot {
		return []*nodev1.Slot{
			{Number: 1, Limit: &tollgatev1.Limit{Limit: limit, WindowSeconds: 60}},
			{Number: 2, Limit: &tollgatev1.Limit{Limit: limit, CalendarMonth: true}},
		}
	}
	l.commit(t, func(Entry) {
		for _, s := range slots(9) {
			l.Create(l.NextID(), account.SlotTerms(s, l.deal.Epoch))
		}
	})
	clear(l.accounts[:3])
	l.EditSlots(slots(5))
	lowering := l.long.Update().Terms[0]
	if l.Account(3).Limit != 5 || l.Account(4).Limit != 5 || l.long.Account(4).Limit != 5 || lowering.Slot != 2 || lowering.Ceiling != 9 {
		t.Errorf("the accounts are %+v and %+v, and the lowering is %v", l.Account(3), l.long.Account(4), lowering)
	}
}
