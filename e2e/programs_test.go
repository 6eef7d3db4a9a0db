package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tollgate/tollgate/internal/wire/pki"
	"github.com/tollgate/tollgate/lab/cluster"
	"github.com/tollgate/tollgate/lab/port"
)

// A program returns the command that runs a proxy with a config, which is in a folder of its own.
type program func(w world, dir, config string) *exec.Cmd

// A shipped is a config in deploy/, and one build of the proxy that it is for.
type shipped struct {
	name, config   string
	program        program
	afterAStranger int // the status of a call for which something other than a gate has answered
}

var (
	nginx, caddy = nginxAt(installed("nginx")), caddyAt("caddy")

	debianProxies = []shipped{
		{"nginx", "nginx/tollgate.conf", nginx, http.StatusBadGateway},
		{"caddy", "caddy/Caddyfile", caddy, http.StatusServiceUnavailable},
		{"haproxy", "haproxy/haproxy.cfg", haproxy, http.StatusBadGateway},
	}
	currentProxies = []shipped{
		{"nginx-current", "nginx/tollgate.conf", nginxAt(current("sbin/nginx")), http.StatusBadGateway},
		{"caddy-current", "caddy/Caddyfile", caddyAt(current("bin/caddy")), http.StatusServiceUnavailable},
		{"traefik", "traefik/traefik-dynamic.yaml", traefik, http.StatusServiceUnavailable},
	}
)

// installed finds one of Debian's servers, whose folder is not on most users' PATH.
func installed(name string) string {
	if path, err := exec.LookPath(name); err == nil {
		return path
	}
	return "/usr/sbin/" + name
}

// current names a file that .ci/install-proxies supplies. To test other releases, have PROXIES name the folder that it gave them.
func current(name string) string {
	path, _ := filepath.Abs(filepath.Join(cmp.Or(os.Getenv("PROXIES"), "../.tollgate/proxies"), name))
	return path
}

func needCurrentProxies(t *testing.T) {
	if _, err := os.Stat(current("installed")); err != nil {
		t.Skip("this needs Traefik, and a current Caddy and nginx: .ci/install-proxies installs them with micromamba")
	}
}

// eachProxy runs a test that needs no cluster, once for each build of each proxy.
func eachProxy(t *testing.T, test func(world, shipped)) { eachOf(t, "", test) }

// eachOf is eachProxy for those whose names match a pattern.
func eachOf(t *testing.T, pattern string, test func(world, shipped)) {
	t.Parallel()
	for i, s := range slices.Concat(debianProxies, currentProxies) {
		if regexp.MustCompile(pattern).MatchString(s.name) {
			t.Run(s.name, func(t *testing.T) {
				if i >= len(debianProxies) {
					needCurrentProxies(t)
				}
				test(world{T: t}, s)
			})
		}
	}
}

func (s shipped) start(w world, gates []string, edits ...func(string) string) proxy {
	return w.startProxy(s.config, s.program, gates, edits...)
}

// before starts the proxy with a gate that allows every call to an API.
func (s shipped) before(w world, api http.HandlerFunc, edits ...func(string) string) proxy {
	return s.between(w, allowAll, api, edits...)
}

// between starts the proxy with stand-ins for a gate and an API. The API speaks HTTP/2 as well.
func (s shipped) between(w world, gate, api http.HandlerFunc, edits ...func(string) string) proxy {
	server := httptest.NewUnstartedServer(api)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	w.Cleanup(server.Close)
	toAPI := strings.NewReplacer("127.0.0.1:9000", server.Listener.Addr().String()).Replace
	return s.start(w, []string{w.standIn(gate)}, append(edits, withoutFailover, toAPI)...)
}

// startCurrentProxies starts each of those.
func (w world) startCurrentProxies(gates ...cluster.Gate) map[string]proxy {
	proxies := map[string]proxy{}
	for _, s := range currentProxies {
		proxies[s.name] = s.start(w, addressesOf(gates))
	}
	return proxies
}

func addressesOf(gates []cluster.Gate) (addresses []string) {
	for _, g := range gates {
		addresses = append(addresses, strings.TrimPrefix(g.HTTP, "http://"))
	}
	return addresses
}

// switchedOn turns one of a config's switches on, as its comments say to.
func switchedOn(name string) func(string) string {
	return func(config string) string {
		return regexp.MustCompile(`(?m)^(\s*)#`+name+` `).ReplaceAllString(config, "$1")
	}
}

func nginxAt(path string) program {
	return func(w world, dir, config string) *exec.Cmd {
		main := "daemon off; master_process off; user root; pid nginx.pid; error_log stderr; events {} http { access_log off; include " + config + ";"
		for _, kind := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
			main += kind + "_temp_path temp;"
		}
		w.must(os.WriteFile(filepath.Join(dir, "nginx.conf"), []byte(main+"}"), 0o644))
		return exec.Command(path, "-p", dir, "-c", "nginx.conf", "-e", "stderr")
	}
}

// caddyAt leaves HTTP/3 off, because the tests hold the UDP port of the same number.
func caddyAt(path string) program {
	return func(w world, dir, config string) *exec.Cmd {
		const options = "{\nadmin off\ndefault_bind 127.0.0.1\nauto_https disable_redirects\nservers {\nprotocols h1 h2\n}\n}\n"
		second, err := port.Reserve("")
		w.must(err)
		w.Cleanup(second.Release)
		text, err := os.ReadFile(config)
		w.must(err)
		w.must(os.WriteFile(config, []byte(strings.ReplaceAll(string(text), ":7479", strings.TrimPrefix(second.Address(), "127.0.0.1"))), 0o644))
		w.must(os.WriteFile(filepath.Join(dir, "Main"), []byte(options+"import "+config+"\n"), 0o644))
		cmd := exec.Command(path, "run", "--adapter", "caddyfile", "--config", filepath.Join(dir, "Main"))
		cmd.Env = append(os.Environ(), "XDG_CONFIG_HOME="+dir, "XDG_DATA_HOME="+dir)
		return cmd
	}
}

// traefik makes the static config fit the dynamic one.
func traefik(w world, dir, config string) *exec.Cmd {
	checks, err := port.Reserve("")
	w.must(err)
	w.Cleanup(checks.Release)
	dynamic, err := os.ReadFile(config)
	w.must(err)
	text, err := os.ReadFile("../deploy/traefik/traefik.yaml")
	w.must(err)
	w.must(os.CopyFS(filepath.Join(dir, "plugins-local"), os.DirFS("../deploy/traefik/plugins-local")))
	local := strings.NewReplacer("127.0.0.1:7479", checks.Address(), "127.0.0.1:8080", w.listenerOf(config))
	w.must(os.WriteFile(config, []byte(local.Replace(string(dynamic))), 0o644))
	w.must(os.WriteFile(filepath.Join(dir, "traefik.yaml"), []byte(local.Replace(string(text))), 0o644))
	cmd := exec.Command(current("bin/traefik"), "--configFile=traefik.yaml")
	cmd.Dir = dir
	return cmd
}

// listenerOf reads where a proxy is to listen from its config's last line, which startProxy has added.
func (w world) listenerOf(config string) string {
	text, err := os.ReadFile(config)
	w.must(err)
	return string(regexp.MustCompile(`# listen on (.*)\n$`).FindSubmatch(text)[1])
}

// forAnyHost has Caddy serve every host, as the other proxies do.
func forAnyHost(config string) string {
	return strings.Replace(config, "http://127.0.0.1:8080 {", "http://:8080 {", 1)
}

// withTLS has nginx or Caddy serve HTTP/2 over TLS. The others serve it in the clear.
func (w world) withTLS() func(string) string {
	authority, err := pki.NewAuthority()
	w.must(err)
	creds, err := authority.Issue(pki.Identity{Name: "any/name", Role: pki.Keeper}, "127.0.0.1")
	w.must(err)
	dir := w.TempDir()
	cert, key := dir+"/cert.pem", dir+"/key.pem"
	w.must(creds.Save(dir+"/ca.pem", cert, key))
	return strings.NewReplacer(
		"http://127.0.0.1:8080 {", fmt.Sprintf("https://127.0.0.1:8080 {\n\ttls %s %s", cert, key),
		"listen 127.0.0.1:8080;", fmt.Sprintf("listen 127.0.0.1:8080 ssl http2; ssl_certificate %s; ssl_certificate_key %s;", cert, key),
	).Replace
}

// withoutFailover is for a test in which no gate fails. A check or a health check that is late, as on a
// busy machine, has the proxy turn to another gate, as it should.
func withoutFailover(config string) string {
	config = strings.NewReplacer("health_uri /livez", "", "default-server check ", "default-server ", "healthCheck: {path: /readyz, interval: 100ms, timeout: 1s}", "healthCheck: {path: /readyz, timeout: 60s}",
		"{dialTimeout: 1s, responseHeaderTimeout: 6s}", "{dialTimeout: 60s}").Replace(config)
	return regexp.MustCompile(`(timeout(?: connect| server)? +)[13]s\b`).ReplaceAllString(config, "${1}60s")
}

// allowingGate starts a server that allows every check, as a gate would.
func (w world) allowingGate() string {
	return w.standIn(func(rw http.ResponseWriter, _ *http.Request) {
		rw.Header().Set("Tollgate-Decision", "allow")
		rw.Header().Set("Tollgate-Version", "1")
	})
}
