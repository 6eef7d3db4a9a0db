package admin

import (
	"io"
	"log/slog"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy/jwt/jwttest"
)

// A standInProvider answers with no network. It is down while it has no keys.
type standInProvider struct {
	keys     atomic.Pointer[string]
	requests atomic.Int32
}

func (p *standInProvider) RoundTrip(r *http.Request) (*http.Response, error) {
	p.requests.Add(1)
	body := p.keys.Load()
	if body == nil {
		return nil, io.ErrUnexpectedEOF
	} else if r.URL.Path != "/keys" {
		body = new(`{"issuer":"https://login.example","jwks_uri":"https://login.example/keys","id_token_signing_alg_values_supported":["none","ES256"]}`)
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(*body))}, nil
}

func TestTheAdminsProviderIsFollowedAndNotFlooded(t *testing.T) {
	first, second, third := jwttest.NewKey("ES256", "1"), jwttest.NewKey("ES256", "2"), jwttest.NewKey("ES256", "3")
	synctest.Test(t, func(t *testing.T) {
		const every = 30 * time.Second
		provider := new(standInProvider)
		p := newOIDCProvider(&config.OIDC{Issuer: "https://login.example", Audience: "tollgate", Claim: "groups", Grants: []config.Grant{{Value: "ops", Role: "admin"}}})
		p.client.Transport = provider
		go p.follow(t.Context(), every, slog.New(slog.DiscardHandler))
		step := func(when string, publish *string, wait time.Duration, signer jwttest.Key, want bool) {
			provider.keys.Store(publish)
			time.Sleep(wait)
			synctest.Wait()
			provider.requests.Store(0)
			token := signer.Sign(jwttest.Claims{"iss": p.Issuer, "aud": p.Audience, "sub": "ann", "groups": "ops", "exp": time.Now().Unix() + 60})
			for range 20 {
				if _, err := p.identify(t.Context(), token); (err == nil) != want {
					t.Fatalf("%s: %v", when, err)
				}
			}
			if n := provider.requests.Load(); n > 2 {
				t.Errorf("%s: 20 tokens made %d requests", when, n)
			}
		}
		step("the provider is down", nil, 0, first, false)
		step("it is up", new(jwttest.Set(first)), askGap, first, true)
		step("a key is withdrawn", new(jwttest.Set(second)), every, first, false)
		step("a new key signs before the next refresh", new(jwttest.Set(third)), askGap, third, true)
		step("an outage", nil, time.Hour, third, true)
		step("every key is withdrawn", new(`{"keys":[]}`), every, third, false)
	})
}
