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

var otherKinds = []string{"refresh", "offline", "logout"}

// isForBearers reports whether nothing in a token says that it is of another kind, or needs a proof. An ID token passes, since many APIs take those.
func (p *purpose) isForBearers(h jose.Header) bool {
	lower := func(claim any) string { text, _ := claim.(string); return strings.ToLower(text) }
	hasMembers := func(claim any) bool { members, _ := claim.(map[string]any); return len(members) > 0 }
	kind, isExplicit := strings.CutSuffix(strings.TrimPrefix(lower(h.ExtraHeaders[jose.HeaderType]), "application/"), "+jwt") // RFC 8725, 3.11
	isAccess := kind == "at" || strings.HasSuffix(kind, "-at") || kind == "id_token"
	switch {
	case isExplicit && !isAccess, hasMembers(p.Events), hasMembers(p.Confirmation):
		return false
	}
	return !slices.Contains(otherKinds, lower(p.Type)) && !slices.Contains(otherKinds, lower(p.Use))
}

// scopes returns those in scp, and whether it has a form that scope may have.
func (p *purpose) scopes() (all scopes, ok bool) {
	switch scp := p.Scp.(type) {
	case string:
		return strings.Split(scp, " "), true
	case []any:
		for _, item := range scp {
			scope, isText := item.(string)
			if !isText {
				return nil, false
			}
			all = append(all, scope)
		}
		return all, true
	}
	return nil, p.Scp == nil
}
