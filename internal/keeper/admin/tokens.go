package admin

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"regexp"
	"strings"

	"connectrpc.com/connect"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/policy"
)

const tokenPrefix = "tga_"

var tokenName = regexp.MustCompile(`^[\w.@-]{1,64}$`)

// CreateToken makes a named token. Its secret is in the answer and nowhere else.
func (s *Service) CreateToken(ctx context.Context, req *connect.Request[v1.CreateTokenRequest]) (*connect.Response[v1.CreateTokenResponse], error) {
	t := req.Msg.Token
	switch {
	case !isTokenName(t.GetName()):
		return nil, invalid("token.name: write 1 to 64 letters, digits and . - _ @")
	case t.Role < roleRead || t.Role > roleOnCall:
		return nil, invalid("token.role: write ROLE_READ, ROLE_REVOKE, ROLE_ON_CALL, ROLE_TENANT or ROLE_ADMIN")
	case (t.Role == roleTenant) != (t.Tenant != ""):
		return nil, invalid("token.tenant: name a tenant for ROLE_TENANT, and for no other role")
	case t.ProvesKeys && t.Role != roleTenant:
		return nil, invalid("token.provesKeys: set it only for ROLE_TENANT")
	case t.ExpiresAt != nil && !t.ExpiresAt.IsValid():
		return nil, invalid("token.expiresAt: not a time")
	}
	secret := tokenPrefix + strings.ToLower(rand.Text())
	hash := sha256.Sum256([]byte(secret))
	r, err := s.commit(ctx, &nodev1.Command{Kind: &nodev1.Command_CreateToken{CreateToken: &nodev1.NewToken{Hash: hash[:], Token: t}}})
	return respond(&v1.CreateTokenResponse{Secret: secret, Version: r.Version}, err)
}

// RevokeToken revokes a named token. No write that it makes is saved after this one.
func (s *Service) RevokeToken(ctx context.Context, req *connect.Request[v1.RevokeTokenRequest]) (*connect.Response[v1.RevokeTokenResponse], error) {
	if !isTokenName(req.Msg.Name) {
		return nil, invalid("name: write the token's name, not the token")
	}
	command := &nodev1.Command{Kind: &nodev1.Command_RevokeToken{RevokeToken: req.Msg.Name}, TokenMadeBy: req.Msg.IfUnchangedSince}
	r, err := s.commit(ctx, command)
	return respond(&v1.RevokeTokenResponse{Version: r.Version}, err)
}

// ListTokens lists the named tokens.
func (s *Service) ListTokens(ctx context.Context, req *connect.Request[v1.ListTokensRequest]) (*connect.Response[v1.ListTokensResponse], error) {
	r := new(v1.ListTokensResponse)
	return respond(r, s.servePage(ctx, req.Msg, &r.NextPageToken, func(v *store.View, p store.Page) (next []byte) {
		r.Tokens, next = v.Tokens(p)
		return next
	}))
}

// WhoAmI names the caller.
func (s *Service) WhoAmI(ctx context.Context, _ *connect.Request[v1.WhoAmIRequest]) (*connect.Response[v1.WhoAmIResponse], error) {
	who := callerOf(ctx)
	return respond(&v1.WhoAmIResponse{Actor: who.actor, Role: who.role, Tenant: who.tenant, ProvesKeys: who.provesKeys}, nil)
}

// isTokenName keeps a secret that is pasted by mistake out of the log.
func isTokenName(s string) bool {
	return tokenName.MatchString(s) && !strings.HasPrefix(s, tokenPrefix) && !policy.HoldsCredential(s)
}
