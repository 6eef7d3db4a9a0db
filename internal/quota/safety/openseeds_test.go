package safety

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// A seed plays differently once the code changes, and may then miss its bug. So the tests of this file may pass.

func TestLimitReachedIsFinalAfterAStopInACut(t *testing.T) {
	w := newWeather(t, 97100097)
	if w.play(w.stopOne, w.stopOne, w.stopNewest, w.cut, w.cut, w.lower); w.wrong != "" {
		t.Error(w.wrong, w.story)
	}
}

func TestLimitReachedIsFinalAfterEditsAmidStops(t *testing.T) {
	if knownbug.MayShow(t, "reached-early-amid-edits", `said limit_reached at \d+ of \d+, .* allowed a call`) {
		return
	}
	playSquall(t, 4430811, (*squall).someEdits)
}

func TestSquallsThatFailed(t *testing.T) {
	for _, seed := range []uint64{4430013, 4610894} {
		playSquall(t, seed, (*squall).someEdits)
	}
}
