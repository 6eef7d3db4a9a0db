package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/sync/singleflight"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
)

// An oidcProvider checks ID tokens. It is first contacted when one is presented, so a keeper
// starts, and takes its own tokens, while the provider is down.
type oidcProvider struct {
	*config.OIDC
	discovery singleflight.Group
	verifier  atomic.Pointer[oidc.IDTokenVerifier]
}

func newOIDCProvider(cfg *config.OIDC) *oidcProvider {
	if cfg == nil {
		return nil
	}
	return &oidcProvider{OIDC: cfg}
}

func (p *oidcProvider) identify(ctx context.Context, secret string) (caller, error) {
	if p == nil || strings.Count(secret, ".") != 2 {
		return caller{}, errToken()
	}
	if err := p.discover(); err != nil {
		return caller{}, failure(connect.CodeUnavailable, "reach the identity provider: %w", err)
	}
	token, err := p.verifier.Load().Verify(ctx, secret)
	var claims map[string]any
	if err == nil {
		err = token.Claims(&claims)
	}
	if err != nil {
		return caller{}, failure(connect.CodeUnauthenticated, "the ID token is not valid: %w", err)
	}
	values, isList := claims[p.Claim].([]any)
	if !isList {
		values = []any{claims[p.Claim]}
	}
	for _, g := range p.Grants {
		if slices.Contains(values, any(g.Value)) {
			role := v1.Role(v1.Role_value["ROLE_"+strings.ToUpper(strings.ReplaceAll(g.Role, "-", "_"))])
			return caller{actor: "oidc:" + token.Subject, role: role, tenant: g.Tenant, expires: token.Expiry}, nil
		}
	}
	return caller{}, forbidden("nothing in the claim %q of %s is granted a role: see admin_oidc in the keeper's config", p.Claim, token.Subject)
}

func (p *oidcProvider) discover() error {
	if p.verifier.Load() != nil {
		return nil
	}
	_, err, _ := p.discovery.Do("", func() (any, error) {
		ctx := oidc.ClientContext(context.Background(), &http.Client{Timeout: majorityTimeout})
		found, err := oidc.NewProvider(ctx, p.Issuer)
		if err == nil {
			p.verifier.Store(found.Verifier(&oidc.Config{ClientID: p.Audience}))
		}
		return nil, err
	})
	return err
}
