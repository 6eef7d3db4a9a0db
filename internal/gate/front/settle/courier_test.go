package settle

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/check"
)

// A lateBank takes no settlement until a time, and never the ticket "forged".
type lateBank struct {
	up      time.Time
	settled []string
}

func (b *lateBank) Settle(all []gate.Settlement, then func()) {
	for i := range all {
		switch s := &all[i]; {
		case string(s.Ticket) == "forged":
			s.Result = check.NotGenuine
		case time.Now().Before(b.up):
			s.Result = check.TryAgain
		default:
			s.Result, b.settled = check.Settled, append(b.settled, fmt.Sprintf("%s %d %s", s.Ticket, s.Status, s.Cost.Append(nil)))
		}
	}
	then()
}

func TestACourierRetriesForAMinute(t *testing.T) {
	for outage, want := range map[time.Duration][]string{30 * time.Second: {"good 0 tokens=5, cents=1"}, time.Hour: nil} {
		synctest.Test(t, func(t *testing.T) {
			bank := &lateBank{up: time.Now().Add(outage)}
			c, memory := NewCourier(bank, slog.New(slog.DiscardHandler)), []byte("good")
			good, forged, none := c.Open(memory), c.Open([]byte("forged")), c.Open(nil)
			good.Status = 999
			for _, text := range []string{"cents=1, tokens=1", "malformed", "tokens=5"} {
				memory = append(memory[:0], text...)
				good.AddCost(memory)
			}
			SendAll(&forged, &none, &good)
			good.Send()
			if c.IsIdle() {
				t.Error("it is idle with a settlement to retry")
			}
			time.Sleep(2 * retryFor)
			if synctest.Wait(); !c.IsIdle() || !slices.Equal(bank.settled, want) {
				t.Errorf("after an outage of %v the bank has %q, and the courier is idle: %v", outage, bank.settled, c.IsIdle())
			}
		})
	}
}
