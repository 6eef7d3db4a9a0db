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

// The gate has its receipt and has stopped, so it never reports the use again.
func TestAUseOutlastsACrashJustAfterItsReceipt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		n := alone(t)
		n.apply(`{"putTenant":{"id":"acme"}}, {"putKey":{"id":%q,"tenant":"acme"}}`, hexID(1))
		use := usage.NewKeyUse([16]byte(id(1)), thisHour().Day())
		n.report(&nodev1.UsageReport{KeyUses: use[:]})
		n.stop()
		for _, path := range n.usageFiles("*key*") { // which a crash would not have written
			must(t, os.Remove(path))
		}
		up(n)
		time.Sleep(time.Minute)
		var r v1.GetKeyResponse
		if must(t, n.call(root, "GetKey", `{"id":"`+hexID(1)+`"}`, &r)); r.Key.LastUsed == nil && !r.Key.LastUseUnknown {
			t.Error("the used key is not seen")
		}
		if left := n.usageFiles("uses-taken.*"); len(left) > 0 {
			t.Errorf("its bucket has been saved, and %v is still there", left)
		}
	})
}
