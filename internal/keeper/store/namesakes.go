package store

import (
	"maps"
	"slices"
	"strings"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// Issuers with one iss are mostly one provider, so a revocation holds for them all. But two providers can have the same iss, as
// Kubernetes clusters do by default, and then one's subject is not the other's. So a revocation spares the signing keys that only
// strangers have when it is made. It lists whom it spares, and not whom it reaches, so that no later issuer escapes it.

// These bound what sparing costs. A revocation that would pass either spares nobody. They can change only with the format.
const (
	maxSparingWork = 1 << 13   // in one edit: issuers compared, and keys looked at
	maxSignerRows  = 1_000_000 // in all, since every gate keeps them for ever
)

const thumbprintSize = 32

var signerCountRow = counts.row([]byte{byte(issuers)}, []byte("*"))

// namesakes finds whom the revocations of one edit spare. It reads the issuers only if it must, and then once.
type namesakes struct {
	t      *txn
	byIss  map[string][]*namesake
	spared map[string]map[string]bool // by issuer: the thumbprints of its strangers' keys
	work   int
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

// isStrangerTo reports whether two issuers are known to have no tenant, address or key in common. The first one's tenants must be sorted.
func (n *namesake) isStrangerTo(other *namesake) bool {
	isOwnTenant := func(tenant string) bool { _, found := slices.BinarySearch(n.Tenants, tenant); return found }
	isOwnKey := func(key string) bool { return slices.Contains(n.keys, key) }
	switch {
	case slices.Contains(other.Tenants, jwt.AnyTenant), slices.ContainsFunc(other.Tenants, isOwnTenant), n.JwksUrl != "" && n.JwksUrl == other.JwksUrl, n.Keys == other.Keys:
		return false
	}
	return len(n.thumbprints()) > 0 && len(other.thumbprints()) > 0 && !slices.ContainsFunc(other.keys, isOwnKey)
}

// keysSparedBy returns the thumbprints of the keys that only an issuer's strangers have.
func (s *namesakes) keysSparedBy(id string) map[string]bool {
	if _, known := s.spared[id]; !known && s.work < maxSparingWork {
		s.spared[id] = s.findSpared(&namesake{Issuer: s.t.Issuer(id)})
	}
	return s.spared[id]
}

func (s *namesakes) findSpared(own *namesake) map[string]bool {
	if own.Issuer.Issuer == nil || slices.Contains(own.Tenants, jwt.AnyTenant) {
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
	slices.Sort(own.Tenants)
	spared, ofKin := map[string]bool{}, map[string]bool{}
	for _, other := range s.byIss[own.GetIssuer()] {
		keys := ofKin
		if own.isStrangerTo(other) {
			keys = spared
		}
		for _, key := range other.thumbprints() {
			keys[key] = true
		}
		s.work += 1 + len(other.keys)
	}
	maps.DeleteFunc(spared, func(key string, _ bool) bool { return ofKin[key] })
	return spared
}

// fileSparing files a revocation for all of its iss but the strangers' keys. It reports false, and does nothing, if it can spare none.
//
// A key that has ever been spared has a row of its own, with the latest iat of all the revocations that did not spare it.
// The row at iat 0 lists those keys.
func (s *namesakes) fileSparing(r *tollgatev1.JwtRevocation, through int64, u *nodev1.Update) bool {
	t, spared := s.t, s.keysSparedBy(r.Issuer)
	if len(spared) == 0 || s.work >= maxSparingWork {
		return false
	}
	id, soFar, hasRow := jwt.SparingID(r, r.Iss), int64(0), map[string]bool{}
	t.scanPrefix(jwtRevocations.row(id[:]), func(key, value []byte) bool {
		soFar, s.work = int64(numberIn(key[len(key)-8:])), s.work+1
		for thumbprint := range slices.Chunk(afterNumber(value), thumbprintSize) {
			hasRow[string(thumbprint)] = true
		}
		return s.work < maxSparingWork
	})
	all, rows := maps.Clone(spared), t.readNumber(signerCountRow)
	maps.Copy(all, hasRow)
	if s.work += 1 + len(all); s.work > maxSparingWork || rows+uint64(len(all)) > maxSignerRows {
		return false
	}
	keys := slices.Sorted(maps.Keys(all))
	for _, key := range keys {
		switch {
		case !spared[key]:
			t.fileJWTRevocation(jwt.SignerID(r, r.Iss, key), through, u)
		case !hasRow[key]:
			t.fileJWTRevocation(jwt.SignerID(r, r.Iss, key), soFar, u)
		default:
			continue
		}
		rows++
	}
	t.fileJWTRevocation(id, through, u)
	t.set(jwtRevocations.row(id[:], number(uint64(0))), append(number(t.entry.Index), strings.Join(keys, "")...))
	t.set(signerCountRow, number(rows))
	return true
}
