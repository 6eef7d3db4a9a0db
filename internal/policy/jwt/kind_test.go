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
			{"", `{"type": "access", "fresh": false}`}, {"", `{"type": "offline"}`}, {"", `{"type": ["a"], "refresh": {"in": 60}}`}, {"", `{"token_type": "Bearer", "refresh": false}`},
		},
		OtherKind: {
			{"logout+jwt", `{}`}, {"application/SecEvent+JWT", `{}`}, {"rt+jwt", `{}`}, {"refresh+jwt", `{}`}, {"", `{"token_use": "refresh"}`},
			{"", `{"type": "refresh"}`}, {"", `{"token_type": "REFRESH_TOKEN"}`}, {"", `{"tokenType": "refreshToken"}`}, {"", `{"refresh": true}`},
			{"", `{"type": "resetPassword"}`}, {"", `{"purpose": "verify-email"}`}, {"token-introspection+jwt", `{}`},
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
