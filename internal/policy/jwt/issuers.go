// Package jwt verifies JSON Web Tokens against the issuers in the policy, and remembers those that it has verified.
//
// Verifying (verify.go) takes a hundred times as long as a decision, so it is done once for each token, and its
// result is kept (cache.go). That result says only who signed what. All that can change afterwards is tested again at
// every call: whether the signing key is still the issuer's (issuers.go), the times, and revocations (revocation.go).
package jwt

import (
	"fmt"
	"maps"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/digest"
)

// AnyTenant, as an issuer's only tenant, lets its tokens name any.
const AnyTenant = "*"

// An Issuer is one that is ready to verify tokens. It never changes.
type Issuer struct {
	spec    *tollgatev1.Issuer
	keys    KeySet
	tenants map[string]bool // nil for any
}

// NewIssuer reads an issuer whose keys are in its Jwks. One with no usable key verifies nothing.
func NewIssuer(spec *tollgatev1.Issuer) *Issuer {
	i := &Issuer{spec: spec}
	i.keys, _ = ParseKeySet(spec.GetJwks()) // it is empty until a keeper has fetched it
	if !slices.Contains(spec.GetTenants(), AnyTenant) {
		i.tenants = map[string]bool{}
		for _, tenant := range spec.GetTenants() {
			i.tenants[tenant] = true
		}
	}
	return i
}

// MayName reports whether the issuer's tokens may be a tenant's.
func (i *Issuer) MayName(tenant string) bool { return i.tenants == nil || i.tenants[tenant] }

// soleTenant returns the tenant of every token, for an issuer that has no claim for that.
func (i *Issuer) soleTenant() string {
	if i.spec.GetTenantClaim() != "" || len(i.spec.GetTenants()) != 1 {
		return ""
	}
	return i.spec.Tenants[0]
}

// A basis is a digest of all in the policy that Verify's result for a token depends on, if one key verified it.
// So the result stands for as long as some key has that basis, however the other keys and issuers change.
type basis [digest.Size]byte

// Issuers are all those of one version. They never change. A nil *Issuers has none.
type Issuers struct {
	byID    map[string]*Issuer
	byIss   map[string]*namesakes
	byBasis map[basis]*Issuer
}

// namesakes are the issuers that have one iss, in order of id. A token belongs to the first whose audience it has, and whose key signed it.
type namesakes struct {
	issuers []*Issuer
	bases   [][]basis // for each key of each
	// holders has, for each key's material, a digest of the audiences and kids under which any of them has it.
	holders map[string]basis
}

// With returns the issuers after some changes, by id. A nil one is deleted.
func (old *Issuers) With(changes map[string]*Issuer) *Issuers {
	if old == nil {
		old = &Issuers{map[string]*Issuer{}, map[string]*namesakes{}, map[basis]*Issuer{}}
	}
	s := &Issuers{maps.Clone(old.byID), maps.Clone(old.byIss), maps.Clone(old.byBasis)}
	touched := map[string]bool{} // by iss
	for id, issuer := range changes {
		if before := s.byID[id]; before != nil {
			touched[before.spec.Issuer] = true
			delete(s.byID, id)
		}
		if issuer != nil {
			touched[issuer.spec.Issuer] = true
			s.byID[id] = issuer
		}
	}
	if len(s.byID) == 0 {
		return nil
	}
	for iss := range touched {
		if before := s.byIss[iss]; before != nil {
			for _, b := range slices.Concat(before.bases...) {
				delete(s.byBasis, b)
			}
			delete(s.byIss, iss)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(s.byID)) {
		if issuer := s.byID[id]; touched[issuer.spec.Issuer] {
			s.add(issuer)
		}
	}
	return s
}

// add puts an issuer after its namesakes.
func (s *Issuers) add(issuer *Issuer) {
	spec := issuer.spec
	group := s.byIss[spec.Issuer]
	if group == nil {
		group = &namesakes{holders: map[string]basis{}}
		s.byIss[spec.Issuer] = group
	}
	terms := fmt.Appendf(nil, "%q %q %q %q %q", spec.Id, spec.Issuer, spec.Audience, spec.TenantClaim, issuer.soleTenant())
	ofTerms := digest.Of(terms)
	bases := make([]basis, len(issuer.keys))
	for i, k := range issuer.keys {
		earlier := group.holders[k.material] // one of which may take the token
		bases[i] = digest.Of(slices.Concat(ofTerms[:], earlier[:], []byte(k.text)))
		s.byBasis[bases[i]] = issuer
		group.holders[k.material] = digest.Of(fmt.Appendf(earlier[:], "%q %q", spec.Audience, k.KeyID))
	}
	group.issuers, group.bases = append(group.issuers, issuer), append(group.bases, bases)
}

// Backing returns the issuer of a token that was verified earlier, or nil if Verify might not give the same result now.
func (s *Issuers) Backing(t *Token) *Issuer {
	if s == nil {
		return nil
	}
	return s.byBasis[t.basis]
}
