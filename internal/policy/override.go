package policy

import (
	"encoding/binary"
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

// maySpellMethod is false if a query has no "th" and no escape that begins with 6 or 7, as those of the word's letters do.
// It takes eight places at a time: a library's search is slow among many escapes.
func maySpellMethod(query string) bool {
	const each = 0x0101010101010101
	hasZero := func(word uint64) bool { return (word-each)&^word&(each*0x80) != 0 }
	for ; len(query) > 8; query = query[8:] {
		first, second := binary.LittleEndian.Uint64([]byte(query[:8])), binary.LittleEndian.Uint64([]byte(query[1:9]))
		if hasZero((first^each*'t')|(second^each*'h')) || hasZero((first^each*'%')|((second|each)^each*'7')) {
			return true
		}
	}
	return strings.Contains(query, "th") || strings.Contains(query, "%6") || strings.Contains(query, "%7")
}

func unescaped(part string) string {
	text, _ := url.QueryUnescape(part) // one that is malformed spells no name
	return strings.TrimSpace(text)
}
