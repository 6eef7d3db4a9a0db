package proxy

import (
	"bufio"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/gate/gatetest"
)

// Turns for reads are not enough: a thousand connections can each have hundreds of calls that have been read already.
func TestEveryCallTakesATurnBeforeItIsAnswered(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var turns atomic.Int64
	p := New(gatetest.Stale(t), request.Trust{}, new(url.URL), slog.New(slog.DiscardHandler))
	s := NewServer(p, NewPort(16, func() { turns.Add(1) }), nil)
	defer s.Shutdown(t.Context())
	go s.Serve(l)

	c, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.SetDeadline(time.Now().Add(time.Minute))
	const calls = 100
	io.WriteString(c, strings.Repeat("GET / HTTP/1.1\r\nHost:\r\n\r\nOPTIONS * HTTP/1.1\r\nHost:\r\n\r\n", calls/2))
	answers := bufio.NewReader(c)
	for answered := int64(1); answered <= calls; answered++ {
		answer, err := http.ReadResponse(answers, nil)
		if err != nil {
			t.Fatal(err)
		}
		io.Copy(io.Discard, answer.Body)
		if took := turns.Load(); took < answered {
			t.Fatalf("%d calls were answered on %d turns", answered, took)
		}
	}
}

func TestTheUpstreamGetsAKeyOnlyIfItIsToBeKept(t *testing.T) {
	for _, keeps := range []bool{false, true} {
		s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) { r.Header.Write(w) }, func(p *Proxy) {
			p.trust.KeyHeader, p.KeepsKey = "x-api-key", keeps
		})
		for _, key := range []string{"X-Api-Key: own", "Authorization: Bearer own", "Authorization: Basic b3duOg=="} {
			for _, more := range []string{"", "TE: trailers\r\n"} {
				status, got := s.dial().ask("GET / HTTP/1.1\r\nHost: g\r\nX_api_key: STOLEN\r\n" + key + "\r\n" + more + "\r\n")
				if status != http.StatusOK || strings.Contains(got, key) != keeps || strings.Contains(got, "STOLEN") {
					t.Errorf("with KeepsKey %v, the upstream got %q", keeps, got)
				}
			}
		}
	}
}

// An upstream that hangs up with no answer may have done the work. One that closes a connection which it took for idle has not.
func TestACallIsNeitherRepeatedNorLostToAnIdleConnection(t *testing.T) {
	var runs atomic.Int32
	var used sync.Map
	upstream := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		_, wasIdle := used.LoadOrStore(r.Context().Value(&used), true)
		if r.URL.Path == "/drop" {
			runs.Add(1)
		}
		if r.URL.Path == "/drop" || r.URL.Path == "/close-if-idle" && wasIdle {
			panic(http.ErrAbortHandler)
		}
	}))
	upstream.Config.ConnContext = func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, &used, c) }
	upstream.Start()
	defer upstream.Close()
	address, _ := url.Parse(upstream.URL)
	p := New(new(lenientGate), request.Trust{}, address, slog.New(slog.DiscardHandler))
	send := func(method, path, body string, header http.Header) int {
		r, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
		r.Header = header
		p.pass(w, r, new(exchange), anyCaller())
		return w.Code
	}
	for _, header := range []http.Header{{"Idempotency-Key": {"1"}}, {"Connection": {"Upgrade"}, "Upgrade": {"websocket"}}} {
		for _, method := range []string{"GET", "HEAD", "POST", "PUT", "DELETE"} {
			for _, body := range []string{"", "payload"} {
				send(method, "/", body, header)
				runs.Store(0)
				if status := send(method, "/drop", body, header); status != http.StatusBadGateway || runs.Load() != 1 {
					t.Errorf("%s %q with %v ran %d times, and got %d", method, body, header, runs.Load(), status)
				}
			}
			send(method, "/", "", header)
			if status := send(method, "/close-if-idle", "", header); status != http.StatusOK {
				t.Errorf("%s with %v got %d as the upstream closed an idle connection", method, header, status)
			}
		}
	}
}

// A connection that the gate closed in the usual way would hold its port for a minute.
func TestAConnectionForOneCallIsReset(t *testing.T) {
	ended := make(chan error, 1)
	upstream := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		c, _, _ := http.NewResponseController(w).Hijack()
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(c, "HTTP/1.1 204 No Content\r\n\r\n")
		_, err := c.Read(make([]byte, 1))
		ended <- err
	}))
	defer upstream.Close()
	address, _ := url.Parse(upstream.URL)
	New(new(lenientGate), request.Trust{}, address, slog.New(slog.DiscardHandler)).pass(httptest.NewRecorder(), httptest.NewRequest("GET", "/", nil), new(exchange), anyCaller())
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection ended with %v", err)
	}
}

// gateBefore serves allowed calls as a gate would, and returns its address.
func gateBefore(t *testing.T, api http.HandlerFunc) string { return newSite(t, false, api).address }

// Unless it is told otherwise, net/http throws away some of a body when the answer begins.
func TestAnUploadStaysWholeIfTheAnswerBeginsEarly(t *testing.T) {
	gate := gateBefore(t, func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		control.EnableFullDuplex()
		if r.URL.Path == "/early" {
			control.Flush()
		}
		got, err := io.ReadAll(r.Body)
		fmt.Fprint(w, sha256.Sum256(got), " ", err)
	})
	const size = 1_000_000
	body := make([]byte, size)
	rand.Read(body[1:])
	body[0] = 'x'
	for path, early := range map[string]bool{"/early": true, "/late": false} {
		c, err := net.Dial("tcp", gate)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		fmt.Fprintf(c, "POST %s HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n", path)
		begun := make(chan struct{})
		go func() {
			if early { // a gate that holds the answer back is waiting to throw the rest away
				select {
				case <-begun:
				case <-time.After(2 * time.Second):
				}
			}
			fmt.Fprintf(c, "%x\r\n%s\r\n0\r\n\r\n", size-1, body[1:])
		}()
		answer, err := http.ReadResponse(bufio.NewReader(c), nil)
		if close(begun); err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(answer.Body); string(got) != fmt.Sprint(sha256.Sum256(body), " <nil>") || !early && answer.Close {
			t.Errorf("%s: the API says %q (%v), and the connection closes: %v", path, got, err, answer.Close)
		}
	}
}

// What is left of a body that nobody wanted must never be read as the next call.
func TestAConnectionEndsWithAnAnswerThatCameBeforeTheBody(t *testing.T) {
	gate := gateBefore(t, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Connection", "close")
		w.WriteHeader(http.StatusConflict)
	})
	// A call with an upgrade that is not ASCII fails before it is rewritten.
	for header, status := range map[string]int{"": http.StatusConflict, "Connection: Upgrade\r\nUpgrade: é\r\n": http.StatusBadGateway} {
		c, err := net.Dial("tcp", gate)
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(c, "POST / HTTP/1.1\r\nHost: a\r\n"+header+"Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(c), nil); err != nil || answer.StatusCode != status || !answer.Close {
			t.Errorf("with %q, got %v, %v", header, answer, err)
		}
	}
}

func TestTheUpstreamGetsNoHeaderThatMovesItsPath(t *testing.T) {
	s := newSite(t, false, func(w http.ResponseWriter, r *http.Request) { r.Header.Write(w) })
	for _, more := range []string{"", "TE: trailers\r\n"} {
		_, got := s.dial().ask("GET / HTTP/1.1\r\nHost: g\r\nSCRIPT_NAME: /forged\r\npath_info: /forged\r\nClient_id: own\r\n" + more + "\r\n")
		if strings.Contains(got, "forged") || !strings.Contains(got, "own") {
			t.Errorf("the upstream got %q", got)
		}
	}
}

func TestACallWithACredentialOfAnySchemeIsNoPreflight(t *testing.T) {
	p := allowing("http://api", request.Trust{Preflights: true})
	c := NewServer(p, NewPort(16, func() {}), nil).newCaller(new(tape))
	for _, credential := range [][]string{nil, {"Token revoked"}} {
		r := httptest.NewRequest("OPTIONS", "/", nil)
		r.Header = http.Header{"Origin": {"a"}, "Access-Control-Request-Method": {"GET"}, "Authorization": credential}
		x := &exchange{call: callOf(r)}
		if p.admit(c.socket, x); x.request.Preflight != (credential == nil) {
			t.Errorf("with %q, it is a preflight: %v", credential, x.request.Preflight)
		}
	}
}
