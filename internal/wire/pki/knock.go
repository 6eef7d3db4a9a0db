package pki

import (
	"crypto/sha256"
	"encoding/pem"
	"fmt"
	"slices"
)

// A knock is a word that a node puts among the protocols of its TLS hello, to show in its first flight that it has the authority's certificate.
// No handshake sends that certificate, so a stranger who has only a route to the port cannot knock. One who has seen a hello
// can, so a knock earns nothing but a place apart from strangers while the handshake runs.
func knockOf(authority []byte) string {
	return fmt.Sprintf("tollgate/knock/%.16x", sha256.Sum256(append([]byte("tollgate knock"), authority...)))
}

func knocksOf(rootsPEM []byte) (knocks []string) {
	for block, rest := pem.Decode(rootsPEM); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			knocks = append(knocks, knockOf(block.Bytes))
		}
	}
	return knocks
}

// Knock returns the word that this node offers.
func (c *Credentials) Knock() string { return knockOf(c.files.Load().authority.Raw) }

// HearsKnock reports whether a hello's protocols include the knock of an authority that this node trusts.
func (c *Credentials) HearsKnock(protocols []string) bool {
	return slices.ContainsFunc(c.files.Load().knocks, func(knock string) bool { return slices.Contains(protocols, knock) })
}

// An operator knocks at the admin port with another word, since its hello may cross networks that no node's does.
func operatorKnock(knock string) string {
	return fmt.Sprintf("tollgate/operator/%.16x", sha256.Sum256([]byte(knock)))
}

// OperatorKnocks returns the words that an operator who trusts some authorities offers. It goes by the first few, so that a hello stays short.
func OperatorKnocks(rootsPEM []byte) (words []string) {
	const few = 4
	knocks := knocksOf(rootsPEM)
	for _, knock := range knocks[:min(len(knocks), few)] {
		words = append(words, operatorKnock(knock))
	}
	return words
}

// HearsOperator is HearsKnock for the admin port.
func (c *Credentials) HearsOperator(protocols []string) bool {
	return slices.ContainsFunc(c.files.Load().knocks, func(knock string) bool { return slices.Contains(protocols, operatorKnock(knock)) })
}
