package rpc

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/tollgate/tollgate/internal/gate/front/pace"
)

// The peer reads nothing until every flush has returned, and they are far more than the kernel holds.
func TestFlushNowWaitsForNoPeerAndLosesNothing(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer l.Close()
	peer, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	defer peer.Close()
	accepted, err := l.Accept()
	must(t, err)
	c := pace.Conn(accepted)
	defer c.Close()

	s, want := newSender(c, c), make([]byte, 32<<20)
	rand.NewChaCha8([32]byte{}).Read(want)
	for at := 0; at < len(want); at += 16 << 10 {
		s.mu.Lock()
		s.queued.Write(want[at:][:16<<10])
		s.mu.Unlock()
		s.flushNow()
	}
	got := make([]byte, len(want))
	_, err = io.ReadFull(peer, got)
	if must(t, err); !bytes.Equal(got, want) {
		t.Error("the peer got other bytes")
	}
}
