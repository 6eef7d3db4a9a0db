package link

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A starvedPort answers no hello while it is starved, and counts them.
type starvedPort struct {
	net.Listener
	t       *testing.T
	starved atomic.Bool
	hellos  atomic.Int32
}

func (p *starvedPort) Accept() (net.Conn, error) {
	for {
		c, err := p.Listener.Accept()
		if err != nil || !p.starved.Load() {
			return c, err
		}
		p.hellos.Add(1)
		context.AfterFunc(p.t.Context(), func() { c.Close() })
	}
}

func TestOneLaneScoutsAPeerWhoseHandshakesTimeOut(t *testing.T) {
	if runsVirtually(t, TestOneLaneScoutsAPeerWhoseHandshakesTimeOut) {
		return
	}
	port, s := &starvedPort{Listener: listen(t), t: t}, NewServer(keeper)
	port.starved.Store(true)
	s.Handle(Feed, pki.Gate, echo)
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	all.Go(func() { s.Serve(t.Context(), port) })
	const lanes = 6
	var up atomic.Int32
	for range lanes {
		all.Go(func() {
			Redial(t.Context(), gate, server, port.Addr().String(), Feed, func(ctx context.Context, c *Conn) { up.Add(1); c.Drain() })
		})
	}

	time.Sleep(20 * time.Second)
	port.hellos.Store(0)
	time.Sleep(time.Minute)
	if got, ofOneLane := port.hellos.Load(), int32(time.Minute/maxSilence); got > ofOneLane || got < ofOneLane/2 {
		t.Errorf("the peer was sent %d hellos in a minute, where one lane sends %d", got, ofOneLane)
	}
	port.starved.Store(false)
	time.Sleep(handshakeEnd)
	if got := up.Load(); got != lanes {
		t.Errorf("%d of %d lanes have come back", got, lanes)
	}
}

// After a full stop every lane of every node dials at once, and the handshakes starve each other.
func TestLanesThatHaveNeverBeenUpFollowAScoutAfterOneTimeout(t *testing.T) {
	if runsVirtually(t, TestLanesThatHaveNeverBeenUpFollowAScoutAfterOneTimeout) {
		return
	}
	port := &starvedPort{Listener: listen(t), t: t}
	port.starved.Store(true)
	var all sync.WaitGroup
	t.Cleanup(all.Wait)
	all.Go(func() { NewServer(keeper).Serve(t.Context(), port) })
	const lanes, watched = 6, 10 * time.Second
	for range lanes {
		all.Go(func() { Redial(t.Context(), gate, server, port.Addr().String(), Feed, func(context.Context, *Conn) {}) })
	}
	time.Sleep(watched)
	if got, most := port.hellos.Load(), int32(lanes+watched/maxSilence); got > most {
		t.Errorf("the peer was sent %d hellos, where a first try of each lane and one scout send %d", got, most)
	}
}
