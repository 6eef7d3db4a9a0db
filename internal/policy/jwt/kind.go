package jwt

import (
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// purpose has the claims that say what a token is for. They count since format 10, so none of their forms may make decoding fail.
type purpose struct {
	Scp          any `json:"scp"`       // scopes, as Okta and Entra write them
	Events       any `json:"events"`    // of a logout token, or another notice (RFC 8417)
	Confirmation any `json:"cnf"`       // the key that its holder must prove (RFC 7800)
	Type         any `json:"typ"`       // Keycloak's name for its kind
	Use          any `json:"token_use"` // and Cognito's
}

// otherKinds are what a token's typ, without any "+jwt", or its token_use may call it. Providers name access tokens as they like, so any other name passes.
var otherKinds = []string{
	"refresh", "refresh_token", "refresh-token", "rt", "offline", "logout", "secevent",
	"dpop", "client-authentication", "oauth-authz-req", "token-introspection",
}

// isForBearers reports whether nothing in a token says that it is of another kind, or needs a proof. An ID token passes, since many APIs take those.
func (p *purpose) isForBearers(h jose.Header) bool {
	for _, name := range []any{h.ExtraHeaders[jose.HeaderType], p.Type, p.Use} {
		text, _ := name.(string)
		if kind := strings.TrimSuffix(strings.TrimPrefix(strings.ToLower(text), "application/"), "+jwt"); slices.Contains(otherKinds, kind) { // RFC 8725, 3.11
			return false
		}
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
