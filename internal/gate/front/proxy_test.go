package front_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/policy"
)

func TestReverseProxy(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Tollgate-Version", "forged")
		fmt.Fprintf(w, "upstream saw %s\n", r.RequestURI)
		r.Header.Write(w)
	}))
	defer upstream.Close()
	s := up(t, func(g *config.Gate) { g.Proxy = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL} })
	through := func(path string, headers ...string) response {
		return s.send(web, "http://"+s.gate.Proxy.Listen+path, headers...)
	}

	got := through("/caf%C3%A9?q=1;2", bearer, "Tollgate-Amount: 99",
		"Connection: Tollgate-Tenant, X-Forwarded-For, Upgrade", "Upgrade: forged",
		"Tollgate-Tenant: forged", "Tollgate_Tenant: forged", "Tollgate-Session-Id: forged", "Tollgate-Attr-Plan: forged",
		"X-Forwarded-For: forged", "X_Forwarded_For: forged", "X.Forwarded.For: forged", "Tollgate.Tenant: forged", "X-Real-Ip: forged", "Forwarded: forged",
		"X-Http-Method-Override: forged", "X-Original-Url: forged")
	for _, want := range []string{"upstream saw /caf%C3%A9?q=1;2\n", "Tollgate-Tenant: acme\r", "X-Forwarded-For: 127.0.0.1\r"} {
		if !strings.Contains(got.body, want) {
			t.Errorf("no %q in %s", want, got.body)
		}
	}
	if version := got.Header.Values("Tollgate-Version"); strings.Contains(got.body, "forged") || fmt.Sprint(version) != fmt.Sprint([]uint64{s.version}) {
		t.Errorf("version %q; %s", version, got.body)
	}

	for reason, got := range map[string]response{
		"key_unknown": through("/"),
		"rule":        through("/admin", bearer, "X-Forwarded-Uri: /"),
		"bad_request": through("/x/../admin", bearer),
	} {
		if got.Header.Get("Tollgate-Reason") != reason || strings.Contains(got.body, "upstream saw") {
			t.Errorf("want %s, got %d %s", reason, got.StatusCode, got.body)
		}
	}

	// A rule forbids this amount, so the call would get 403 if it were believed.
	if got := through("/", bearer, "Tollgate-Amount: 999"); got.StatusCode != http.StatusBadRequest || !strings.Contains(got.body, "does not believe") {
		t.Errorf("with a forged amount: %d %s", got.StatusCode, got.body)
	}

	upstream.Close()
	if got := through("/", bearer); got.StatusCode != http.StatusBadGateway || got.Header.Get("Tollgate-Version") == "" {
		t.Errorf("with no upstream: %d %v", got.StatusCode, got.Header)
	}
}

// A request's headers can take a megabyte once they are parsed, and are kept while its body is awaited.
func TestTheProxyKeepsOnlySoManyConnectionsThatHaveHadNoAllow(t *testing.T) {
	upstream := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer upstream.Close()
	s := up(t, func(g *config.Gate) { g.Proxy = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL} })
	dial := func() net.Conn {
		c, err := net.Dial("tcp", s.gate.Proxy.Listen)
		s.must(err)
		t.Cleanup(func() { c.Close() })
		c.SetDeadline(time.Now().Add(time.Minute))
		return c
	}
	status := func(c net.Conn, header string) int {
		io.WriteString(c, "GET / HTTP/1.1\r\nHost: g\r\n"+header+"\r\n\r\n")
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		if err != nil {
			return 0
		}
		io.Copy(io.Discard, answer.Body)
		s.skipIfForced(isStale(answer.Header))
		return answer.StatusCode
	}
	const noKey = "Accept: */*"
	customer, stranger := dial(), dial()
	if allowed, refused := status(customer, bearer), status(stranger, noKey); allowed != 200 || refused != 401 {
		t.Fatalf("the customer got %d, and the stranger %d", allowed, refused)
	}
	for range 1024 {
		status(dial(), noKey)
	}
	if got := status(stranger, noKey); got != 0 {
		t.Errorf("the oldest stranger's connection was kept, and got %d", got)
	}
	if old, newcomer := status(customer, bearer), status(dial(), bearer); old != 200 || newcomer != 200 {
		t.Errorf("a customer got %d on its old connection, and %d on a new one", old, newcomer)
	}
}

// proxied starts a gate that is a reverse proxy, before an API that answers with the scheme that it was told.
func proxied(t *testing.T, tune func(*config.Gate)) *site {
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		w.Header().Set("Scheme", r.Header.Get("X-Forwarded-Proto"))
	}))
	t.Cleanup(upstream.Close)
	return up(t, func(g *config.Gate) {
		g.Proxy = &config.Proxy{Listen: freeAddress(t), Upstream: upstream.URL}
		if tune != nil {
			tune(g)
		}
	})
}

// A caller is one connection to the reverse proxy.
type caller struct {
	net.Conn
	answers *bufio.Reader
	site    *site
}

func (s *site) dialProxy() caller {
	c, err := net.Dial("tcp", s.gate.Proxy.Listen)
	s.must(err)
	s.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(time.Minute))
	if s.gate.PublicTLS == nil {
		return caller{c, bufio.NewReader(c), s}
	}
	secure := tls.Client(c, &tls.Config{InsecureSkipVerify: true})
	return caller{secure, bufio.NewReader(secure), s}
}

const start = "POST / HTTP/1.1\r\nHost: g\r\n"

// send returns the next answer. Its status is zero if there is none.
func (c caller) send(text string) *http.Response {
	io.WriteString(c, text)
	answer, err := http.ReadResponse(c.answers, nil)
	if err != nil {
		return new(http.Response)
	}
	io.Copy(io.Discard, answer.Body)
	c.site.skipIfForced(isStale(answer.Header))
	return answer
}

func (c caller) call(headers ...string) int {
	return c.send(start + strings.Join(append(headers, "\r\n"), "\r\n")).StatusCode
}

// Parsed, 32 KB of tiny headers take 650 KB. That must be refused before it has all been read, and after an allow as well.
func TestTheProxyReadsOnlySoManyHeaders(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		s := proxied(t, func(g *config.Gate) {
			if scheme == "https" {
				g.PublicTLS = loopbackPair(t)
			}
		})
		allowed := start + bearer + "\r\n"
		c := s.dialProxy()
		lines := strings.Repeat("\n", 20_000)
		for _, honest := range []string{
			allowed + strings.Repeat("A: b\r\n", 99) + "\r\n",
			allowed + strings.Repeat("Cookie: "+strings.Repeat("c", 300)+"\r\n", 98) + "\r\n",
			allowed + fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(lines), lines),
		} {
			for range 3 {
				if got := c.send(honest); got.StatusCode != http.StatusOK || got.Header.Get("Scheme") != scheme {
					t.Fatalf("%s: an honest call got %d %v", scheme, got.StatusCode, got.Header)
				}
			}
		}
		if got := s.dialProxy().send(allowed + strings.Repeat("A: b\r\n", 101) + "\r\n"); got.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("%s: too many headers got %d", scheme, got.StatusCode)
		}
		var trailers []string // net/http keeps each of these names as it does a header's
		for i := range 101 {
			trailers = append(trailers, fmt.Sprint("T", i))
		}
		for n, want := range map[int]int{3: http.StatusOK, 101: http.StatusRequestHeaderFieldsTooLarge} {
			announced := "Transfer-Encoding: chunked\r\nTrailer: " + strings.Join(trailers[:n], ",") + "\r\n\r\n0\r\n\r\n"
			if got := s.dialProxy().send(allowed + announced); got.StatusCode != want {
				t.Errorf("%s: a call that announces %d trailers got %d", scheme, n, got.StatusCode)
			}
		}
		first := c.send(allowed + "\r\n" + start + strings.Repeat("a:\n", 1000)) // in one record, and with no end
		if second := c.send(""); first.StatusCode != http.StatusOK || second.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
			t.Errorf("%s: a call got %d, and the endless head behind it %d", scheme, first.StatusCode, second.StatusCode)
		}
		s.stopGate()
		s.stopKeeper()
	}
}

func TestAConnectionWhoseKeyIsRevokedIsAStrangersAgain(t *testing.T) {
	s := proxied(t, nil)
	thief := s.dialProxy()
	before := thief.call(bearer)
	revoked := fmt.Sprint("Tollgate-Min-Version: ", s.apply(`{"revokeKey": {"id": "`+policy.HashKey([]byte(key)).String()+`"}}`))
	if after := thief.call(bearer, revoked, "Tollgate-Max-Wait: 2000"); before != 200 || after != 401 {
		t.Fatalf("the key got %d, and then %d", before, after)
	}
	for range 1024 {
		s.dialProxy().call()
	}
	if got := thief.call(); got != 0 {
		t.Errorf("its connection outlasted 1,024 strangers', and got %d", got)
	}
}

func TestOneTenantCannotHoldAllOfTheProxysConnections(t *testing.T) {
	const most, other = 32, "Authorization: Bearer another"
	s := proxied(t, func(g *config.Gate) { g.MaxConnections = most })
	s.apply(`{"putTenant": {"id": "other", "allowByDefault": true}}`, `{"putKey": {"tenant": "other", "id": "`+policy.HashKey([]byte("another")).String()+`"}}`)
	early := s.dialProxy()
	s.eventually("the other key works", func() bool { return early.call(other) == 200 })
	for range 2 * most {
		s.dialProxy().call(bearer)
	}
	for range 2 * most {
		s.dialProxy().call()
	}
	if old, newcomer := early.call(other), s.dialProxy().call(other); old != 200 || newcomer != 200 {
		t.Errorf("another tenant got %d on its old connection, and %d on a new one", old, newcomer)
	}
}
