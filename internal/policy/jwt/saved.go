package jwt

import (
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/tollgate/tollgate/internal/policy/digest"
)

// Verified tokens outlast a restart, since a gate would need many seconds to verify them all again. Fingerprints and
// bases are secrets of one process, and whoever read them could forge a match. So what is saved has plain SHA-256 in their place.

// A savedToken is a Token as a file has it.
type savedToken struct {
	// IDs has the token's digest, that of its issuer's family, and then its two ClaimIDs.
	IDs                        []byte
	Key                        int // the position, in its issuer's set, of the key that verified it
	Expires                    int64
	Begins, Issued             uint32
	HasJTI, NeedsCertificate   bool
	Scopes                     []string
	Principal, Tenant, Aliases string
}

const savedIDs = 10

func (t *savedToken) id(n int) [digest.Size]byte { return [digest.Size]byte(t.IDs[n*digest.Size:]) }

// families has a digest of all the issuers with each iss, which is all in the policy that Verify's result depends on.
type families struct {
	of    *Issuers
	byIss map[string][digest.Size]byte
}

func (f *families) digest(s *Issuers, iss string) [digest.Size]byte {
	if f.of != s {
		*f = families{s, map[string][digest.Size]byte{}}
	}
	sum, known := f.byIss[iss]
	if !known {
		var text []byte
		for _, i := range s.byIss[iss] {
			text = fmt.Appendf(text, "%s %q\n", i.terms(), i.keys.String())
		}
		sum = digest.Of(text)
		f.byIss[iss] = sum
	}
	return sum
}

// Saved holds the tokens that an earlier process verified, until each is presented again. A nil *Saved has none.
type Saved struct {
	mu       sync.Mutex // guards the rest
	tokens   map[[digest.Size]byte]*savedToken
	families families
}

// Save writes the tokens of a cache that are still good, and then earlier ones that have not been presented, up to most in all.
// now is in Unix milliseconds. The cache may be nil.
func (s *Issuers) Save(w io.Writer, cache *Cache, earlier *Saved, most int, now int64) error {
	out, all := gob.NewEncoder(w), families{}
	write := func(t *savedToken) error {
		if t.Expires <= now || most == 0 {
			return nil
		}
		most--
		return out.Encode(t)
	}
	for t := range cache.all {
		if issuer := s.Backing(t); issuer != nil {
			if err := write(t.saved(issuer, all.digest(s, issuer.spec.Issuer))); err != nil {
				return err
			}
		}
	}
	if earlier == nil {
		return nil
	}
	earlier.mu.Lock()
	defer earlier.mu.Unlock()
	for _, t := range earlier.tokens {
		if err := write(t); err != nil {
			return err
		}
	}
	return nil
}

func (t *Token) saved(issuer *Issuer, family [digest.Size]byte) *savedToken {
	sub, jti := &t.revokedBy[0], &t.revokedBy[1]
	return &savedToken{
		IDs:     slices.Concat(t.digest[:], family[:], sub.Issuer[:], sub.Iss[:], sub.Sparing[:], sub.Signer[:], jti.Issuer[:], jti.Iss[:], jti.Sparing[:], jti.Signer[:]),
		Key:     slices.IndexFunc(issuer.digests, func(k keyDigests) bool { return k.holding == t.basis.holding }),
		Expires: t.expires, Begins: t.begins, Issued: t.issued, HasJTI: t.hasJTI, NeedsCertificate: t.NeedsCertificate,
		Scopes: t.Scopes, Principal: t.Principal, Tenant: t.Tenant, Aliases: t.Aliases,
	}
}

// Load reads what Save wrote, and returns when the last of those tokens expires. It leaves out those that have by now.
func Load(r io.Reader, now int64) (saved *Saved, until int64, _ error) {
	saved = &Saved{tokens: map[[digest.Size]byte]*savedToken{}}
	for in := gob.NewDecoder(r); ; {
		t := new(savedToken)
		switch err := in.Decode(t); {
		case err == io.EOF:
			return saved, until, nil
		case err != nil:
			return nil, 0, err
		case len(t.IDs) != savedIDs*digest.Size || t.Key < 0:
			return nil, 0, fmt.Errorf("a saved token has %d bytes of ids, and key %d", len(t.IDs), t.Key)
		case t.Expires > now:
			saved.tokens[t.id(0)], until = t, max(until, t.Expires)
		}
	}
}

// Revive returns what Verify would, and forgets the token, if it was saved and no issuer with its iss has changed since. Otherwise it returns nil.
func (saved *Saved) Revive(s *Issuers, token []byte) *Token {
	if saved == nil || s == nil {
		return nil
	}
	id := digest.Of(token)
	saved.mu.Lock()
	defer saved.mu.Unlock()
	t := saved.tokens[id]
	if t == nil {
		return nil
	}
	delete(saved.tokens, id)
	issuerID, _, _ := strings.Cut(t.Principal, "/")
	issuer := s.byID[issuerID]
	if issuer == nil || t.Key >= len(issuer.digests) || saved.families.digest(s, issuer.spec.Issuer) != t.id(1) {
		return nil
	}
	// Its audiences are not known, so every key with its iss is taken for a rival.
	signer := issuer.digests[t.Key]
	b := basis{holding: signer.holding, contests: []secretDigest{signer.family}}
	b.rivals = s.rivalsOf(&b, s.byHolding[b.holding])
	return &Token{
		digest: id, basis: b, PrincipalID: PrincipalID(t.Principal), expires: t.Expires, begins: t.Begins, issued: t.Issued, hasJTI: t.HasJTI,
		revokedBy: [2]ClaimIDs{{t.id(2), t.id(3), t.id(4), t.id(5)}, {t.id(6), t.id(7), t.id(8), t.id(9)}},
		Scopes:    t.Scopes, Principal: t.Principal, Tenant: t.Tenant, Aliases: t.Aliases, NeedsCertificate: t.NeedsCertificate,
	}
}
