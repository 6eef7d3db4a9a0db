package sim

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// In this seed the leader's links narrow, and its successor loses its large messages. A change to the log can make it play differently.
func TestAChangeIsSavedInTimeThoughANarrowLeaderHasABadSuccessor(t *testing.T) {
	t.Parallel()
	if knownbug.MayShow(t, "two-lame-leaders", "has not saved a change") {
		return
	}
	if _, err := Run(named(t, "lame-minority"), 96021420, nil); err != nil {
		t.Error(err)
	}
}
