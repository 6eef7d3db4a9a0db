package keeper

import (
	"fmt"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/virtual"
)

func TestAKeeperThatHasYetToStartHoldsUpNoOldBill(t *testing.T) {
	play := func(t *testing.T, isAdded bool) {
		n := alone(t)
		if isAdded {
			must(t, n.call(root, "AddMember", fmt.Sprintf(`{"name":"a/standby","address":%q}`, freeAddress(t)), nil))
		}
		time.Sleep(20 * time.Second)
		daysAgo := func(days int) string { return time.Now().AddDate(0, 0, -days).Format(time.RFC3339) }
		if err := n.call(root, "ListUsage", fmt.Sprintf(`{"from":%q,"to":%q}`, daysAgo(41), daysAgo(40)), nil); err != nil {
			t.Errorf("the bill for a day long past got %v", err)
		}
	}
	t.Run("not added", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("added", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
