package link

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// watchOne serves one lifeline. opened is closed once the hello is there, and died then says what the keeper made of the end.
func watchOne(t *testing.T) (address string, opened chan struct{}, died chan bool) {
	s, l := NewServer(keeper), listen(t)
	opened, died = make(chan struct{}), make(chan bool, 1)
	s.Handle(Lifeline, pki.Gate, func(_ context.Context, c *Conn) {
		c.reader.Peek(4) // more than the pings that can come first
		close(opened)
		start, dead := c.WatchLifeline()
		died <- dead && start == 7
	})
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	serving.Go(func() { s.Serve(t.Context(), l) })
	return l.Addr().String(), opened, died
}

func openLifeline(t *testing.T, address string) *Conn {
	c := must(Dial(t.Context(), gate, server, address, Lifeline))
	t.Cleanup(func() { c.Close() })
	c.greet(c.LocalAddr().String(), 7)
	return c
}

// proxyTo passes one connection on. It returns its own address, and its connection to the keeper.
func proxyTo(t *testing.T, address string) (string, *net.TCPConn) {
	l, far := listen(t), must(net.Dial("tcp", address))
	t.Cleanup(func() { far.Close() })
	go func() {
		near := must(l.Accept())
		defer near.Close()
		go io.Copy(struct{ io.Writer }{far}, struct{ io.Reader }{near}) // by reads and writes, since a splice stops at an urgent byte
		io.Copy(near, far)
	}()
	return l.Addr().String(), far.(*net.TCPConn)
}

// The socket is closed as the system would close it. The process has read nothing for a while, as when it takes long to die.
func TestALifelineShowsADeath(t *testing.T) {
	address, opened, died := watchOne(t)
	c := openLifeline(t, address)
	<-opened
	time.Sleep(2 * pingEvery)
	c.resets.Close()
	if !<-died {
		t.Error("the keeper sees no death")
	}
}

func TestALifelineShowsNoDeathOfALiveGate(t *testing.T) {
	t.Run("that stops", func(t *testing.T) {
		address, opened, died := watchOne(t)
		ctx, stop := context.WithCancel(t.Context())
		go func() { <-opened; stop() }()
		if HoldLifeline(ctx, gate, server, address, 7, func() {}); <-died {
			t.Error("the keeper sees a death")
		}
	})
	t.Run("that is paused", func(t *testing.T) {
		address, _, died := watchOne(t)
		c := openLifeline(t, address)
		c.sending.Lock()
		defer c.sending.Unlock()
		if <-died {
			t.Error("the keeper sees a death")
		}
	})
	t.Run("whose proxy hangs up", func(t *testing.T) {
		address, opened, died := watchOne(t)
		near, far := proxyTo(t, address)
		openLifeline(t, near)
		<-opened
		if far.CloseWrite(); <-died {
			t.Error("the keeper sees a death")
		}
	})
}

// A transparent proxy dials from the gate's own address and port. That takes privileges, so here the gate names the proxy's instead.
func TestALifelineShowsNoDeathWhenATransparentProxyStops(t *testing.T) {
	address, opened, died := watchOne(t)
	near, far := proxyTo(t, address)
	c := must(Dial(t.Context(), gate, server, near, Lifeline))
	defer c.Close()
	c.greet(far.LocalAddr().String(), 7)
	<-opened
	far.CloseWrite() // first, since a close with unread bytes is a reset
	if far.Close(); <-died {
		t.Error("the keeper sees a death, so bills will not wait for this live gate")
	}
}

func TestALifelineFromAGateOfFormat8ShowsADeath(t *testing.T) {
	address, opened, died := watchOne(t)
	c := must(Dial(t.Context(), gate, server, address, Lifeline))
	defer c.Close()
	c.Send(&nodev1.LifelineHello{Address: c.LocalAddr().String(), Start: 7})
	<-opened
	if c.resets.Close(); !<-died {
		t.Error("the keeper sees no death")
	}
}
