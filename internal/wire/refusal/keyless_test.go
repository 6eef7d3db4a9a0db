package refusal

import (
	"strings"
	"testing"
	"unicode/utf8"
)

// The admin API cannot send text that is not UTF-8.
func TestALongTenantIsCutBetweenCharacters(t *testing.T) {
	key, r := NewKey(1), sample
	r.Keyless = Keyless{Tenant: "a" + strings.Repeat("é", maxName), Principal: "main/zoë", Flaw: 1}
	got, err := key.Open(string(key.Seal(nil, &r)))
	if err != nil || !utf8.ValidString(got.Keyless.Tenant) || got.Keyless.Tenant != r.Keyless.Tenant[:maxName-1] || got.Keyless.Principal != "main/zoë" {
		t.Errorf("got %+v, %v", got, err)
	}
}
