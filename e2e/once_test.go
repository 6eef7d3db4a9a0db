package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/lab/knownbug"
)

// standIn starts a server in the place of a gate or an API, and returns its address.
func (w world) standIn(handler http.HandlerFunc) string {
	s := httptest.NewServer(handler)
	w.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

func allowAll(rw http.ResponseWriter, _ *http.Request) { rw.Header().Set("Tollgate-Decision", "allow") }

// An API that hangs up with no answer may have done the work, so no proxy may send it that call again.
func TestProxiesDoNotRepeatACallThatTheAPIDropped(t *testing.T) {
	for name, server := range map[string]func(dir, config string) *exec.Cmd{"nginx/tollgate.conf": nginx, "caddy/Caddyfile": caddy, "haproxy/haproxy.cfg": haproxy} {
		t.Run(name, func(t *testing.T) {
			w := world{T: t}
			var runs atomic.Int32
			api := w.standIn(func(_ http.ResponseWriter, r *http.Request) {
				io.Copy(io.Discard, r.Body)
				if r.URL.Path == "/drop" {
					runs.Add(1)
					panic(http.ErrAbortHandler)
				}
			})
			p := w.startProxy(name, server, []string{w.standIn(allowAll)}, func(config string) string {
				return strings.ReplaceAll(withoutFailover(config), "127.0.0.1:9000", api)
			})
			for _, c := range []struct{ method, body string }{{"GET", ""}, {"DELETE", ""}, {"PUT", "payload"}, {"POST", ""}, {"POST", "payload"}} {
				header := as(newKey()).with("Idempotency-Key", "1")
				// This leaves an idle connection to the API, if the proxy keeps any.
				w.eventually(func() error {
					if a := p.raw(c.method, "/", header, c.body); a.status != http.StatusOK {
						return fmt.Errorf("got %v", a)
					}
					return nil
				})
				runs.Store(0)
				if a := p.raw(c.method, "/drop", header, c.body); a.status != http.StatusBadGateway || runs.Load() != 1 {
					t.Errorf("%v: the API ran it %d times, and the client got %v", c, runs.Load(), a)
				}
			}
		})
	}
}

// A server that is told to close does not first read the rest of the body, and the reset that follows can cut its answer short.
func TestProxiesDoNotTellTheAPIToClose(t *testing.T) {
	for name, server := range map[string]func(dir, config string) *exec.Cmd{"nginx/tollgate.conf": nginx, "caddy/Caddyfile": caddy} {
		t.Run(name, func(t *testing.T) {
			w := world{T: t}
			var told atomic.Bool
			p := w.proxyBefore(name, server, func(_ http.ResponseWriter, r *http.Request) { told.CompareAndSwap(false, r.Close) })
			if a := p.raw("POST", "/", as(newKey()), "payload"); a.status != http.StatusOK || told.Load() {
				t.Errorf("the call got %v, and the API was told to close: %v", a, told.Load())
			}
		})
	}
}

// proxyBefore starts a proxy that allows every call to an API.
func (w world) proxyBefore(name string, server func(dir, config string) *exec.Cmd, api http.HandlerFunc) proxy {
	address := w.standIn(api)
	p := w.startProxy(name, server, []string{w.standIn(allowAll)}, func(config string) string {
		return strings.ReplaceAll(withoutFailover(config), "127.0.0.1:9000", address)
	})
	w.eventually(func() error {
		if a := p.raw("GET", "/", as(newKey()), ""); a.status != http.StatusOK {
			return fmt.Errorf("got %v", a)
		}
		return nil
	})
	return p
}

func TestCaddyKeepsAnUploadWholeIfTheAnswerBeginsEarly(t *testing.T) {
	if knownbug.MayShow(t, "T24", "the API did not get the whole upload") {
		return
	}
	w := world{T: t}
	p := w.proxyBefore("caddy/Caddyfile", caddy, func(rw http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(rw)
		control.EnableFullDuplex()
		control.Flush()
		n, err := io.Copy(io.Discard, r.Body)
		fmt.Fprint(rw, n, " ", err)
	})
	const size = 1_000_000
	c, err := net.Dial("tcp", p.address)
	w.must(err)
	defer c.Close()
	c.SetDeadline(time.Now().Add(patience))
	io.WriteString(c, "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n")
	time.Sleep(time.Second) // for the answer to begin
	go fmt.Fprintf(c, "%x\r\n%s\r\n0\r\n\r\n", size-1, make([]byte, size-1))
	var got []byte
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	if err == nil {
		got, err = io.ReadAll(answer.Body)
	}
	if string(got) != fmt.Sprint(size, " <nil>") {
		t.Errorf("the API did not get the whole upload: it says %q (%v)", got, err)
	}
}
