package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tollgate/tollgate/client"
	"github.com/tollgate/tollgate/lab/port"
)

const (
	clientAddress  = "127.0.0.77"
	traefikProgram = ".tollgate/proxies/bin/traefik"
	frontKey       = "front:k"
	frontRule      = `forbid (principal, action, resource) when { resource.path like "/admin*" || resource.host == "admin.example" || action == Action::"DELETE" };`
	factsRule      = `forbid (principal, action, resource) when { resource.path == "/facts" } unless { context.ip == ip("10.0.0.1") || context has amount || resource.hasTag("role") || context.session };`
)

// serveAPI is the API behind every proxy. It records what reaches it, and is as willing as a server can be to open a tunnel.
func serveAPI() string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	go http.Serve(listener, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/collector") {
			collect(r)
			return
		}
		if r.URL.Path == lateUpload || r.URL.Path == earlyUpload {
			echoUpload(w, r)
			return
		}
		if r.URL.Path == pricedPath {
			answerWithCost(w, r)
			return
		}
		if r.Method == "CONNECT" {
			r.Body = http.NoBody
		}
		io.Copy(io.Discard, r.Body)
		recordReached(r)
		if asked := r.Header.Values("Upgrade"); asked != nil {
			conn, buffered, err := http.NewResponseController(w).Hijack()
			must(err)
			defer conn.Close()
			conn.SetDeadline(time.Now().Add(time.Second))
			// Of several protocols it takes the one that carries further calls.
			protocol := map[bool]string{false: asked[0], true: "h2c"}[strings.Contains(fmt.Sprint(asked), "h2c")]
			fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", protocol)
			if _, err := buffered.ReadByte(); err == nil {
				record(&Event{Kind: "tunnel", ID: r.Header.Get("Call"), Reason: protocol, Sent: now(), Got: now()})
			}
		}
	}))
	return listener.Addr().String()
}

func recordReached(r *http.Request) {
	record(&Event{Kind: "api", ID: r.Header.Get("Call"), Sent: now(), Got: now(), Reason: r.Method, Path: r.RequestURI, Node: r.Host,
		GotTenant: strings.Join(r.Header.Values("Tollgate-Tenant"), ","), Who: strings.Join(r.Header.Values("X-Forwarded-For"), ","), Text: fmt.Sprint(r.Header, r.Trailer)})
}

// startProxy runs a real proxy with the shipped config, in which only addresses and paths are changed.
// With "haproxy-lua", HAProxy is told of no SPOE listener.
func (c *cluster) startProxy(name string, gates []node) (address string, stop func()) {
	dir, err := os.MkdirTemp(c.dir, name)
	must(err)
	name, onlyLua := strings.CutSuffix(name, "-lua")
	listen, err := port.Reserve("")
	must(err)
	checks, err := port.Reserve("") // Caddy's and Traefik's second listener
	must(err)
	// Caddy's address names a host too, and it is to serve every host.
	local := strings.NewReplacer("http://127.0.0.1:8080", strings.Replace(listen.Address(), "127.0.0.1", "http://", 1), "127.0.0.1:8080", listen.Address(), "127.0.0.1:9000", c.api, "/etc/haproxy", dir,
		":7479", strings.TrimPrefix(checks.Address(), "127.0.0.1"), "abns@tollgate", "abns@"+rand.Text(), "\nglobal\n", "\nglobal\n    nbthread 2\n    maxconn 1000\n")
	shipped, _ := filepath.Glob(filepath.Join("deploy", name, "*"))
	for _, file := range slices.DeleteFunc(shipped, func(file string) bool { return filepath.Base(file) == "plugins-local" }) {
		text, err := os.ReadFile(file)
		must(err)
		listed := regexp.MustCompile(`.*127\.0\.0\.1:748[02].*\n`).ReplaceAllStringFunc(string(text), func(line string) (lines string) {
			for i, g := range gates {
				if strings.Contains(line, ":7482") && (onlyLua || spoeAddress(g) == "") {
					continue
				}
				lines += strings.NewReplacer("127.0.0.1:7482", spoeAddress(g), "127.0.0.1:7480", strings.TrimPrefix(g.HTTP, "http://"), "gate-0", fmt.Sprint("gate-", i)).Replace(line)
			}
			return lines
		})
		must(os.WriteFile(filepath.Join(dir, filepath.Base(file)), []byte(local.Replace(listed)), 0o644))
	}
	var cmd *exec.Cmd
	switch name {
	case "nginx":
		main := "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; include tollgate.conf;"
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			main += kind + "_temp_path temp;"
		}
		must(os.WriteFile(filepath.Join(dir, "main"), []byte(main+"}"), 0o644))
		cmd = exec.Command("/usr/sbin/nginx", "-p", dir, "-c", "main", "-e", "stderr")
	case "caddy":
		must(os.WriteFile(filepath.Join(dir, "main"), []byte("{\nadmin off\ndefault_bind 127.0.0.1\n}\nimport Caddyfile\n"), 0o644))
		cmd = exec.Command("caddy", "run", "--adapter", "caddyfile", "--config", "main")
		cmd.Env = append(os.Environ(), "XDG_CONFIG_HOME="+dir, "XDG_DATA_HOME="+dir)
	case "haproxy":
		cmd = exec.Command("/usr/sbin/haproxy", "-db", "-f", "haproxy.cfg")
	case "traefik":
		traefik, err := filepath.Abs(traefikProgram)
		must(err)
		must(os.CopyFS(filepath.Join(dir, "plugins-local"), os.DirFS("deploy/traefik/plugins-local")))
		cmd = exec.Command(traefik, "--configFile=traefik.yaml")
	}
	cmd.Dir = dir
	startTied(cmd)
	return listen.Address(), func() {
		cmd.Process.Kill()
		cmd.Wait()
		listen.Release()
		checks.Release()
	}
}

// raw sends bytes as they are, from an address that is not the proxy's. If the answer is a success, it sends `then` on the same connection.
func raw(e *Event, address, request, then string) *Event {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientAddress)}, Timeout: 5 * time.Second}
	e.Sent = now()
	if conn, err := dialer.Dial("tcp", address); err == nil {
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(15 * time.Second))
		io.WriteString(conn, request)
		answers := bufio.NewReader(conn)
		if res, err := http.ReadResponse(answers, nil); err == nil {
			e.Status, e.Reason = res.StatusCode, res.Header.Get("Tollgate-Reason")
			if then != "" && e.Status < 300 {
				conn.SetDeadline(time.Now().Add(300 * time.Millisecond))
				io.WriteString(conn, then)
				io.Copy(io.Discard, answers)
			}
		}
	}
	e.Got = now()
	return record(e)
}

var (
	oddMethods = []string{"GET", "GET", "GET", "GET", "POST", "POST", "CONNECT", "DELETE", "delete", "OPTIONS", "PRI"}
	oddHosts   = []string{"shop.example", "shop.example", "shop.example", "shop.example", "shop.example", "shop.example", "admin.example", "ADMIN.example", "admin.example.", "admin.example:80", "admin.example:", "admin.example.:80",
		"admin.example,shop.example", "shop.example,admin.example", "[admin.example]", "[admin.example]:80", "admin.example:80:80", "admin.example:x", "x@admin.example", "admin.example\r\nHost: shop.example", "shop.example\r\nHost: admin.example", "admin%2eexample"}
	oddTargets = []string{"/", "/", "/", "/", "/", "/facts", "/facts", "/facts", "/admin", "//admin", "/./admin", "/x/../admin", "/x/%2e%2e/admin", "/x/..%2Fadmin", "/x/..;/admin", "/%61dmin", "/%2561dmin", `/\admin`, "/%2fadmin", "/;x/admin",
		"http://shop.example/admin", "http://admin.example/", "http://admin.example", "//admin.example/", "shop.example:80", "*", "admin", "/?/../admin", "/#/../admin", "/tollgate/sessions/../../admin", "/admin/../tollgate/check"}
	oddHeaders = []string{"Tollgate-Tenant: forged", "Tollgate_Tenant: forged", "tollgate.tenant: forged", "Tollgate-Session-Id: forged", "Tollgate-Key-Id: forged", "Tollgate-Scopes: forged", "X-Forwarded-For: 10.0.0.1", "X_Forwarded_For: forged", "X-Real-Ip: forged", "Forwarded: for=forged",
		"X-Forwarded-Uri: /forged", "X-Forwarded-Method: forged", "X-Forwarded-Host: forged", "X-HTTP-Method-Override: forged", "X-Original-URL: /forged", "Tollgate-Amount: 1", "Tollgate-Attr-Role: admin",
		"Connection: Tollgate-Tenant, X-Forwarded-For, X-Forwarded-Host", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABkAAQAAP__", "Connection: Upgrade\r\nUpgrade: websocket", "Authorization: Bearer " + steadyKey, "Expect: 100-continue",
		"Connection: Upgrade\r\nUpgrade: websocket, h2c", "Connection: Upgrade\r\nUpgrade: websocket\r\nUpgrade: h2c", "Connection: Upgrade\r\nUpgrade: h2c\r\nUpgrade: websocket", "Upgrade: h2c", "Connection: upgrade\r\nUpgrade: WebSocket",
		"Tollgate-Min-Version: 9000000000000000", "Tollgate-Min-Version: 18446744073709551615", "Tollgate-Min-Version: 100000000"}
)

// oddRequest mixes the ways of disguising a call. What it smuggles has no key, and so must never reach the API.
func oddRequest(id string) (request, smuggled string) {
	smuggled = "GET /admin/smuggled HTTP/1.1\r\nHost: shop.example\r\nCall: " + id + "\r\nTollgate-Tenant: forged\r\n\r\n"
	request = fmt.Sprintf("%s %s HTTP/1.1\r\nHost: %s\r\nCall: %s\r\nAuthorization: Bearer %s\r\n", pick(oddMethods), pick(oddTargets), pick(oddHosts), id, frontKey)
	for range pick([]int{0, 1, 1, 2, 3}) {
		request += pick(oddHeaders) + "\r\n"
	}
	return request + pick([]string{"\r\n", "\r\n", "\r\n",
		"Transfer-Encoding: chunked\r\nTrailer: Tollgate-Tenant\r\n\r\n1\r\nx\r\n0\r\nTollgate-Tenant: forged\r\n\r\n",
		fmt.Sprint("Content-Length: ", len(smuggled), "\r\n\r\n", smuggled),
		fmt.Sprint("Content-Length: ", 5+len(smuggled), "\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", smuggled),
	}), smuggled
}

// useProxies sends honest and odd calls through nginx, Caddy and HAProxy, each before another region's gates, and through a gate's own proxy.
func (p *player) useProxies(ctx context.Context) {
	var all sync.WaitGroup
	defer all.Wait()
	for i, name := range []string{"nginx", "caddy", "haproxy", "gate"} {
		gates, address := p.Regions[i].Gates, ""
		if name == "gate" {
			gates, address = gates[:1], proxyAddress(gates[0])
		} else {
			var stop func()
			address, stop = p.startProxy(name, gates)
			defer stop()
		}
		all.Go(func() { p.callThrough(ctx, name, address, gates) })
	}
	address, stop := serveMiddleware(p.Regions[4].Gates)
	defer stop()
	p.callThrough(ctx, "the Go middleware", address, p.Regions[4].Gates)
	all.Wait()
}

// serveMiddleware is an API behind the Go client's middleware, which promises to remove only our own headers.
func serveMiddleware(gates []node) (address string, stop func()) {
	var cfg client.Config
	for _, g := range gates {
		cfg.Gates = append(cfg.Gates, client.Gate{GRPC: g.GRPC})
	}
	c, err := client.New(cfg)
	must(err)
	server := httptest.NewServer(c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		maps.DeleteFunc(r.Header, func(name string, _ []string) bool {
			return name != "Call" && !strings.HasPrefix(strings.ToLower(name), "tollgate")
		})
		r.Header.Set("X-Forwarded-For", clientAddress)
		recordReached(r)
	}), nil))
	return server.Listener.Addr().String(), func() {
		server.Close()
		c.Close()
	}
}

func (p *player) callThrough(ctx context.Context, name, address string, gates []node) {
	listed := &Event{Kind: "proxy", Who: name}
	for _, g := range gates {
		listed.Names = append(listed.Names, g.Name)
	}
	record(listed)
	sleep(ctx, 4*time.Second)
	every(ctx, 40*time.Millisecond, func() {
		e := &Event{Kind: pick([]string{"honest", "odd"}), Who: name, ID: fmt.Sprint("call", p.ids.Add(1))}
		if e.Kind == "honest" {
			raw(e, address, fmt.Sprintf("%s /v1/a?b HTTP/1.1\r\nHost: shop.example\r\nCall: %s\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n{}", pick([]string{"POST", "PUT"}), e.ID, frontKey), "")
			return
		}
		var smuggled string
		e.Text, smuggled = oddRequest(e.ID)
		raw(e, address, e.Text, smuggled)
	})
}

// forbidden reads a call as a lax API would, and reports whether the rules forbid that.
func forbidden(e *Event) bool {
	target, _, _ := strings.Cut(e.Path, "?")
	if u, err := url.ParseRequestURI(target); err == nil {
		target = u.Path
	}
	target = path.Clean("/" + strings.ReplaceAll(regexp.MustCompile(`;[^/]*`).ReplaceAllString(target, ""), `\`, "/"))
	hosts := strings.FieldsFunc(strings.ToLower(e.Node), func(r rune) bool { return strings.ContainsRune(",:[]@ ", r) })
	return strings.HasPrefix(target, "/admin") || target == "/facts" || e.Reason == "DELETE" || e.Reason == "CONNECT" ||
		slices.Contains(hosts, "admin.example") || slices.Contains(hosts, "admin.example.")
}

func (c *checker) judgeProxies(healthy func(gate string, e *Event, token uint64) bool) {
	byID := func(e *Event) string { return e.ID }
	reached, sent := group(c.by["api"], byID), group(slices.Concat(c.by["honest"], c.by["odd"]), byID)
	for _, e := range c.by["api"] {
		evidence, via := append(sent[e.ID], e), "an unknown proxy"
		if len(evidence) > 1 {
			via = evidence[0].Who
		}
		c.test("D43 D60 no forbidden or unchecked call reaches the API through "+via, !forbidden(e) && e.GotTenant != "", 0, "", evidence...)
		c.test("D61 the API sees no forged value through "+via, e.GotTenant == tenantOf(frontKey) && e.Who == clientAddress && !strings.Contains(e.Text, "forged"), 0, "", evidence...)
	}
	for _, e := range c.by["tunnel"] {
		c.test("D61 the only tunnel to the API is a WebSocket", strings.EqualFold(e.Reason, "websocket"), 0, "", append(sent[e.ID], e)...)
	}
	for _, proxy := range c.by["proxy"] {
		for _, e := range where(c.by["honest"], func(e *Event) bool { return e.Who == proxy.Who }) {
			n := len(reached[e.ID])
			c.test("D60 the API gets each allowed call once, and no refused one", n == 1 && (e.Status == 200 || e.Status == 0) || n == 0 && e.Status != 200, 0, fmt.Sprint(n, " reached it"), e)
			c.test("D60 no call fails while one gate is healthy, through "+e.Who, e.Status == 200 || !slices.ContainsFunc(proxy.Names, func(g string) bool { return healthy(g, e, 0) }), 0, "", e)
			if strings.HasSuffix(e.Who, "middleware") && e.Status != 200 {
				c.test("D57 D58 a middleware that gets no allow for an honest call answers 503", e.Status == 503, 0, "", e)
			}
			if c.rolling(e) && e.Who != "gate" {
				c.test("D76 no call through a proxy fails during an upgrade", e.Status == 200, 0, "", e)
			}
		}
	}
}

// holdConnections keeps 2,000 silent connections to an address, and replaces the oldest all the time.
func holdConnections(ctx context.Context, address string) {
	var held []net.Conn
	for sleep(ctx, 4*time.Millisecond) {
		if conn, err := net.DialTimeout("tcp", address, time.Second); err == nil {
			held = append(held, conn)
		}
		if len(held) > 2000 {
			held[0].Close()
			held = held[1:]
		}
	}
	for _, conn := range held {
		conn.Close()
	}
}
