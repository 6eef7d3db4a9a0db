// Package config reads and writes the file that a node starts from. Reading is
// strict, since a misspelt setting that is ignored is found at the worst time.
// docs/config.md is the reference.
package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A Peer is an entry in a node's own address book of keepers.
type Peer struct {
	Name    string `yaml:"name"`
	Address string `yaml:"address"`
	Standby bool   `yaml:"standby,omitempty"`
}

// TLS names the PEM files of a node's credentials.
type TLS struct {
	CA   string `yaml:"ca"`
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
}

// Load reads the credentials, and checks that they are those of the given node.
func (t TLS) Load(want pki.Identity) (*pki.Credentials, error) {
	creds, err := pki.Load(t.CA, t.Cert, t.Key)
	if err != nil {
		return nil, err
	}
	named, ok := creds.As(want)
	if has := creds.Identity(); has.Role == want.Role && has.Front != want.Front {
		return nil, fmt.Errorf("%s belongs to %s, but this node is %s: a front needs both the setting front and a certificate from `tollgate init --front`", t.Cert, has, want)
	} else if !ok {
		return nil, fmt.Errorf("%s belongs to %s, but this node is %s: give each node its own certificate", t.Cert, creds.Identity(), want)
	}
	return named, nil
}

// A KeyPair names the PEM files of a certificate for a public listener.
type KeyPair struct {
	Cert string `yaml:"cert"`
	Key  string `yaml:"key"`
}

// HashToken returns the form in which a config holds an admin token.
func HashToken(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}
