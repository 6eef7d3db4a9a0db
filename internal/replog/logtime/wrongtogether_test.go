package logtime

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// Sessions and usage are deleted by the settled time. journal/decisions/log-time.md says why no rule can pass this.
func TestClocksThatAreWrongTogetherDeleteNothingEarly(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, acrossAStop bool) {
		if acrossAStop && knownbug.Shows(t, "clocks-wrong-together", "things are deleted 24 hours early") {
			return
		}
		w := newWorld()
		if w.skew = day; acrossAStop {
			w.outage(second)
		}
		w.pass(probation + minute)
		if early := Settled(w.Position) - w.now; early > minute {
			t.Errorf("things are deleted %d hours early", (early+minute)/hour)
		}
	})
}
