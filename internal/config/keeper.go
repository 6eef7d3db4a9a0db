package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Keeper is a keeper's config.
type Keeper struct {
	Name             string `yaml:"name"`
	Data             string `yaml:"data"`
	Listen           string `yaml:"listen"` // for keepers and gates
	Admin            string `yaml:"admin"`  // for the admin API and the console
	AdminTokenSHA256 string `yaml:"admin_token_sha256"`

	// AdminTLS encrypts the admin API and the console, so that admin tokens do not cross the network in the clear.
	// Neither its gain nor its cost was measured. It is off because it needs a certificate, and a listener on loopback
	// needs none; `tollgate init` sets it. Set it whenever Admin is beyond loopback. See
	// journal/decisions/off-by-default.md and docs/config.md.
	AdminTLS *KeyPair `yaml:"admin_tls,omitempty"`

	TLS     TLS    `yaml:"tls"`
	Keepers []Peer `yaml:"keepers"` // all of them, this one too

	// AdminOIDC lets people use your identity provider's ID tokens, with roles by group, in place of named admin tokens.
	// That gain was not measured. It is off because it needs a provider and grants. Set it if your operators or tenants
	// sign in through one. See journal/decisions/off-by-default.md, docs/config.md and docs/api.md.
	AdminOIDC *OIDC `yaml:"admin_oidc,omitempty"`

	// Plaintext serves the admin API beyond loopback without AdminTLS, which saves a certificate. That gain was not
	// measured. It is off because admin tokens would cross the network in the clear. Set it only on a network that is
	// yours alone. See journal/decisions/off-by-default.md and docs/config.md.
	Plaintext bool `yaml:"plaintext,omitempty"`

	JWKS JWKS `yaml:"jwks,omitempty"`

	Webhooks Webhooks `yaml:"webhooks,omitempty"`

	LogRetainBytes int64         `yaml:"log_retain_bytes,omitempty"`
	ClockTolerance time.Duration `yaml:"clock_tolerance,omitempty"`
	MaxSessions    int           `yaml:"max_sessions,omitempty"` // as the gates have it
}

const (
	defaultLogRetainBytes = 128 << 20 // it is held in memory too
	defaultClockTolerance = 25 * time.Millisecond
)

// LoadKeeper reads a keeper's config, checks it and fills in the defaults.
func LoadKeeper(path string) (Keeper, error) {
	var k Keeper
	err := load(path, &k)
	return k, err
}

// WithDefaults returns k with a value for every setting that was left out.
func (k Keeper) WithDefaults() Keeper {
	k.LogRetainBytes = cmp.Or(k.LogRetainBytes, defaultLogRetainBytes)
	k.ClockTolerance = cmp.Or(k.ClockTolerance, defaultClockTolerance)
	k.JWKS.Refresh = cmp.Or(k.JWKS.Refresh, defaultJWKSRefresh)
	k.MaxSessions = cmp.Or(k.MaxSessions, defaultMaxSessions)
	return k
}

// Credentials loads the keeper's credentials.
func (k Keeper) Credentials() (*pki.Credentials, error) {
	return k.TLS.Load(pki.Identity{Name: k.Name, Role: pki.Keeper})
}

// Save writes k to a file.
func (k Keeper) Save(path string) error { return save(path, k) }

func (k *Keeper) complete(f *file) {
	*k = k.WithDefaults()
	f.name("name", k.Name)
	f.path("data", &k.Data, "name a folder for this keeper's log and state")
	f.address("listen", k.Listen)
	f.address("admin", k.Admin)
	sum, err := hex.DecodeString(k.AdminTokenSHA256)
	f.require(err == nil && len(sum) == sha256.Size, "admin_token_sha256", "write the 64 hex digits of `printf %s \"$TOKEN\" | sha256sum`")
	f.keyPair("admin_tls", k.AdminTLS)
	f.oidc(k.AdminOIDC)
	f.jwks(&k.JWKS)
	f.webhooks(&k.Webhooks)
	f.tls(&k.TLS)
	f.keepers(k.Keepers)
	f.require(k.LogRetainBytes > 0, "log_retain_bytes", "write a positive number of bytes")
	f.require(k.MaxSessions > 0, "max_sessions", "write a positive number")
	f.clockTolerance(k.ClockTolerance)

	listed := slices.ContainsFunc(k.Keepers, func(p Peer) bool { return p.Name == k.Name })
	f.require(listed, "keepers", "list "+k.Name+" itself too")
	voters := map[string]string{}
	for i, p := range k.Keepers {
		if region := pki.Region(p.Name); !p.Standby {
			f.require(voters[region] == "", fmt.Sprintf("keepers[%d].name", i), voters[region]+" votes for "+region+" already: add `standby: true`")
			voters[region] = p.Name
		}
	}
	f.require(len(voters) > 0, "keepers", "at least one must not be a standby")
}
