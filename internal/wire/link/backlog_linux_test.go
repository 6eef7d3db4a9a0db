package link

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// An impatient dialler hangs up where it would wait for an answer.
type impatient struct{ net.Conn }

func (i impatient) Read([]byte) (int, error) {
	i.Close()
	return 0, net.ErrClosed
}

// A watchedQueue counts the answers to its first connections, each of which costs a key exchange and a signature.
type watchedQueue struct {
	net.Listener
	first   int
	answers atomic.Int32
}

type countedAnswers struct {
	net.Conn
	answers *atomic.Int32
}

func (q *watchedQueue) Accept() (net.Conn, error) {
	c, err := q.Listener.Accept()
	if q.first--; err != nil || q.first < 0 {
		return c, err
	}
	return countedAnswers{c, &q.answers}, nil
}

func (c countedAnswers) NetConn() net.Conn { return c.Conn }

func (c countedAnswers) Write(p []byte) (int, error) {
	c.answers.Add(1)
	return c.Conn.Write(p)
}

func TestHellosWhoseDiallersHaveGoneCostNoHandshake(t *testing.T) {
	const gone = 100
	queue := &watchedQueue{Listener: listen(t), first: gone}
	address := queue.Addr().String()
	for range gone {
		config := gate.TLS()
		config.NextProtos = Feed.offer(gate)
		_ = tls.Client(impatient{must(socket.Dial(t.Context(), address))}, config).Handshake() // it fails once the hello is sent
	}

	s := NewServer(keeper)
	s.Handle(Feed, pki.Gate, echo)
	ctx, stop := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(ctx, queue) })
	Redial(ctx, gate, server, address, Feed, func(_ context.Context, c *Conn) {
		if roundTrip(c, 1) == nil {
			stop()
		}
	})
	stop()
	serving.Wait()
	if n := queue.answers.Load(); n > 0 {
		t.Errorf("a live dialler waited behind %d answers to %d that had gone", n, gone)
	}
}
