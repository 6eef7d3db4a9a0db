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

func TestAPlanIsRestrictedIfItCanGetACallRefused(t *testing.T) {
	const a, b = `principal.plan == "a"`, `principal.plan == "b"`
	for rule, want := range map[string]string{
		`forbid when {` + a + `}`:                                                            "a",
		`forbid when { ["a", "b"].contains(principal.plan) }`:                                "a b",
		`forbid when { resource.path like "/x*" && (` + a + ` || context.ip.isLoopback()) }`: "a",
		`forbid when {` + a + `} unless {` + b + `}`:                                         "a",
		`forbid when { principal.plan != "a" }`:                                              "",
		`forbid unless { principal.plan != "a" }`:                                            "a",
		`forbid unless { ["a", "b"].contains(principal.plan) }`:                              "",
		`forbid when { if ` + a + ` then resource.path == "/x" else resource.path == "/y" }`: "a",
		`permit when {` + a + `}`:                                                            "",
		`permit when { !(` + a + ` || ` + b + `) }`:                                          "a b",
	} {
		report, err := Check(strings.Replace(rule, " ", " (principal, action, resource) ", 1) + ";")
		if got := strings.Join(report.Named.RestrictedPlans, " "); err != nil || got != want || len(report.Named.Plans) == 0 {
			t.Errorf("%s restricts %q of %q, and should restrict %q (%v)", rule, got, report.Named.Plans, want, err)
		}
	}
}
