package sim

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A seed plays differently once the code changes. If one of these passes, look for another that fails before you call its bug fixed.

func TestARevocationIsSavedInTimeAfterTwoBadLeaders(t *testing.T) {
	if knownbug.Shows(t, "L11", "has not saved a change") {
		return
	}
	if _, err := Run(named(t, "lame-minority"), 8110845, nil); err != nil {
		t.Error(err)
	}
}
