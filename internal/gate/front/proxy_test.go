package front_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/config"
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
		return send(web, "http://"+s.gate.Proxy.Listen+path, headers...)
	}

	got := through("/caf%C3%A9?q=1;2", bearer, "Tollgate-Amount: 999",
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
