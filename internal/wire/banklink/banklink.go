// Package banklink runs a bank.Node in a process: it tells it the time, ticks it, and carries its messages.
//
// A gate keeps a lane to each of its keepers, and one to its region's bank if that is another gate (gate.go). A lane between two
// nodes of one region is a link for their bank.Nodes. A lane to a keeper also carries mail for other regions, and commands
// for the log. Package keeper has that end.
//
// A hop is on the path of a call. So whoever makes a message writes it to the socket (outbox.go), and whoever reads one gives it to the node.
package banklink

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/wire/link"
)

const (
	// HelloEvery is how often a bank tells keepers that it serves.
	HelloEvery = 200 * time.Millisecond
	// longestTick keeps the readings of the time awake close enough to show a stall.
	longestTick = clock.AwakeEvery / 2
)

// An Outlet takes what a node sends beyond its region, as bank.Host does.
type Outlet interface {
	Mail(region int, msg []byte)
	Propose(*nodev1.BankCommand)
}

// A Driver is what gates and keepers have in common. It is safe for concurrent use.
type Driver struct {
	Node *bank.Node

	self   book.Node
	region string
	folder string // for the will; empty if the node has none
	will   will
	clock  *clock.Clock
	log    *slog.Logger
	awake  atomic.Pointer[clock.Awake] // as of the last tick; replaced and never edited

	warnings rate.Sometimes // since a peer can cause any number

	outbox outbox

	mu    sync.RWMutex // guards links, and is held for nothing else
	links map[book.NodeID]*peerLink
}

// A peerLink is the one lane on which the node talks to a peer.
type peerLink struct {
	conn *link.Conn
	down chan struct{} // closed once the node has been told that it is down
}

// host is a Driver as its node sees it.
type host struct {
	*Driver
	Outlet
}

// NewDriver makes a node. Call Run to tick it.
func NewDriver(cfg bank.Config, out Outlet, c *clock.Clock, log *slog.Logger) *Driver {
	d := &Driver{self: cfg.Self, region: cfg.Region, clock: c, log: log, links: map[book.NodeID]*peerLink{}}
	d.warnings.Interval = 10 * time.Second
	d.awake.Store(new(clock.Awake))
	cfg.Seed = rand.Uint64()
	cfg.Broken = func(err error) {
		d.warnings.Do(func() {
			log.Error("a limit's units do not add up, so this region has dropped them; please report this", "error", err)
		})
	}
	cfg.Unlocked = d.outbox.send
	d.Node = bank.NewNode(cfg, host{d, out})
	return d
}

// Self returns who the node is, but for its address.
func (d *Driver) Self() book.Node { return d.self }

// Now reads the clock, as the node needs it.
func (d *Driver) Now() bank.Instant { return d.At(d.clock.Now()) }

// At converts a recent reading of the clock. It takes no lock.
func (d *Driver) At(now clock.Instant) bank.Instant {
	at := Wall(now)
	at.Awake = d.awake.Load().At(now.Mono)
	return at
}

// Wall is At for a charge, which needs only the wall time.
func Wall(now clock.Instant) bank.Instant {
	micros := now.Wall / int64(time.Microsecond)
	return bank.Instant{Wall: book.Time(micros / 1000), Micros: int(micros % 1000)}
}

// Run ticks the node until ctx ends, and calls ticked after each tick.
func (d *Driver) Run(ctx context.Context, ticked func()) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	others := procs.NewYielder()
	defer others.Close()
	var awake clock.Awake
	var steal stealMeter
	for sleep := procs.SleepUntil(time.Now()); ; {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		d.Node.Overslept(sleep.Stalled())
		var next time.Duration
		for next == 0 { // each slice reads the time awake, which would otherwise stand still and never end the beat
			now := d.clock.Now()
			awake.Read(now.Mono, longestTick)
			d.awake.Store(new(awake))
			if next = d.Node.Tick(d.At(now)); next == 0 {
				others.Yield()
			}
		}
		due := time.Now().Add(min(next, longestTick))
		timer.Reset(min(next, longestTick))
		ticked()
		d.Node.Warm()
		d.Node.Withheld(steal.read(time.Now()))
		sleep = procs.SleepUntil(due)
	}
}

// Stop has the node give back its units, and hand over if it is the bank. It waits for that while patient says to.
// A bank that finds no heir saves its units instead. Stop reports whether they are safe in either way.
func (d *Driver) Stop(patient func() bool) bool {
	const lookEvery = 10 * time.Millisecond
	for d.Node.Stop(d.Now()); !d.Node.Stopped() && !d.Node.IsLast() && (patient() || d.Node.IsWindingUp(d.Now())); {
		time.Sleep(lookEvery)
	}
	stopped := d.Node.Stopped()
	return d.close() || stopped
}

func (h host) Send(to book.NodeID, msg []byte) {
	if l := h.link(to); l != nil {
		h.outbox.add(l.conn, []byte{byte(forNode)}, msg)
	}
}

func (d *Driver) link(to book.NodeID) *peerLink {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.links[to]
}

// Serve reads a lane until it fails. If the peer is of this region, the lane is its link meanwhile.
// Frames that are not for the node go to other, and an error from that ends the lane.
func (d *Driver) Serve(conn *link.Conn, peer book.Node, other func(Frame) error) {
	linked := conn.Peer().Region() == d.region
	if linked {
		l := &peerLink{conn, make(chan struct{})}
		if !d.addLink(peer.ID, l) {
			return
		}
		defer d.removeLink(peer.ID, l)
		d.Node.LinkUp(peer, d.Now())
	}
	take := func(b []byte) (err error) {
		switch f := Frame(b); {
		case f.Kind() != forNode:
			err = other(f)
		case linked:
			err = d.Node.Receive(peer.ID, f[1:], d.Now())
		default:
			err = ErrOutOfPlace
		}
		if err != nil {
			d.warnings.Do(func() { d.log.Warn("closing a lane of quota", "peer", peer.Name, "error", err) })
		}
		return err
	}
	for conn.RecvBytes(take) == nil {
	}
}

// addLink replaces any link to the same peer, which may have seen that one fail. It refuses a peer that claims another's ID.
func (d *Driver) addLink(id book.NodeID, l *peerLink) bool {
	for {
		d.mu.Lock()
		old := d.links[id]
		if old == nil && id != d.self.ID {
			d.links[id] = l
		}
		d.mu.Unlock()
		if old == nil || old.conn.Peer().Name != l.conn.Peer().Name {
			return old == nil && id != d.self.ID
		}
		old.conn.Close()
		<-old.down
	}
}

func (d *Driver) removeLink(id book.NodeID, l *peerLink) {
	l.conn.Close()
	d.Node.LinkDown(id, d.Now())
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.links, id)
	close(l.down)
}

// Deliver gives the node mail from another region's bank.
func (d *Driver) Deliver(from int, msg []byte) {
	if err := d.Node.ReceiveMail(from, msg, d.Now()); err != nil {
		d.warnings.Do(func() { d.log.Warn("dropped mail from another region's bank", "region", from, "error", err) })
	}
}
