package policy

import (
	"regexp"
	"slices"
	"strings"
)

// IDPrefixDigits is how much of a key's id tells it from millions of others. It gives little away of a key that only looks like an id.
const IDPrefixDigits = 12

var (
	generatedKey = regexp.MustCompile(`tg_\w+`)
	// otherCredential matches a session's token, an admin token or a signed JWT.
	otherCredential = regexp.MustCompile(`tgs_[0-9a-f]{56}|tga_[a-z0-9]{26}|eyJ[\w-]{10,}\.e[\w-]{10,}\.[\w-]{20}`)
)

// HoldsCredential reports whether a text has in it a credential that can be known by its form. An imported key cannot.
func HoldsCredential(text string) bool {
	if !strings.Contains(text, "tg") && !strings.Contains(text, "eyJ") { // which spares nearly every text the search
		return false
	}
	return otherCredential.MatchString(text) || slices.ContainsFunc(generatedKey.FindAllString(text, -1), IsGeneratedKey)
}
