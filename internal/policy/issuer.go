package policy

import (
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// Bounds on an issuer, and on a revocation of its tokens.
const (
	MaxIssuerTenants = 10_000
	maxClaim         = 1024 // an iss, an audience, a claim's name or a jti
	maxURL           = 2048
)

func validIssuer(i *tollgatev1.Issuer) error {
	return first(validIssuerID("id", i.GetId()), validClaim("issuer", i.GetIssuer()), validClaim("audience", i.GetAudience()),
		validIssuerTenants(i), validIssuerKeys(i))
}

func validIssuerID(field, id string) error {
	if !jwt.IsIssuerID(id) {
		return fmt.Errorf("%s: %.40q is not an issuer's id: write 1 to %d letters, digits and . - _", field, id, jwt.MaxIssuerID)
	}
	return nil
}

func validClaim(field, text string) error {
	if text == "" || len(text) > maxClaim || !printable(text) {
		return fmt.Errorf("%s: write 1 to %d printable bytes, just as the tokens have them", field, maxClaim)
	}
	return nil
}

func validIssuerTenants(i *tollgatev1.Issuer) error {
	switch n, isAny := len(i.Tenants), slices.Contains(i.Tenants, jwt.AnyTenant); {
	case n == 0, isAny && n > 1:
		return errors.New(`tenants: list those that the tokens may name, or else write only "*" for any`)
	case n > MaxIssuerTenants:
		return fmt.Errorf(`tenants: there are %d, and an issuer may list %d; write "*" for any`, n, MaxIssuerTenants)
	case i.TenantClaim == "" && (isAny || n > 1):
		return errors.New("tenantClaim: name the claim that holds a token's tenant, or list just one tenant")
	}
	for n, tenant := range i.Tenants {
		if err := validName(fmt.Sprintf("tenants[%d]", n), tenant); err != nil && tenant != jwt.AnyTenant {
			return err
		}
	}
	if i.TenantClaim == "" {
		return nil
	}
	return validClaim("tenantClaim", i.TenantClaim)
}

func validIssuerKeys(i *tollgatev1.Issuer) error {
	if (i.Jwks == "") == (i.JwksUrl == "") {
		return errors.New("jwks: give either the issuer's public keys, or their address as jwksUrl")
	}
	if i.Jwks != "" {
		_, err := jwt.ParseKeySet(i.Jwks)
		return field("jwks", err)
	}
	// The address is not quoted, since it may hold a password.
	switch u, err := url.Parse(i.JwksUrl); {
	case err != nil || len(i.JwksUrl) > maxURL || u.Scheme != "https" || u.Hostname() == "":
		return fmt.Errorf("jwksUrl: write an address of up to %d bytes that begins with https://", maxURL)
	case u.User != nil:
		return errors.New("jwksUrl: leave out the user and the password, which every reader of the policy would see")
	}
	return nil
}

func validJWTRevocation(r *tollgatev1.JwtRevocation) error {
	switch err := validIssuerID("issuer", r.GetIssuer()); {
	case err != nil:
		return err
	case (r.Jti == "") == (r.Subject == ""):
		return errors.New("jti: give either a token's jti, or a subject")
	case r.Jti != "" && r.IssuedThrough != nil:
		return errors.New("issuedThrough: it goes with subject")
	case len(r.Jti) > maxClaim:
		return fmt.Errorf("jti: write at most %d bytes; it is the claim of that name, and not the token", maxClaim)
	case HoldsCredential(r.Jti + r.Subject):
		return errors.New("give the token's jti or its sub, and not the whole token or any other credential")
	case !printable(r.Jti) || strings.TrimSpace(r.Jti) != r.Jti:
		return errors.New("jti: it has a space at one end, or a line end or another hidden character; if the token's really has, revoke its subject")
	case r.Subject != "" && !jwt.IsSubject(r.Subject):
		return fmt.Errorf("subject: write 1 to %d printable bytes, with no space at either end; no token with any other sub is accepted", jwt.MaxSubject)
	case r.IssuedThrough != nil && (!r.IssuedThrough.IsValid() || r.IssuedThrough.Seconds < 0):
		return errors.New("issuedThrough: must be after 1970; leave it out for now")
	case r.Iss != "":
		return validClaim("iss", r.Iss)
	}
	return nil
}

// putIssuer notes an issuer, or with nil its deletion.
func (d *draft) putIssuer(id string, issuer *jwt.Issuer) {
	if d.issuerEdits == nil {
		d.issuerEdits = map[string]*jwt.Issuer{}
	}
	d.issuerEdits[id] = issuer
}
