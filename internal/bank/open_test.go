package bank

import (
	"math"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A bank is paused, and its region begins a new line without it. In the control it never wakes.
func TestLimitReachedIsFinalThoughALostBankReturns(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, wakes bool) {
		if wakes && knownbug.Shows(t, "reached-before-a-lost-line-returns", "were paid for after") {
			return
		}
		d, a, b := newDesk(t, book.Spec{Limit: 1000})
		a.spend(100)
		a.isPaused = true
		d.start("a", nil)
		d.run(10 * time.Second)
		if _, last := b.spend(math.MaxInt); last.Outcome != Reached {
			t.Fatalf("the last call is %+v", last)
		}
		a.isPaused = !wakes
		d.run(10 * time.Second)
		if paid, _ := b.spend(math.MaxInt); paid > 0 {
			t.Errorf("%d calls were paid for after the limit was said to be reached", paid)
		}
	})
}
