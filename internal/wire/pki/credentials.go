package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/sys/textfile"
)

// Credentials are what a node needs to prove its identity and check another's.
type Credentials struct {
	id    Identity // the node's
	files *atomic.Pointer[contents]
}

// contents is what the files held at one time. It never changes.
type contents struct {
	shared    bool // the certificate is its region's, and does not hold that name
	pair      tls.Certificate
	roots     *x509.CertPool
	rootsPEM  []byte
	authority *x509.Certificate // the root that signed pair

	knocks   []string        // of each root
	revoked  map[string]bool // public keys, as a certificate holds them
	replaced chan struct{}   // closed once other contents have taken the place of these
}

// Load reads credentials from PEM files. caFile may hold several authorities,
// which is how a cluster moves from one to the next, and any number of revocations.
func Load(caFile, certFile, keyFile string) (*Credentials, error) {
	rootsPEM, err := textfile.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("load the authority's certificate: %w", err)
	}
	pair, err := LoadKeyPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("load the node's certificate: %w", err)
	}
	c, err := newCredentials(pair, rootsPEM)
	if err != nil {
		return nil, fmt.Errorf("check %s against %s: %w", certFile, caFile, err)
	}
	return c, nil
}

func newCredentials(pair tls.Certificate, rootsPEM []byte) (*Credentials, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(rootsPEM) {
		return nil, errors.New("the authority's file holds no PEM certificate")
	}
	chains, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, err
	}
	id, err := IdentityOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	revoked, err := parseRevocations(rootsPEM)
	if err != nil {
		return nil, err
	} else if revoked[string(pair.Leaf.RawSubjectPublicKeyInfo)] {
		return nil, fmt.Errorf("the key of %s is revoked: issue it a new certificate", id)
	}
	c := &Credentials{id: id, files: new(atomic.Pointer[contents])}
	c.files.Store(&contents{
		shared: id.Shared(), pair: pair, roots: roots, rootsPEM: rootsPEM, authority: chains[0][len(chains[0])-1],
		knocks: knocksOf(rootsPEM), revoked: revoked, replaced: make(chan struct{}),
	})
	return c, nil
}

// Replace has connections that are made from now on use other credentials, which must be the same node's.
func (c *Credentials) Replace(with *Credentials) {
	next := *with.files.Load()
	next.replaced = make(chan struct{})
	close(c.files.Swap(&next).replaced)
}

// Expiry returns when the node's certificate expires, and when that of the authority which signed it does.
func (c *Credentials) Expiry() (own, authority time.Time) {
	f := c.files.Load()
	return f.pair.Leaf.NotAfter, f.authority.NotAfter
}

// Save writes the files that Load reads. Only their owner may read the key.
func (c *Credentials) Save(caFile, certFile, keyFile string) error {
	f := c.files.Load()
	return errors.Join(write(caFile, f.rootsPEM, 0o644), savePair(f.pair, certFile, keyFile))
}

// Identity returns whose credentials these are.
func (c *Credentials) Identity() Identity { return c.id }

// As returns the credentials for use by node. It returns false unless the certificate covers that node.
func (c *Credentials) As(node Identity) (*Credentials, bool) {
	if !c.id.Covers(node) {
		return nil, false
	}
	named := *c
	named.id = node
	return &named, true
}

// Shared reports whether other gates may hold the same certificate, so that this one must say its name.
func (c *Credentials) Shared() bool { return c.files.Load().shared }

// String keeps the key out of logs.
func (c *Credentials) String() string { return "credentials of " + c.id.String() }

// TLS returns a new configuration for either end of one connection, with mutual TLS 1.3. It accepts
// any keeper as a server and any node as a client.
func (c *Credentials) TLS() *tls.Config {
	f := c.files.Load()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{f.pair},
		RootCAs:                f.roots,
		ServerName:             KeeperHost,
		ClientCAs:              f.roots,
		ClientAuth:             tls.RequireAnyClientCert, // verifyLeaf checks it
		VerifyPeerCertificate:  f.verifyLeaf,
		SessionTicketsDisabled: true, // a resumed session would skip verifyLeaf
		// A stranger could otherwise choose P-521, which costs the server several times as much.
		CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519, tls.CurveP256},
	}
}

// verifyLeaf checks that an authority has signed the peer's own certificate, and ignores the rest of its chain.
// TLS would try up to 100 of those as the signer. A stranger chooses their keys, and so could make one handshake take 0.1 s.
func (f *contents) verifyLeaf(chain [][]byte, _ [][]*x509.Certificate) error {
	if len(chain) == 0 {
		return errors.New("the peer has no certificate")
	}
	leaf, err := x509.ParseCertificate(chain[0])
	if err == nil {
		_, err = leaf.Verify(x509.VerifyOptions{Roots: f.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	}
	if err != nil {
		return err
	}
	return checkRevocation(f.revoked, leaf)
}

// TLSToGate returns a new configuration for a gate that dials another. A gate's certificate names no
// host and is not issued for a server, so it is checked as a client's would be.
func (c *Credentials) TLSToGate() *tls.Config {
	config := c.TLS()
	config.InsecureSkipVerify = true // verifyLeaf does it instead
	return config
}

func savePair(pair tls.Certificate, certFile, keyFile string) error {
	der, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	key := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})
	return errors.Join(write(certFile, encodeCert(pair), 0o644), write(keyFile, key, 0o600))
}

func encodeCert(pair tls.Certificate) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: pair.Leaf.Raw})
}

func write(path string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return os.WriteFile(path, data, mode)
}
