package replica

import (
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// journal/decisions/restart.md says why the four cannot go on without risking a saved change.
func TestFourVotersOfFiveGoOnThoughThreeWereDownAtOnce(t *testing.T) {
	t.Parallel()
	knownbug.WithControl(t, func(t *testing.T, oneStaysDown bool) {
		if oneStaysDown && knownbug.Shows(t, "three-voters-down", "15 s after the restarts, a gives no proof") {
			return
		}
		w := startChangingWorld(t, "a b c d e")
		if w.play("kill c d e", "run 5s", "start c d"); !oneStaysDown {
			w.play("start e")
		}
		if w.play("run 15s"); !w.proves("a") {
			t.Errorf("15 s after the restarts, a gives no proof: it is %s", w.node("a").describe())
		}
	})
}
