package jwt

import (
	"fmt"
	"testing"

	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Each key that is tried allocates, so allocations count the work without a clock.
func TestAForgeryWithNoKidIsTriedAgainstFewKeys(t *testing.T) {
	if knownbug.Shows(t, "CA7", `with the kid "", a forgery costs`) {
		return
	}
	var keys []jwttest.Key
	for i := range MaxKeys {
		keys = append(keys, jwttest.NewKey("ES256", fmt.Sprint("key-", i)))
	}
	for _, kid := range []string{"key-0", ""} { // the first is the control
		forged := []byte(jwttest.NewKey("ES256", kid).Sign(usual))
		work := func(keys []jwttest.Key) float64 {
			s := (*Issuers)(nil).put(issuerWith("main", keys...))
			return testing.AllocsPerRun(5, func() { s.Verify(forged) })
		}
		if few, all := work(keys[:4]), work(keys); all > 2*few {
			t.Fatalf("with the kid %q, a forgery costs %v allocations against 4 keys, and %v against %d", kid, few, all, len(keys))
		}
	}
}
