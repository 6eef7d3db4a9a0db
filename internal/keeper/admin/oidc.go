package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/coreos/go-oidc/v3/oidc"

	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy/jwt"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// askGap is the least time between two fetches that requests cause. Anybody can send a token that fails.
const askGap = 5 * time.Second

// An oidcProvider checks ID tokens. It is first contacted when one is presented, so a keeper
// starts, and takes its own tokens, while the provider is down.
type oidcProvider struct {
	*config.OIDC
	client   *http.Client
	verifier atomic.Pointer[oidc.IDTokenVerifier] // nil until there are keys
	keys     atomic.Pointer[oidc.StaticKeySet]    // as last fetched

	mu       sync.Mutex // guards the rest, and is held through a fetch
	metadata *oidcMetadata
	askedAt  time.Time // when a fetch that a request caused last ended
	askError error     // and how
}

// oidcMetadata is what discovery tells of a provider.
type oidcMetadata struct {
	KeysURL    string   `json:"jwks_uri"`
	Algorithms []string `json:"id_token_signing_alg_values_supported"`
}

func newOIDCProvider(cfg *config.OIDC) *oidcProvider {
	if cfg == nil {
		return nil
	}
	return &oidcProvider{OIDC: cfg, client: &http.Client{Timeout: majorityTimeout}}
}

func (p *oidcProvider) identify(ctx context.Context, secret string) (caller, error) {
	if p == nil || strings.Count(secret, ".") != 2 {
		return caller{}, errToken()
	}
	if p.verifier.Load() == nil {
		if err := p.ask(); err != nil {
			return caller{}, failure(connect.CodeUnavailable, "reach the identity provider: %w", err)
		}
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

// VerifySignature makes the provider an oidc.KeySet. The library's own would keep a withdrawn key, and fetch after every failure.
func (p *oidcProvider) VerifySignature(ctx context.Context, token string) ([]byte, error) {
	payload, err := p.keys.Load().VerifySignature(ctx, token)
	if err != nil && p.ask() == nil { // its key may be new
		return p.keys.Load().VerifySignature(ctx, token)
	}
	return payload, err
}

// ask fetches the keys for a request, unless another request has just done so.
func (p *oidcProvider) ask() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.askedAt) >= askGap {
		p.askError = p.refresh(context.Background()) // others share the result, so one caller may not cancel it
		p.askedAt = time.Now()
	}
	return p.askError
}

// follow keeps the keys current, once there are any, until ctx ends. In an outage the last ones stay.
func (p *oidcProvider) follow(ctx context.Context, every time.Duration, log *slog.Logger) {
	for failing := false; clock.Sleep(ctx, every); {
		if p.verifier.Load() == nil {
			continue
		}
		p.mu.Lock()
		err := p.refresh(ctx)
		p.mu.Unlock()
		if err != nil && !failing && ctx.Err() == nil {
			log.Warn("cannot refresh the keys of admin_oidc, so the last ones stay in use", "error", err)
		}
		failing = err != nil
	}
}

// refresh needs p.mu to be held.
func (p *oidcProvider) refresh(ctx context.Context) error {
	if err := p.discover(ctx); err != nil {
		return err
	}
	text, err := p.get(ctx, p.metadata.KeysURL)
	if err != nil {
		return fmt.Errorf("fetch its keys: %w", err)
	}
	keys, err := jwt.PublicKeys(text)
	if err != nil {
		return fmt.Errorf("read its keys: %w", err)
	}
	p.keys.Store(&oidc.StaticKeySet{PublicKeys: keys})
	p.verifier.Store(oidc.NewVerifier(p.Issuer, p, &oidc.Config{ClientID: p.Audience, SupportedSigningAlgs: p.metadata.Algorithms}))
	return nil
}

func (p *oidcProvider) discover(ctx context.Context) error {
	if p.metadata != nil {
		return nil
	}
	found, err := oidc.NewProvider(oidc.ClientContext(ctx, p.client), p.Issuer)
	if err != nil {
		return err
	}
	var m oidcMetadata
	if err := found.Claims(&m); err != nil {
		return err
	}
	needsNoPublicKey := func(algorithm string) bool { return algorithm == "none" || strings.HasPrefix(algorithm, "HS") }
	m.Algorithms = slices.DeleteFunc(m.Algorithms, needsNoPublicKey)
	p.metadata = &m
	return nil
}

func (p *oidcProvider) get(ctx context.Context, url string) (string, error) {
	const mostBytes = 1 << 20
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Cache-Control", "no-cache")
	response, err := p.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", errors.New(response.Status)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, mostBytes))
	return string(body), err
}
