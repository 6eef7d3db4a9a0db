package pki

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"os"
	"strings"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestSaveAndLoad(t *testing.T) {
	t.Chdir(t.TempDir())
	first, err := NewAuthority()
	check(t, err)
	check(t, first.Save("ca.pem", "ca.key"))
	again, err := LoadAuthority("ca.pem", "ca.key")
	check(t, err)
	id := Identity{Name: "eu-west/keeper-0", Role: Keeper}
	issued, err := again.Issue(id, "keeper.example.com", "10.0.0.1")
	check(t, err)
	check(t, issued.Save("node/ca.pem", "node/cert.pem", "node/key.pem"))

	loaded, err := Load("ca.pem", "node/cert.pem", "node/key.pem")
	check(t, err)
	if loaded.Identity() != id || id.Region() != "eu-west" {
		t.Errorf("loaded %v in %s", loaded.Identity(), id.Region())
	}
	check(t, loaded.files.Load().pair.Leaf.VerifyHostname("keeper.example.com"))
	check(t, loaded.files.Load().pair.Leaf.VerifyHostname("10.0.0.1"))
	for _, key := range []string{"ca.key", "node/key.pem"} {
		info, err := os.Stat(key)
		check(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("%s has mode %v", key, info.Mode())
		}
	}

	other, err := NewAuthority()
	check(t, err)
	check(t, other.Save("other.pem", "other.key"))
	if _, err := Load("other.pem", "node/cert.pem", "node/key.pem"); err == nil {
		t.Error("loaded a certificate of another authority")
	}
	if _, err := Load("ca.pem", "ca.pem", "ca.key"); err == nil {
		t.Error("the authority passed for a node")
	}
}

func TestBadIdentities(t *testing.T) {
	a, err := NewAuthority()
	check(t, err)
	for _, id := range []Identity{{"a/b", "admin", false}, {"a/b", "", false}, {"a", Gate, false}, {"a/b/c", Gate, false}, {"../b", Gate, false}, {"a/" + strings.Repeat("b", 64), Gate, false}} {
		if _, err := a.Issue(id); err == nil {
			t.Errorf("issued %q", id)
		}
	}
}

// To look for a signer among the certificates that a stranger sends, a server must check signatures by keys of the stranger's choice.
func TestAPeersChainIsNotSearchedForASigner(t *testing.T) {
	authorityBelow := func(parent *Authority, name string) *Authority {
		pair, err := sign(&x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true}, authorityLife, parent)
		check(t, err)
		return &Authority{pair: pair}
	}
	root := authorityBelow(nil, "root")
	middle := authorityBelow(root, "middle")
	keeper, err := root.Issue(Identity{Name: "a/keeper", Role: Keeper})
	check(t, err)
	for signer, accepted := range map[*Authority]bool{root: true, middle: false} {
		gate, err := signer.Issue(Identity{Name: "a/gate", Role: Gate})
		check(t, err)
		pair := gate.files.Load().pair
		pair.Certificate = append(pair.Certificate, middle.pair.Leaf.Raw)
		config := keeper.TLS()
		config.Certificates = []tls.Certificate{pair}
		near, far := net.Pipe()
		go func() { _, _ = tls.Client(far, config).Read(make([]byte, 1)) }()
		err = tls.Server(near, keeper.TLS()).Handshake()
		if near.Close(); (err == nil) != accepted {
			t.Errorf("a certificate from %s: %v", signer.pair.Leaf.Subject, err)
		}
	}
}
