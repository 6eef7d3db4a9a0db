// Package jwks fetches issuers' key sets, and keeps doing so as they rotate.
//
// An address comes from whoever holds an admin token, and a keeper can reach networks that they cannot. So a fetch is
// a GET over HTTPS to a public address, and nothing more: it follows no redirect, uses no proxy, and its errors quote no body.
package jwks

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strconv"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/keeper/outbound"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

const fetchTimeout = 10 * time.Second

// A Fetcher fetches key sets.
type Fetcher struct{ client *http.Client }

// NewFetcher fails if the config names authorities that cannot be read.
func NewFetcher(cfg config.JWKS) (*Fetcher, error) {
	client, err := outbound.NewClient("jwks", cfg.CA, fetchTimeout, func(to netip.Addr) error {
		if !outbound.MayDial(to, cfg.AllowPrivate) {
			return errors.New("that is a private address, and this keeper's config does not list it in jwks.allow_private")
		}
		return nil
	})
	return &Fetcher{client}, err
}

// An Answer is what an address served.
type Answer struct {
	Keys     jwt.KeySet
	Unusable []string      // why each other signing key is left out
	Age      time.Duration // for how long a cache says that it has held the answer
}

// Fetch returns the usable keys at an address.
func (f *Fetcher) Fetch(ctx context.Context, address string) (Answer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil || request.URL.Scheme != "https" {
		return Answer{}, errors.New("the address does not begin with https://")
	}
	request.Close = true
	request.Header.Set("Accept", "application/jwk-set+json, application/json")
	response, err := f.client.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		return Answer{}, failure.Err // the rest repeats the address
	} else if err != nil {
		return Answer{}, err
	}
	defer response.Body.Close()
	switch code := response.StatusCode; {
	case code/100 == 3:
		return Answer{}, fmt.Errorf("the answer is a redirect (%d), which keepers do not follow: give the address that it leads to", code)
	case code != http.StatusOK:
		return Answer{}, fmt.Errorf("the answer is %d %s", code, http.StatusText(code))
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, jwt.MaxKeySetBytes+1))
	if err != nil {
		return Answer{}, err
	}
	keys, unusable, err := jwt.ReadKeySet(string(body))
	if err != nil && !jwt.OffersNoKey(string(body)) {
		return Answer{}, fmt.Errorf("the answer is of no use: %w", err)
	}
	age, _ := strconv.ParseUint(response.Header.Get("Age"), 10, 31) // zero if there is none
	return Answer{keys, unusable, time.Duration(age) * time.Second}, nil
}
