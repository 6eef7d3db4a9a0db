package proxy

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
)

// A transport gives each call of the stock path a connection of its own, in HTTP/1.1.
//
// If a connection that was used before ends with no answer, net/http may send a call again, though the upstream may have
// done the work. And a call with a body must be its connection's last, as the package's comment says.
// In HTTP/2 net/http repeats a call whose stream is reset, and keeps 4 MiB of each answer that is read slowly.
type transport struct {
	// single resets each connection when its call is over, so that it does not hold a port for a minute more.
	single *http.Transport
	// upgrades closes in the usual way, since a reset could lose the last of what a WebSocket sent.
	upgrades *http.Transport
}

func newTransport(secure *tls.Config) *transport {
	base := http.DefaultTransport.(*http.Transport).Clone()
	base.Proxy, base.DisableCompression = nil, true
	base.MaxIdleConnsPerHost = -1 // keeps none, where DisableKeepAlives would also say "close" with every call
	base.TLSClientConfig, base.Protocols = secure, new(http.Protocols)
	base.Protocols.SetHTTP1(true)
	t := &transport{single: base.Clone(), upgrades: base}
	t.single.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		c, err := base.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		_ = c.(*net.TCPConn).SetLinger(0) // this fails only if the connection has
		return answerFirst{c}, nil
	}
	return t
}

func (t *transport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Upgrade") != "" {
		return t.upgrades.RoundTrip(r)
	}
	return t.single.RoundTrip(r)
}

// answerFirst leaves it to Read to say that a connection has failed. An upstream may answer and close
// with the body unread, and net/http would drop that answer if it heard of the failed write first.
type answerFirst struct{ net.Conn }

func (c answerFirst) Write(p []byte) (int, error) {
	_, _ = c.Conn.Write(p)
	return len(p), nil
}
