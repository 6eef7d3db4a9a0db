package keeper

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/lab/virtual"
)

// Rules name 1,200 keys. An import gives as many others, which may have replaced them, the same 16 KiB of scopes.
func TestAnImportOfRotatedKeysMakesNoGateLoadASnapshot(t *testing.T) {
	const keys, inEdit = 1200, 100
	play := func(t *testing.T, areRotated bool) {
		n := alone(t)
		before := n.apply(`{"putTenant":{"id":"a"}}`)
		for from := 0; from < keys; from += inEdit {
			var old, fresh []string
			for i := from; i < from+inEdit; i++ {
				former := hexID(keys + i)
				old = append(old, fmt.Sprintf(`{"putKey":{"id":%q,"tenant":"a"}},
			{"putRule":{"tenant":"a","id":%[1]q,"cedar":"permit (principal == Key::\"%[1]s\", action, resource);"}}`, former))
				if !areRotated {
					former = ""
				}
				fresh = append(fresh, fmt.Sprintf(`{"putKey":{"id":%q,"tenant":"a","replaces":%q}}`, hexID(i), former))
			}
			n.apply("%s", strings.Join(old, ","))
			before = n.apply("%s", strings.Join(fresh, ","))
		}
		batch := batchOf("scopes", 0, keys, "a")
		batch.Profiles[0].Scopes = nil
		for i := range 64 {
			batch.Profiles[0].Scopes = append(batch.Profiles[0].Scopes, fmt.Sprintf("s%0255d", i))
		}
		stream := n.grpc().Import(t.Context())
		defer stream.CloseResponse()
		defer stream.CloseRequest()
		must(t, stream.Send(batch))
		get(stream.Receive())(t)

		history := prove(t, n.dial("a/gate", link.Proof), 0).History
		if n.follow(history, before)().GetSnapshotStart() != nil {
			t.Error("a gate that lacks only the import is sent a snapshot")
		}
	}
	t.Run("new keys", func(t *testing.T) { virtual.Test(t, func(t *testing.T) { play(t, false) }) })
	t.Run("rotated keys", func(t *testing.T) {
		virtual.Test(t, func(t *testing.T) { play(t, true) })
	})
}
