package verify

import (
	"encoding/json"
	"maps"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/record"
)

// The verifier checks no signature. The record says which key signed each token, and the model says which keys an issuer had.

// keyless is the part of the model for callers that have no key. A token's revocation is kept as a key's is, so the same checks time it.
type keyless struct {
	issuers   map[string]*cell[*issuer] // nil while it does not exist
	issuerIDs []string                  // in order
	anonymous []*tenant                 // those that ever were
	scopesOf  []*scopes                 // for each of the record's callers
}

type issuer struct {
	*tollgatev1.Issuer
	signers []string
}

func (m *model) readCallers() {
	m.issuers = map[string]*cell[*issuer]{}
	for _, c := range m.setup.Callers {
		m.scopesOf = append(m.scopesOf, m.scopesNamed(c.Scopes))
	}
}

// editKeyless reports whether it knows the edit. It cannot know what a keeper fetched, so not one with an address for keys.
func (m *model) editKeyless(by *change, e *tollgatev1.Change) bool {
	switch put := e.GetPutIssuer(); {
	case put != nil:
		var set struct{ Keys []struct{ Kid string } }
		if json.Unmarshal([]byte(put.Jwks), &set) != nil {
			return false
		}
		i := &issuer{Issuer: put}
		for _, key := range set.Keys {
			i.signers = append(i.signers, key.Kid)
		}
		m.issuer(put.Id).put(by, i)
	case e.GetDeleteIssuer() != nil:
		m.issuer(e.GetDeleteIssuer().Id).put(by, nil)
	case e.GetRevokeJwt() != nil:
		m.revokeTokens(by, e.GetRevokeJwt())
	default:
		return false
	}
	return true
}

func (m *model) issuer(id string) *cell[*issuer] {
	if m.issuers[id] == nil {
		m.issuers[id] = new(cell[*issuer])
		m.issuerIDs = slices.Sorted(maps.Keys(m.issuers))
	}
	return m.issuers[id]
}

// revokeTokens takes it that an issuer keeps its iss.
func (m *model) revokeTokens(by *change, r *tollgatev1.JwtRevocation) {
	history := m.issuer(r.Issuer).writes()
	through := by.sent / 1e9
	if r.IssuedThrough != nil {
		through = min(through, r.IssuedThrough.Seconds)
	}
	for n, c := range m.setup.Callers {
		named := r.Jti != "" && c.ID == r.Jti || r.Subject != "" && c.Subject == r.Subject && c.Issued <= through
		if named && slices.ContainsFunc(history, func(w write[*issuer]) bool { return w.value != nil && w.value.Issuer.Issuer == c.Issuer }) {
			m.touch(record.FirstCaller + uint32(n)).revoke(by)
		}
	}
}

func (m *model) setAnonymous(by *change, t *tenant, on bool) {
	if t.anonymous.put(by, on); !slices.Contains(m.anonymous, t) {
		m.anonymous = append(m.anonymous, t)
	}
}

// caller is key, for a call that may have none.
func (m *model) caller(c *record.Call, w *world) (state keyState) {
	switch who := m.setup.Caller(c.Key); {
	case who == nil:
		state = m.key(c.Key, w)
	case who.Credential == record.JWT:
		state = m.bearer(c, who, w)
	case who.Credential == record.NoCredential:
		if i := slices.IndexFunc(m.anonymous, func(t *tenant) bool { return t.anonymous.at(w) }); i >= 0 {
			state.profile = profile{tenant: m.anonymous[i], scopes: m.scopesOf[c.Key-record.FirstCaller], name: "nobody"}
		}
	}
	if m.seesPlans && state.tenant != nil {
		if on := state.tenant.plan.at(w); on != nil {
			state.plan = on.id
		}
	}
	return state
}

func (m *model) bearer(c *record.Call, token *record.Caller, w *world) (state keyState) {
	for _, id := range m.issuerIDs {
		i := m.issuers[id].at(w)
		if i == nil || i.Issuer.Issuer != token.Issuer || i.Audience != token.Audience {
			continue
		}
		signed := !token.Forged && slices.Contains(i.signers, token.Signer)
		mayName := slices.Contains(i.Tenants, token.Tenant) || slices.Contains(i.Tenants, "*")
		if !signed || !mayName || m.tenants[token.Tenant] == nil {
			break
		}
		if state.revoked = m.key(c.Key, w).revoked; token.Issued*1e9 <= c.Answered {
			state.profile = profile{tenant: m.tenants[token.Tenant], scopes: m.scopesOf[c.Key-record.FirstCaller], name: id + "/" + token.Subject}
			state.expires = token.Expires * 1e9
		}
		break
	}
	return state
}

// tenantsOf returns those that a caller's calls may have counted for.
func (m *model) tenantsOf(c *record.Caller) (ids []string) {
	if c.Credential == record.NoCredential {
		for _, t := range m.anonymous {
			ids = append(ids, t.id)
		}
	} else if m.tenants[c.Tenant] != nil {
		ids = append(ids, c.Tenant)
	}
	return ids
}
