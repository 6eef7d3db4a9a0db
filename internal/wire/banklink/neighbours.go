package banklink

import (
	"cmp"
	"context"
	"net"
	"strconv"
	"sync"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Any gate may become the bank, so each listens, and dials the one that the log names. A link serves both ways, and is kept
// until it fails. So a bank that hands over already has a link to its heir, and can still answer what was on its way.

const (
	// A gate with no listen setting takes the first of these ports that is free, so that a firewall can name them.
	firstPort, ports = 7410, 50
	// The pause between two attempts to reach the bank grows from the first to the second.
	shortestPause, longestPause = 20 * time.Millisecond, 500 * time.Millisecond
	warnAfter                   = 5 * time.Second
)

// learnHost notes the address from which the gate reaches a keeper. Other machines could not use a loopback address.
func (g *Gate) learnHost(local net.Addr) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if tcp, ok := local.(*net.TCPAddr); ok && (g.host == nil || g.host.IsLoopback()) {
		g.host = tcp.IP
	}
	signal(g.keeperUp)
}

// Address returns where the region's other gates reach this one, or "". It takes a lane to a keeper, and waits until the gate has tried to listen.
func (g *Gate) Address(ctx context.Context, keeper *link.Conn) string {
	g.learnHost(keeper.LocalAddr())
	await(ctx, g.listening)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.address
}

// await reports whether something came before ctx ended.
func await(ctx context.Context, c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	case <-ctx.Done():
		return false
	}
}

// meetNeighbours listens, and keeps a link to the bank, until ctx ends.
func (g *Gate) meetNeighbours(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	if !await(ctx, g.keeperUp) {
		return
	}
	if !g.cfg.Front {
		g.Node.SetAddress(g.listen(ctx, &running))
	}
	if close(g.listening); !await(ctx, g.installed) {
		return
	}

	dialer, dialled, hangUp := link.NewDialer(g.creds), book.Node{}, func() {}
	for ctx.Err() == nil {
		if b := g.Node.Bank(); b != dialled {
			g.log.Info("following a bank", "bank", b.Name)
			hangUp()
			wanted, cancel := context.WithCancel(ctx)
			if dialled, hangUp = b, cancel; b.ID != 0 && b.ID != g.self.ID && !b.Keeper {
				running.Go(func() { g.keepLink(ctx, wanted, dialer, b) })
			}
		}
		select {
		case <-g.postChanged:
		case <-ctx.Done():
		}
	}
	hangUp()
}

// listen returns the address at which other gates reach this one, or "".
func (g *Gate) listen(ctx context.Context, running *sync.WaitGroup) string {
	g.mu.Lock()
	defer g.mu.Unlock()
	listener, err := openListener(g.cfg.Listen, g.host)
	if err != nil {
		g.log.Error("cannot listen for the region's other gates, so this one cannot be their bank; check the setting listen", "error", err)
		return ""
	}
	bound := listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() {
		bound = &net.TCPAddr{IP: g.host, Port: bound.Port}
	}
	g.address = cmp.Or(g.cfg.Advertise, bound.String())
	g.log.Info("listening", "for", "neighbours", "address", g.address)
	server := link.NewServer(g.creds)
	server.Handle(link.NeighbourBank, pki.Gate, func(ctx context.Context, conn *link.Conn) {
		if await(ctx, g.installed) {
			g.serveNeighbour(conn, 0)
		}
	})
	if g.ServePieces != nil {
		server.Handle(link.Pieces, pki.Gate, g.ServePieces)
	}
	running.Go(func() { server.Serve(ctx, listener) })
	return g.address
}

func openListener(configured string, host net.IP) (net.Listener, error) {
	if configured != "" {
		return socket.Listen(configured)
	}
	for port := firstPort; port < firstPort+ports && !host.IsLoopback(); port++ {
		if l, err := socket.Listen(net.JoinHostPort(host.String(), strconv.Itoa(port))); err == nil {
			return l, nil
		}
	}
	return socket.Listen(net.JoinHostPort(host.String(), "0"))
}

// keepLink dials a bank whenever there is no link to it, for as long as it is wanted. A link that comes up lasts until ctx ends.
func (g *Gate) keepLink(ctx, wanted context.Context, dialer *link.Dialer, b book.Node) {
	var unlinkedFor time.Duration
	for warned := false; ; {
		var err error
		began := g.clock.Awake()
		if l := g.link(b.ID); l != nil {
			<-l.down
		} else {
			err = dialer.Use(ctx, b.Name, b.Address, link.NeighbourBank, func(_ context.Context, conn *link.Conn) { g.serveNeighbour(conn, b.ID) })
		}
		if took := g.clock.Awake() - began; err == nil && took > longestPause {
			unlinkedFor = 0
		} else if unlinkedFor += took; unlinkedFor > warnAfter && !warned && wanted.Err() == nil {
			warned = true
			g.log.Warn("no link to the region's bank, so calls with a limit may fail; check that gate's settings listen and advertise", "gate", b.Name, "error", err)
		}
		pause := min(max(unlinkedFor/4, shortestPause), longestPause)
		if unlinkedFor += pause; !clock.Sleep(wanted, pause) {
			return
		}
	}
}

// serveNeighbour runs a link from either end. want is who was dialled, or zero. The address may since have passed to another process.
func (g *Gate) serveNeighbour(conn *link.Conn, want book.NodeID) {
	if conn.Peer().Region() != g.region {
		return
	}
	if peer, ok := Greet(conn, g.hello()); ok && (want == 0 || peer.ID == want) {
		g.Serve(conn, peer, func(Frame) error { return ErrOutOfPlace })
	}
}
