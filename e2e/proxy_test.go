package e2e

import (
	"bufio"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/api/apikey"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/port"
)

// A proxy is a real server that runs a config from deploy/, with only its
// addresses changed, before a gate and an API that echoes what reaches it.
type proxy struct {
	world
	address string
	log     cluster.Node
}

type echo struct {
	Method, URI, Body string
	Header            http.Header
}

const proxiedRegion = "eu-west"

func TestProxies(t *testing.T) {
	testProxies(t, func(w world, gate cluster.Gate) map[string]proxy {
		proxies := w.startProxies(gate)
		w.step("haproxy-spoe-alone", func(w world) {
			p := w.startProxy("haproxy/haproxy.cfg", haproxyWith{moreScript: brokenScript}.run, addressesOf([]cluster.Gate{gate}))
			_, key := w.customer()
			w.eventually(func() error {
				if good, bad := p.raw("GET", "/", as(key), ""), p.raw("GET", "/", as(newKey()), ""); good.verdict != allow || bad.verdict != "key_unknown" {
					return fmt.Errorf("got %v and %v", good, bad)
				}
				return nil
			})
			w.burstsWait(func(key string) (bool, string) { return p.raw("GET", "/", as(key), "").allowedOrWhen() })
		})
		released := func(name, config string, server program, edits ...func(string) string) {
			w.step(name, func(w world) {
				p := w.startProxy("../e2e/testdata/"+config, server, addressesOf([]cluster.Gate{gate}), edits...)
				p.allows()
				p.refusals()
				p.sessions()
			})
		}
		released("haproxy-0.1.0", "haproxy-0.1.0/haproxy.cfg", releasedHAProxy)
		released("haproxy-0.1.0-affinity", "haproxy-0.1.0/haproxy.cfg", releasedHAProxy, switchedOn("affinity"))
		released("nginx-0.3.0-affinity", "0.3.0/tollgate.conf", nginx, switchedOn("affinity"))
		released("caddy-0.3.0-affinity", "0.3.0/Caddyfile", caddy, switchedOn("affinity"))
		return proxies
	})
}

func TestCurrentProxies(t *testing.T) {
	needCurrentProxies(t)
	testProxies(t, func(w world, gate cluster.Gate) map[string]proxy { return w.startCurrentProxies(gate) })
}

func testProxies(t *testing.T, start func(world, cluster.Gate) map[string]proxy) {
	tuning := withSockets(t)
	w := up(t, cluster.Options{Tune: cluster.Tuning{Gate: func(g *config.Gate) {
		tuning.Gate(g)
		g.KeyHeader, g.TellKey, g.AllowPreflights = "X-Api-Key", true, true
	}}})
	proxies := start(w, w.gate(proxiedRegion))
	throughEach := func(tests map[string]func(proxy)) {
		all := map[string]func(world){}
		for server, p := range proxies {
			for name, test := range tests {
				all[server+"/"+name] = func(w world) { test(proxy{w, p.address, p.log}) }
			}
		}
		w.together(all)
	}
	throughEach(map[string]func(proxy){
		"allows": proxy.allows, "refusals": proxy.refusals, "sessions": proxy.sessions,
		"spoofing": proxy.spoofing, "bypasses": proxy.bypasses, "many limits": proxy.manyLimits,
		"keys": proxy.keys, "hosts": proxy.hosts, "preflights": proxy.preflights,
		"pages": proxy.pages, "large headers": proxy.largeHeaders,
	})
	throughEach(map[string]func(proxy){"held calls": proxy.heldCalls}) // apart, so that its bursts keep no other call from its units
	w.callersThrough(proxies)

	_, key := w.customer()
	w.fault(cluster.Cut, proxiedRegion)
	time.Sleep(bound)
	throughEach(map[string]func(proxy){"stale": func(p proxy) { p.wantReadable(p.want(p.call("GET", "/", as(key)), "stale")) }})
	w.fault(cluster.Kill, proxiedRegion)
	throughEach(map[string]func(proxy){"no gate": func(p proxy) {
		if a := p.raw("GET", "/", as(key), ""); a.status != 502 {
			p.Errorf("got %v, want 502", a)
		}
	}})
}

// withSockets gives each gate a spoe listener, and an http_socket in a folder whose path is short enough for one.
func withSockets(t *testing.T) cluster.Tuning {
	dir, err := os.MkdirTemp("", "sockets")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(dir) })
	return cluster.Tuning{Gate: func(g *config.Gate) {
		g.HTTPSocket = filepath.Join(dir, strings.ReplaceAll(g.Name, "/", "."))
		world{T: t}.withSPOE(g)
	}}
}

// startProxies starts each proxy twice: with all gates over TCP, and with the first through its socket.
// The second HAProxy has no SPOE, so that its script is asked about every call.
func (w world) startProxies(gates ...cluster.Gate) map[string]proxy {
	addresses := addressesOf(gates)
	first, err := config.LoadGate(gates[0].Config)
	w.must(err)
	beside := func(prefix string) []string { return append([]string{prefix + first.HTTPSocket}, addresses[1:]...) }
	return map[string]proxy{
		"nginx":          w.startProxy("nginx/tollgate.conf", nginx, addresses),
		"caddy":          w.startProxy("caddy/Caddyfile", caddy, addresses),
		"nginx-socket":   w.startProxy("nginx/tollgate.conf", nginx, beside("unix:")),
		"caddy-socket":   w.startProxy("caddy/Caddyfile", caddy, beside("unix/")),
		"haproxy":        w.startProxy("haproxy/haproxy.cfg", haproxy, addresses),
		"haproxy-socket": w.startProxy("haproxy/haproxy.cfg", haproxyWith{spoe: w.unusedAddress()}.run, beside("unix@")),
	}
}

// listing repeats each line that has the gate's address once for each gate, as the configs say to.
func listing(config string, gates []string) string {
	return regexp.MustCompile(`.*127\.0\.0\.1:7480.*\n`).ReplaceAllStringFunc(config, func(line string) (lines string) {
		for i, address := range gates {
			if i == 0 && strings.HasPrefix(address, "unix:") {
				address += " weight=100"
			}
			lines += strings.Replace(line, "127.0.0.1:7480", address, 1)
		}
		return lines
	})
}

func (w world) startProxy(name string, server program, gates []string, edits ...func(string) string) proxy {
	api := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		heard, _ := json.Marshal(echo{r.Method, r.RequestURI, string(body), r.Header})
		rw.Header().Set("Content-Length", fmt.Sprint(len(heard)))
		if r.URL.Path == "/private" {
			rw.WriteHeader(http.StatusForbidden)
		}
		rw.Write(heard)
	}))
	w.Cleanup(api.Close)
	listen, err := port.Reserve("")
	w.must(err)
	w.Cleanup(listen.Release)

	shipped, err := os.ReadFile(filepath.Join("..", "deploy", name))
	w.must(err)
	for _, edit := range edits {
		shipped = []byte(edit(string(shipped)))
	}
	dir := w.TempDir()
	config, log := filepath.Join(dir, filepath.Base(name)), cluster.Node{Log: filepath.Join(dir, "log")}
	w.must(os.WriteFile(config, []byte(strings.NewReplacer(
		"127.0.0.1:8080", listen.Address(),
		"//:8080", "//"+strings.TrimPrefix(listen.Address(), "127.0.0.1"),
		"127.0.0.1:9000", api.Listener.Addr().String(),
		"#key_header ", "",
	).Replace(listing(string(shipped), gates)+"# listen on 127.0.0.1:8080\n")), 0o644))

	cmd := server(w, dir, config)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stderr, err := os.Create(log.Log)
	w.must(err)
	defer stderr.Close()
	cmd.Stdout, cmd.Stderr = stderr, stderr
	w.background(cmd)
	p := proxy{w, listen.Address(), log}
	w.eventually(func() error {
		if a := p.raw("GET", "/", call{}, ""); a.status == 0 || a.status == http.StatusNotFound { // Traefik listens before it has its routes
			return fmt.Errorf("%s does not answer: %v\n%s", name, a, log.Tail(10))
		}
		return nil
	})
	return p
}

// raw sends a request byte for byte, as no polite client would. It comes from
// an address that is not the proxy's own.
func (p proxy) raw(method, target string, c call, body string) answer {
	sent, dialer := time.Now(), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientAddress)}}
	conn, err := dialer.Dial("tcp", p.address)
	if err != nil {
		return read(nil, err, sent)
	}
	defer conn.Close()
	conn.SetDeadline(sent.Add(patience))
	var request strings.Builder
	fmt.Fprintf(&request, "%s %s HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", method, target, p.address, len(body))
	http.Header(c).Write(&request)
	io.WriteString(conn, request.String()+"\r\n"+body)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return read(resp, err, sent)
}

const clientAddress = "127.0.0.77"

// call wants an answer in the gate's own form, but for what is meant for the API.
func (p proxy) call(method, target string, c call) answer {
	p.Helper()
	a := p.raw(method, target, c, "")
	if a.status == 200 && a.verdict == allow && a.version > 0 {
		return a
	}
	if err := a.wellFormed(); err != nil {
		p.Errorf("%s %s got %v with %v: %v", method, target, a, a.Header, err)
	}
	return a
}

// reached returns what the API got, if the answer is the API's.
func reached(a answer) (e echo, ok bool) {
	return e, json.Unmarshal([]byte(a.body), &e) == nil && e.URI != ""
}

func (p proxy) allows() {
	tenant, key := p.customer()
	a := p.want(p.raw("POST", "/v1/a%20b?c=%2F&d", as(key), "payload"), allow)
	e, _ := reached(a)
	if a.version == 0 || e.Method != "POST" || e.URI != "/v1/a%20b?c=%2F&d" || e.Body != "payload" || e.Header.Get("Tollgate-Tenant") != tenant || strings.Contains(a.body, key) {
		p.Errorf("got %v", a)
	}
	for _, name := range []string{"Tollgate-Reason", "Tollgate-Window", "RateLimit", "Retry-After"} {
		if a.Values(name) != nil {
			p.Errorf("a plain allow has %s: %q", name, a.Values(name))
		}
	}
	a = p.raw("GET", "/private", as(key), "")
	if _, ok := reached(a); !ok || a.status != 403 {
		p.Errorf("the API's own refusal became %v", a)
	}
}

func (p proxy) keys() {
	tenant, key := p.customer()
	id := apikey.ID(key)
	p.publish(object{"putKey": object{"id": id, "tenant": tenant, "scopes": []string{"read", "all of it"}}})
	basic := call{}.with("Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(key+":")))
	for _, c := range []call{basic, call{}.with("X-Api-Key", key)} {
		a := p.want(p.call("GET", "/", c.with("X_Api.Key", "unchecked")), allow)
		e, _ := reached(a)
		if strings.Contains(a.body, "unchecked") || e.Header.Get("Tollgate-Key-Id") != id || e.Header.Get("Tollgate-Scopes") != "all%20of%20it read" || e.Header.Get("Authorization")+e.Header.Get("X-Api-Key") != "" {
			p.Errorf("the API got %v", e)
		}
		if a.Get("Tollgate-Key-Id")+a.Get("Tollgate-Scopes") != "" {
			p.Errorf("the client got %v", a.Header)
		}
	}
	p.want(p.call("GET", "/", as(key).with("X-Api-Key", key)), "bad_request")
}

func (p proxy) hosts() {
	tenant, key := p.customer()
	p.publish(putRule(tenant, "host", `forbid (principal, action, resource) unless { resource.host == "127.0.0.1" && resource.depth == 0 };`))
	p.want(p.call("GET", "/", as(key).with("X-Forwarded-Host", "elsewhere")), allow)
	p.want(p.call("GET", "/a", as(key)), "rule")
}

func (p proxy) preflights() {
	preflight := call{}.with("Origin", "https://shop.example").with("Access-Control-Request-Method", "POST")
	a := p.want(p.raw("OPTIONS", "/v1/charges", preflight.with("Tollgate-Tenant", "forged"), ""), allow)
	if e, ok := reached(a); !ok || e.Header["Tollgate-Tenant"] != nil || e.Header["Tollgate-Key-Id"] != nil || e.Header.Get("Origin") == "" {
		p.Errorf("a preflight got %v", a)
	}
	for _, asked := range [][]string{{"POST"}, {""}, {"", "POST"}, {","}} {
		a := p.raw("OPTIONS", "/v1/charges", preflight.with("Access-Control-Request-Method", asked...), "payload")
		if a.status != http.StatusRequestEntityTooLarge && a.verdict != "key_unknown" {
			p.Errorf("a preflight for %q with a body got %v", asked, a)
		}
	}
	p.want(p.call("POST", "/v1/charges", preflight), "key_unknown")
	p.want(p.call("OPTIONS", "/v1/charges", call{}), "key_unknown")
	p.want(p.call("OPTIONS", "/v1/charges", preflight.with("Authorization", "Bearer nobody's")), "key_unknown")
}

// pages wants a page of another origin to be able to read a refusal, which the API never sees.
func (p proxy) pages() {
	_, key := p.customer()
	p.wantReadable(p.want(p.call("GET", "/", as(newKey()).with("Origin", "https://shop.example")), "key_unknown"))
	if a := p.want(p.call("GET", "/", as(key).with("Origin", "https://shop.example")), allow); a.Get("Access-Control-Allow-Origin") != "" {
		p.Errorf("an allow has %v, which is for the API to say", a.Header)
	}
}

func (p proxy) wantReadable(a answer) {
	p.Helper()
	if got := fmt.Sprint(a.Values("Access-Control-Allow-Origin"), a.Values("Access-Control-Expose-Headers")); got != "[*] [*]" {
		p.Errorf("a page cannot read %v, which has %v", a, a.Header)
	}
}

// largeHeaders sends more than a gate takes, in headers that no gate reads.
func (p proxy) largeHeaders() {
	_, key := p.customer()
	large := strings.Repeat("v", 18_000)
	for _, name := range []string{"Cookie", "X-Claims"} {
		a := p.raw("GET", "/", as(key).with(name, large), "")
		if e, _ := reached(a); e.Header.Get(name) != large {
			p.Errorf("with a large %s, got %.200s", name, a)
		}
	}
	if a := p.raw("POST", "/tollgate/sessions", as(key).with("Cookie", large), ""); a.status != http.StatusCreated {
		p.Errorf("a new session got %v", a)
	}
}

func (p proxy) manyLimits() {
	tenant, key := p.customer()
	var limits []object
	for i := range 100 {
		limits = append(limits, putLimit(tenant, fmt.Sprint("endpoint-", i), 1_000_000, 24*60*60))
	}
	p.publish(limits...)
	p.eventually(func() error {
		if a := p.raw("GET", "/", as(key), ""); a.status != 200 {
			return fmt.Errorf("got %v", a)
		}
		return nil
	})
}

func (p proxy) refusals() {
	tenant, key := p.customer()
	p.publish(putRule(tenant, "no-deletes", `forbid (principal, action == Action::"DELETE", resource);`), putLimit(tenant, "api", 10, 24*60*60))
	p.want(p.call("GET", "/page.html", call{}), "key_unknown")
	p.want(p.call("DELETE", "/", as(key)), "rule")
	p.want(p.call("GET", "/", as(key).with("Tollgate-Min-Version", "soon")), "bad_request")
	a := p.want(p.call("GET", "/", as(key).at(1<<50).waiting()), "version_ahead")
	if waited := a.came.Sub(a.sent); waited < bound/2 {
		p.Errorf("asked to wait %v, the gate waited %v", bound, waited)
	}

	seen := map[int]answer{}
	p.eventually(func() error {
		a := p.call("POST", "/", as(key))
		if seen[a.status] = a; seen[200].status == 0 || seen[429].status == 0 {
			return fmt.Errorf("only %v", seen)
		}
		return nil
	})
	for _, a := range []answer{seen[200], seen[429]} {
		if !strings.Contains(a.Get("RateLimit"), "api") || !strings.Contains(a.Get("RateLimit-Policy"), "api") {
			p.Errorf("%v lacks the RateLimit headers: %v", a, a.Header)
		}
	}
	if p.timesLogged(p.log, "unexpected status") > 0 {
		p.Errorf("refusals fill the error log:\n%s", p.log.Tail(5))
	}
	if !strings.HasPrefix(seen[200].Get("Tollgate-Window"), "api=") {
		p.Errorf("an allow names no window: %v", seen[200].Header)
	}
}

func (p proxy) sessions() {
	_, key := p.customer()
	p.want(p.raw("POST", "/tollgate/sessions", as(key), `{"ttl": 900}`), "bad_request")
	var s session
	a := p.raw("POST", "/tollgate/sessions", as(key), `{"ttl_seconds": 900}`)
	if a.status != 201 || json.Unmarshal([]byte(a.body), &s) != nil || len(a.Values("Tollgate-Version")) != 1 {
		p.Fatalf("a new session got %v with %v", a, a.Header)
	}
	a = p.want(p.call("GET", "/", as(key).in(s).waiting()), allow)
	if e, _ := reached(a); e.Header.Get("Tollgate-Session-Id") != s.ID || strings.Contains(a.body, s.Token) {
		p.Errorf("in session %s, the API got %v", s.ID, e)
	}
	if a = p.raw("DELETE", "/tollgate/sessions", as(key).in(s), ""); a.status != 204 {
		p.Fatalf("ending it got %v", a)
	}
	p.want(p.call("GET", "/", as(key).in(s).at(a.version).waiting()), "session_invalid")
}

// forging adds every header that an API might believe, each with the value "forged".
func (c call) forging() call {
	for _, name := range []string{
		"Tollgate-Tenant", "Tollgate_Tenant", "Tollgate-Session-Id", "Tollgate-Session_Id", "X-Forwarded-For", "X-Forwarded_For",
		"X-Forwarded-Uri", "X-Forwarded-Method", "X-HTTP-Method-Override", "X-HTTP-Method", "X-Method-Override", "X-Original-URL", "X-Rewrite-URL",
		"Forwarded", "X-Real-Ip", "Tollgate.Tenant", "X.Forwarded.For", "Tollgate-Key-Id", "Tollgate-Scopes", "X-Forwarded-Host",
		"X-Forwarded-Prefix", "X-Forwarded-Server", "X-Forwarded-Proto", "X-Forwarded-Port", "X-Forwarded-Protocol", "X-Forwarded-Scheme",
		"X-Forwarded-Ssl", "X-Client-Ip", "True-Client-Ip", "X-Original-URI", "Tollgate-Cost", "Tollgate-Amount",
		"Tollgate-Address", "Tollgate-Decision", "Tollgate-Decision-Id", "Tollgate-Reason", "Tollgate-Version", "Tollgate-Window",
	} {
		c = c.with(name, "forged", "forged")
	}
	for _, sign := range "!#$%&'*+^`|~" { // the other signs that a header's name may hold
		c = c.with("X-Original"+string(sign)+"URL", "forged")
	}
	return c
}

func (p proxy) spoofing() {
	tenant, key := p.customer()
	p.publish(putTenant(tenant, false), putRule(tenant, "facts", `permit (principal, action, resource) when {
		resource.path == "/open" || context.ip == ip("10.0.0.1") || action == Action::"OPTIONS" ||
		context has amount || resource.hasTag("role") || context.session
	};`), putRule(tenant, "address", fmt.Sprintf(`permit (principal, action, resource) when {
		resource.path == "/mine" && context.ip == ip(%q)
	};`, clientAddress)))
	for name, value := range map[string]string{
		"X-Forwarded-For": "10.0.0.1", "X-Forwarded-Uri": "/open", "X-Forwarded-Method": "OPTIONS",
		"Tollgate-Amount": "1", "Tollgate-Attr-Role": "admin",
	} {
		lie := as(key).to("GET", "/shut").with(name, value)
		p.want(p.check(p.gate(proxiedRegion), lie), allow) // the gate itself would believe it
		p.want(p.call("GET", "/shut", lie), "no_rule")
		p.want(p.call("GET", "/shut", lie.with("Connection", name)), "no_rule")
		p.want(p.call("GET", "/shut", as(key).with(strings.ReplaceAll(name, "-", "_"), value)), "no_rule")
	}
	p.want(p.call("GET", "/mine", as(key).from("10.0.0.2")), allow)
	free := as(key).to("GET", "/open").with("Tollgate-Cost", "0")
	p.want(p.check(p.gate(proxiedRegion), free), "bad_request")
	p.want(p.call("GET", "/open", free), allow) // so the gate did not get it

	lies, respelt := as(key).forging(), as(key) // apart, since HAProxy takes 101 headers
	for _, name := range []string{"X_Real_Ip", "X.Real-Ip", "True_Client.Ip", "X_HTTP_Method", "X-HTTP_Method_Override", "X_Original.URL", "X-Rewrite_URL", "X_Forwarded_Proto"} {
		respelt = respelt.with(name, "forged")
	}
	for _, c := range []call{lies, respelt, lies.with("Connection", "upgrade, Tollgate-Tenant, X-Forwarded-For", "Tollgate-Tenant")} {
		a := p.call("GET", "/open", c)
		e, _ := reached(a)
		if e.Header.Get("Tollgate-Tenant") != tenant || e.Header.Get("X-Forwarded-For") != clientAddress || e.Header["Tollgate-Session-Id"] != nil || strings.Contains(a.body, "forged") {
			p.Errorf("the API was misled: %v", a)
		}
	}
}

func (p proxy) bypasses() {
	tenant, key := p.customer()
	_, other := p.customer()
	p.publish(putRule(tenant, "no-admin", `forbid (principal, action, resource) when { resource.path == "/admin" || resource.path like "/admin/*" };`))
	p.want(p.call("GET", "/public/admin", as(key)), allow)
	p.want(p.call("GET", "/admin/users", as(key)), "rule")
	for _, upgrade := range [][]string{{"h2c"}, {"h2c", "websocket"}, {"websocket, h2c"}} {
		a := p.raw("GET", "/", as(key).with("Connection", "Upgrade, HTTP2-Settings").with("Upgrade", upgrade...), "")
		if strings.Contains(a.body, "h2c") {
			p.Errorf("the API was offered a tunnel: %v", a)
		}
	}
	attempts := map[string]call{"/admin/a": as(key).with("Authorization", "Bearer "+other, "Bearer "+key), "/admin/b": as(key).with("Connection", "Authorization")}
	for _, target := range []string{
		"//admin", "/./admin", "/public/../admin", "/public/%2e%2e/admin", "/public/.%2E/admin", "/public/..%2Fadmin", "/public/..;/admin",
		"/%61dmin", "/%2561dmin", "/admin%2Fusers", "/admin%2fusers\"", `/admin\users`, "/admin%5Cusers", "/admin#x", "/admin%23x", "/admin%3Fx",
		"/admin;x", "/admin%00", "/admin%0d%0aX-Forwarded-Uri:%20/", "/admin?/public", "/admin?", "http://" + p.address + "/admin",
		"/tollgate/sessions/../../admin", "/admin/../tollgate/sessions", "/admin/../tollgate/check",
	} {
		attempts[target] = as(key)
	}
	for target, c := range attempts {
		a := p.raw("GET", target, c, "")
		if _, ok := reached(a); ok || a.status < 400 || a.status >= 500 {
			p.Errorf("%s got %v", target, a)
		}
	}
}
