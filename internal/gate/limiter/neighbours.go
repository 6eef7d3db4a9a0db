package limiter

import (
	"cmp"
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/socket"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The gates of a region pass units to each other directly, so that no keeper stands between a call and
// its quota. They learn each other's addresses from the roster.

const (
	// A gate with no listen setting takes the first of these ports that is free, so that a firewall can name them.
	firstNeighbourPort, neighbourPorts = 7410, 50
	// Of two gates, the one with the lower incarnation dials. The other does too after dialBack, in case only it can.
	dialBack    = 500 * time.Millisecond
	redialEvery = 100 * time.Millisecond
	// maxNeighbourBatch is many times the largest frame, which is a part of a hand-over.
	maxNeighbourBatch = 4 << 20
)

// neighbours is the gate's links to the other gates of its region. The lock of quota guards it.
type neighbours struct {
	region  string
	host    net.IP // the address from which this gate reaches a keeper
	opened  bool   // it has tried to listen
	address string // where it listens; empty if it cannot

	lastGone time.Duration // when a neighbour last lost all of its links; zero if none has

	changed  bool // the roster has, since the diallers were last matched to it
	diallers map[uint64]context.CancelFunc
	links    map[uint64][]*neighbourLink // by incarnation; two, if both gates dialled
}

type neighbourLink struct {
	conn    *link.Conn
	out     *outbox.Outbox
	leaving bool
	// A gate greets a neighbour once its roster lists that one. Until then it would ignore the neighbour's requests.
	greeted, greetedBy bool
}

func newNeighbours(region string) neighbours {
	return neighbours{region: region, diallers: map[uint64]context.CancelFunc{}, links: map[uint64][]*neighbourLink{}}
}

func (ns *neighbours) learnAddress(local net.Addr) {
	if tcp, ok := local.(*net.TCPAddr); ok && (ns.host == nil || ns.host.IsLoopback()) {
		ns.host = tcp.IP
	}
}

func (ns *neighbours) linked(incarnation uint64) bool { return len(ns.links[incarnation]) > 0 }

func (ns *neighbours) send(incarnation uint64, b *nodev1.QuotaBatch) {
	if links := ns.links[incarnation]; len(links) > 0 {
		links[0].out.Put(b)
	}
}

// greet also says whether this gate is leaving, since a link that is new has missed that news.
func (ns *neighbours) greet(incarnation uint64, leaving bool) {
	for _, l := range ns.links[incarnation] {
		if !l.greeted {
			l.greeted = true
			l.out.Put(&nodev1.QuotaBatch{Hello: &nodev1.Hello{Serving: true, Leaving: leaving}})
		}
	}
}

// greetedByAll reports whether every neighbour that this gate has a link to would answer its requests.
func (ns *neighbours) greetedByAll() bool {
	for _, links := range ns.links {
		if !slices.ContainsFunc(links, func(l *neighbourLink) bool { return l.greetedBy || l.leaving }) {
			return false
		}
	}
	return true
}

func (ns *neighbours) all() (all []*neighbourLink) {
	for _, links := range ns.links {
		all = append(all, links...)
	}
	return all
}

func (ns *neighbours) sendAll(b *nodev1.QuotaBatch) {
	for _, l := range ns.all() {
		l.out.Put(b)
	}
}

// sent reports whether everything that was queued has been written.
func (ns *neighbours) sent() bool {
	return !slices.ContainsFunc(ns.all(), func(l *neighbourLink) bool { return !l.out.Empty() })
}

// finishAll closes links once the other ends have read all that was sent, or after a timeout.
func finishAll(links []*neighbourLink, timeout time.Duration) {
	var finishing sync.WaitGroup
	for _, l := range links {
		finishing.Go(func() {
			defer time.AfterFunc(timeout, func() { l.conn.Close() }).Stop()
			l.conn.Finish()
		})
	}
	finishing.Wait()
}

// tendNeighbours opens the listener once the gate has or expects a lease, and keeps a dialler for each gate of the region.
func (q *Limiter) tendNeighbours(ctx context.Context, running *sync.WaitGroup) {
	ns := &q.neighbours
	if !ns.opened && ns.host != nil && (q.leased() || q.starting(q.clock.Now().Mono) && q.hasKeeper()) {
		ns.opened = true
		q.listen(ctx, running)
	}
	if !ns.changed {
		return
	}
	ns.changed = false
	for incarnation := range ns.links {
		q.tellHolder(incarnation)
	}
	gates := q.holder.Neighbours()
	for _, g := range gates {
		ns.greet(g.Incarnation, q.life.departure == leaving)
		if ns.diallers[g.Incarnation] == nil {
			dialling, stop := context.WithCancel(ctx)
			ns.diallers[g.Incarnation] = stop
			running.Go(func() { q.dial(dialling, g) })
			running.Go(func() { q.dialLender(dialling, g) })
		}
	}
	for incarnation, stop := range ns.diallers {
		if !slices.ContainsFunc(gates, func(g *ledger.Gate) bool { return g.Incarnation == incarnation }) {
			stop()
			delete(ns.diallers, incarnation)
		}
	}
}

// hasKeeper reports whether the lane to the chosen keeper is up, so that the gate has learnt its address from that one too.
func (q *Limiter) hasKeeper() bool {
	return q.keepers[q.choice.Chosen()] != nil
}

// tellHolder counts a link only once the neighbour has greeted this gate. Until then it may have no ledger, and would drop the units that it was sent.
func (q *Limiter) tellHolder(incarnation uint64) {
	links := q.neighbours.links[incarnation]
	q.holder.SetLink(incarnation, slices.ContainsFunc(links, func(l *neighbourLink) bool { return l.greetedBy }), slices.ContainsFunc(links, func(l *neighbourLink) bool { return l.leaving }))
}

func (q *Limiter) listen(ctx context.Context, running *sync.WaitGroup) {
	listener, err := q.neighbours.open(q.cfg.Listen)
	if err != nil {
		q.log.Error("cannot listen for the region's other gates, so small limits will be less precise; check the setting listen", "error", err)
		return
	}
	bound := listener.Addr().(*net.TCPAddr)
	if bound.IP.IsUnspecified() {
		bound = &net.TCPAddr{IP: q.neighbours.host, Port: bound.Port}
	}
	q.neighbours.address = cmp.Or(q.cfg.Advertise, bound.String())
	q.log.Info("listening", "for", "neighbours", "address", q.neighbours.address)
	server := link.NewServer(q.creds)
	server.Handle(link.Neighbour, pki.Gate, func(ctx context.Context, conn *link.Conn) { q.serveNeighbour(ctx, conn, 0) })
	server.Handle(link.NeighbourMarks, pki.Gate, q.long.Serve)
	server.Handle(link.NeighbourLoans, pki.Gate, q.lend)
	server.Handle(link.NeighbourCharges, pki.Gate, q.charges.ServeCharges)
	server.Handle(link.NeighbourSubjects, pki.Gate, q.takeSubjects)
	running.Go(func() { server.Serve(ctx, listener) })
}

func (ns *neighbours) open(configured string) (net.Listener, error) {
	if configured != "" {
		return socket.Listen(configured)
	}
	for port := firstNeighbourPort; port < firstNeighbourPort+neighbourPorts && !ns.host.IsLoopback(); port++ {
		if l, err := socket.Listen(net.JoinHostPort(ns.host.String(), strconv.Itoa(port))); err == nil {
			return l, nil
		}
	}
	return socket.Listen(net.JoinHostPort(ns.host.String(), "0"))
}

// dial keeps a link to a neighbour, unless the neighbour keeps one to this gate.
func (q *Limiter) dial(ctx context.Context, g *ledger.Gate) {
	const warnAfter, longestPause = 5 * time.Second, 2 * time.Second
	var unlinkedFor time.Duration
	var err error
	for warned := false; g.Address != ""; {
		q.mu.Lock()
		links := q.neighbours.links[g.Incarnation]
		q.mu.Unlock()
		switch {
		case len(links) > 0:
			select {
			case <-links[0].conn.Done():
			case <-ctx.Done():
			}
			unlinkedFor = 0
		case q.table.Incarnation() < g.Incarnation || unlinkedFor >= dialBack:
			err = q.dialer.Use(ctx, g.Name, g.Address, link.Neighbour, func(ctx context.Context, conn *link.Conn) {
				if q.serveNeighbour(ctx, conn, g.Incarnation) {
					unlinkedFor = 0
				}
			})
		}
		if unlinkedFor > warnAfter && !warned {
			warned = true
			q.log.Warn("no link to a gate of this region, so small limits will be less precise; check its settings listen and advertise", "gate", g.Name, "error", err)
		}
		pause := min(max(redialEvery, unlinkedFor/4), longestPause)
		if unlinkedFor += pause; !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// serveNeighbour runs one link, from either end, and reports whether it came up. want is the incarnation
// that was dialled, or zero. The address may since have passed to another process.
func (q *Limiter) serveNeighbour(ctx context.Context, conn *link.Conn, want uint64) bool {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.LimitMessages(maxNeighbourBatch)
	b := new(nodev1.QuotaBatch)
	if conn.Peer().Region() != q.neighbours.region || conn.Send(&nodev1.QuotaBatch{Hello: &nodev1.Hello{Incarnation: q.table.Incarnation()}}) != nil || conn.Recv(b) != nil {
		return false
	}
	incarnation := b.Hello.GetIncarnation()
	if incarnation == 0 || want != 0 && incarnation != want {
		return false
	}
	if known := q.table.Deal().Known(incarnation); known != nil && known.Name != conn.Peer().Name {
		return false // it would be sent another gate's units
	}

	l, links := &neighbourLink{conn: conn, out: outbox.New()}, q.neighbours.links
	go l.out.Send(ctx, conn, 0)
	q.do(func(clock.Instant) {
		links[incarnation] = append(links[incarnation], l)
		q.tellHolder(incarnation)
		q.neighbours.changed = true
		q.wake()
	})
	defer q.do(func(now clock.Instant) {
		if links[incarnation] = slices.DeleteFunc(slices.Clone(links[incarnation]), func(other *neighbourLink) bool { return other == l }); len(links[incarnation]) == 0 {
			delete(links, incarnation)
			q.neighbours.lastGone = now.Mono
		}
		q.tellHolder(incarnation)
		q.neighbours.changed = true
	})
	for conn.Recv(b) == nil {
		if b.Hello.GetServing() {
			q.do(func(clock.Instant) {
				l.greetedBy = true
				l.leaving = l.leaving || b.Hello.Leaving
				q.tellHolder(incarnation)
				q.neighbours.changed = true
				q.wake()
			})
		}
		if b.Hello.GetLeaving() {
			q.do(func(clock.Instant) {
				l.leaving = true
				q.tellHolder(incarnation)
			})
		}
		q.receive(b.Frames, conn.Peer().Name)
	}
	return true
}
