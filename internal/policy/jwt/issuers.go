// Package jwt verifies JSON Web Tokens against the issuers in the policy, and remembers those that it has verified.
//
// Verifying (verify.go) takes a hundred times as long as a decision, so it is done once for each token, and its
// result is kept (cache.go). That result says only who signed what. All that can change afterwards is tested again at
// every call: whether the signing key is still the issuer's (issuers.go), the times, and revocations (revocation.go).
package jwt

import (
	"cmp"
	"maps"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// AnyTenant, as an issuer's only tenant, lets its tokens name any.
const AnyTenant = "*"

// An Issuer is one that is ready to verify tokens. It never changes.
type Issuer struct {
	spec    *tollgatev1.Issuer
	since   uint64 // the version that first put it, or zero
	keys    KeySet
	digests []keyDigests    // for each key
	tenants map[string]bool // nil for any
}

// NewIssuer reads an issuer whose keys are in its Jwks. One with no usable key verifies nothing.
func NewIssuer(spec *tollgatev1.Issuer) *Issuer { return NewIssuerSince(spec, 0) }

// NewIssuerSince is NewIssuer for one that was first put at a version. It takes no token from an older one.
func NewIssuerSince(spec *tollgatev1.Issuer, version uint64) *Issuer {
	i := &Issuer{spec: spec, since: version}
	i.keys, _ = ParseKeySet(spec.GetJwks()) // it is empty until a keeper has fetched it
	i.digests = i.digestKeys()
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

// Issuers are all those of one version. They never change. A nil *Issuers has none.
type Issuers struct {
	byID  map[string]*Issuer
	byIss map[string][]*Issuer // oldest first, and then by id; a token belongs to the first whose audience it has, and whose key signed it

	byHolding map[secretDigest]holder
	contests  map[secretDigest]secretDigest // the sum of the holdings in each

	lacking *lacks
}

// With returns the issuers after some changes, by id. A nil one is deleted.
func (old *Issuers) With(changes map[string]*Issuer) *Issuers {
	all := map[string]*Issuer{}
	if old != nil {
		all = maps.Clone(old.byID)
	}
	maps.Copy(all, changes)
	maps.DeleteFunc(all, func(_ string, i *Issuer) bool { return i == nil })
	if len(all) == 0 {
		return nil
	}
	return index(all)
}

// index hashes nothing, since one rotation can take a version for each of a thousand issuers.
func index(byID map[string]*Issuer) *Issuers {
	keys := 0
	for _, issuer := range byID {
		keys += len(issuer.keys)
	}
	s := &Issuers{lacking: new(lacks), byID: byID, byIss: map[string][]*Issuer{}, byHolding: make(map[secretDigest]holder, keys), contests: map[secretDigest]secretDigest{}}
	byAge := func(a, b *Issuer) int {
		return cmp.Or(cmp.Compare(a.since, b.since), cmp.Compare(a.spec.Id, b.spec.Id))
	}
	for _, issuer := range slices.SortedFunc(maps.Values(byID), byAge) {
		for _, k := range issuer.digests {
			s.byHolding[k.holding] = holder{issuer, k.siblings}
			s.contests[k.contest] += k.holding
			s.contests[k.family] += k.holding
		}
		s.byIss[issuer.spec.Issuer] = append(s.byIss[issuer.spec.Issuer], issuer)
	}
	return s
}
