package gate

import (
	"testing"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// journal/bugs/p2-roaming-client.md says why no gate that decides by itself can pass this.
func TestAClientWithNoTokenNeverGoesBackWhenItChangesGates(t *testing.T) {
	if knownbug.Shows(t, "P2", "the version went back") {
		return
	}
	inVirtualTime(t, func(near bench) {
		far := newBench(near.TB, config.Gate{})
		far.load(1, 10)
		far.prove(1, 10, 0)
		id := policy.HashKey([]byte(testKey))
		near.must(near.update(&nodev1.Update{Version: 11, Revoked: id[:]})) // and the same is on its way to the other gate

		var first, second Answer
		near.Decide(callWith(0, 0), &first)
		far.Decide(callWith(0, 0), &second)
		if second.Reason != policy.Stale && second.Version < first.Version {
			near.Errorf("the version went back from %d to %d, and a key that was revoked is allowed: %v", first.Version, second.Version, second.Reason == policy.Allowed)
		}
	})
}
