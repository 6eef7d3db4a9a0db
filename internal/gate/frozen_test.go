package gate

import (
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// The test's clock is the sleeper's, so a minute for which all its clocks are frozen is one in which it does not move.
// journal/bugs/frozen-machine.md says why no gate that decides by itself can pass this.
func TestAGateThatWakesAllowsNoKeyThatWasRevokedWhileItSlept(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, clocksFreeze bool) {
		if clocksFreeze && knownbug.Shows(t, "frozen-machine", "the gate that woke allows the revoked key") {
			return
		}
		inVirtualTime(t, func(sleeper bench) {
			other := newBench(sleeper.TB, config.Gate{})
			other.load(1, 10)
			id := policy.HashKey([]byte(testKey))
			other.must(other.update(&nodev1.Update{Version: 11, Revoked: id[:]}))
			if !clocksFreeze {
				time.Sleep(time.Minute)
			}
			other.prove(1, 11, 0)

			var awake, woken Answer
			if other.Decide(callWith(0, 0), &awake); awake.Reason == policy.Allowed || awake.Version != 11 {
				sleeper.Fatalf("the other gate says %q at version %d", awake.Reason, awake.Version)
			}
			if sleeper.Decide(callWith(0, 0), &woken); woken.Reason == policy.Allowed {
				sleeper.Error("the gate that woke allows the revoked key")
			}
		})
	})
}
