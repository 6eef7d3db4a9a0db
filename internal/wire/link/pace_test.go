package link

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/wrapperspb"
)

// No handler sees a ping, so none could bound a flood of them.
func TestAFloodOfPingsIsReadSlowly(t *testing.T) {
	if runsVirtually(t, TestAFloodOfPingsIsReadSlowly) {
		return
	}
	c := must(Dial(t.Context(), gate, server, serve(t, echo), Feed))
	defer c.Close()
	began := time.Now()
	if _, err := c.tls.Write(bytes.Repeat(ping, pingBurst+pingsPerSecond)); err != nil {
		t.Fatal(err)
	}
	c.Send(new(wrapperspb.BytesValue))
	if err := c.Recv(new(wrapperspb.BytesValue)); err != nil || time.Since(began) < 900*time.Millisecond {
		t.Errorf("the answer came after %v: %v", time.Since(began), err)
	}
}
