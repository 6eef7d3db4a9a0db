package keeper

import (
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
	"github.com/tollgate/tollgate/lab/virtual"
)

// The keepers stop before the log has heard of the use, and lose every file that has it. In the control one keeps its files.
func TestAUseThatIsLostEverywhereAtOnceIsNotShownAsNotSeen(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, everywhere bool) {
		if everywhere && knownbug.Shows(t, "Y1", "the used key is shown as not seen") {
			return
		}
		virtual.Test(t, func(t *testing.T) {
			nodes, id := up(plan(t, three...)...), [16]byte{1}
			a, use := nodes[0], usage.NewKeyUse(id, thisHour().Day())
			a.apply(`{"putTenant":{"id":"acme"}}, {"putKey":{"id":"%x","tenant":"acme"}}`, id)
			a.report(&nodev1.UsageReport{KeyUses: use[:]})
			for _, n := range nodes {
				n.stop()
			}
			for _, n := range nodes {
				for _, path := range append(n.usageFiles("*key*"), n.usageFiles("uses-taken.*")...) {
					if everywhere || n != nodes[2] {
						must(t, os.Remove(path))
					}
				}
			}
			up(nodes...)
			time.Sleep(10 * time.Second)
			var r v1.ListKeysResponse
			a.eventually(func() error { return a.call(root, "ListKeys", `{"tenant":"acme"}`, &r) })
			if key := r.Keys[0]; key.LastUsed == nil && !key.LastUseUnknown {
				t.Error("the used key is shown as not seen")
			}
		})
	})
}
