package link

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// loadWith returns a node's credentials as it would read them, once edit has been given the revocation of another's and has made text for its ca.pem.
func loadWith(t *testing.T, own, revoked *pki.Credentials, edit func([]byte) []byte) (*pki.Credentials, error) {
	dir := t.TempDir()
	ca, cert, key := filepath.Join(dir, "ca"), filepath.Join(dir, "cert"), filepath.Join(dir, "key")
	must(0, revoked.Save(ca, cert, key))
	revocation := must(pki.Revocation(must(os.ReadFile(cert))))
	must(0, own.Save(ca, cert, key))
	must(0, os.WriteFile(ca, append(must(os.ReadFile(ca)), edit(revocation)...), 0o600))
	return pki.Load(ca, cert, key)
}

func TestEitherEndClosesALinkToARevokedKeyAndNoOther(t *testing.T) {
	if runsVirtually(t, TestEitherEndClosesALinkToARevokedKeyAndNoOther) {
		return
	}
	for _, revoker := range []pki.Role{pki.Keeper, pki.Gate} {
		issue := func(name string, role pki.Role) *pki.Credentials {
			return must(authority.Issue(pki.Identity{Name: name, Role: role}))
		}
		keeper, gate, namesake := issue(server, pki.Keeper), issue("a/gate", pki.Gate), issue("a/gate", pki.Gate)
		s, l := NewServer(keeper), listen(t)
		s.Handle(Feed, pki.Gate, echo)
		go s.Serve(t.Context(), l)
		use := func(creds *pki.Credentials) (*Conn, error) {
			c, err := Dial(t.Context(), creds, server, l.Addr().String(), Feed)
			if err != nil {
				return nil, err
			}
			t.Cleanup(func() { c.Close() })
			return c, roundTrip(c, 1)
		}
		doomed, other := must(use(gate)), must(use(namesake))

		own, revoked := keeper, gate
		if revoker == pki.Gate {
			own, revoked = gate, keeper
		}
		own.Replace(must(loadWith(t, own, revoked, bytes.Clone)))
		for end := time.Now().Add(20 * time.Second); roundTrip(doomed, 1) == nil; time.Sleep(time.Millisecond) {
			if time.Now().After(end) {
				t.Fatalf("the %s kept its link", revoker)
			}
		}
		if _, err := use(gate); err == nil {
			t.Errorf("the %s took a new link", revoker)
		}
		if err := roundTrip(other, 1); err != nil {
			t.Errorf("another key of the same name lost its link: %v", err)
		}
	}
}

func TestADamagedRevocationIsAnError(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{
		"cut short": func(text []byte) []byte { return text[:len(text)-40] },
		"garbled":   func(text []byte) []byte { return bytes.Replace(text, []byte("KEY-----\nM"), []byte("KEY-----\n!"), 1) },
	} {
		if _, err := loadWith(t, keeper, gate, edit); err == nil {
			t.Errorf("one that was %s was passed over", name)
		}
	}
}

func TestANewNodeGetsTheRevocationsOfItsAuthority(t *testing.T) {
	dir := t.TempDir()
	ca, key, cert := filepath.Join(dir, "ca"), filepath.Join(dir, "key"), filepath.Join(dir, "cert")
	must(0, gate.Save(ca, cert, key))
	must(0, authority.Save(ca, key))
	must(0, os.WriteFile(ca, append(must(os.ReadFile(ca)), must(pki.Revocation(must(os.ReadFile(cert))))...), 0o600))
	added := must(must(pki.LoadAuthority(ca, key)).Issue(pki.Identity{Name: "b/keeper", Role: pki.Keeper}))
	if added.TLS().VerifyPeerCertificate(gate.TLS().Certificates[0].Certificate, nil) == nil {
		t.Error("it would let the thief in")
	}
}
