package proxy

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/tollgate/tollgate/internal/gate/front/request"
)

func TestAHeldCallIsNotClosedAsAStrangers(t *testing.T) {
	s := newSite(t, false, func(http.ResponseWriter, *http.Request) {})
	c := s.dial()
	io.WriteString(c, get("/held"))
	<-s.hold
	s.port.strangers.Shed(0)
	s.hold <- struct{}{}
	if status, _ := c.ask(""); status != http.StatusOK {
		t.Errorf("got %d", status)
	}
}

// A throng is a listener at which so many connections wait.
type throng struct {
	net.Listener
	waiting int
}

func (*throng) Close() error { return nil }

func (l *throng) Accept() (net.Conn, error) {
	if l.waiting == 0 {
		return nil, net.ErrClosed
	}
	l.waiting--
	c, peer := net.Pipe()
	return c, peer.Close()
}

func TestABurstIsAcceptedNoFasterThanItsCallsGetTurns(t *testing.T) {
	l, turns := &throng{waiting: 1024}, 0 // any more would push the first out
	s := NewServer(allowing("http://api", request.Trust{}), NewPort(10_000, func() { turns++ }), nil)
	defer s.Shutdown(t.Context())
	if s.Serve(l); turns < 4 { // a call takes a few to shake hands and be read
		t.Errorf("the listener waited for %d turns", turns)
	}
}
