package jwt

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
)

// Bounds on a key set. Every gate reads the set inside its feed.
const (
	MaxKeySetBytes = 128 << 10
	MaxKeys        = 32

	leastRSABits, mostRSABits = 2048, 4096
)

var algorithms = []jose.SignatureAlgorithm{jose.RS256, jose.ES256, jose.EdDSA}

// A KeySet is the keys of a JSON Web Key Set that can verify tokens, in one order whatever theirs was.
type KeySet []key

type key struct {
	jose.JSONWebKey        // its Algorithm follows from its type, so a token cannot choose how the key is used
	text            string // as JSON
	material        string // its thumbprint, which is the same under any kid
}

var (
	// ErrSecret is why a set is refused that holds more than public keys.
	ErrSecret   = errors.New("is a secret or private key: give only public keys, and replace this one, since it has been sent")
	errOtherUse = errors.New("is not for signatures")
	errNoKeySet = errors.New(`it is not a JSON Web Key Set with a key in it, such as {"keys": [{"kty": "RSA", …}]}`)
)

// ParseKeySet is ReadKeySet for a caller that reports nothing.
func ParseKeySet(text string) (KeySet, error) {
	set, _, err := ReadKeySet(text)
	return set, err
}

// ReadKeySet leaves out the keys that are for other uses or algorithms, as RFC 7517 asks, and says why of each that may be signing tokens.
// It fails if none is left, or if any is secret. It returns the usable keys even then, so that a set which is saved already goes on working.
func ReadKeySet(text string) (set KeySet, unusable []string, _ error) {
	if len(text) > MaxKeySetBytes {
		return nil, nil, fmt.Errorf("it is longer than %d KiB", MaxKeySetBytes>>10)
	}
	members := keysIn(text)
	if len(members) == 0 {
		return nil, nil, errNoKeySet
	} else if len(members) > MaxKeys {
		return nil, nil, fmt.Errorf("it has %d keys, and may have %d", len(members), MaxKeys)
	}
	var leftOut, secret error
	for i, raw := range members {
		k, err := parseKey(raw)
		if err == nil {
			set = append(set, k)
			continue
		}
		if leftOut = fmt.Errorf("keys[%d] %w", i, err); err == ErrSecret {
			secret = leftOut
		}
		if err != errOtherUse {
			unusable = append(unusable, strings.ToValidUTF8(leftOut.Error(), "?"))
		}
	}
	if len(set) == 0 && secret == nil {
		return nil, unusable, fmt.Errorf("it has no key for RS256, ES256 or EdDSA: %w", leftOut)
	}
	slices.SortFunc(set, func(a, b key) int { return strings.Compare(a.text, b.text) })
	return set, unusable, secret
}

// PublicKeys returns a set's public keys for signatures, of any algorithm. There may be none.
func PublicKeys(text string) (keys []crypto.PublicKey, _ error) {
	members := keysIn(text)
	if members == nil {
		return nil, errNoKeySet
	}
	for _, raw := range members {
		if k, err := parsePublicKey(raw); err == nil {
			keys = append(keys, k.Key)
		}
	}
	return keys, nil
}

// OffersNoKey reports whether a text is a well-formed set with no key that could verify a token, as when its provider has withdrawn them all.
func OffersNoKey(text string) bool {
	members := keysIn(text)
	isUsable := func(raw json.RawMessage) bool { _, err := parseKey(raw); return err == nil || err == ErrSecret }
	return members != nil && len(members) <= MaxKeys && !slices.ContainsFunc(members, isUsable)
}

// keysIn returns nil if a text is not a key set.
func keysIn(text string) []json.RawMessage {
	var document struct{ Keys []json.RawMessage }
	if json.Unmarshal([]byte(strings.TrimPrefix(text, "\ufeff")), &document) != nil {
		return nil
	}
	return document.Keys
}

// publicMembers are all of a key that a verifier needs. The library would also judge the rest, such as certificates, and refuse a sound key for them.
type publicMembers struct {
	Kty string `json:"kty,omitempty"`
	Kid string `json:"kid,omitempty"`
	Alg string `json:"alg,omitempty"`
	Crv string `json:"crv,omitempty"`
	N   string `json:"n,omitempty"`
	E   string `json:"e,omitempty"`
	X   string `json:"x,omitempty"`
	Y   string `json:"y,omitempty"`
}

// hasSecret looks for the private members of every type of key, whether or not the rest can be read.
func hasSecret(raw []byte) bool {
	var private struct{ D, P, Q, DP, DQ, QI, K, Priv string }
	_ = json.Unmarshal(raw, &private) // it fills all that it can
	return cmp.Or(private.D, private.P, private.Q, private.DP, private.DQ, private.QI, private.K, private.Priv) != ""
}

func parsePublicKey(raw []byte) (k jose.JSONWebKey, _ error) {
	var given struct {
		publicMembers
		Use        string
		Operations []string `json:"key_ops"`
	}
	err := json.Unmarshal(raw, &given)
	maySign := len(given.Operations) == 0 || slices.Contains(given.Operations, "verify") || slices.Contains(given.Operations, "sign")
	switch {
	case hasSecret(raw):
		return k, ErrSecret
	case !maySign, given.Use != "" && given.Use != "sig":
		return k, errOtherUse
	case err != nil:
		return k, errors.New("cannot be read: it, or one of its members, is of the wrong type")
	}
	for _, number := range []*string{&given.N, &given.E, &given.X, &given.Y} {
		*number = strings.TrimRight(*number, "=") // some providers pad their Base64
	}
	needed, _ := json.Marshal(given.publicMembers) // strings cannot fail
	if err := k.UnmarshalJSON(needed); err != nil {
		return k, fmt.Errorf("cannot be read: %.200s", err)
	}
	return k, nil
}

func parseKey(raw []byte) (key, error) {
	k, err := parsePublicKey(raw)
	if err != nil {
		return key{}, err
	}
	var algorithm jose.SignatureAlgorithm
	switch public := k.Key.(type) {
	case *rsa.PublicKey:
		if bits := public.N.BitLen(); bits < leastRSABits || bits > mostRSABits {
			return key{}, fmt.Errorf("has %d bits, and an RSA key needs %d to %d", bits, leastRSABits, mostRSABits)
		}
		algorithm = jose.RS256
	case *ecdsa.PublicKey:
		if public.Curve == elliptic.P256() {
			algorithm = jose.ES256
		}
	case ed25519.PublicKey:
		algorithm = jose.EdDSA
	}
	switch {
	case algorithm == "", k.Algorithm != "" && k.Algorithm != string(algorithm):
		return key{}, errors.New("is for another algorithm")
	case len(k.KeyID) > maxKeyID:
		return key{}, fmt.Errorf("has a kid of over %d bytes", maxKeyID)
	}
	bare := jose.JSONWebKey{Key: k.Key, KeyID: k.KeyID, Algorithm: string(algorithm)}
	text, err := bare.MarshalJSON()
	if err != nil {
		return key{}, err
	}
	material, err := bare.Thumbprint(crypto.SHA256)
	return key{bare, string(text), string(material)}, err
}

// maxKeyID keeps what String writes within MaxKeySetBytes, even if every byte must be escaped.
const maxKeyID = 256

// String returns the set as JSON. Sets with the same keys have the same text.
func (s KeySet) String() string {
	texts := make([]string, len(s))
	for i, k := range s {
		texts[i] = k.text
	}
	return `{"keys":[` + strings.Join(texts, ",") + `]}`
}

// Thumbprints returns a digest of each key, which is the same under any kid.
func (s KeySet) Thumbprints() (thumbprints []string) {
	for _, k := range s {
		thumbprints = append(thumbprints, k.material)
	}
	return thumbprints
}

// Names returns each key's algorithm and id, for people.
func (s KeySet) Names() (names []string) {
	for _, k := range s {
		names = append(names, strings.TrimSpace(k.Algorithm+" "+k.KeyID))
	}
	return names
}

// suits reports whether a token with this header may be one that the key signed.
func (k key) suits(h jose.Header) bool {
	return h.Algorithm == k.Algorithm && (h.KeyID == k.KeyID || h.KeyID == "" || k.KeyID == "")
}

func (k key) isNamedBy(h jose.Header) bool { return h.KeyID != "" && h.KeyID == k.KeyID }
