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

// The others passed these uses on once, and their buckets take two minutes to have their turns.
func TestAKeeperThatCrashedShowsTheUsesThatWaitAtTheOthers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const keys = 64
		nodes := up(plan(t, "a/keeper", "b/keeper", "c/keeper")...)
		a, b := nodes[0], nodes[1]
		a.apply(`{"putTenant":{"id":"acme"}}`)
		var uses []byte
		for i := range byte(keys) {
			id := [16]byte{i, 1} // one in each bucket
			a.apply(`{"putKey":{"id":"%x","tenant":"acme"}}`, id)
			use := usage.NewKeyUse(id, thisHour().Day())
			uses = append(uses, use[:]...)
		}
		a.report(&nodev1.UsageReport{KeyUses: uses})
		time.Sleep(time.Second)
		b.stop()
		for _, path := range b.usageFiles("pending-key-uses*") { // which a crash would not have written
			must(t, os.Remove(path))
		}
		up(b)
		used := 0
		for range 40 {
			var r v1.ListKeysResponse
			must(t, b.call(root, "ListKeys", `{"tenant":"acme"}`, &r))
			used = 0
			for _, key := range r.Keys {
				if key.LastUsed != nil {
					used++
				} else if !key.LastUseUnknown {
					t.Fatalf("a used key is not seen: %v", key)
				}
			}
			time.Sleep(250 * time.Millisecond)
		}
		if used != keys {
			t.Errorf("after 10 s, %d keys of %d show as used", used, keys)
		}
	})
}
