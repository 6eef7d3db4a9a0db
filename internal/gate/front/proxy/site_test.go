package proxy

import (
	"bufio"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/request"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
)

// A site is a proxy before an API. It allows every call as acme's, but for those to /refused and /other.
type site struct {
	*testing.T
	*Server
	api     *httptest.Server
	address string

	*lenientGate
	byStock, apiConnections atomic.Int64
}

func allowing(upstream string, trust request.Trust) *Proxy {
	address, _ := url.Parse(upstream)
	return New(&lenientGate{hold: make(chan struct{})}, trust, address, slog.New(slog.DiscardHandler))
}

type lenientGate struct {
	decided atomic.Int64
	hold    chan struct{} // a call to /held sends on it, and then waits for it

	secondThought atomic.Pointer[policy.Reason] // what it says of calls that are open, if not that they are allowed
}

func (*lenientGate) Now() clock.Instant { return clock.Instant{} }

func (g *lenientGate) Wait(*gate.Call, *gate.Answer) {
	g.hold <- struct{}{}
	<-g.hold
}

func (g *lenientGate) Check(c *gate.Call, _ clock.Instant, a *gate.Answer) bool {
	g.decided.Add(1)
	*a = gate.Answer{}
	a.Reason, a.Tenant = policy.Allowed, "acme"
	if strings.HasPrefix(string(c.URI), "/other") {
		a.Tenant = "other"
	}
	if strings.HasPrefix(string(c.URI), "/refused") {
		a.Reason = policy.BadRequest
	}
	return string(c.URI) != "/held"
}

func (*lenientGate) Settle([]gate.Settlement, func()) { panic("it gives no tickets") }

func (*lenientGate) WatchLapse(*gate.Call, *gate.Answer) *gate.Lapse { return nil }

func (g *lenientGate) Recheck(o *gate.OpenCall, _ *gate.Answer) policy.Reason {
	if reason := g.secondThought.Load(); reason != nil && (*reason != policy.KeyExpired || !o.OutlastsExpiry) {
		return *reason
	}
	return policy.Allowed
}

func (*lenientGate) Preview(*gate.Call, *gate.Answer) policy.Reason { return policy.Allowed }
func (*lenientGate) Refuse(reason policy.Reason, _ error, a *gate.Answer) {
	*a = gate.Answer{}
	a.Reason = reason
}

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// newSite has TLS on both sides of the proxy, or on neither.
func newSite(t *testing.T, secure bool, api http.HandlerFunc, settings ...func(*Proxy)) *site {
	s := &site{T: t, api: httptest.NewUnstartedServer(api)}
	s.api.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			s.apiConnections.Add(1)
		}
	}
	if secure {
		s.api.TLS = &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
		s.api.StartTLS()
	} else {
		s.api.Start()
	}
	t.Cleanup(s.api.Close)
	p := allowing(s.api.URL, request.Trust{})
	for _, set := range settings {
		set(p)
	}
	p.log = slog.New(slog.NewTextHandler(failOnWrite{t}, &slog.HandlerOptions{Level: slog.LevelError}))
	s.lenientGate = p.gate.(*lenientGate)
	stock := p.transport.(*transport)
	if secure {
		roots := s.api.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs
		p.links.tls.RootCAs = roots
		for _, each := range []*http.Transport{stock.single, stock.upgrades} {
			each.TLSClientConfig.RootCAs = roots
		}
	}
	p.transport = roundTripper(func(r *http.Request) (*http.Response, error) { s.byStock.Add(1); return stock.RoundTrip(r) })
	l, err := net.Listen("tcp", "127.0.0.1:0")
	s.must(err)
	s.Server, s.address = NewServer(p, NewPort(1000, NewTurns().Take), s.api.TLS), l.Addr().String()
	go s.Serve(quietListener{l})
	t.Cleanup(func() { s.Shutdown(t.Context()) })
	return s
}

// failOnWrite hears of a panic, which the server survives.
type failOnWrite struct{ *testing.T }

func (f failOnWrite) Write(p []byte) (int, error) { f.Errorf("%s", p); return len(p), nil }

type quietListener struct{ net.Listener }

func (l quietListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return socket.Quiet(c), err
}

func eachWay(t *testing.T, api http.HandlerFunc, test func(*site)) {
	t.Run("plain", func(t *testing.T) { test(newSite(t, false, api)) })
	t.Run("tls", func(t *testing.T) { test(newSite(t, true, api)) })
}

func (s *site) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

// A client is one connection to a site.
type client struct {
	net.Conn
	site *site
	in   *bufio.Reader
}

func (s *site) dial() *client {
	c, err := net.Dial("tcp", s.address)
	s.must(err)
	s.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(2 * time.Minute))
	if s.tls != nil {
		secure := tls.Client(c, &tls.Config{InsecureSkipVerify: true})
		return &client{secure, s, bufio.NewReader(secure)}
	}
	return &client{c, s, bufio.NewReader(c)}
}

func get(path string) string { return "GET " + path + " HTTP/1.1\r\nHost: g\r\n\r\n" }

// begin sends some text, and returns the head of the next answer.
func (c *client) begin(text string) *http.Response {
	c.site.Helper()
	io.WriteString(c, text)
	method, _, _ := strings.Cut(text, " ")
	answer, err := http.ReadResponse(c.in, &http.Request{Method: method})
	c.site.must(err)
	return answer
}

func (c *client) ask(text string) (status int, body string) {
	c.site.Helper()
	answer := c.begin(text)
	got, err := io.ReadAll(answer.Body)
	c.site.must(err)
	return answer.StatusCode, string(got)
}

// anyCaller is for a call that is passed on with no server.
func anyCaller() *conn {
	socket, _ := net.Pipe()
	return NewPort(1000, func() {}).admit(socket)
}
