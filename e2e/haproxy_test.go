package e2e

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var haproxy program = haproxyWith{}.run

// brokenScript keeps the script from asking any gate.
const brokenScript = "FROM_CLIENT = nil\n"

// haproxyWith says how an HAProxy differs from the one that is shipped.
type haproxyWith struct {
	folder     string // of the files that go with its config
	moreScript string
	spoe       string // in place of each gate's spoe listener
}

// run does what the config's comments ask: it puts the files in place, and lists each gate in both sections, with a name
// of its own. The abstract socket gets another name too, since several of these run at once.
func (h haproxyWith) run(w world, dir, config string) *exec.Cmd {
	local := strings.NewReplacer("/etc/haproxy", dir, "abns@tollgate", "abns@"+rand.Text(), "\nglobal\n", "\nglobal\n    nbthread 2\n    maxconn 1000\n")
	edit := func(path string, change func(string) string) {
		text, err := os.ReadFile(path)
		w.must(err)
		w.must(os.WriteFile(filepath.Join(dir, filepath.Base(path)), []byte(change(local.Replace(string(text)))), 0o644))
	}
	folder := cmp.Or(h.folder, "../deploy/haproxy")
	edit(folder+"/tollgate.lua", func(script string) string { return script + h.moreScript })
	edit(config, func(text string) string {
		edit("../deploy/haproxy/tollgate-spoe.conf", func(agent string) string {
			if regexp.MustCompile(`timeout connect +60s`).MatchString(text) { // as withoutFailover leaves it
				return regexp.MustCompile(` [13]s\b`).ReplaceAllString(agent, " 60s")
			}
			return agent
		})
		const spoeLine = "server gate-0 127.0.0.1:7482"
		var agents []string
		text = regexp.MustCompile(`server gate-0 \S+`).ReplaceAllStringFunc(text, func(line string) string {
			if line == spoeLine {
				return line
			}
			server, address, agent := fmt.Sprintf("server gate-%d ", len(agents)+1), strings.Fields(line)[2], h.spoe
			if agent == "" {
				agent = w.spoeOf(address)
			}
			agents = append(agents, server+agent)
			return server + address
		})
		return strings.Replace(text, spoeLine, strings.Join(agents, "\n"), 1)
	})
	return exec.Command(installed("haproxy"), "-db", "-f", config)
}

// A target can hold more than a path, and the API might divide it differently.
func TestHAProxyGivesTheAPIThePathThatWasDecided(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	p := w.startProxy("haproxy/haproxy.cfg", haproxy, []string{w.allowingGate()})
	for _, target := range []string{"admin/open", "http://" + p.address + "/open", "a:b/open"} {
		a := p.raw("GET", target, as(newKey()), "")
		if e, _ := reached(a); e.URI != "/open" && (a.status != http.StatusBadRequest || a.verdict == allow) {
			t.Errorf("%s got %v", target, a)
		}
	}
}

// HAProxy goes on to its next rule when a script fails, and any server can answer 200.
func TestHAProxyLetsOnlyAGatesAllowThrough(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	stranger := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, _ *http.Request) { rw.Header().Set("Tollgate-Tenant", "acme") }))
	defer stranger.Close()
	gate := w.allowingGate()
	broken, misdirected := haproxyWith{moreScript: brokenScript, spoe: w.unusedAddress()}.run, haproxyWith{spoe: stranger.Listener.Addr().String()}.run
	for name, p := range map[string]proxy{
		"another server's 200":   w.startProxy("haproxy/haproxy.cfg", haproxy, []string{stranger.Listener.Addr().String()}),
		"SPOE to another server": w.startProxy("haproxy/haproxy.cfg", misdirected, []string{stranger.Listener.Addr().String()}),
		"a script that fails":    w.startProxy("haproxy/haproxy.cfg", broken, []string{gate}),
	} {
		if a := p.raw("GET", "/", as(newKey()), ""); a.status != http.StatusBadGateway {
			t.Errorf("after %s, the client got %v", name, a)
		}
	}
}

// Many callers send their whole body before they read. If HAProxy closed after its answer, they would never see it.
func TestHAProxyTakesTheBodyOfACallThatItRefuses(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer limited" { // any other call gets no gate's answer
			rw.Header().Set("Tollgate-Decision", "limit")
			rw.Header().Set("Retry-After", "7")
			http.Error(rw, "the gate's reason", http.StatusTooManyRequests)
		}
	}))
	defer gate.Close()
	p := w.startProxy("haproxy/haproxy.cfg", haproxy, []string{gate.Listener.Addr().String()}, withoutFailover)
	body := strings.Repeat("x", 500_000) // far more than HAProxy's buffer
	length := fmt.Sprint("Content-Length: ", len(body))
	for _, c := range []struct {
		key, header, body string
		status            int
	}{
		{"limited", length, body, 429},
		{"limited", "Transfer-Encoding: chunked", fmt.Sprintf("%x\r\n%s\r\n0\r\n\r\n", len(body), body), 429},
		{"unanswered", length, body, 502},
		{"limited", length + "\r\nExpect: 100-continue", "", 429}, // this caller must not be told to send its body
	} {
		conn, err := net.Dial("tcp", p.address)
		w.must(err)
		defer conn.Close()
		conn.SetDeadline(time.Now().Add(patience))
		answers := bufio.NewReader(conn)
		ask := func(header string) answer {
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n", p.address, c.key, header)
			response, err := http.ReadResponse(answers, nil)
			return read(response, err, time.Now())
		}
		a := ask(c.header)
		if a.status != c.status || c.status == 429 && (a.Get("Retry-After") != "7" || !strings.Contains(a.body, "the gate's reason")) {
			t.Errorf("%s, %q: before its body, the call got %v", c.key, c.header, a)
		}
		if c.body == "" {
			continue
		}
		// Only an answer to another call shows that HAProxy has read all of the body, and as a body.
		if _, err := io.WriteString(conn, c.body); err != nil {
			t.Errorf("%s, %q: %v", c.key, c.header, err)
		} else if a := ask("Content-Length: 0"); a.status != c.status {
			t.Errorf("%s, %q: the next call got %v", c.key, c.header, a)
		}
	}
}

// A versioned stands in for a gate that is at a version, and that a wait brings to the one that is wanted.
type versioned struct {
	version, lostBelow atomic.Uint64
	down, catchesUp    atomic.Bool
}

func (g *versioned) serve(rw http.ResponseWriter, r *http.Request) {
	wanted, _ := strconv.ParseUint(r.Header.Get("Tollgate-Min-Version"), 10, 64)
	if g.catchesUp.Load() && r.Header.Get("Tollgate-Max-Wait") == "2000" {
		g.version.Store(max(wanted, g.version.Load()))
	}
	refuse := func(status int, reason string) {
		rw.Header().Set("Tollgate-Decision", decisions[status])
		rw.Header().Set("Tollgate-Reason", reason)
		rw.WriteHeader(status)
	}
	if g.down.Load() {
		panic(http.ErrAbortHandler)
	} else if wanted > g.version.Load() {
		refuse(http.StatusServiceUnavailable, "version_ahead")
		return
	}
	rw.Header().Set("Tollgate-Version", fmt.Sprint(g.version.Load()))
	if wanted > 0 && wanted < g.lostBelow.Load() {
		refuse(http.StatusUnauthorized, "version_lost")
		return
	}
	allowAll(rw, r)
}

func TestHAProxyNeverShowsAClientAnOlderVersion(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	var ahead, behind versioned
	ahead.version.Store(1 << 40)
	behind.version.Store(7)
	start := func(lasts string) proxy {
		edit := strings.NewReplacer("version_lasts int(5)", "version_lasts int("+lasts+")").Replace
		return w.startProxy("haproxy/haproxy.cfg", haproxy, []string{w.standIn(ahead.serve), w.standIn(behind.serve)}, withoutFailover, edit)
	}
	p := start("3600") // so that a stall cannot end it
	at := func(version uint64) error {
		if a := p.raw("GET", "/", as("key"), ""); a.status != http.StatusOK || a.version != version {
			return fmt.Errorf("got %v, want version %d", a, version)
		}
		return nil
	}
	w.eventually(func() error { return at(1 << 40) })
	for range 30 {
		w.must(at(1 << 40))
	}

	// The only gate that had the version dies. One that is cut off must not answer without it, and a healthy one is waited for.
	ahead.down.Store(true)
	w.want(p.raw("GET", "/", as("key"), ""), "version_ahead")
	w.want(p.raw("GET", "/", as("key").at(7), ""), allow) // a client's own token is all that it asks for
	behind.catchesUp.Store(true)
	w.must(at(1 << 40))

	// A restore loses that version, which is no fault of a client that did not present it.
	behind.version.Store(1 << 50)
	behind.lostBelow.Store(1 << 50)
	w.must(at(1 << 50))
	w.want(p.raw("GET", "/", as("key").at(1<<40), ""), "version_lost")

	// The cluster is made anew, and its versions will never reach the old ones.
	p = start("1")
	w.must(at(1 << 50))
	behind.catchesUp.Store(false)
	behind.lostBelow.Store(0)
	behind.version.Store(3)
	w.eventually(func() error { return at(3) })
}

func TestHAProxyPresentsTheVersionThatEndedASession(t *testing.T) {
	t.Parallel()
	w := world{T: t}
	var presented atomic.Value
	gate := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/readyz" {
			presented.Store(r.Header.Get("Tollgate-Min-Version"))
			rw.Header().Set("Tollgate-Decision", "allow")
			rw.Header().Set("Tollgate-Version", "730")
		}
	}))
	defer gate.Close()
	lasting := func(config string) string {
		return regexp.MustCompile(`(tollgate_version_lasts +)int\(\d+\)`).ReplaceAllString(config, "${1}int(600)")
	}
	for _, next := range []string{"/pay", "/tollgate/sessions"} {
		p := w.startProxy("haproxy/haproxy.cfg", haproxy, []string{gate.Listener.Addr().String()}, withoutFailover, lasting)
		p.raw("DELETE", "/tollgate/sessions", as(newKey()), "")
		if p.raw("DELETE", next, as(newKey()), ""); presented.Load() != "730" {
			t.Errorf("%s came with the version %q", next, presented.Load())
		}
	}
}
