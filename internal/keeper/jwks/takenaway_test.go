package jwks

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// The provider adds the key b. This keeper sees that, and then its cache goes back. In the control the cache says how old its copy is.
func TestOneKeepersCacheTakesNoNewKeyAway(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, hidesItsAge bool) {
		if hidesItsAge && knownbug.Shows(t, "TE4", "this keeper alone takes the new key away") {
			return
		}
		setOf, h := newKeySets(), new(history)
		source, stale := Source{Keys: setOf("ab").String(), SavedAt: time.Now()}, Answer{Keys: setOf("a"), Age: time.Hour}
		if hidesItsAge {
			stale.Age = 0
		}
		h.consider(Source{Keys: setOf("a").String()}, Answer{Keys: setOf("a")})
		h.consider(source, Answer{Keys: setOf("ab")})
		if h.consider(source, stale).Needs == AnyKeeper {
			t.Error("this keeper alone takes the new key away")
		}
	})
}
