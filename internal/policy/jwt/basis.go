package jwt

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"

	"github.com/tollgate/tollgate/internal/policy/digest"
)

// A basis stands for all in the policy that Verify's result for a token depends on, if one key verified it.
// So the result stands for as long as some key has that basis, however the other keys and issuers change.
//
// It is the sum of that key's holdings: by the token's issuer, and by each earlier namesake, any of which might take the token.
type basis [2]uint64

func (b basis) plus(d secretDigest) basis { return basis{b[0] + d[0], b[1] + d[1]} }

// A secretDigest is salted for this process, so that nobody can choose holdings whose sums are equal.
type secretDigest [2]uint64

var salt = rand.Text()

func secretDigestOf(text string) secretDigest {
	d := digest.Of([]byte(salt + text))
	return secretDigest{binary.LittleEndian.Uint64(d[:]), binary.LittleEndian.Uint64(d[8:])}
}

type keyDigests struct {
	material secretDigest // the same for all namesakes that have the key, under any kid
	holding  secretDigest // of the key, with its kid, and of this issuer's terms
}

func (i *Issuer) digestKeys() []keyDigests {
	spec, all := i.spec, make([]keyDigests, len(i.keys))
	terms := fmt.Sprintf("%q %q %q %q %q", spec.GetId(), spec.GetIssuer(), spec.GetAudience(), spec.GetTenantClaim(), i.soleTenant())
	for n, k := range i.keys {
		all[n] = keyDigests{secretDigestOf(k.material + spec.GetIssuer()), secretDigestOf(terms + k.text)}
	}
	return all
}
