package store

import (
	"slices"

	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// Issuers with one iss are mostly one provider, so a revocation holds for them all. But two providers can have the same iss, as
// Kubernetes clusters do by default, and then one's subject is not the other's.

// maxReach bounds the rows of one revocation. One that would need more holds for the whole iss.
const maxReach = 4

// namesakes finds whom the revocations of one edit reach. It reads the issuers only if it must, and then once.
type namesakes struct {
	t       *txn
	byIss   map[string][]*namesake
	reaches map[string]*jwt.Reach // by issuer
}

type namesake struct {
	Issuer
	keys []string // their thumbprints; nil until they are needed
}

func (n *namesake) thumbprints() []string {
	if n.keys == nil {
		set, _ := jwt.ParseKeySet(n.Keys) // there may be none yet
		n.keys = set.Thumbprints()
	}
	return n.keys
}

// isStrangerTo reports whether two issuers are known to have no tenant, address or key in common.
func (n *namesake) isStrangerTo(other *namesake) bool {
	overlap := func(a, b []string) bool {
		return slices.ContainsFunc(a, func(s string) bool { return slices.Contains(b, s) })
	}
	switch {
	case slices.Contains(other.Tenants, jwt.AnyTenant), overlap(n.Tenants, other.Tenants), n.JwksUrl != "" && n.JwksUrl == other.JwksUrl, n.Keys == other.Keys:
		return false
	}
	return len(n.thumbprints()) > 0 && len(other.thumbprints()) > 0 && !overlap(n.keys, other.keys)
}

// reachOf returns nil if an issuer's revocations hold for all with its iss.
func (s *namesakes) reachOf(id string) *jwt.Reach {
	if _, known := s.reaches[id]; !known {
		s.reaches[id] = s.findReach(&namesake{Issuer: s.t.Issuer(id)})
	}
	return s.reaches[id]
}

func (s *namesakes) findReach(own *namesake) *jwt.Reach {
	if own.Issuer.Issuer == nil || len(own.Tenants) >= maxReach || slices.Contains(own.Tenants, jwt.AnyTenant) {
		return nil
	}
	if s.byIss == nil {
		s.byIss = map[string][]*namesake{}
		s.t.scanPrefix(issuers.row(), func(_, value []byte) bool {
			i := s.t.issuerOf(value)
			s.byIss[i.GetIssuer()] = append(s.byIss[i.GetIssuer()], &namesake{Issuer: i})
			return true
		})
	}
	reach, all := &jwt.Reach{Tenants: own.Tenants}, s.byIss[own.GetIssuer()]
	for _, other := range all {
		if !own.isStrangerTo(other) {
			reach.Issuers = append(reach.Issuers, other.Id)
		}
		if len(reach.Issuers) == len(all) || len(reach.Issuers)+len(reach.Tenants) > maxReach {
			return nil
		}
	}
	return reach
}
