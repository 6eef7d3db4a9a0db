package link

import (
	"context"
	"errors"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/tollgate/tollgate/internal/wire/pki"
)

// serveAsGate runs handler on a gate's port for neighbours.
func serveAsGate(t *testing.T, creds *pki.Credentials, handler func(context.Context, *Conn)) (address string) {
	s, l := NewServer(creds), listen(t)
	s.Handle(NeighbourBank, pki.Gate, handler)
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
	err := NewDialer(gate).Use(t.Context(), "a/thief", address, NeighbourBank, func(_ context.Context, c *Conn) {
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
