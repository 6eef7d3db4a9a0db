package jwt

import (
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

// Bounds on a key set. A token without a kid may be tried against every key, and every gate reads the set inside its feed.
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

var errSecret = errors.New("is a secret or private key: give only public keys, and replace this one, since it has been sent")

// ParseKeySet leaves out the keys that are for other uses or algorithms, as RFC 7517 asks. It fails if none is left.
func ParseKeySet(text string) (KeySet, error) {
	if len(text) > MaxKeySetBytes {
		return nil, fmt.Errorf("it is longer than %d KiB", MaxKeySetBytes>>10)
	}
	var document struct{ Keys []json.RawMessage }
	if err := json.Unmarshal([]byte(strings.TrimPrefix(text, "\ufeff")), &document); err != nil || len(document.Keys) == 0 {
		return nil, errors.New(`it is not a JSON Web Key Set with a key in it, such as {"keys": [{"kty": "RSA", …}]}`)
	}
	if len(document.Keys) > MaxKeys {
		return nil, fmt.Errorf("it has %d keys, and may have %d", len(document.Keys), MaxKeys)
	}
	var set KeySet
	var unusable error
	for i, raw := range document.Keys {
		switch k, err := parseKey(raw); {
		case err == errSecret:
			return nil, fmt.Errorf("keys[%d] %w", i, err)
		case err != nil:
			unusable = fmt.Errorf("keys[%d] %w", i, err)
		default:
			set = append(set, k)
		}
	}
	if len(set) == 0 {
		return nil, fmt.Errorf("it has no key for RS256, ES256 or EdDSA: %w", unusable)
	}
	slices.SortFunc(set, func(a, b key) int { return strings.Compare(a.text, b.text) })
	return set, nil
}

func parseKey(raw []byte) (key, error) {
	var k jose.JSONWebKey
	if err := k.UnmarshalJSON(raw); err != nil {
		return key{}, fmt.Errorf("cannot be read: %.200s", err)
	}
	if !k.IsPublic() {
		return key{}, errSecret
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
	case k.Use != "" && k.Use != "sig":
		return key{}, errors.New("is not for signatures")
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
