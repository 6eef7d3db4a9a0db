package banklink

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// joinWithin is how long after its first lease a new gate waits to be stocked, before it takes calls anyway.
	joinWithin = 4 * time.Second
	// dealtWithin is how long it waits after it has met a bank, whose line may be new and have yet to be dealt.
	dealtWithin = 6 * time.Second
	// strandedAfter is how long a front goes on taking calls with no bank to pay for them. It outlasts a takeover.
	strandedAfter = 2 * time.Second
	// stopWithin is how long a gate that stops waits to hand over. It outlasts an election.
	stopWithin = 5 * time.Second
	// movesInCommand keeps a command within what a keeper decodes.
	movesInCommand = 2000
)

// A Gate runs a gate's node. It is safe for concurrent use.
type Gate struct {
	*Driver
	// ServePieces, if it is set before Run, serves the lane link.Pieces, which shares the listener.
	ServePieces func(context.Context, *link.Conn)

	cfg    config.Gate
	creds  *pki.Credentials
	chosen func() string

	installed     chan struct{} // closed once the node has a book
	noteInstalled func()
	listening     chan struct{} // closed once the gate has tried to listen, so that its address is final
	keeperUp      chan struct{} // has a value if a lane to a keeper may have come up
	postChanged   chan struct{} // has a value if the region's bank may have changed

	firstLeased atomic.Int64 // in monotonic time; zero until then
	stopping    atomic.Bool

	mu      sync.Mutex   // guards the rest, and is held for nothing else
	keepers []*link.Conn // the lanes that have been greeted; replaced and never edited
	host    net.IP       // from which this gate reaches a keeper
	address string
}

// NewGate makes the node of one start of a gate. chosen names the keeper that the gate follows, and must not wait.
func NewGate(cfg config.Gate, id book.NodeID, creds *pki.Credentials, chosen func() string, c *clock.Clock, log *slog.Logger) *Gate {
	g := &Gate{
		cfg: cfg, creds: creds, chosen: chosen, installed: make(chan struct{}), listening: make(chan struct{}),
		keeperUp: make(chan struct{}, 1), postChanged: make(chan struct{}, 1),
	}
	g.noteInstalled = sync.OnceFunc(func() { close(g.installed) })
	self := book.Node{ID: id, Name: cfg.Name, Front: cfg.Front}
	g.Driver = NewDriver(bank.Config{Self: self, Region: pki.Region(cfg.Name), Front: cfg.Front, Tolerance: cfg.ClockTolerance, SubjectBytes: int64(cfg.SubjectMemoryMiB) << 20}, outlet{g}, c, log)
	g.Inherit(cfg.Data)
	return g
}

// Install gives the node a snapshot of the book.
func (g *Gate) Install(b *book.Book) {
	g.Node.Install(b, g.Now())
	g.noteInstalled()
	signal(g.postChanged)
}

// Apply gives the node an entry of the feed.
func (g *Gate) Apply(u *nodev1.BookUpdate) {
	if g.Node.Apply(u, g.Now()); len(u.Posts) > 0 || u.Head != nil {
		signal(g.postChanged)
	}
}

// SetHorizon takes each new horizon and end of the lease, before checks can see that lease.
func (g *Gate) SetHorizon(epoch uint64, horizon clock.UnixMillis, leaseUntil time.Duration) {
	if g.Node.SetHorizon(epoch, book.Time(horizon)); leaseUntil != 0 && g.firstLeased.Load() == 0 {
		g.firstLeased.Store(int64(g.clock.Now().Mono))
	}
}

// AnnounceStop tells keepers that the gate is about to stop.
func (g *Gate) AnnounceStop() { g.stopping.Store(true) }

// HandOver passes on the gate's units. Call it after the last check, and before Run ends.
func (g *Gate) HandOver() {
	began := g.clock.Awake()
	if !g.Stop(func() bool { return g.clock.Awake()-began < stopWithin }) {
		g.log.Warn("stopping without having handed over this gate's units", "waited", stopWithin)
	}
}

// Run ticks the node, and keeps its links to other gates, until ctx ends. It calls changed once the gate can pay for calls,
// and again whenever a front loses its bank or finds one.
func (g *Gate) Run(ctx context.Context, changed func(takesCalls bool)) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { g.meetNeighbours(ctx) })
	var told *nodev1.BankHello
	var due time.Duration
	var a arrival
	g.Driver.Run(ctx, func() {
		now := g.clock.Now().Mono
		if takes := g.takesCalls(&a, now); takes != a.takesCalls {
			a.takesCalls = takes
			changed(takes)
		}
		serves := g.Node.Serves()
		if serves == told.GetServes() && g.stopping.Load() == told.GetStopping() && (!serves || now < due) {
			return
		}
		told, due = g.hello(), now+clock.UntilBeat(HelloEvery)
		for _, conn := range g.keeperLanes() {
			Send(conn, Hello, told)
		}
	})
}

// An arrival is how far a gate has come in joining its region.
type arrival struct {
	takesCalls bool
	// When it first met a bank, and when it last could pay for calls, in monotonic time. Each is zero until then.
	metAt, readyAt time.Duration
}

// takesCalls reports whether the gate should be sent calls.
func (g *Gate) takesCalls(a *arrival, now time.Duration) bool {
	leased := time.Duration(g.firstLeased.Load())
	switch {
	case leased == 0:
		return false
	case !g.cfg.Front && a.takesCalls, g.Node.Ready():
		a.readyAt = now
		return true
	case g.cfg.Front:
		return a.readyAt != 0 && now-a.readyAt < strandedAfter
	case a.metAt == 0 && g.Node.Stats().IsLinked:
		a.metAt = now
	}
	return now-leased > joinWithin && (a.metAt == 0 || now-a.metAt > dealtWithin)
}

func (g *Gate) hello() *nodev1.BankHello {
	h := &nodev1.BankHello{Id: uint64(g.self.ID), Serves: g.Node.Serves(), Stopping: g.stopping.Load()}
	g.mu.Lock()
	defer g.mu.Unlock()
	h.Address = g.address
	return h
}

// KeeperLane runs a lane to a keeper until it fails. It is silent until the gate has a book and an address.
// answer fills in an operator's survey.
func (g *Gate) KeeperLane(ctx context.Context, conn *link.Conn, answer func(*nodev1.Survey)) {
	g.learnHost(conn.LocalAddr())
	if !await(ctx, g.listening) || !await(ctx, g.installed) {
		return
	}
	keeper, ok := Greet(conn, g.hello())
	if !ok {
		return
	}
	g.editKeepers(func(lanes []*link.Conn) []*link.Conn { return append(lanes, conn) })
	defer g.editKeepers(func(lanes []*link.Conn) []*link.Conn {
		return slices.DeleteFunc(lanes, func(other *link.Conn) bool { return other == conn })
	})
	Send(conn, Hello, g.hello()) // it may have changed while the lane was not listed
	g.Serve(conn, keeper, func(f Frame) error {
		switch f.Kind() {
		case Mail:
			from, _, msg := f.Mail()
			g.Deliver(from, msg)
		case Survey:
			s := new(nodev1.Survey)
			if err := f.Decode(s); err != nil {
				return err
			}
			if answer(s); s.Bank != nil {
				g.Node.Survey(s.Bank, g.Now())
			}
			s.Answered = true
			Send(conn, Survey, s)
		default:
			return ErrOutOfPlace
		}
		return nil
	})
}

func (g *Gate) editKeepers(edit func([]*link.Conn) []*link.Conn) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keepers = edit(slices.Clone(g.keepers))
}

func (g *Gate) keeperLanes() []*link.Conn {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.keepers
}

// relay returns the lane to the chosen keeper or, while that is down, to any other. It may return nil.
func (g *Gate) relay() (found *link.Conn) {
	chosen := g.chosen()
	for _, conn := range g.keeperLanes() {
		if conn.Peer().Name == chosen {
			return conn
		}
		found = cmp.Or(found, conn)
	}
	return found
}

// outlet is a Gate as an Outlet.
type outlet struct{ *Gate }

func (o outlet) Mail(region int, msg []byte) {
	if conn := o.relay(); conn != nil {
		o.outbox.add(conn, []byte{byte(Mail), 0, byte(region)}, msg)
	}
}

// Propose sends a change of the post to every keeper. Calls wait for it, and it is often the chosen keeper that has failed.
func (o outlet) Propose(c *nodev1.BankCommand) {
	if c.Appointment != nil || c.Listing != nil || c.Ending != nil {
		for _, conn := range o.keeperLanes() {
			Send(conn, Command, &nodev1.BankCommand{Epoch: c.Epoch, Appointment: c.Appointment, Listing: c.Listing, Ending: c.Ending})
		}
	}
	for moves := range slices.Chunk(c.Moves, movesInCommand) {
		if conn := o.relay(); conn != nil {
			Send(conn, Command, &nodev1.BankCommand{Epoch: c.Epoch, Moves: moves})
		}
	}
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
