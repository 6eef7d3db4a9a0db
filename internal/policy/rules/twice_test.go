package rules

import (
	"strings"
	"testing"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// In the control the same test is written with && and ||.
func TestAForbidThatTestsThePathInAnIfIsRunOnce(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, inAnIf bool) {
		text := when(`resource.depth > 5 || resource.path like "*x*y" && resource.depth > 0`)
		if inAnIf {
			if text = when(`if resource.path like "*x*y" then resource.depth > 0 else resource.depth > 5`); knownbug.Shows(t, "spellings-missed-and-overcharged", `it takes \d+ steps`) {
				return
			}
		}
		f := call("/"+strings.Repeat("a", 1000)+".tar.gz/", "::1")
		f.Spellings.Heeded = true
		steps := func(p program) int {
			budget := ample
			p.matches(f, &budget)
			return ample - budget
		}
		if written, spelled := steps(assemble("it", Forbid, compile(text).condition)), steps(Compile("it", text).program); spelled > written {
			t.Errorf("it takes %d steps, and %d as it is written", spelled, written)
		}
	})
}
