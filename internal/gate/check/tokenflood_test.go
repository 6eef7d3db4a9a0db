package check

import (
	"fmt"
	"sync"
	"testing"

	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// No core is free to verify, so every new token waits. In the control the forged ones come from one address.
func TestForgedTokensFromManyAddressesLeaveAPlaceForAGoodOne(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, many bool) {
		addresses := 1
		if many {
			if addresses = 250; knownbug.Shows(t, "forged-tokens-crowd-out-new-ones", "a good token got .overloaded") {
				return
			}
		}
		inVirtualTime(t, func(b bench) {
			key, forged := jwttest.NewKey("EdDSA", "one"), jwttest.NewKey("EdDSA", "one").Sign(claimsOf(1))
			b.trust(key)
			b.tokenTurns.freeCores = 0
			places := NewPlaces(400)
			var waiting sync.WaitGroup
			defer waiting.Wait()
			send := func(address, token string) (refusal *Answer) {
				c, a := callFrom(address, token), new(Answer)
				if c.Places = places; b.Check(c, b.Now(), a) {
					return a
				}
				waiting.Go(func() { b.Wait(c, a) })
				return nil
			}
			for i := range 500 {
				send(fmt.Sprintf("10.%d.0.1", i%addresses), forged)
			}
			if a := send("192.0.2.1", key.Sign(claimsOf(2))); a != nil {
				b.Errorf("a good token got %q", a.Reason)
			}
		})
	})
}
