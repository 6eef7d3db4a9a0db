package link

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A pipeListener takes connections that a limiter cannot tell apart, by address or by how far they have come.
type pipeListener struct {
	net.Listener
	ctx   context.Context
	conns chan net.Conn
}

func (l pipeListener) Close() error { return nil }

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l pipeListener) dial() net.Conn {
	near, far := net.Pipe()
	l.conns <- far
	return near
}

func TestStrangersJustLikeANodeCannotPushOutItsHandshake(t *testing.T) {
	foreign := must(must(pki.NewAuthority()).Issue(pki.Identity{Name: "a/gate", Role: pki.Gate}))
	for knocker, survives := range map[*pki.Credentials]bool{gate: true, foreign: false} {
		now := time.Now()
		synctest.Test(t, func(t *testing.T) {
			time.Sleep(time.Until(now)) // when the certificates are good
			l, s := pipeListener{ctx: t.Context(), conns: make(chan net.Conn)}, NewServer(keeper)
			served := make(chan struct{}, 1)
			s.Handle(Feed, pki.Gate, func(context.Context, *Conn) { served <- struct{}{} })
			go s.Serve(t.Context(), l)

			config := gate.TLS()
			config.NextProtos = Feed.offer(knocker)
			config.VerifyConnection = func(tls.ConnectionState) error { // the flood comes while the keeper's answer is on its way
				for range 1100 {
					l.dial()
				}
				return nil
			}
			conn := l.dial()
			defer conn.Close()
			tls.Client(conn, config).Handshake()
			if synctest.Wait(); (len(served) == 1) != survives {
				t.Errorf("with its own authority's knock: %v; served: %v", knocker == gate, len(served) == 1)
			}
		})
	}
}
