package link

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// serveAsGate runs handler on a gate's port for neighbours.
func serveAsGate(t *testing.T, creds *pki.Credentials, handler func(context.Context, *Conn)) (address string) {
	s, l := NewServer(creds), listen(t)
	s.Handle(Neighbour, pki.Gate, handler)
	var serving sync.WaitGroup
	serving.Go(func() { s.Serve(t.Context(), l) })
	t.Cleanup(serving.Wait)
	return l.Addr().String()
}

func TestAGateThatWasDialledWaitsForTurns(t *testing.T) {
	if runsVirtually(t, TestAGateThatWasDialledWaitsForTurns) {
		return
	}
	address := serveAsGate(t, regionsGates, func(_ context.Context, c *Conn) {
		c.SendBytes(make([][]byte, 8*bytesPerTurn)...)
		c.Finish()
	})
	err := NewDialer(gate).Use(t.Context(), "a/thief", address, Neighbour, func(_ context.Context, c *Conn) {
		for range cap(c.shared.turns) {
			c.shared.turns <- struct{}{}
		}
		drained := make(chan error, 1)
		go func() { drained <- c.Drain() }()
		time.Sleep(500 * time.Millisecond)
		if len(drained) > 0 {
			t.Error("the flood was read while every turn was taken")
		}
		<-c.shared.turns
		if err := <-drained; !errors.Is(err, io.EOF) {
			t.Errorf("the flood was not read to its end: %v", err)
		}
	})
	if err != nil {
		t.Error(err)
	}
}

// A lateListener stands for a starved node, at which every connection waits in a long queue.
type lateListener struct {
	net.Listener
	late chan net.Conn
	ctx  context.Context
}

func (l lateListener) Accept() (net.Conn, error) {
	select {
	case c := <-l.late:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l lateListener) queue(wait time.Duration, running *sync.WaitGroup) {
	for c, err := l.Listener.Accept(); err == nil; c, err = l.Listener.Accept() {
		running.Go(func() {
			clock.Sleep(l.ctx, wait)
			select {
			case l.late <- c:
			case <-l.ctx.Done():
				c.Close()
			}
		})
	}
}

func TestALaneComesUpAtANodeThatAnswersEveryHelloLate(t *testing.T) {
	if runsVirtually(t, TestALaneComesUpAtANodeThatAnswersEveryHelloLate) {
		return
	}
	s, l := NewServer(keeper), lateListener{listen(t), make(chan net.Conn), t.Context()}
	s.Handle(Feed, pki.Gate, echo)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { l.queue(3*handshakeEnd, &running) })
	running.Go(func() { s.Serve(t.Context(), l) })

	var w wire
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	Redial(ctx, gate, server, w.to(t, l.Addr().String()), Feed, func(_ context.Context, c *Conn) {
		defer cancel()
		if err := roundTrip(c, 1); err != nil {
			t.Error(err)
		}
		w.cut.Store(true)
		if err := c.Drain(); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("after a patient handshake, a silent cut ended the lane with %v", err)
		}
	})
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Error("the lane never came up")
	}
}
