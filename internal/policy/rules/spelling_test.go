package rules

import (
	"strings"
	"testing"
	"time"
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

// A test that is reckoned at one step must not search the path.
func TestACheapTestTakesNoLongerOnALongPath(t *testing.T) {
	for _, test := range []string{`resource.depth == 9`, `resource.path == "/x"`, `resource.path like "/x*"`} {
		p := Compile("it", when(test)).program
		fastest := func(path string) time.Duration {
			f, least := call(path, "::1"), time.Hour
			f.Spellings.Heeded = true
			for range 200 {
				began := time.Now()
				for range 50 {
					budget := ample
					p.matches(f, &budget)
				}
				least = min(least, time.Since(began))
			}
			return least
		}
		if short, long := fastest("/v1/a.b"), fastest("/v1/a."+strings.Repeat("b", 8000)); long > 10*short {
			t.Errorf("%s takes %v on a short path, and %v on a long one", test, short, long)
		}
	}
}
