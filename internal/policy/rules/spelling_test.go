package rules

import (
	"strings"
	"testing"
)

// Rules that fitted a call's budget as they are written must fit it still.
func TestSpellingsTakeNoMoreSteps(t *testing.T) {
	for _, test := range []string{`like "*x*y"`, `like "*X*y"`, `like "*x*y/"`, `== "/Admin"`, `like "/Admin*"`} {
		text := when("resource.path " + test)
		for _, heeded := range []bool{false, true} {
			f := call("/"+strings.Repeat("a", 1000)+".tar.gz/", "::1")
			f.Spellings.Heeded = heeded
			steps := func(p program) int {
				budget := ample
				p.matches(f, &budget)
				return ample - budget
			}
			if written, spelled := steps(assemble("it", Forbid, compile(text).condition)), steps(Compile("it", text).program); spelled > written {
				t.Errorf("%s takes %d steps, and %d as it is written; spellings are heeded: %v", test, spelled, written, heeded)
			}
		}
	}
}
