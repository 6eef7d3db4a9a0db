package check

import (
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

func TestAGateThatIsShortOfCPUKeepsOnlyCallsThatAskToWait(t *testing.T) {
	inVirtualTime(t, func(b bench) {
		// waits checks many calls that are ahead of the gate, and begins their waits late, as a busy scheduler would.
		waits := func(maxWait, lateBy time.Duration) (waited bool) {
			var all sync.WaitGroup
			defer all.Wait()
			for range manySlowWaits {
				c, a := callWith(11, maxWait), new(Answer)
				done := b.Check(c, b.Now(), a)
				if a.Reason != policy.VersionAhead {
					t.Fatalf("got %q", a.Reason)
				}
				if !done {
					waited = true
					all.Go(func() {
						time.Sleep(lateBy)
						b.Wait(c, a)
					})
				}
			}
			return waited
		}
		if !waits(0, 0) || !waits(2*briefWait, 0) || !waits(0, briefWait) {
			t.Error("waits that took only as long as they should kept later calls from waiting")
		}
		if waits(0, 0) {
			t.Error("calls still wait, though many waits were slow")
		}
		if !waits(DefaultWait, 0) {
			t.Error("calls that ask to wait do not")
		}
		time.Sleep(time.Second)
		if !waits(0, 0) {
			t.Error("a second later, calls still do not wait")
		}
	})
}
