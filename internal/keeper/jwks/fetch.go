// Package jwks fetches issuers' key sets, and keeps doing so as they rotate.
//
// An address comes from whoever holds an admin token, and a keeper can reach networks that they cannot. So a fetch is
// a GET over HTTPS to a public address, and nothing more: it follows no redirect, uses no proxy, and its errors quote no body.
package jwks

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/policy/jwt"
)

const (
	fetchTimeout = 10 * time.Second
	maxHeaders   = 32 << 10
)

// A Fetcher fetches key sets.
type Fetcher struct{ client *http.Client }

// NewFetcher fails if the config names authorities that cannot be read.
func NewFetcher(cfg config.JWKS) (*Fetcher, error) {
	var roots *x509.CertPool // the system's
	if cfg.CA != "" {
		pem, err := os.ReadFile(cfg.CA)
		if err != nil {
			return nil, fmt.Errorf("jwks.ca: %w", err)
		}
		if roots, err = x509.SystemCertPool(); err != nil {
			roots = x509.NewCertPool()
		}
		if !roots.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("jwks.ca: %s holds no certificate in PEM", cfg.CA)
		}
	}
	// The test is made on each address as it is dialled, so a name cannot pass with one address and then resolve to another.
	dialer := &net.Dialer{Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err == nil && !mayDial(to.Addr(), cfg.AllowPrivate) {
			err = errors.New("that is a private address, and this keeper's config does not list it in jwks.allow_private")
		}
		return err
	}}
	return &Fetcher{&http.Client{
		Timeout:       fetchTimeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: fetchTimeout,
			DisableKeepAlives: true, MaxResponseHeaderBytes: maxHeaders,
		},
	}}, nil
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

func mayDial(addr netip.Addr, allowed []netip.Prefix) bool {
	addr = addr.Unmap().WithZone("")
	contains := func(p netip.Prefix) bool { return p.Contains(addr) }
	switch {
	case slices.ContainsFunc(allowed, contains):
		return true
	case policy.Untranslated(addr) != addr:
		return mayDial(policy.Untranslated(addr), allowed)
	case addr.Is6() && !globalIPv6.Contains(addr):
		return false
	}
	return addr.IsGlobalUnicast() && !addr.IsPrivate() && !slices.ContainsFunc(special, contains)
}

var globalIPv6 = netip.MustParsePrefix("2000::/3")

// special are the other ranges that lead nowhere on the internet, and so can only lead somewhere inside.
var special = []netip.Prefix{
	netip.MustParsePrefix("0.0.0.0/8"),
	netip.MustParsePrefix("100.64.0.0/10"),    // shared address space, which some clouds and overlays use
	netip.MustParsePrefix("168.63.129.16/32"), // Azure's host
	netip.MustParsePrefix("192.0.0.0/24"),
	netip.MustParsePrefix("192.0.2.0/24"),
	netip.MustParsePrefix("198.18.0.0/15"),
	netip.MustParsePrefix("198.51.100.0/24"),
	netip.MustParsePrefix("203.0.113.0/24"),
	netip.MustParsePrefix("240.0.0.0/4"),
	netip.MustParsePrefix("2001::/23"), // Teredo, among others
	netip.MustParsePrefix("2001:db8::/32"),
	netip.MustParsePrefix("2002::/16"), // 6to4, which can hold any IPv4 address
}
