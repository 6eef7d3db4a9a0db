package overload

import (
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control the flood has 500 keys.
func TestAFloodWithVeryManyKeysCostsOtherTenantsNothing(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, veryMany bool) {
		keys := 500
		if veryMany {
			if keys = 1_000_000; knownbug.Shows(t, "flood-of-many-credentials", `other tenants lost \d+ calls`) {
				return
			}
		}
		others := crowd(capacity / 4)
		if newQueue(10).play(time.Second, oneTenant(3*capacity, keys, "a", policy.Allowed), others); others.shed > 0 {
			t.Errorf("other tenants lost %d calls", others.shed)
		}
	})
}
