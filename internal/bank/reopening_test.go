package bank

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

func TestRateLimitLeavesOutWhatAReopeningHasReplaced(t *testing.T) {
	for _, spent := range []int{0, 200, 500} { // the last is all that the region can reach
		d, a, b := newDesk(t, book.Spec{Limit: 1000})
		a.isPaused = true
		b.spend(spent)
		d.run(5 * time.Second)
		h := d.holding("a")
		d.reopen(&nodev1.WindowGrant{Lines: []*nodev1.Move{{Line: uint32(h.Line), Replaced: h.Left()}}}, false)
		for left := 999 - spent; left > 996-spent; left-- {
			if _, c := b.spend(1); c.Items[0].Remaining != int64(left) {
				t.Errorf("%d calls were said to be left, and %d were", c.Items[0].Remaining, left)
			}
		}
		b.mustDrain(997 - spent)
	}
}

func TestABalanceThatWasWithheldIsNotReachedOnceItIsReopened(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Period: book.Forever})
	d.commit(func() { d.ledger.Credit(1, 100) })
	d.restore()
	d.run(10 * time.Second)
	a.mustDrain(0)
	d.reopen(&nodev1.WindowGrant{}, false)
	a.mustDrain(100)
}
