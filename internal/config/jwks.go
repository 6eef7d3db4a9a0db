package config

import (
	"net/netip"
	"time"
)

// JWKS says how a keeper fetches the keys of the issuers that have a jwksUrl.
type JWKS struct {
	// Refresh is the longest time between two fetches of one address by this keeper.
	Refresh time.Duration `yaml:"refresh,omitempty"`

	// AllowPrivate lists private networks that a jwksUrl may lead to, so that an identity provider inside your own network can
	// be followed. It is empty by default, because whoever has an admin token could otherwise make keepers send requests to
	// anything that they can reach. List your provider's network, and no more. See journal/decisions/jwts.md.
	AllowPrivate []netip.Prefix `yaml:"allow_private,omitempty"`

	// CA is a file of certificate authorities to trust beside the system's.
	CA string `yaml:"ca,omitempty"`
}

const defaultJWKSRefresh = 30 * time.Second

func (f *file) jwks(j *JWKS) {
	f.require(j.Refresh >= time.Second, "jwks.refresh", "write 1s or more")
	if j.CA != "" {
		f.path("jwks.ca", &j.CA, "name a file of certificates")
	}
}
