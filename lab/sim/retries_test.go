package sim

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A seed plays differently once the code changes, so these may stop showing the bug before it is fixed.
func TestARevocationIsSavedSoonAfterAnyFloodOfRetries(t *testing.T) {
	if knownbug.MayShow(t, "L14", "has not saved a change") {
		return
	}
	for _, seed := range []uint64{70003233, 70010403, 70014468, 70018803} {
		if _, err := Run(named(t, "retries"), seed, nil); err != nil {
			t.Error(err)
		}
	}
}
