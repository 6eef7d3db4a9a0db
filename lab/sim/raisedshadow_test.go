package sim

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A seed plays differently once the code changes, and may then miss its bug.
func TestAShadowThatIsEnforcedAndRaisedAmidCrashesKeepsItsBound(t *testing.T) {
	t.Parallel()
	if knownbug.MayShow(t, "raised-shadow", "bounded: .* took account 3 to") {
		return
	}
	if _, err := Run(named(t, "shadows"), 52000028, nil); err != nil {
		t.Error(err)
	}
}
