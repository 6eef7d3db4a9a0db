// Package jwttest plays an identity provider, for tests and for the lab.
package jwttest

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/json"
	"maps"

	"github.com/go-jose/go-jose/v4"
)

// Algorithms are those that gates accept.
var Algorithms = []string{"RS256", "ES256", "EdDSA"}

// A Key signs tokens. It is safe for concurrent use.
type Key struct{ jose.JSONWebKey }

// NewKey generates a key for one of the Algorithms. Its id may be empty.
func NewKey(algorithm, id string) Key {
	var private crypto.Signer
	switch algorithm {
	case "RS256":
		private = must(rsa.GenerateKey(rand.Reader, 2048))
	case "ES256":
		private = must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	default:
		_, private, _ = ed25519.GenerateKey(rand.Reader)
	}
	return Key{jose.JSONWebKey{Key: private, KeyID: id, Algorithm: algorithm}}
}

// Set returns the JSON Web Key Set with the public halves of some keys.
func Set(keys ...Key) string {
	var set jose.JSONWebKeySet
	for _, k := range keys {
		set.Keys = append(set.Keys, k.Public())
	}
	return string(must(json.Marshal(set)))
}

// Claims are what a token says.
type Claims map[string]any

// With returns a copy with one claim set, or with nil left out.
func (c Claims) With(name string, value any) Claims {
	c = maps.Clone(c)
	if c[name] = value; value == nil {
		delete(c, name)
	}
	return c
}

// Sign returns a token.
func (k Key) Sign(c Claims) string { return k.SignText(string(must(json.Marshal(c)))) }

// SignText returns a token with any payload.
func (k Key) SignText(payload string) string {
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.SignatureAlgorithm(k.Algorithm), Key: k.JSONWebKey}, nil))
	return must(must(signer.Sign([]byte(payload))).CompactSerialize())
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
