// Package proxy puts a gate in front of an upstream, for those who have no proxy of their own.
//
// Its callers are strangers, so it never believes their facts, and the upstream sees no header
// of theirs that claims an identity or an address.
package proxy

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/api/batch"
	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate"
	"github.com/tollgate/tollgate/internal/gate/front/request"
)

// New returns a handler that passes allowed calls to upstream, and refuses the rest. A Port must serve it.
func New(g *gate.Gate, trust request.Trust, upstream *url.URL, log *slog.Logger) http.Handler {
	trust.Facts = false
	return &proxy{
		gate: g, trust: trust, upstream: upstream, transport: newTransport(),
		log: log, complain: rate.Sometimes{Interval: 10 * time.Second},
	}
}

type proxy struct {
	gate      *gate.Gate
	trust     request.Trust
	upstream  *url.URL
	transport http.RoundTripper
	log       *slog.Logger
	complain  rate.Sometimes
}

// An exchange is the working space for one request.
type exchange struct {
	request request.Request
	answer  gate.Answer
	public  batch.Answer
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (p *proxy) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c := connOf(r)
	c.expectHead(false)
	if countHeaders(r) > maxHeaders {
		r.Trailer = nil // net/http keeps the call until its body ends
		c.distrust()
		w.Header().Set("Connection", "close")
		hurry(w)
		http.Error(w, "A call may have 100 headers and trailers at most.", http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	x.request.Reset(&p.trust)
	for name, values := range r.Header {
		for _, value := range values {
			x.request.Add([]byte(name), []byte(value))
		}
	}
	peer, _, _ := net.SplitHostPort(r.RemoteAddr)
	x.request.Direct([]byte(r.Method), []byte(r.Host), []byte(r.RequestURI), []byte(peer))
	x.request.Preflight = x.request.Preflight && reply.IsBare(r)
	x.request.Decide(p.gate, &x.answer)
	x.answer.Public(&x.public)
	if len(x.public.Tenant) > 0 && x.public.Reason == batch.Allowed && !x.answer.IsAnonymous() { // a call that is allowed with no key is still a stranger's
		c.trust(x.public.Tenant)
	} else if x.public.Reason.Status() == http.StatusUnauthorized {
		c.distrust()
	}
	// A stranger can time a thousand waits to end together, with more calls already read behind each.
	c.port.takeTurn()
	if x.public.Reason != batch.Allowed {
		hurry(w)
		reply.Writer{ForPages: p.trust.Preflights}.Refuse(w, &x.public, x.answer.At.Wall/1e9, x.answer.Detail())
		return
	}
	p.pass(w, r, x)
}

// countHeaders includes the trailers that a call announces. One line can name thousands, and net/http keeps each as it does a header.
func countHeaders(r *http.Request) int {
	n := len(r.Trailer)
	for _, values := range r.Header {
		n += len(values)
	}
	return n
}

// hurry bounds the life of a refused call. net/http would keep it for as long as its caller sent no body, or took no answer.
func hurry(w http.ResponseWriter) {
	control, end := http.NewResponseController(w), time.Now().Add(peerTimeout)
	_ = control.SetReadDeadline(end) // these fail only if the connection has
	_ = control.SetWriteDeadline(end)
}

func (p *proxy) pass(w http.ResponseWriter, r *http.Request, x *exchange) {
	tell := func(h http.Header) { reply.Tell(h, &x.public, x.answer.At.Wall/1e9) }
	// net/http would throw away some of a body that is still on its way when the answer begins. Once it is told not to,
	// it no longer makes sure that the body is over before it reads the next call, so such an answer ends the connection.
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 needs no telling
	var body *upload
	closeIfEarly := func() {
		if r.ProtoMajor == 1 && r.ContentLength != 0 && (body == nil || !body.over.Load()) {
			w.Header().Set("Connection", "close")
		}
	}
	(&httputil.ReverseProxy{
		Transport: p.transport,
		// Rewrite runs after the headers that Connection names are dropped, so a caller cannot
		// have ours dropped.
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.RawQuery = r.In.URL.RawQuery // no rule sees it, so what Go cannot parse need not be dropped
			r.SetURL(p.upstream)
			reply.DropClaims(r.Out.Header)
			r.SetXForwarded()
			if x.request.Relayed {
				keepRelaysWord(r)
			}
			r.Out.Header.Set("X-Forwarded-For", string(x.request.IP))
			reply.SetIdentity(r.Out.Header, &x.public)
			reply.DropLookalikes(r.Out.Header, p.trust.KeyHeader)
			r.Out.Trailer = nil
			if r.Out.Body != nil {
				body = &upload{ReadCloser: r.Out.Body}
				r.Out.Body = body
			}
			if !strings.EqualFold(r.Out.Header.Get("Upgrade"), "websocket") {
				// An upgrade to h2c would carry further calls past the gate, unseen.
				r.Out.Header.Del("Upgrade")
				r.Out.Header.Del("Connection")
			}
		},
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode != http.StatusSwitchingProtocols {
				closeIfEarly()
			}
			tell(r.Header)
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if r.Context().Err() == nil {
				p.complain.Do(func() { p.log.Warn("the upstream failed", "upstream", p.upstream.Host, "error", err) })
			}
			closeIfEarly()
			tell(w.Header())
			http.Error(w, "The call was allowed, but the upstream did not answer.", http.StatusBadGateway)
		},
	}).ServeHTTP(w, r)
}

// keepRelaysWord passes on how a call reached a trusted proxy, which may have ended TLS. Of a list, only the last
// is that proxy's own word. The host and the path are not among these, since the upstream must serve those that were decided.
func keepRelaysWord(r *httputil.ProxyRequest) {
	for _, name := range []string{"X-Forwarded-Proto", "X-Forwarded-Port"} {
		list := strings.Join(r.In.Header[name], ",")
		if last := strings.TrimSpace(list[strings.LastIndexByte(list, ',')+1:]); last != "" {
			r.Out.Header.Set(name, last)
		}
	}
}

// An upload is a call's body, and knows whether it has been read to its end.
type upload struct {
	io.ReadCloser
	over atomic.Bool
}

func (u *upload) Read(p []byte) (int, error) {
	n, err := u.ReadCloser.Read(p)
	if err == io.EOF {
		u.over.Store(true)
	}
	return n, err
}
