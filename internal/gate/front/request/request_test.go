package request_test

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"math/big"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/internal/gate/front/request"
)

var (
	wary     = request.Trust{}
	trusting = request.Trust{Facts: true, KeyHeader: "x-api-key", Proxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}
)

const line = "X-Forwarded-Method: GET\nX-Forwarded-Uri: /\n"

func read(trust *request.Trust, headers string) *request.Request {
	r := new(request.Request)
	r.Reset(trust)
	addAll(headers, r.Add)
	return r
}

func addAll(headers string, add func(name, value []byte)) {
	for header := range strings.SplitSeq(headers, "\n") {
		name, value, _ := strings.Cut(header, ": ")
		add([]byte(name), []byte(value))
	}
}

func TestWhoseAddressCounts(t *testing.T) {
	for _, c := range []struct {
		trust             *request.Trust
		list, peer, wants string // with no peer, a proxy describes the call
	}{
		{&wary, "1.1.1.1, 2.2.2.2,10.0.0.1", "", "10.0.0.1"},
		{&trusting, "1.1.1.1, 2.2.2.2,10.0.0.1", "", "2.2.2.2"},
		{&trusting, "junk, 10.0.0.9, 2.2.2.2, ::ffff:10.0.0.1", "", "2.2.2.2"},
		{&trusting, "10.0.0.2, 10.0.0.1", "", "10.0.0.2"},
		{&trusting, "1.1.1.1, , 10.0.0.1", "", ""},
		{&trusting, "1.1.1.1", "3.3.3.3", "3.3.3.3"},
		{&trusting, "1.1.1.1, 2.2.2.2", "10.0.0.1", "2.2.2.2"},
		{&wary, "1.1.1.1", "10.0.0.1", "10.0.0.1"},
		{&wary, "1.1.1.1\nX-Forwarded-For: 2.2.2.2", "", "2.2.2.2"},
		{&trusting, "1.1.1.1\nX-Forwarded-For: 2.2.2.2, 10.0.0.3\nX-Forwarded-For: 10.0.0.2", "10.0.0.1", "2.2.2.2"},
		{&trusting, "1.1.1.1\nX-Forwarded-For: 10.0.0.2", "", "1.1.1.1"},
		{&wary, "1.1.1.1", "fe80::1%eth0", "fe80::1"},
	} {
		r := read(c.trust, line+"X-Forwarded-For: "+c.list)
		if r.Forwarded(); c.peer != "" {
			r.Direct([]byte("PUT"), nil, []byte("/real"), []byte(c.peer))
		}
		if string(r.IP) != c.wants || r.Fault != nil {
			t.Errorf("%q from %q: got %q, want %q", c.list, c.peer, r.IP, c.wants)
		}
	}
}

func TestHeaders(t *testing.T) {
	const bad = "bad"
	for headers, want := range map[string]string{
		"authorization: bEaReR a key":                      `"a key" 0 0s "" []`,
		"Authorization: Basic abc":                         `"" 0 0s "" []`,
		"Authorization: Basic YSBrZXk6":                    `"a key" 0 0s "" []`, // a key:
		"Authorization: basic YTpiOg==":                    `"a:b" 0 0s "" []`,   // a:b:
		"Authorization: Basic YTpi":                        `"a" 0 0s "" []`,     // a:b
		"x-API-key: k":                                     `"k" 0 0s "" []`,
		"X-Api-Key: k\nAuthorization: Digest d":            `"k" 0 0s "" []`,
		"X-Api-Key: k\nAuthorization: Bearer k":            bad,
		"Authorization: Basic YTpi\nX-Api-Key: k":          bad,
		"X-Api-Key: k\nX-Api-Key: k":                       bad,
		"X-Forwarded-Host: a\nX-Forwarded-Host: b":         bad,
		"Tollgate-Min-Version: 18446744073709551615":       `"" 18446744073709551615 0s "" []`,
		"Tollgate-Max-Wait: 0":                             `"" 0 -1ns "" []`,
		"Tollgate-Max-Wait: 20":                            `"" 0 20ms "" []`,
		"Tollgate-Amount: 5\nTOLLGATE-ATTR-Currency: eur":  `"" 0 0s "5" [{Currency eur}]`,
		"Tollgate-Min-Version: 18446744073709551616":       bad,
		"Tollgate-Min-Version: -1":                         bad,
		"Tollgate-Max-Wait: 1s":                            bad,
		"Tollgate-Amount: ":                                bad,
		"Authorization: Bearer a\nAUTHORIZATION: Bearer a": bad,
		"x-forwarded-uri: /":                               bad,
		"x-forwarded-method: GET":                          bad,
		"Tollgate-Session: \nTollgate-Session: s":          bad,
	} {
		r, got := read(&trusting, line+"X-Forwarded-For: 1.1.1.1\n"+headers), bad
		if r.Forwarded(); r.Fault == nil {
			got = fmt.Sprintf("%q %d %v %q %s", r.Key, r.MinVersion, r.MaxWait, r.Amount, r.Attrs)
		}
		if got != want {
			t.Errorf("%q: got %s, want %s", headers, got, want)
		}
	}
	if r := read(&wary, "Tollgate-Amount: 5\nTollgate-Attr-A: b"); r.Amount != nil || r.Attrs != nil {
		t.Error("believed facts")
	}
}

// Calls are shed by their keys, so no other header and no spelling may make one tenant's call look like another's.
func TestAKeyIsFoundForSheddingAsItIsForDeciding(t *testing.T) {
	var f request.KeyFinder
	for _, headers := range []string{
		"X-Api-Key: k\nAuthorization: Edge shared", "Authorization: Edge shared\nX-Api-Key: k",
		"Authorization: Bearer k\nX-Api-Key: ", "Authorization: bEaReR    k", "Authorization: Basic azp2YXJpZXM=",
	} {
		f.Reset(&trusting)
		addAll(headers, f.Add)
		if decided := read(&trusting, headers).Key; string(f.Key) != "k" || string(decided) != "k" {
			t.Errorf("%q is shed as %q, and decided as %q", headers, f.Key, decided)
		}
	}
}

// Whatever is not refused must be read as net/http and math/big would read it.
func FuzzHeaders(f *testing.F) {
	f.Add(line + "X-Forwarded-For: 1.1.1.1, 10.0.0.1\nAuthorization: Bearer k\nTollgate-Min-Version: 7\nTollgate-Session: s\nTollgate-Max-Wait: 9")
	f.Fuzz(func(t *testing.T, headers string) {
		r, h := read(&trusting, headers), http.Header{}
		if r.Forwarded(); r.Fault != nil {
			return
		}
		for header := range strings.SplitSeq(headers, "\n") {
			name, value, _ := strings.Cut(header, ": ")
			h.Add(name, value)
		}
		for name, got := range map[string][]byte{
			"X-Forwarded-Method": r.Method, "X-Forwarded-Uri": r.URI, "Tollgate-Session": r.Session, "Tollgate-Amount": r.Amount,
		} {
			if len(h[name]) > 1 || h.Get(name) != string(got) {
				t.Errorf("%s: read %q from %q", name, got, h[name])
			}
		}
		token, ok := new(big.Int).SetString("0"+h.Get("Tollgate-Min-Version"), 10)
		if !ok || !token.IsUint64() || token.Uint64() != r.MinVersion {
			t.Errorf("read version %d from %q", r.MinVersion, h["Tollgate-Min-Version"])
		}
		basic, _ := base64.StdEncoding.DecodeString(strings.TrimLeft(h.Get("Authorization")[min(6, len(h.Get("Authorization"))):], " "))
		given := strings.HasSuffix(h.Get("Authorization"), string(r.Key)) || bytes.HasPrefix(basic, r.Key) || slices.Contains(h["X-Api-Key"], string(r.Key))
		if len(h["Authorization"]) > 1 || !given {
			t.Errorf("read key %q from %q", r.Key, h["Authorization"])
		}
	})
}

// The policy refuses a host that still has a comma.
func TestAListOfHostsCountsOnlyIfTheyAreAllTheSame(t *testing.T) {
	for list, want := range map[string]string{
		"a.example": "a.example", "a.example, a.example": "a.example", "a:80, a:80 , \ta:80": "a:80", "": "",
		"a,a": "a,a", "a,a, a,a": "a,a", "a, a,a": "a, a,a", "a, b": "a, b", "a, a, b": "a, a, b", "a:80, a": "a:80, a", ", a": ", a",
		"a,b": "a,b", "a,a,b": "a,a,b", "b,a,a": "b,a,a", "a:80,a": "a:80,a", "a,": "a,", ",a": ",a", ",": ",",
	} {
		if r := read(&wary, "X-Forwarded-Host: "+list); string(r.Host) != want {
			t.Errorf("%q is read as %q", list, r.Host)
		}
	}
}

func TestAHeaderThatAFrontIgnoresMayBeRepeated(t *testing.T) {
	r := read(&trusting, line+line+"X-Forwarded-Host: a\nX-Forwarded-Host: b")
	if r.Direct([]byte("PUT"), []byte("real"), []byte("/real"), []byte("10.0.0.1")); r.Fault != nil || string(r.Host) != "real" {
		t.Errorf("got the host %s, and %v", r.Host, r.Fault)
	}
}
