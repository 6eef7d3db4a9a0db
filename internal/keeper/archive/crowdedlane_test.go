package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// A keeper that has crashed calls a key unused once it has fetched what waits at the others.
func TestALaneThatBeginsBringsAUseThoughAMillionWait(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, crowded bool) {
		if crowded && knownbug.Shows(t, "CK1", "the use is not passed on") {
			return
		}
		keys, use := openAt(t, t.TempDir(), time.Now()).keys, usage.NewKeyUse(policy.KeyID{1}, 100)
		if crowded {
			keys.add(make([]byte, maxSharedUses*usage.KeyUseSize))
		}
		if !keys.add(use[:]) {
			t.Fatal("the use was refused")
		}
		if !slices.Contains(splitUses(keys.unspread()), use) {
			t.Error("the use is not passed on")
		}
	})
}
