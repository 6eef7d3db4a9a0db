package jwt

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/tollgate/tollgate/internal/policy/digest"
)

// A basis stands for all in the policy that Verify's result for a token depends on. So the result stands for as long as its basis does.
//
// That is the key which verified it, and its rivals: the other issuers' keys for its iss, its algorithm and any of its audiences.
// Any of those might verify it too, since a key can be computed to fit a signature.
type basis struct {
	holding  secretDigest
	contests []secretDigest // one for each of its audiences
	rivals   secretDigest   // the sum of their holdings
}

// A secretDigest is salted for this process, so that nobody can choose texts whose digests, or sums of them, are equal.
type secretDigest uint64

var salt = rand.Text()

func secretDigestOf(text string) secretDigest {
	d := digest.Of([]byte(salt + text))
	return secretDigest(binary.LittleEndian.Uint64(d[:]))
}

// contestOf names the keys that compete for a token.
func contestOf(iss, audience, algorithm string) secretDigest {
	return secretDigestOf(iss + "\x00" + audience + "\x00" + algorithm)
}

type keyDigests struct {
	contest  secretDigest
	family   secretDigest // a contest of all keys with its iss
	holding  secretDigest // of the key, with its kid, and of this issuer's terms
	siblings secretDigest // the sum of this issuer's holdings in that contest
}

// terms has all of an issuer, but for its keys, that a Token depends on.
func (i *Issuer) terms() string {
	spec := i.spec
	return fmt.Sprintf("%q %q %q %q %q %d", spec.GetId(), spec.GetIssuer(), spec.GetAudience(), spec.GetTenantClaim(), i.soleTenant(), i.since)
}

func (i *Issuer) digestKeys() []keyDigests {
	spec, all, sums := i.spec, make([]keyDigests, len(i.keys)), map[string]secretDigest{}
	terms, family := i.terms(), contestOf(spec.GetIssuer(), "", "")
	for n, k := range i.keys {
		all[n] = keyDigests{family: family, contest: contestOf(spec.GetIssuer(), spec.GetAudience(), k.Algorithm), holding: secretDigestOf(terms + k.text)}
		sums[k.Algorithm] += all[n].holding
	}
	for n, k := range i.keys {
		all[n].siblings = sums[k.Algorithm]
	}
	return all
}

// A holder is the issuer that has a key.
type holder struct {
	*Issuer
	siblings secretDigest // as in keyDigests
}

func (s *Issuers) rivalsOf(b *basis, h holder) (sum secretDigest) {
	for _, contest := range b.contests {
		sum += s.contests[contest]
	}
	return sum - h.siblings
}

// Backing returns the issuer of a token that was verified earlier, or nil if Verify might not give the same result now.
func (s *Issuers) Backing(t *Token) *Issuer {
	if s == nil {
		return nil
	}
	if h := s.byHolding[t.basis.holding]; s.rivalsOf(&t.basis, h) == t.basis.rivals {
		return h.Issuer
	}
	return nil
}
