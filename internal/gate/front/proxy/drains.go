package proxy

import (
	"context"
	"crypto/tls"
	"io"
	"sync/atomic"
	"time"
)

const (
	// The upstream is asked again this often while calls have bodies, since it may have been replaced.
	askEvery = time.Minute
	// An answer holds for longer, so that the next comes before it runs out.
	answerHolds = 2 * askEvery

	// http2Hello is HTTP/2's preface and its empty settings, without which a server logs an error.
	http2Hello = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
)

// drainage is what is known of whether the upstream drains bodies: whether it finds the end of each body itself,
// so that one which a handler leaves unread is never taken for the start of the next call.
//
// No call can show that, since it is the handlers that differ. But a server that offers HTTP/2 gives its
// handlers bodies and not connections, and a TLS handshake shows that offer without making a call.
// See journal/decisions/sharing-after-a-body.md.
type drainage struct {
	asked, offered atomic.Pointer[time.Time] // when the last handshake began, and the last that found HTTP/2; nil for never
}

// sharesAfterBody reports whether another call may follow a body. Even a careful server may not look for one with a method such as GET.
func (p *Proxy) sharesAfterBody(method string) bool {
	return expectsBody(method) && (p.DrainsBodies || p.links.drainsBodies())
}

// drainsBodies reports whether the upstream is known to. It never waits.
func (ls *links) drainsBodies() bool {
	if ls.tls == nil {
		return false
	}
	d := &ls.drainage
	if asked := d.asked.Load(); !isWithin(asked, askEvery) && d.asked.CompareAndSwap(asked, new(time.Now())) {
		go func() {
			if ls.offersHTTP2() {
				d.offered.Store(d.asked.Load())
			} else {
				d.offered.Store(nil)
			}
		}()
	}
	return isWithin(d.offered.Load(), answerHolds)
}

func isWithin(t *time.Time, span time.Duration) bool { return t != nil && time.Since(*t) < span }

func (ls *links) offersHTTP2() bool {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	dialer := tls.Dialer{Config: ls.tls.Clone()}
	dialer.Config.NextProtos, dialer.Config.ClientSessionCache = []string{"h2", "http/1.1"}, nil
	conn, err := dialer.DialContext(ctx, "tcp", ls.address)
	if err != nil {
		return false
	}
	defer conn.Close()
	offers := conn.(*tls.Conn).ConnectionState().NegotiatedProtocol == "h2"
	if offers {
		_, _ = io.WriteString(conn, http2Hello) // the offer stands either way
	}
	return offers
}
