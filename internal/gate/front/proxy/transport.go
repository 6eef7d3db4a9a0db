package proxy

import (
	"context"
	"net"
	"net/http"
)

// A transport sends each call of the stock path to the upstream at most once.
//
// If a connection that was used before ends with no answer, net/http may send the call again, though the upstream may have
// done the work. It cannot repeat a call that has a body, so only those share connections. Every other call gets a new one.
// Forbidding the repeat would not do: a call would then fail if the upstream had just closed an idle connection.
type transport struct {
	shared *http.Transport
	// single resets each connection when its call is over, so that it does not hold a port for a minute more.
	single *http.Transport
	// upgrades closes in the usual way, since a reset could lose the last of what a WebSocket sent.
	upgrades *http.Transport
}

func newTransport() *transport {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.Proxy, base.DisableCompression = nil, true
	t := &transport{shared: base.Clone(), single: base.Clone(), upgrades: base.Clone()}
	t.shared.MaxIdleConns, t.shared.MaxIdleConnsPerHost = 1024, 1024
	t.single.DisableKeepAlives, t.upgrades.DisableKeepAlives = true, true
	t.single.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := base.DialContext(ctx, network, address)
		if tcp, ok := c.(*net.TCPConn); ok {
			_ = tcp.SetLinger(0) // this fails only if the connection has
		}
		return c, err
	}
	return t
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	switch {
	case r.Body != nil && r.Body != http.NoBody:
		return t.shared.RoundTrip(r)
	case r.Header.Get("Upgrade") != "":
		return t.upgrades.RoundTrip(r)
	default:
		return t.single.RoundTrip(r)
	}
}
