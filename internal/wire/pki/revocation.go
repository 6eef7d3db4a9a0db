package pki

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// A revocation is a PEM block in the authority's file, which every node has already, and in which older
// releases and other programs pass over it. It names a public key and not a certificate, because
// a thief can turn an ECDSA signature into another that is as good, and so change a certificate's hash.
const revocationType = "TOLLGATE REVOKED KEY"

// Revocation returns the text that, appended to a node's authority's file, shuts out the holder of a certificate.
func Revocation(certPEM []byte) ([]byte, error) {
	block, _ := pem.Decode(certPEM)
	if block == nil || block.Type != "CERTIFICATE" {
		return nil, errors.New("not a PEM certificate")
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, err
	}
	id, err := IdentityOf(cert)
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "\nRevoked: %s\n%s", id, pem.EncodeToMemory(&pem.Block{Type: revocationType, Bytes: cert.RawSubjectPublicKeyInfo})), nil
}

// parseRevocations fails if one is damaged. The PEM decoder would pass over it, and the thief would still be let in.
func parseRevocations(text []byte) (map[string]bool, error) {
	revoked, whole := map[string]bool{}, 0
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != revocationType {
			continue
		}
		if _, err := x509.ParsePKIXPublicKey(block.Bytes); err == nil {
			revoked[string(block.Bytes)] = true
			whole++
		}
	}
	if bytes.Count(text, []byte(revocationType)) != 2*whole { // each has a first line and a last
		return nil, errors.New("the authority's file holds a damaged revocation: write it again with `tollgate certificate revocation`")
	}
	return revoked, nil
}

// RefuseRevoked returns a check, for an operator's TLS connections, that refuses the keys which an authority's file revokes.
func RefuseRevoked(rootsPEM []byte) (func(tls.ConnectionState) error, error) {
	revoked, err := parseRevocations(rootsPEM)
	return func(s tls.ConnectionState) error {
		if err := checkRevocation(revoked, s.PeerCertificates[0]); err != nil {
			return &tls.CertificateVerificationError{UnverifiedCertificates: s.PeerCertificates, Err: err}
		}
		return nil
	}, err
}

func checkRevocation(revoked map[string]bool, leaf *x509.Certificate) error {
	if revoked[string(leaf.RawSubjectPublicKeyInfo)] {
		return fmt.Errorf("the key of %s is revoked", leaf.Subject.CommonName)
	}
	return nil
}

// readRevocations returns only the revocations of an authority's file.
func readRevocations(file string) (blocks []byte, err error) {
	text, err := textfile.ReadFile(file)
	if err != nil {
		return nil, err
	}
	revoked, err := parseRevocations(text)
	for _, key := range slices.Sorted(maps.Keys(revoked)) {
		blocks = append(blocks, pem.EncodeToMemory(&pem.Block{Type: revocationType, Bytes: []byte(key)})...)
	}
	return blocks, err
}

// AwaitRevocation returns true once the key of a peer's certificate is revoked, or false once done is closed.
func (c *Credentials) AwaitRevocation(peer *x509.Certificate, done <-chan struct{}) bool {
	for {
		f := c.files.Load()
		if f.revoked[string(peer.RawSubjectPublicKeyInfo)] {
			return true
		}
		select {
		case <-f.replaced:
		case <-done:
			return false
		}
	}
}
