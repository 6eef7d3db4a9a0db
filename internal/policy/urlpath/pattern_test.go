package urlpath

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode"
)

func fits(t *testing.T, pattern, uri string) bool {
	t.Helper()
	p, err := ParsePattern(pattern)
	if err != nil {
		t.Fatalf("%s: %v", pattern, err)
	}
	path, err := Normalize([]byte(uri), new([]byte))
	if err != nil {
		t.Fatalf("%s: %v", uri, err)
	}
	return p.Matches(path.Text, int(path.Depth))
}

func TestNoSpellingOfAPathEscapesAPattern(t *testing.T) {
	for _, uri := range []string{"/v1/café/1/capture", "/v1/caf%C3%A9/1/capture/", "/v1/caf%c3%a9/%2A/%63apture?a=/b", "/v1/café/" + strings.Repeat("x", 5000) + "/capture"} {
		if !fits(t, "/v1/café/*/capture", uri) {
			t.Errorf("%.60s escapes", uri)
		}
	}
}

func TestAPatternThatFitsNoPathIsRefused(t *testing.T) {
	for _, text := range []string{"", "*", "v1/*", "/a/**/b", "/a/**/**", "/a*", "/*.json", "/a/***", "/a//b", "/a/../b", "/a?b", "/%61", "/a;b", strings.Repeat("/*", MaxDepth+1)} {
		if _, err := ParsePattern(text); err == nil {
			t.Errorf("%q was taken", text)
		}
	}
}

func TestPatternsAgreeWithRegularExpressions(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	draw := func(segments ...string) (path string) {
		for range r.IntN(4) {
			path += "/" + segments[r.IntN(len(segments))]
		}
		return path
	}
	for range 5000 {
		pattern, path := draw("a", "ab", "*"), draw("a", "ab", "b", "*", "**")
		expression := "^" + strings.ReplaceAll(pattern, "*", "[^/]+")
		if r.IntN(3) == 0 {
			pattern, expression = pattern+"/**", expression+"(/[^/]+)*"
		}
		for _, text := range []*string{&pattern, &path} {
			if *text == "" || r.IntN(4) == 0 {
				*text += "/"
			}
		}
		if want := regexp.MustCompile(expression + "/?$").MatchString(path); fits(t, pattern, path) != want {
			t.Fatalf("whether %s fits %s should be %v", path, pattern, want)
		}
	}
}

func TestEveryRuneIsFoldedAsUnicodeHasIt(t *testing.T) {
	for r := range unicode.MaxRune + 1 {
		if got, want := FoldRune(r), unicode.ToLower(unicode.ToUpper(r)); got != want {
			t.Fatalf("%U becomes %U; want %U", r, got, want)
		}
	}
}
