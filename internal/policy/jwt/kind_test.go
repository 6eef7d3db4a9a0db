package jwt

import (
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
)

func TestOnlyATokenThatSaysSoIsOfAnotherKind(t *testing.T) {
	for want, tokens := range map[Flaw][]struct{ typ, claims string }{
		Sound: {
			{"JWT", `{}`}, {"at+jwt", `{}`}, {"access+jwt", `{}`}, {"application/vnd.example+jwt", `{}`},
			{"", `{"cnf": {"x5t#S256": "x"}}`}, {"", `{"events": {"read": true}}`}, {"", `{"scp": 7}`},
		},
		OtherKind: {
			{"logout+jwt", `{}`}, {"application/SecEvent+JWT", `{}`}, {"rt+jwt", `{}`}, {"refresh+jwt", `{}`}, {"", `{"token_use": "refresh"}`},
			{"", `{"cnf": {"jkt": "x"}}`}, {"", `{"cnf": {"x5t#S256": "x", "jkt": "x"}}`}, {"", `{"events": {"urn:example:logout": {}}}`},
		},
	} {
		for _, token := range tokens {
			var c claims
			if err := json.Unmarshal([]byte(token.claims), &c); err != nil {
				t.Fatal(err)
			}
			if got := c.heedPurpose(jose.Header{ExtraHeaders: map[jose.HeaderKey]any{jose.HeaderType: token.typ}}); got != want {
				t.Errorf("%v: %v", token, got)
			}
		}
	}
}
