package keeper

import (
	"os"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/virtual"
)

// The gate has its receipt and has stopped. Every keeper has the use, and none has saved its bucket.
func TestAUseOutlastsACrashOfEveryKeeper(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
		nodes[0].apply(`{"putTenant":{"id":"acme"}}, {"putKey":{"id":%q,"tenant":"acme"}}`, hexID(1))
		use := usage.NewKeyUse([16]byte(id(1)), thisHour().Day())
		nodes[0].report(&nodev1.UsageReport{KeyUses: use[:]})
		for _, n := range nodes {
			n.stop()
		}
		for _, n := range nodes {
			for _, path := range n.usageFiles("*key*") { // which a crash would not have written
				must(t, os.Remove(path))
			}
		}
		up(nodes...)
		time.Sleep(time.Minute)
		for i, n := range nodes {
			var r v1.GetKeyResponse
			if must(t, n.call(root, "GetKey", `{"id":"`+hexID(1)+`"}`, &r)); r.Key.LastUsed == nil {
				t.Errorf("keeper %d does not show the use: %v", i, r.Key)
			}
		}
	})
}
