package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Keepers that cannot reach a provider cannot tell this from an outage in which it withdraws nothing.
func TestAKeyThatItsProviderWithdrewAnHourAgoIsNotTrusted(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, unreachable bool) {
		if unreachable && knownbug.Shows(t, "last-key-cannot-be-withdrawn", "the withdrawn key is still trusted") {
			return
		}
		r := open(t, vfs.NewMem())
		r.saves(edit("", `{"putIssuer":{"id":"main","issuer":"i","audience":"a","tenants":["t"],"jwksUrl":"https://login.example"}}`))
		r.saves(r.fetched("main", "withdrawn"))
		r.pass(time.Hour)
		found := r.fetched("main", "next")
		if unreachable {
			found.GetFetchedKeys().Jwks, found.GetFetchedKeys().Unreachable = "", true
		}
		r.saves(found)
		r.view(func(v *View) {
			if v.Issuer("main").Keys == "withdrawn" {
				t.Error("the withdrawn key is still trusted")
			}
		})
	})
}
