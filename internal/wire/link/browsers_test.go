package link

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Browsers and curl make only the standard checks against ca.pem. In the control the client adds the command's.
func TestAStandardClientRefusesAKeepersRevokedKey(t *testing.T) {
	knownbug.WithControl(t, func(t *testing.T, isStandard bool) {
		if isStandard && knownbug.Shows(t, "K9", "the revoked key is trusted") {
			return
		}
		const host = "keeper.example"
		dir, stolen := t.TempDir(), must(authority.Issue(pki.Identity{Name: server, Role: pki.Keeper}, host))
		ca, cert := filepath.Join(dir, "ca"), filepath.Join(dir, "cert")
		must(0, stolen.Save(ca, cert, filepath.Join(dir, "key")))
		leaf := must(x509.ParseCertificate(stolen.TLS().Certificates[0].Certificate[0]))
		verify := func(rootsPEM []byte) error {
			roots := x509.NewCertPool()
			roots.AppendCertsFromPEM(rootsPEM)
			if _, err := leaf.Verify(x509.VerifyOptions{DNSName: host, Roots: roots}); err != nil || isStandard {
				return err
			}
			return must(pki.RefuseRevoked(rootsPEM))(tls.ConnectionState{PeerCertificates: []*x509.Certificate{leaf}})
		}
		before := must(os.ReadFile(ca))
		if err := verify(before); err != nil {
			t.Fatalf("before its revocation: %v", err)
		}
		if verify(slices.Concat(before, must(pki.Revocation(must(os.ReadFile(cert)))))) == nil {
			t.Error("the revoked key is trusted")
		}
	})
}
