package manifest

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

// An issuer is one as a file has it.
type issuer struct {
	Issuer      string   `yaml:"issuer"`
	Audience    string   `yaml:"audience"`
	TenantClaim string   `yaml:"tenant_claim"`
	Tenants     []string `yaml:"tenants"`
	JWKS        string   `yaml:"jwks"`
	JWKSURL     string   `yaml:"jwks_url"`
}

func (f file) issuers() (issuers []*tollgatev1.Issuer) {
	for _, id := range slices.Sorted(maps.Keys(f.Issuers)) {
		i := f.Issuers[id]
		issuers = append(issuers, &tollgatev1.Issuer{
			Id: id, Issuer: i.Issuer, Audience: i.Audience, TenantClaim: i.TenantClaim, Tenants: i.Tenants, Jwks: i.JWKS, JwksUrl: i.JWKSURL,
		})
	}
	return issuers
}

// DiffIssuers returns the steps that put the wanted issuers. Any other issuer is left alone.
func DiffIssuers(have, want []*tollgatev1.Issuer) (steps []Step) {
	texts := map[string]string{}
	for _, i := range have {
		texts[i.Id] = DescribeIssuer(i)
	}
	for _, i := range want {
		if text := DescribeIssuer(i); text != texts[i.Id] {
			steps = append(steps, Step{Name: "issuer " + i.Id, Old: texts[i.Id], New: text, Change: &tollgatev1.Change{Kind: &tollgatev1.Change_PutIssuer{PutIssuer: i}}})
		}
	}
	return steps
}

// DescribeIssuer puts all that an issuer means into a few lines.
func DescribeIssuer(i *tollgatev1.Issuer) string {
	lines := []string{fmt.Sprintf("iss %q, aud %q", i.Issuer, i.Audience), fmt.Sprintf("tenants %q", slices.Sorted(slices.Values(i.Tenants)))}
	if i.TenantClaim != "" {
		lines[1] += fmt.Sprintf(", by the claim %q", i.TenantClaim)
	}
	if i.JwksUrl != "" {
		lines = append(lines, "keys from "+i.JwksUrl)
	} else if keys, err := jwt.ParseKeySet(i.Jwks); err == nil {
		lines = append(lines, fmt.Sprintf("keys %s (digest %s)", strings.Join(keys.Names(), ", "), policy.HashKey([]byte(keys.String()))))
	}
	return strings.Join(lines, "\n")
}
