package proxy

import (
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"time"

	"github.com/tollgate/tollgate/api/reply"
	"github.com/tollgate/tollgate/internal/gate/front/http1"
)

// serveStock serves a call that net/http has read.
func (p *Proxy) serveStock(w http.ResponseWriter, r *http.Request) {
	l := loanOf(r)
	l.expectHead(false)
	l.caller.server.probe.Count()
	if countHeaders(r) > maxHeaders {
		r.Trailer = nil // net/http keeps the call until its body ends
		l.caller.socket.distrust()
		w.Header().Set("Connection", "close")
		hurry(w)
		http.Error(w, "A call may have 100 headers and trailers at most.", http.StatusRequestHeaderFieldsTooLarge)
		return
	}
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	x.call = callOf(r)
	caller := l.caller.socket
	defer caller.endCall()
	if !p.admit(caller, x) {
		hurry(w)
		lingerAfter(r)
		reply.Writer{ForPages: p.trust.Preflights}.Refuse(w, &x.public, x.answer.At.Wall/1e9, x.answer.Detail())
		return
	}
	if r.ProtoAtLeast(1, 1) {
		p.pass(w, r, x, caller)
		return
	}
	// In HTTP/1.0 an answer may end with its connection. Only a reset can say that it was cut, by the upstream or by the gate's death.
	whole := false
	resetOnClose(caller.Conn, true)
	defer func() {
		if resetOnClose(caller.Conn, !whole); !whole {
			caller.Close() // before net/http can end any TLS properly
		}
	}()
	p.pass(w, r, x, caller) // which panics if the answer breaks off
	whole = true
}

// lingerAfter is for a call that is turned down with its body unread.
func lingerAfter(r *http.Request) {
	if r.ContentLength != 0 {
		loanOf(r).lingerUntil.Store(new(time.Now().Add(peerTimeout)))
	}
}

func callOf(r *http.Request) call {
	peer, _, _ := net.SplitHostPort(r.RemoteAddr)
	c := call{
		method: []byte(r.Method), host: []byte(r.Host), target: []byte(r.RequestURI),
		peer: []byte(peer), secure: r.TLS != nil, bare: reply.IsBare(r),
	}
	for name, values := range r.Header {
		for _, value := range values {
			c.headers = append(c.headers, http1.Header{Name: []byte(name), Value: []byte(value)})
		}
	}
	c.weight = stockWeight + c.headWeight() + uploadWeight(r)
	return c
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

// followAnswer bills an answer's status and its cost, keeps the cost from the caller, and settles when the body ends.
func (x *exchange) followAnswer(r *http.Response) {
	x.bill.Status = r.StatusCode
	reply.TakeCost(r.Header, x.bill.AddCost)
	if r.StatusCode == http.StatusSwitchingProtocols {
		return
	}
	reply.TakeCost(r.Trailer, x.bill.AddCost) // only their names have come
	r.Body = closing{r.Body, func() {
		reply.TakeCost(r.Trailer, x.bill.AddCost)
		x.bill.Send()
	}}
}

// pass sends an allowed call to the upstream.
func (p *Proxy) pass(w http.ResponseWriter, r *http.Request, x *exchange, caller *conn) {
	x.bill = p.courier.Open(x.public.Ticket)
	defer x.bill.Send()
	lightened := x.weight - uploadWeight(r)
	uploaded := func() {
		if len(r.Trailer) == 0 { // net/http keeps any until the call ends
			caller.lighten(lightened)
		}
	}
	defer p.watchLapse(x).Stop()
	var in, out *permit
	defer func() { in.release(); out.release() }()
	tell := func(h http.Header) { reply.Tell(h, &x.public, x.answer.At.Wall/1e9) }
	// net/http would throw away some of a body that is still on its way when the answer begins. Once it is told not to,
	// it no longer makes sure that the body is over before it reads the next call, so such an answer ends the connection.
	_ = http.NewResponseController(w).EnableFullDuplex() // HTTP/2 needs no telling
	var body *upload
	closeIfEarly := func(status int) {
		if r.ProtoMajor == 1 && r.ContentLength != 0 && (body == nil || !body.over.Load()) {
			w.Header().Set("Connection", "close")
			if !accepts(status) {
				lingerAfter(r)
			}
		}
	}
	(&httputil.ReverseProxy{
		Transport:  p.transport,
		BufferPool: smallPieces,
		// Rewrite runs after the headers that Connection names are dropped, so a caller cannot
		// have ours dropped.
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.RawQuery = r.In.URL.RawQuery // no rule sees it, so what Go cannot parse need not be dropped
			r.SetURL(p.upstream)
			maps.DeleteFunc(r.Out.Header, func(name string, values []string) bool { return p.withholds(name, []byte(values[0])) })
			x.vouch(func(name string, value []byte) { r.Out.Header.Set(name, string(value)) })
			r.Out.Trailer = nil
			if r.Out.Body != nil {
				in = p.permit(caller, x, inward)
				body = &upload{ReadCloser: r.Out.Body, permit: in, methods: x.findMethods(), atEnd: uploaded}
				awaitsContinue := r.In.Header.Get("Expect") != "" // which a read would send, in the upstream's place
				r.Out.Body, r.Out.Close = body, awaitsContinue || body.mayBeACall()
			}
			if body != nil || !strings.EqualFold(r.Out.Header.Get("Upgrade"), "websocket") {
				// An upgrade to h2c would carry further calls past the gate, unseen. So could a body, since an upgrade does not say "close".
				r.Out.Header.Del("Upgrade")
				r.Out.Header.Del("Connection")
			}
		},
		ModifyResponse: func(r *http.Response) error {
			if r.StatusCode != http.StatusSwitchingProtocols {
				closeIfEarly(r.StatusCode)
				out = p.permit(caller, x, flowOf(r.ContentLength))
			} else if upstream, ok := r.Body.(io.ReadWriteCloser); ok && body == nil {
				in = p.permit(caller, x, inward)
				r.Body = tunnel{upstream, p.copier, in}
			}
			if body != nil && !body.over.Load() { // its delivery may outlast the answer, which must not wait for that
				r.Body = closing{r.Body, func() { _ = http.NewResponseController(w).Flush() }}
			}
			x.followAnswer(r)
			w.Header()["Content-Type"] = nil // if the upstream names none, net/http would guess one
			tell(r.Header)
			return nil
		},
		ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
			if r.Context().Err() == nil {
				p.complain(err)
				x.bill.Status = http.StatusBadGateway
			}
			closeIfEarly(http.StatusBadGateway)
			tell(w.Header())
			http.Error(w, noAnswer, http.StatusBadGateway)
		},
	}).ServeHTTP(w, r)
}
