// Package outbound makes the HTTP clients with which a keeper reaches addresses that an admin has named.
//
// A keeper can reach networks that its admins cannot. So such a client follows no redirect, uses no proxy, and has every address vetted.
package outbound

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/tollgate/tollgate/internal/policy"
)

const (
	maxHeaders = 32 << 10
	maxIdle    = 16 // connections to one host
)

// NewClient returns a client that trusts the authorities in the file ca, if there is one, beside the system's.
// section is the part of the config that names that file.
func NewClient(section, ca string, timeout time.Duration, vet func(netip.Addr) error) (*http.Client, error) {
	var roots *x509.CertPool // the system's
	if ca != "" {
		pem, err := os.ReadFile(ca)
		if err != nil {
			return nil, fmt.Errorf("%s.ca: %w", section, err)
		}
		if roots, err = x509.SystemCertPool(); err != nil {
			roots = x509.NewCertPool()
		}
		if !roots.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s.ca: %s holds no certificate in PEM", section, ca)
		}
	}
	// The test is made on each address as it is dialled, so a name cannot pass with one address and then resolve to another.
	dialer := &net.Dialer{Timeout: timeout, Control: func(_, address string, _ syscall.RawConn) error {
		to, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		return vet(to.Addr())
	}}
	return &http.Client{
		Timeout:       timeout,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		Transport: &http.Transport{
			DialContext: dialer.DialContext, TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: timeout,
			MaxIdleConnsPerHost: maxIdle, IdleConnTimeout: 3 * timeout, MaxResponseHeaderBytes: maxHeaders,
		},
	}, nil
}

// IsListed reports whether an address is in one of some networks.
func IsListed(addr netip.Addr, networks []netip.Prefix) bool {
	addr = addr.Unmap().WithZone("")
	return slices.ContainsFunc(networks, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// MayDial reports whether an address is public, or is in one of the private networks that are allowed.
func MayDial(addr netip.Addr, allowed []netip.Prefix) bool {
	addr = addr.Unmap().WithZone("")
	switch {
	case IsListed(addr, allowed):
		return true
	case policy.Untranslated(addr) != addr:
		return MayDial(policy.Untranslated(addr), allowed)
	case addr.Is6() && !globalIPv6.Contains(addr):
		return false
	}
	return addr.IsGlobalUnicast() && !addr.IsPrivate() && !IsListed(addr, special)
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
