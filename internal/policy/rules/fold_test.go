package rules

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/tollgate/tollgate/internal/policy/urlpath"
)

func TestAPathIsFoldedAsItsRunesAre(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		path := "/x" + rapid.StringMatching("[@AZ[`az{]{0,40}É?").Draw(t, "path")
		want := urlpath.Fold(path)
		begins := func(prefix string) bool { return call(path, "::1").PathBegins(prefix) }
		for n := range len(want) + 1 {
			if !begins(want[:n]) || begins(want[:n]+"!") || begins("!"+want[min(1, n):n]) {
				t.Fatalf("%q, and the start %q", path, want[:n])
			}
		}
		if got := call(path, "::1").foldedPath(); got != want {
			t.Fatalf("got %q; want %q", got, want)
		}
	})
}

func TestAClueRulesOutNoPatternThatFits(t *testing.T) {
	fitted, ruledOut := 0, 0
	rapid.Check(t, func(t *rapid.T) {
		g := &generator{T: t}
		segments := some(g, 0, 5, "a", "B", "v1", "Charges", "payment_intents", "a.json", "É", "\u212a", strings.Repeat("long", 7))
		for range 20 {
			path, text := "", ""
			for _, s := range segments {
				path += "/" + pick(g, s, s, s, strings.ToUpper(s), "k")
				text += "/" + pick(g, s, s, "*")
			}
			pattern, err := urlpath.ParsePattern(text + pick(g, "/", "/**"))
			if err != nil {
				t.Fatal(err)
			}
			f := call(path+pick(g, "/", "/.json", "/x", ".xml"[:4*min(len(path), 1)]+"/"), "::1")
			got := f.PathFits(pattern)
			if fitted, ruledOut = fitted+oneIf(got), ruledOut+oneIf(f.lacksClue(pattern.Clue())); got != f.someSpellingFits(pattern) {
				t.Fatalf("%s fits %s: %v", f.Path, text, got)
			}
		}
	})
	if fitted == 0 || ruledOut == 0 {
		t.Errorf("%d fitted, and %d were ruled out", fitted, ruledOut)
	}
}
