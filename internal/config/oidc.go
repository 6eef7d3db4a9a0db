package config

import (
	"cmp"
	"fmt"
	"net/netip"
	"net/url"
	"slices"
)

// OIDC lets the ID tokens of an identity provider stand for admin tokens.
type OIDC struct {
	Issuer   string  `yaml:"issuer"`
	Audience string  `yaml:"audience" null:"refuse"`
	Claim    string  `yaml:"claim,omitempty"` // a string or a list of them; "groups" by default
	Grants   []Grant `yaml:"grants"`          // the first that matches counts
}

// A Grant gives a role to those whose claim holds a value.
type Grant struct {
	Value  string `yaml:"value" null:"refuse"`
	Role   string `yaml:"role"` // read, revoke, on-call, tenant or admin
	Tenant string `yaml:"tenant,omitempty"`
}

func (f *file) oidc(o *OIDC) {
	if o == nil {
		return
	}
	o.Claim = cmp.Or(o.Claim, "groups")
	f.require(isSafeURL(o.Issuer), "admin_oidc.issuer", "write the provider's https:// address")
	f.require(o.Audience != "", "admin_oidc.audience", "write the client id that tokens are issued for")
	f.require(len(o.Grants) > 0, "admin_oidc.grants", "list values of the claim, each with its role")
	for i, g := range o.Grants {
		entry := fmt.Sprintf("admin_oidc.grants[%d]", i)
		f.require(g.Value != "", entry+".value", "write a value of the claim, such as a group's name")
		f.require(slices.Contains([]string{"read", "revoke", "on-call", "tenant", "admin"}, g.Role), entry+".role", "write read, revoke, on-call, tenant or admin")
		f.require((g.Role == "tenant") == (g.Tenant != ""), entry+".tenant", "name a tenant for the role tenant, and for no other")
	}
}

// isSafeURL reports whether nobody on the network can answer in the place of address.
func isSafeURL(address string) bool {
	u, err := url.Parse(address)
	if err != nil {
		return false
	}
	ip, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Scheme == "http" && (ip.IsLoopback() || u.Hostname() == "localhost")
}
