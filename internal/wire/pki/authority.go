package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"time"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	nodeLife      = 5 * 365 * 24 * time.Hour
	backdate      = 24 * time.Hour // a new certificate is good on a slow clock too
)

// An Authority signs the certificates of one cluster. No node needs its key.
type Authority struct {
	pair        tls.Certificate
	revocations []byte // those of its file, which a new node needs too
}

// NewAuthority makes an authority with a fresh key.
func NewAuthority() (*Authority, error) {
	pair, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Tollgate authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, authorityLife, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{pair: pair}, nil
}

// LoadAuthority reads what Save wrote.
func LoadAuthority(certFile, keyFile string) (*Authority, error) {
	pair, err := LoadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the authority: %w", err)
	}
	revocations, err := readRevocations(certFile)
	if err != nil {
		return nil, fmt.Errorf("load the authority: %w", err)
	}
	return &Authority{pair, revocations}, nil
}

// OpenAuthority loads the authority that is kept in two files. If neither exists, it makes one there.
func OpenAuthority(certFile, keyFile string) (*Authority, error) {
	for _, file := range []string{certFile, keyFile} {
		if _, err := os.Stat(file); !errors.Is(err, fs.ErrNotExist) {
			return LoadAuthority(certFile, keyFile)
		}
	}
	a, err := NewAuthority()
	if err != nil {
		return nil, err
	}
	return a, a.Save(certFile, keyFile)
}

// Save writes the authority's certificate and key as PEM.
func (a *Authority) Save(certFile, keyFile string) error { return savePair(a.pair, certFile, keyFile) }

// Issue makes credentials for a node. Links need no hosts; name some so that a
// keeper can serve its admin API with the same certificate.
func (a *Authority) Issue(id Identity, hosts ...string) (*Credentials, error) {
	if err := id.check(); err != nil {
		return nil, err
	}
	cert := &x509.Certificate{
		Subject:     pkix.Name{CommonName: id.Name, OrganizationalUnit: []string{id.title()}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if id.Role == Keeper {
		cert.ExtKeyUsage = append(cert.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		cert.DNSNames = []string{KeeperHost}
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, host)
		}
	}
	pair, err := sign(cert, nodeLife, a)
	if err != nil {
		return nil, err
	}
	return newCredentials(pair, append(encodeCert(a.pair), a.revocations...))
}

// sign gives cert a fresh key and a signature: the authority's, or its own.
func sign(cert *x509.Certificate, life time.Duration, by *Authority) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	parent, parentKey := cert, crypto.PrivateKey(key)
	if by != nil {
		parent, parentKey = by.pair.Leaf, by.pair.PrivateKey
	}
	cert.NotBefore, cert.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	der, err := x509.CreateCertificate(rand.Reader, cert, parent, key.Public(), parentKey)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}
