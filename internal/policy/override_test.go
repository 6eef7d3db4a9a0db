package policy

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnOverrideIsFoundAnywhereInAQueryHoweverItIsEscaped(t *testing.T) {
	const name = "_method"
	for escapes := range 1 << len(name) {
		spelt := ""
		for i := range len(name) {
			if escapes>>i&1 != 0 {
				spelt += fmt.Sprintf("%%%02X", name[i])
			} else {
				spelt += name[i : i+1]
			}
		}
		for n := range 20 {
			if uri := "/?" + strings.Repeat("a", n) + "&" + spelt + "=PUT"; overridesIn(uri) == 0 {
				t.Fatalf("%s asks for no other method", uri)
			}
		}
	}
}
