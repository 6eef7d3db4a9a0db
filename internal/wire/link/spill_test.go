package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

func numbered(n int) []byte { return bytes.Repeat([]byte{byte(n)}, 100_000+n) }

func TestALaneThatNeverWaitsKeepsItsOrderThroughAFullSocket(t *testing.T) {
	const messages = 200 // far more than a socket holds
	sent, result := make(chan struct{}), make(chan error, 1)
	c := dial(t, serve(t, func(_ context.Context, c *Conn) {
		<-sent
		var err error
		for n := 0; n < messages && err == nil; n++ {
			err = c.RecvBytes(func(b []byte) error {
				if !bytes.Equal(b, numbered(n)) {
					return fmt.Errorf("message %d has %d bytes of %d", n, len(b), b[0])
				}
				return nil
			})
		}
		result <- err
	}))
	c.NeverWait(32 << 20)
	for n := range messages {
		if err := c.SendJoined(numbered(n)[:1], numbered(n)[1:]); err != nil {
			t.Error(err)
		}
	}
	close(sent)
	if err := <-result; err != nil {
		t.Fatal(err)
	}
}

func TestALaneThatNeverWaitsFailsOnceItsBacklogIsFull(t *testing.T) {
	c := dial(t, serve(t, func(context.Context, *Conn) { <-t.Context().Done() }))
	c.NeverWait(1 << 20)
	var err error
	for n := 0; n < 1000 && err == nil; n++ {
		err = c.SendJoined(nil, numbered(0))
	}
	if !errors.Is(err, errBacklog) {
		t.Fatalf("sending 100 MB to a peer that reads nothing gave %v", err)
	}
	<-c.Done()
}

func BenchmarkSendAndReceiveWithoutWaiting(b *testing.B) {
	listener := must(socket.Listen("127.0.0.1:0"))
	server := NewServer(keeper)
	server.Handle(Feed, pki.Gate, func(_ context.Context, c *Conn) {
		c.NeverWait(1 << 20)
		answer := func(m []byte) error { return c.SendJoined(nil, m) }
		for c.RecvBytes(answer) == nil {
		}
	})
	go server.Serve(b.Context(), listener)
	c := must(Dial(b.Context(), gate, keeper.Identity().Name, listener.Addr().String(), Feed))
	defer c.Close()
	c.NeverWait(1 << 20)
	body := make([]byte, 100)
	b.ReportAllocs()
	for b.Loop() {
		if err := errors.Join(c.SendJoined([]byte{1}, body), c.RecvBytes(func([]byte) error { return nil })); err != nil {
			b.Fatal(err)
		}
	}
}
