package link

import (
	"context"
	"errors"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock/clocktest"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// stalling is a socket whose process stalls during its first read or write, which then finds its deadline past.
type stalling struct {
	net.Conn
	stall time.Duration
}

func (s *stalling) do(move func([]byte) (int, error), p []byte) (int, error) {
	time.Sleep(s.stall)
	s.stall = 0
	return move(p)
}

func (s *stalling) Read(p []byte) (int, error)  { return s.do(s.Conn.Read, p) }
func (s *stalling) Write(p []byte) (int, error) { return s.do(s.Conn.Write, p) }

func TestSilenceIsCountedOnlyWhileAwake(t *testing.T) {
	for name, c := range map[string]struct {
		move  func(watched, []byte) (int, error)
		limit time.Duration
	}{"read": {watched.Read, maxSilence}, "write": {watched.Write, maxStall}} {
		for _, stall := range []time.Duration{0, time.Minute} {
			synctest.Test(t, func(t *testing.T) {
				ours, _ := net.Pipe()
				start := time.Now()
				_, err := c.move(watched{&stalling{ours, stall}}, make([]byte, 1))
				if awake := time.Since(start) - stall; !errors.Is(err, os.ErrDeadlineExceeded) || (awake-c.limit).Abs() > 100*time.Millisecond {
					t.Errorf("after a stall of %v, a %s waited %v and ended with %v", stall, name, awake, err)
				}
			})
		}
	}
}

func TestASlowWriteSendsEachByteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const text = "slowly"
		ours, theirs := net.Pipe()
		go watched{ours}.Write([]byte(text))
		got := make([]byte, len(text))
		for i := range got {
			time.Sleep(time.Second)
			must(theirs.Read(got[i : i+1]))
		}
		if string(got) != text {
			t.Errorf("got %q", got)
		}
	})
}

// heldListener holds back the first read of a connection, so that its handshake is under way at both ends.
type heldListener struct {
	net.Listener
	reading, resume chan struct{}
}

type heldConn struct {
	net.Conn
	held *heldListener
}

func (l *heldListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return &heldConn{c, l}, err
}

func (c *heldConn) Read(p []byte) (int, error) {
	if c.held != nil {
		close(c.held.reading)
		<-c.held.resume
		c.held = nil
	}
	return c.Conn.Read(p)
}

func TestLanesLifelinesAndHandshakesOutliveAFreeze(t *testing.T) {
	lifelineUp, lifelineDown := make(chan struct{}), make(chan struct{})
	s := NewServer(keeper)
	s.Handle(Feed, pki.Gate, echo)
	s.Handle(Lifeline, pki.Gate, func(_ context.Context, c *Conn) {
		defer close(lifelineDown)
		c.Recv(new(nodev1.LifelineHello))
		close(lifelineUp)
		c.Drain()
	})
	plain, held := listen(t), &heldListener{listen(t), make(chan struct{}), make(chan struct{})}
	go s.Serve(t.Context(), plain)
	go s.Serve(t.Context(), held)

	lane := dial(t, plain.Addr().String())
	go HoldLifeline(t.Context(), gate, server, plain.Addr().String(), 1, func() {})
	<-lifelineUp
	dialled := make(chan error)
	go func() {
		c, err := Dial(t.Context(), gate, server, held.Addr().String(), Feed)
		if err == nil {
			defer c.Close()
			err = roundTrip(c, 1)
		}
		dialled <- err
	}()
	<-held.reading

	clocktest.Freeze(t, handshakeEnd+pingEvery)
	close(held.resume)
	if err := <-dialled; err != nil {
		t.Errorf("a handshake: %v", err)
	}
	if err := roundTrip(lane, 1); err != nil {
		t.Errorf("a lane: %v", err)
	}
	select {
	case <-lifelineDown:
		t.Error("the lifeline ended")
	default:
	}
}
