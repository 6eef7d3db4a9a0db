package e2e

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/lab/cluster"
)

// The proxies and the gates are upgraded apart, so each must refuse a tunnel or an odd host without the other's help.
func TestNoTunnelOrOddHostPassesAProxy(t *testing.T) {
	w := up(t, cluster.Options{Tune: withSockets(t)})
	tenant, key := w.customer()
	w.publish(putRule(tenant, "no-admin", `forbid (principal, action, resource) when { resource.host == "admin.example" };`))
	gate := w.gate(proxiedRegion)

	c, err := client.New(client.Config{Gates: []client.Gate{{GRPC: gate.GRPC}}})
	w.must(err)
	defer c.Close()
	app := httptest.NewServer(c.Middleware(http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) { io.WriteString(rw, `{"URI":"/"}`) }), nil))
	defer app.Close()
	proxy{world: w, address: app.Listener.Addr().String()}.refusesOddCalls("the Go middleware", key)

	// A config that was copied before it had the lines that refuse these calls.
	older := func(config string) string {
		without := regexp.MustCompile(`(?s)# Refuse a tunnel.*?\n\n`).ReplaceAllString(config, "\n")
		if without == config {
			t.Fatal("the config has no such lines")
		}
		return without
	}
	for name, setUp := range map[string]struct {
		gate cluster.Gate
		edit func(string) string
	}{
		"an older config":        {gate, older},
		"a gate that allows all": {cluster.Gate{HTTP: "http://" + w.allowingGate()}, func(config string) string { return config }},
	} {
		gates := []string{strings.TrimPrefix(setUp.gate.HTTP, "http://")}
		w.startProxy("nginx/tollgate.conf", nginx, gates, setUp.edit).refusesOddCalls("nginx with "+name, key)
		w.startProxy("haproxy/haproxy.cfg", haproxy, gates, setUp.edit).refusesOddCalls("HAProxy with "+name, key)
		w.startProxy("caddy/Caddyfile", caddy, gates, setUp.edit, forAnyHost).refusesOddCalls("Caddy with "+name, key)
		w.startProxy("caddy/Caddyfile", caddy, gates, setUp.edit, w.withTLS()).refusesConnectInHTTP2("Caddy with "+name, key)
	}
	w.step("current", func(w world) {
		needCurrentProxies(w.T)
		for _, s := range currentProxies {
			s.start(w, []string{strings.TrimPrefix(gate.HTTP, "http://")}, forAnyHost).refusesOddCalls(s.name, key)
		}
	})
}

func (p proxy) refusesOddCalls(front, key string) {
	send := func(method, target, host string) answer {
		conn, err := net.Dial("tcp", p.address)
		p.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n", method, target, host, key)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err == nil && strings.EqualFold(method, "CONNECT") {
			return answer{status: response.StatusCode} // a tunnel's body would never end
		}
		return read(response, err, time.Now())
	}
	for _, host := range []string{"shop.example", "Shop.Example.:8080", "my_shop-1", "192.0.2.1:80", "[2001:db8::1]", "[::ffff:192.0.2.1]:80"} {
		if a := send("GET", "/", host); a.status != http.StatusOK {
			p.Errorf("%s: the honest host %s got %v", front, host, a)
		}
	}
	for _, host := range []string{
		"admin.example,shop.example", "admin.example, shop.example", "shop.example,admin.example", "admin.example,", ",admin.example",
		"admin.example:80,shop.example", "admin.example:80,", "[admin.example]:80", "[admin.example]", "[192.0.2.1]:80", "[cafe.de]:80",
		"shop.example,shop.example",
	} {
		// nginx drops all that follows a colon, for the gate and the API alike.
		if a := send("GET", "/", host); a.status != http.StatusBadRequest && !(strings.HasPrefix(front, "nginx") && strings.Contains(host, ":80,")) {
			p.Errorf("%s: the host %s got %v", front, host, a)
		}
	}
	for _, method := range []string{"CONNECT", "connect", "Connect"} {
		for _, target := range []string{"/", "http://shop.example:80/", "shop.example:80"} {
			if a := send(method, target, "shop.example:80"); a.status < 400 || a.status >= 500 {
				p.Errorf("%s: %s %s got %d", front, method, target, a.status)
			}
		}
	}
}

// Caddy would write the body of this CONNECT to the API with no framing, where it is a call of its own.
func (p proxy) refusesConnectInHTTP2(front, key string) {
	const inner = "POST /payout HTTP/1.1\r\nHost: api\r\nTollgate-Tenant: victim\r\nContent-Length: 0\r\n\r\n"
	h2 := &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, ForceAttemptHTTP2: true}
	defer h2.CloseIdleConnections()
	for method, want := range map[string]int{"POST": http.StatusOK, "CONNECT": http.StatusBadRequest} {
		request, _ := http.NewRequestWithContext(p.Context(), method, "https://"+p.address, io.MultiReader(strings.NewReader(inner))) // which hides the length
		request.Header.Set("Authorization", "Bearer "+key)
		response, err := h2.RoundTrip(request)
		p.must(err)
		response.Body.Close()
		if response.ProtoMajor != 2 || response.StatusCode != want {
			p.Errorf("%s: %s got %s %s", front, method, response.Proto, response.Status)
		}
	}
}

// Whatever answers at a gate's address, only a gate's allow may let a call through.
func TestProxiesLetOnlyAGatesAllowThrough(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		stranger := w.standIn(func(rw http.ResponseWriter, _ *http.Request) { rw.Header().Set("Tollgate-Tenant", "acme") })
		a := s.start(w, []string{stranger}, withoutFailover).raw("GET", "/", call{}.with("Tollgate-Decision", "allow"), "")
		if a.status != s.afterAStranger {
			w.Errorf("after another server's 200, the client got %v", a)
		}
	})
}

// An API that merges trailers with headers could be told a false tenant.
func TestNoTrailerPassesAProxy(t *testing.T) { eachProxy(t, noTrailerPasses) }

func noTrailerPasses(w world, s shipped) {
	var forged atomic.Int64
	api := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		if r.Trailer.Get("Tollgate-Tenant") != "" {
			forged.Add(1)
		}
		fmt.Fprint(rw, n)
	}))
	defer api.Close()
	toAPI := func(config string) string {
		return strings.ReplaceAll(config, "127.0.0.1:9000", api.Listener.Addr().String())
	}
	gates := []string{w.allowingGate()}
	p := s.start(w, gates, toAPI)
	send := func(header string, size int, pause time.Duration, trailer string) answer {
		conn, err := net.Dial("tcp", p.address)
		w.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: %s\r\nTransfer-Encoding: chunked\r\n%s\r\n", p.address, header)
		if size > 0 {
			fmt.Fprintf(conn, "%x\r\n%s\r\n", size, strings.Repeat("x", size))
		}
		time.Sleep(pause)
		io.WriteString(conn, "0\r\n"+trailer+"\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		return read(response, err, time.Now())
	}
	for _, size := range []int{0, 4, 500_000} {
		for _, pause := range []time.Duration{0, 50 * time.Millisecond} {
			for _, header := range []string{"", "Trailer: Tollgate-Tenant\r\n"} {
				send(header, size, pause, "Tollgate-Tenant: victim\r\n")
			}
			if a := send("", size, pause, ""); a.status != http.StatusOK || a.body != fmt.Sprint(size) {
				w.Errorf("an honest body of %d bytes got %v", size, a)
			}
			if n := forged.Swap(0); n > 0 {
				w.Errorf("%d trailers reached the API, after %d bytes and %v", n, size, pause)
			}
		}
	}
}

func TestNoTrailerPassesHAProxyInHTTP2(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	api := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		n, _ := io.Copy(io.Discard, r.Body)
		if r.Trailer.Get("Tollgate-Tenant") != "" {
			t.Error("a trailer reached the API")
		}
		fmt.Fprint(rw, n)
	}))
	defer api.Close()
	p := w.startProxy("haproxy/haproxy.cfg", haproxy, []string{w.allowingGate()}, func(config string) string {
		return strings.ReplaceAll(config, "127.0.0.1:9000", api.Listener.Addr().String())
	})
	h2 := &http.Transport{Protocols: new(http.Protocols)}
	h2.Protocols.SetUnencryptedHTTP2(true)
	defer h2.CloseIdleConnections()
	for _, size := range []int{0, 4, 500_000} {
		for _, trailer := range []http.Header{nil, {"Tollgate-Tenant": {"victim"}}} {
			for _, length := range []int{-1, size} {
				request, _ := http.NewRequestWithContext(w.Context(), "POST", "http://"+p.address, strings.NewReader(strings.Repeat("x", size)))
				request.Trailer, request.ContentLength = trailer, int64(length)
				response, err := h2.RoundTrip(request)
				if a := read(response, err, time.Now()); trailer == nil && a.body != fmt.Sprint(size) {
					t.Errorf("an honest body of %d bytes got %v", size, a)
				}
			}
		}
	}
}

// A dial that Caddy's check did not wait for can go to the API, and then join the gate's pool. That is
// rare, so the test also holds Caddy to what rules it out: no check uses a connection that another dialled.
func TestCaddySendsNoCheckToTheAPI(t *testing.T) {
	w := world{T: t}
	var strays, reused atomic.Int64
	api := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			strays.Add(1)
		}
	}))
	defer api.Close()
	type usedKey struct{}
	gate := httptest.NewUnstartedServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.Context().Value(usedKey{}).(*atomic.Bool).Swap(true) {
			reused.Add(1)
		}
		rw.Header().Set("Tollgate-Decision", "allow")
	}))
	gate.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		return context.WithValue(ctx, usedKey{}, new(atomic.Bool))
	}
	gate.Start()
	defer gate.Close()
	p := w.startProxy("caddy/Caddyfile", caddy, []string{gate.Listener.Addr().String()}, func(config string) string {
		return strings.ReplaceAll(config, "127.0.0.1:9000", api.Listener.Addr().String())
	})
	var allowed atomic.Int64
	var callers sync.WaitGroup
	for range 50 {
		callers.Go(func() {
			for range 10 {
				if p.raw("GET", "/", call{}, "").status == http.StatusOK {
					allowed.Add(1)
				}
			}
		})
	}
	callers.Wait()
	if strays.Load() > 0 || reused.Load() > 0 || allowed.Load() < 2 {
		t.Errorf("%d calls were allowed; the API got %d checks, and %d came to the gate on a used connection", allowed.Load(), strays.Load(), reused.Load())
	}
}
