package broker_test

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/quotasim"
)

func TestAGrantFromZeroDoesNotGrowWithARaise(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, raised bool) {
		w := newWorld(t, 1, account.Month, 2, 1)
		w.put(0, terms{limit: 100})
		w.run(time.Second)
		w.restart(0)
		if w.run(3 * time.Second); raised {
			w.put(0, terms{limit: 1_000_000})
		}
		w.run(3 * time.Second)
		if granted := w.gates[0].ask(0).Lines[0].Granted; granted != 100 {
			t.Errorf("the grant of 100 shows as %d", granted)
		}
	})
}

// restoredBeforeMidnight returns a world with an unused day of 100, which has just been restored.
func restoredBeforeMidnight(t *testing.T, by time.Duration) *world {
	w := newWorld(t, 1, day, 2, 1)
	w.put(0, terms{limit: 100})
	w.leap(day.At(w.now()).End.Add(-by - time.Second))
	w.run(time.Second)
	w.backUp()()
	return w
}

func TestAReopeningJustAfterARestoreOpensTheNextWindowToo(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, nearMidnight bool) {
		before := 15 * time.Second
		if nearMidnight {
			before = 2 * time.Second
		}
		w := restoredBeforeMidnight(t, before)
		w.run(500 * time.Millisecond)
		w.reopen(0)
		w.operate(*w.policy(), quotasim.Applying(&nodev1.QuotaCommand{ReopenNew: true})) // as `limit reopen --all` does
		w.run(30 * time.Second)
		w.gates[0].spends(100)
	})
}

// The west's clock is slow, so it is still in the first day when the second is reopened.
func TestAReopenedWindowStaysOpenWhenTheNextIsReopened(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, reopenedAgain bool) {
		w := restoredBeforeMidnight(t, 2*time.Second)
		first := day.At(w.now())
		w.reopen(0)
		if w.run(2 * time.Second); reopenedAgain {
			w.reopen(0)
		}
		if record := w.Ledger.Long(); record.Closed(record.Account(1), first) {
			t.Error("the first day is closed again")
		}
	})
}
