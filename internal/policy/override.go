package policy

import (
	"net/url"
	"strings"

	"github.com/tollgate/tollgate/internal/policy/rules"
)

// overridesIn returns the methods that a URI's query names in _method, for which many frameworks take a POST.
// It does not use url.ParseQuery, which drops the pairs that it finds malformed and other servers read.
func overridesIn(uri string) (methods rules.MethodSet) {
	_, query, _ := strings.Cut(uri, "?")
	if !maySpellMethod(query) {
		return 0
	}
	for pair := range strings.FieldsFuncSeq(query, func(r rune) bool { return r == '&' || r == ';' }) {
		name, value, _ := strings.Cut(pair, "=")
		name, _, _ = strings.Cut(unescaped(name), "[") // it may be a list
		if name != "_method" && name != ".method" {    // PHP reads the dot as an underscore
			continue
		}
		if m, ok := rules.ParseMethod(strings.ToUpper(unescaped(value))); ok {
			methods = methods.With(m)
		}
	}
	return methods
}

// maySpellMethod is false if a query has neither the word nor any of its letters as an escape, which is nearly always.
func maySpellMethod(query string) bool {
	return query != "" && (strings.Contains(query, "method") || strings.Contains(query, "%6") || strings.Contains(query, "%74"))
}

func unescaped(part string) string {
	text, _ := url.QueryUnescape(part) // one that is malformed spells no name
	return strings.TrimSpace(text)
}
