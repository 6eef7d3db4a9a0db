package handshake

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"testing"
	"time"

	sockets "github.com/tollgate/tollgate/internal/sys/socket"
)

// A visitor is a connection that comes from where it says, and knows whether it was closed.
type visitor struct {
	net.Conn // nil for one that is silent
	from     netip.Addr
	closed   bool
}

func (v *visitor) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(v.from, 1))
}
func (v *visitor) NetConn() net.Conn { return v.Conn }
func (v *visitor) Close() error      { v.closed = true; return nil }

// socketAt returns the accepted end of a real connection that has come so far.
func socketAt(t *testing.T, stage sockets.Stage) net.Conn {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux says how far a connection has come")
	}
	must := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	must(err)
	server, err := l.Accept()
	must(err)
	t.Cleanup(func() { client.Close(); server.Close() })
	pass := func(from, to net.Conn) {
		from.Write(make([]byte, 32))
		to.SetDeadline(time.Now().Add(time.Minute))
		_, err := io.ReadFull(to, make([]byte, 32))
		must(err)
	}
	if stage >= sockets.Begun {
		pass(client, server)
	}
	if stage >= sockets.Answered {
		pass(server, client)
	}
	return server
}

// A handshake from another region takes a round trip, in which a flood opens some thousands of connections.
func TestAFloodPushesOutOnlyItsOwnConnections(t *testing.T) {
	const honest4, honest6 = "10.1.2.3", "2001:db8:1::1"
	random := rand.New(rand.NewPCG(1, 2))
	at := func(format string, parts int) func() string {
		return func() string {
			var numbers []any
			for range parts {
				numbers = append(numbers, 11+random.IntN(245))
			}
			return fmt.Sprintf(format, numbers...)
		}
	}
	for name, c := range map[string]struct {
		honest                  string
		flood                   func() string
		honestStage, floodStage sockets.Stage
		known                   bool
	}{
		"one address":                       {honest: honest4, flood: at("198.51.100.7", 0)},
		"the next address":                  {honest: honest4, flood: at("10.1.2.4", 0)},
		"a large network":                   {honest: honest4, flood: at("198.%d.%d.%d", 3)},
		"a network of IPv6":                 {honest: honest6, flood: at("2001:db8:2:%x::%x:%x", 3)},
		"everywhere, and the peer is known": {honest: honest4, flood: at("%d.%d.%d.%d", 4), known: true},
		"everywhere, in silence":            {honest: honest4, flood: at("%d.%d.%d.%d", 4), honestStage: sockets.Begun},
		"the same address, in silence":      {honest: honest4, flood: at(honest4, 0), honestStage: sockets.Begun, known: true},
		"the same address, with some bytes": {honest: honest4, flood: at(honest4, 0), honestStage: sockets.Answered, floodStage: sockets.Begun},
		"the same address, and further on":  {honest: honest4, flood: at(honest4, 0), honestStage: sockets.Begun, floodStage: sockets.Answered},
	} {
		t.Run(name, func(t *testing.T) {
			var l Limiter
			var all []*visitor
			enter := func(socket net.Conn, from string) *visitor {
				v := &visitor{Conn: socket, from: netip.MustParseAddr(from)}
				l.Enter(v)
				all = append(all, v)
				return v
			}
			if c.known {
				l.Remember(&visitor{from: netip.MustParseAddr(c.honest)})
			}
			honest, hostile := socketAt(t, c.honestStage), socketAt(t, c.floodStage)
			var lanes []*visitor
			for i := range 20_000 {
				if i == 2*size {
					for range 6 {
						lanes = append(lanes, enter(honest, c.honest))
					}
				}
				enter(hostile, c.flood())
			}
			if lost := len(lanes) - countOpen(lanes); lost > 0 {
				t.Errorf("the flood pushed out %d of a peer's %d connections", lost, len(lanes))
			}
			if open := countOpen(all); open != size {
				t.Errorf("%d connections are open", open)
			}
		})
	}
}

func countOpen(visitors []*visitor) (open int) {
	for _, v := range visitors {
		if !v.closed {
			open++
		}
	}
	return open
}

func TestALimiterKeepsNothingOfConnectionsThatHaveLeft(t *testing.T) {
	var l Limiter
	var leaves []func()
	for i := range 5 * remembered {
		v := &visitor{from: netip.AddrFrom4([4]byte{10, byte(i % 7), byte(i >> 8), byte(i)})}
		leaves = append(leaves, l.Enter(v))
		l.Remember(v)
	}
	for _, leave := range append(leaves, leaves...) {
		leave()
	}
	if g := &l.kinds[0]; l.held+len(g.parts)+len(g.crowds) != 0 || len(l.known)+len(l.formerlyKnown) > 2*remembered {
		t.Errorf("it holds %d connections, %d networks and %d addresses", l.held, len(g.parts), len(l.known)+len(l.formerlyKnown))
	}
}
