package check

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/virtual"
)

// The modest tenant needs a tenth of the one core that costly calls have.
func TestCostlyCallsShareTheirCoreByTime(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const calls, every, quick = 1000, 2 * time.Millisecond, 200 * time.Microsecond
		refusedBeside := func(each time.Duration) int64 {
			turns, modest := newCostlyTurns(), "modest"
			turns.freeCores = 1
			for turns.line(modest) == turns.line("other") {
				modest += "x"
			}
			var callers sync.WaitGroup
			end := time.Now().Add(calls * every)
			for range 4 {
				callers.Go(func() {
					for time.Now().Before(end) {
						turns.take("other", func() { time.Sleep(each) })
						time.Sleep(10 * time.Millisecond)
					}
				})
			}
			var ran atomic.Int64
			for range calls {
				callers.Go(func() { turns.take(modest, func() { ran.Add(1); time.Sleep(quick) }) })
				time.Sleep(every)
			}
			callers.Wait()
			return calls - ran.Load()
		}
		if n := refusedBeside(quick); n > 0 {
			t.Fatalf("control: %d were refused", n)
		}
		if n := refusedBeside(14 * time.Millisecond); n > 0 {
			t.Errorf("beside slow calls, %d of another tenant's %d got no turn", n, calls)
		}
	})
}
