package e2e

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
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
	eachProxy(t, func(w world, s shipped) {
		var runs atomic.Int32
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.URL.Path == "/drop" {
				runs.Add(1)
				panic(http.ErrAbortHandler)
			}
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
				w.Errorf("%v: the API ran it %d times, and the client got %v", c, runs.Load(), a)
			}
		}
	})
}

// A server that is told to close may leave a body unread, and the reset that follows can cut its answer short. Only nginx says so by itself.
// And a call that is sent on a connection which the API is just closing is lost, so one client's connection is not another's.
func TestProxiesDoNotTellTheAPIToClose(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		var told, shared atomic.Bool
		var connections sync.Map
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			told.CompareAndSwap(false, r.Close)
			_, seen := connections.LoadOrStore(r.Context().Value(http.LocalAddrContextKey), true) // a pointer, which each has its own of
			shared.CompareAndSwap(false, seen)
		})
		if a := p.raw("POST", "/", as(newKey()), "payload"); a.status != http.StatusOK || told.Load() != strings.HasPrefix(s.name, "nginx") {
			w.Errorf("the call got %v, and the API was told to close: %v", a, told.Load())
		}
		if shared.Load() && s.name != "haproxy" { // which shares only where a client can try again
			w.Error("two calls came on one connection")
		}
	})
}

const chunked = "Transfer-Encoding: chunked\r\n"

// A proxy must not pass on the start of one as if it were all.
func TestProxiesPassOnNoBrokenUploadAsWhole(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(_ http.ResponseWriter, r *http.Request) {
			if body, err := io.ReadAll(r.Body); r.Method == "POST" && err == nil {
				w.Errorf("the API took %q for whole", body)
			}
		})
		for _, start := range []string{"Content-Length: 100\r\n\r\nstart", chunked + "\r\n5\r\nstart\r\n", chunked + "\r\n5\r\nstart\r\nbroken\r\n"} {
			conn, err := net.Dial("tcp", p.address)
			w.must(err)
			conn.SetDeadline(time.Now().Add(patience))
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: %s\r\n%s", p.address, start)
			time.Sleep(100 * time.Millisecond) // for the check, which a caller that has gone would cancel
			conn.(*net.TCPConn).CloseWrite()
			io.Copy(io.Discard, conn)
			conn.Close()
		}
	})
}

func TestProxiesMakeNoParameterOfASemicolon(t *testing.T) {
	eachProxy(t, func(w world, s shipped) {
		p := s.before(w, func(rw http.ResponseWriter, r *http.Request) { io.WriteString(rw, r.URL.RawQuery) })
		if a := p.raw("GET", "/?memo=a;amount=9", as(newKey()), ""); a.body != "memo=a;amount=9" && a.body != "memo=a%3Bamount=9" {
			w.Errorf("the call got %v", a)
		}
	})
}
