package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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
//   - A transparent proxy has that address too. But it copies a stream, and TCP's urgent data is not part of that. So the
//     gate sends one urgent byte, which arrives as such only if the two ends share one connection.
//
// The keeper writes nothing on it, not even pings, since a system resets a connection that has unread bytes.

// HoldLifeline opens a lifeline for one start of a gate, calls opened, and returns when the lifeline fails or ctx ends.
func HoldLifeline(ctx context.Context, creds *pki.Credentials, name, address string, start uint64, opened func()) {
	c, err := Dial(ctx, creds, name, address, Lifeline)
	if err != nil {
		return
	}
	c.run(ctx, func(context.Context, *Conn) {
		if c.greet(c.LocalAddr().String(), start) == nil && c.resets.SetReadDeadline(time.Time{}) == nil {
			opened()
			_, _ = c.resets.Read(make([]byte, 1)) // until the keeper closes it
		}
	})
}

// greet sends a lifeline's hello and its urgent byte.
func (c *Conn) greet(address string, start uint64) error {
	_, isSocket := c.raw.(syscall.Conn) // a simulated network has neither urgent data nor proxies
	if err := c.Send(&nodev1.LifelineHello{Address: address, Start: start, UrgentFollows: isSocket}); err != nil {
		return err
	}
	_ = c.onSocket(func(fd int) error { return unix.Sendto(fd, []byte{0}, unix.MSG_OOB, nil) }) // without it, no death is believed
	return nil
}

// gotUrgentByte waits a while for the byte that follows a hello. Any read beyond the hello would discard that.
func (c *Conn) gotUrgentByte() bool {
	const looks, pause = 100, 20 * time.Millisecond
	for range looks {
		n := 0
		if c.onSocket(func(fd int) (err error) { n, _, err = unix.Recvfrom(fd, make([]byte, 1), unix.MSG_OOB); return err }) == nil {
			return n == 1
		}
		time.Sleep(pause)
	}
	return false
}

func (c *Conn) onSocket(use func(fd int) error) error {
	socket, ok := c.raw.(syscall.Conn)
	if !ok {
		return errors.ErrUnsupported
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return cmp.Or(closed, err)
}

// WatchLifeline waits for the keeper's end of a lifeline to fail. It reports whether that shows the death of some start of the gate.
func (c *Conn) WatchLifeline() (start uint64, died bool) {
	const maxHelloBytes = 256
	c.LimitMessages(maxHelloBytes)
	var hello nodev1.LifelineHello
	if c.Recv(&hello) != nil {
		return 0, false
	}
	isDirect := isAddress(hello.Address, c.tls.RemoteAddr()) && (!hello.UrgentFollows || c.gotUrgentByte()) // a gate of format 8 sends none
	err := c.Recv(new(nodev1.LifelineHello))
	return hello.Start, errors.Is(err, io.EOF) && isDirect
}

func isAddress(text string, addr net.Addr) bool {
	said, err := netip.ParseAddrPort(text)
	tcp, ok := addr.(*net.TCPAddr)
	return err == nil && ok && said.Port() == tcp.AddrPort().Port() && said.Addr().WithZone("") == tcp.AddrPort().Addr().Unmap().WithZone("")
}
