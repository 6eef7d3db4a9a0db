package gate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// After a stall every keeper's last proof is old, and any of them may be the first to be heard again.
func TestAGateThatStalledKeepsItsKeeper(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, c := newWatch(t), clock.New(time.Second)
		time.Sleep(w.now - c.Now().Mono)
		w.now = c.Awake()
		time.Sleep(2500 * time.Millisecond)
		w.now = c.Awake()
		w.pass(2*reviewEvery, "c/k")
		w.want("a/k", "a/k b/k c/k")

		w.pass(maxQuiet, "c/k") // this silence is the keeper's
		w.want("c/k", "a/k b/k c/k d/k")
	})
}
