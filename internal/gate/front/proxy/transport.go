package proxy

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"

	"github.com/tollgate/tollgate/api/reply"
)

// A transport gives each call of the stock path a connection of its own, in HTTP/1.1.
//
// If a connection that was used before ends with no answer, net/http may send a call again, though the upstream may have
// done the work. And a call with a body is its connection's last, as the package's comment says.
// In HTTP/2 net/http repeats a call whose stream is reset, and keeps 4 MiB of each answer that is read slowly.
type transport struct {
	// single resets each connection when its call is over, so that it does not hold a port for a minute more.
	single *http.Transport
	// upgrades closes in the usual way, since a reset could lose the last of what a WebSocket sent.
	upgrades *http.Transport
}

func newTransport(ls *links) *transport {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.Proxy, base.DisableCompression = nil, true
	base.MaxIdleConnsPerHost = -1 // keeps none, where DisableKeepAlives would also say "close" with every call
	base.TLSClientConfig, base.Protocols = ls.tls, new(http.Protocols)
	base.Protocols.SetHTTP1(true)
	t := &transport{single: base.Clone(), upgrades: base}
	t.single.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
		conn, socket, err := ls.connect(ctx)
		if d, ok := ctx.Value(deliveryKey{}).(*delivery); ok && err == nil {
			return d.adopt(conn, socket), nil
		}
		return conn, err
	}
	t.single.DialTLSContext = t.single.DialContext
	return t
}

// hideInterimCost runs before httputil's own hook, which passes an interim answer on.
func hideInterimCost(_ int, h textproto.MIMEHeader) error {
	reply.TakeCost(http.Header(h), func([]byte) {})
	return nil
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.WithContext(httptrace.WithClientTrace(r.Context(), &httptrace.ClientTrace{Got1xxResponse: hideInterimCost}))
	switch {
	case r.Header.Get("Upgrade") != "":
		return t.upgrades.RoundTrip(r)
	case r.Body != nil:
		return deliver(t.single, r)
	}
	return t.single.RoundTrip(r)
}
