package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// Every keeper searches whatever text was saved, so no text may make the search panic. And where the
// compiler takes a string for a key's id, the search must find that id.
func FuzzKeysNamed(f *testing.F) {
	var key [16]byte
	for i := range key {
		key[i] = 0xaa
	}
	a := strings.Repeat("a", idDigits-1)
	for _, id := range []string{a + "a", a, a + `\x61`, `\u{6_1}` + a, `\x61` + a[1:] + `\"`, `\u{` + a} {
		f.Add(`a \" in a comment`, id)
	}
	f.Fuzz(func(t *testing.T, comment, id string) {
		text := fmt.Sprintf("// %s\nforbid (principal == Key::\"%s\", action, resource);", comment, id)
		found := slices.Contains(slices.Collect(KeysNamed(text)), key)
		if Validate(text) != nil {
			return
		}
		s := setOf(Compile("r", text))
		forbids := func(key [16]byte) bool {
			f := call("/", "::1")
			f.Key = key
			return s.Judge(f, ample).Effect == Forbid
		}
		if forbids(key) && !forbids([16]byte{}) && !found {
			t.Errorf("the search missed the key in %s", text)
		}
	})
}

func TestARuleNamesSomebodyHoweverItIsSpaced(t *testing.T) {
	for _, gap := range []string{"", " \t", "// a comment\n", "/* a\ncomment */ "} {
		text := `forbid (principal in Tenant` + gap + `::"globex", action, resource);`
		if err := Validate(text); err != nil || !NamesAnybody(text) {
			t.Errorf("%q is not seen to name a tenant (%v)", text, err)
		}
	}
}
