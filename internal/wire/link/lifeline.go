package link

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A lifeline tells a keeper that a gate's process has died, which silence, a reset or a refused dial cannot.
//
// When a process dies, its system ends its connections in TCP's orderly way, with a FIN. Nothing else ends a lifeline so:
//
//   - A pause or a cut is silence, and a firewall sends a reset.
//   - A gate that is alive resets its lifeline too, even when it stops.
//   - A proxy can send a FIN, but it has a socket of its own. So a keeper believes only a lifeline that comes from the very
//     address and port that the gate names inside it.
//
// The keeper writes nothing on it, not even pings, since a system resets a connection that has unread bytes.

// HoldLifeline opens a lifeline for one start of a gate, and returns when that fails or ctx ends.
func HoldLifeline(ctx context.Context, creds *pki.Credentials, name, address string, start uint64) {
	c, err := Dial(ctx, creds, name, address, Lifeline)
	if err != nil {
		return
	}
	c.run(ctx, func(context.Context, *Conn) {
		if c.Send(&nodev1.LifelineHello{Address: c.LocalAddr().String(), Start: start}) == nil && c.resets.SetReadDeadline(time.Time{}) == nil {
			_, _ = c.resets.Read(make([]byte, 1)) // until the keeper closes it
		}
	})
}

// WatchLifeline waits for the keeper's end of a lifeline to fail. It reports whether that shows the death of some start of the gate.
func (c *Conn) WatchLifeline() (start uint64, died bool) {
	const maxHelloBytes = 256
	c.LimitMessages(maxHelloBytes)
	var hello nodev1.LifelineHello
	if c.Recv(&hello) != nil {
		return 0, false
	}
	err := c.Recv(new(nodev1.LifelineHello))
	return hello.Start, errors.Is(err, io.EOF) && isAddress(hello.Address, c.tls.RemoteAddr())
}

func isAddress(text string, addr net.Addr) bool {
	said, err := netip.ParseAddrPort(text)
	tcp, ok := addr.(*net.TCPAddr)
	return err == nil && ok && said.Port() == tcp.AddrPort().Port() && said.Addr().WithZone("") == tcp.AddrPort().Addr().Unmap().WithZone("")
}
