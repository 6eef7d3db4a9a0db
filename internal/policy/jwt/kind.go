package jwt

import (
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// purpose has the claims that say what a token is for. Providers give them any form, so none may make decoding fail.
type purpose struct {
	Scp          any `json:"scp"`       // scopes, as Okta and Entra write them
	Events       any `json:"events"`    // of a logout token, or another notice (RFC 8417)
	Confirmation any `json:"cnf"`       // the key that its holder must prove (RFC 7800)
	Type         any `json:"typ"`       // Keycloak's name for its kind
	Use          any `json:"token_use"` // and Cognito's

	// Libraries that sign all their tokens with one key tell them apart by one of these.
	Kind           any `json:"type"`
	TokenType      any `json:"token_type"`
	CamelTokenType any `json:"tokenType"`
	CamelUse       any `json:"tokenUse"`
	Purpose        any `json:"purpose"`
	IsRefresh      any `json:"refresh"`
}

// Providers name access tokens as they like, so any name that is not listed passes. Names are as kindOf returns them.
var (
	// otherKinds count in the claims that have no other use. A "type" may well be an account's, such as "offline".
	otherKinds = []string{"rt", "offline", "logout", "secevent", "dpop", "clientauthentication", "oauthauthzreq", "tokenintrospection"}
	// otherPurposes count in any of them.
	otherPurposes = []string{"refresh", "reset", "resetpassword", "passwordreset", "verifyemail", "emailverification"}
)

var withoutMarks = strings.NewReplacer("_", "", "-", "", " ", "")

// kindOf returns "refresh" for REFRESH_TOKEN, refreshToken and application/refresh+jwt alike.
func kindOf(claim any) string {
	text, _ := claim.(string)
	text = strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(text), "application/"), "+jwt") // RFC 8725, 3.11
	return strings.TrimSuffix(withoutMarks.Replace(text), "token")
}

// isForBearers reports whether nothing in a token says that it is of another kind, or needs a proof. An ID token passes, since many APIs take those.
func (p *purpose) isForBearers(h jose.Header) bool {
	const withNoOtherUse = 3
	for i, name := range []any{h.ExtraHeaders[jose.HeaderType], p.Type, p.Use, p.Kind, p.TokenType, p.CamelTokenType, p.CamelUse, p.Purpose} {
		if kind := kindOf(name); slices.Contains(otherPurposes, kind) || i < withNoOtherUse && slices.Contains(otherKinds, kind) {
			return false
		}
	}
	if p.IsRefresh == true {
		return false
	}
	for event := range members(p.Events) {
		if isURI := strings.Contains(event, ":"); isURI {
			return false
		}
	}
	for method := range members(p.Confirmation) {
		if method != byCertificate {
			return false
		}
	}
	return true
}

// byCertificate binds a token that is sent as any bearer's is. Only whatever ends TLS can check that binding (RFC 8705).
const byCertificate = "x5t#S256"

func (p *purpose) needsCertificate() bool {
	_, isBound := members(p.Confirmation)[byCertificate]
	return isBound
}

func members(claim any) map[string]any {
	object, _ := claim.(map[string]any)
	return object
}

// scopes returns those in scp. Whatever is not text is no scope.
func (p *purpose) scopes() (all scopes) {
	switch scp := p.Scp.(type) {
	case string:
		return strings.Split(scp, " ")
	case []any:
		for _, item := range scp {
			if scope, isText := item.(string); isText {
				all = append(all, scope)
			}
		}
	}
	return all
}
