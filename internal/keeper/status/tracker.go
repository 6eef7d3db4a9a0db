// Package status tracks which version each node is at. Each keeper knows the gates
// that ask it for proofs, and polls the other keepers for theirs. So any keeper can describe
// the whole cluster, and can tell when a change is enforced everywhere.
//
// No promise to a gate's clients rests on this package.
package status

import (
	"context"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	lane link.Lane = "status"

	// Views grow with the number of gates, so they cross regions often only while someone looks.
	// Otherwise a longer one comes less often, and the bytes a second stay the same.
	idlePoll            = 5 * time.Second
	idlePollForEachGate = 2 * time.Second
	busyPoll            = 50 * time.Millisecond
	// lingering is how long a keeper that was removed is still expected to account for its leases.
	lingering = 10 * time.Second
)

// Config ties a Tracker to its keeper.
type Config struct {
	Credentials *pki.Credentials
	Clock       *clock.Clock
	Tail        Tail
	Members     func() []*nodev1.Member         // every keeper, at the address to dial
	Self        func() *tollgatev1.KeeperStatus // what only this keeper knows of itself
	Activity    func() []*nodev1.RegionActivity // what gates have lately reported to this keeper
}

// A Tail knows the keeper's latest versions.
type Tail interface {
	Latest() (history, version uint64)
	Covering(index uint64) (history, version uint64)
	Past() (past lease.Past, index uint64)
	Lag(version uint64, at time.Time) time.Duration
}

// A Tracker is one keeper's knowledge of all nodes.
type Tracker struct {
	Config
	name    string
	started time.Duration // for leaseBound after this, gates may hold leases that the last incarnation gave

	mu     sync.Mutex       // guards the rest, and the fields of every GateLeases and peer
	leases []*GateLeases    // one for each proof lane that is open, or closed lately
	fed    map[string]int   // how many feeds each gate has from this keeper; never zero
	peers  map[string]*peer // the other keepers, by name

	strainedUntil time.Duration // as strain.go has it
}

type peer struct {
	address string
	listed  time.Duration // when it was last seen among the members
	stop    context.CancelFunc
	wake    chan struct{}
	linked  bool
	view    *nodev1.KeeperView // the latest; never changed in place
}

// New returns a tracker that knows nobody yet.
func New(cfg Config) *Tracker {
	return &Tracker{
		Config: cfg, name: cfg.Credentials.Identity().Name, started: cfg.Clock.Now().Mono,
		fed: map[string]int{}, peers: map[string]*peer{},
	}
}

func (c *Tracker) now() time.Duration { return c.Clock.Now().Mono }

// Register answers other keepers' polls.
func (c *Tracker) Register(s *link.Server) {
	s.Handle(lane, pki.Keeper, func(_ context.Context, conn *link.Conn) {
		var poll nodev1.Poll
		for conn.Recv(&poll) == nil {
			view := c.View()
			view.Asked, view.Activity = poll.Asked, c.Activity()
			conn.Send(view) // a failure closes conn
		}
	})
}

// Run keeps a link to every other member until ctx ends.
func (c *Tracker) Run(ctx context.Context) error {
	var links sync.WaitGroup
	defer links.Wait()
	for {
		c.enrol(ctx, &links)
		if !clock.AwaitBeat(ctx, 250*time.Millisecond) {
			return nil
		}
	}
}

func (c *Tracker) enrol(ctx context.Context, links *sync.WaitGroup) {
	members := c.Members()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, m := range members {
		if p := c.peers[m.Name]; p != nil && p.address == m.Address {
			p.listed = c.now()
		} else if m.Name != c.name {
			if p != nil {
				p.stop()
			}
			ctx, stop := context.WithCancel(ctx)
			p := &peer{address: m.Address, listed: c.now(), stop: stop, wake: make(chan struct{}, 1)}
			c.peers[m.Name] = p
			links.Go(func() {
				link.Redial(ctx, c.Credentials, m.Name, m.Address, lane, func(ctx context.Context, conn *link.Conn) { c.poll(ctx, conn, p) })
			})
		}
	}
	for name, p := range c.peers {
		if c.now()-p.listed > lingering {
			p.stop()
			delete(c.peers, name)
		}
	}
}

func (c *Tracker) poll(ctx context.Context, conn *link.Conn, p *peer) {
	var asker sync.WaitGroup
	defer asker.Wait()
	asker.Go(func() {
		for conn.Send(&nodev1.Poll{Asked: int64(c.now())}) == nil && clock.Sleep(ctx, busyPoll) {
			c.idle(ctx, p)
		}
	})
	for linked := true; linked; {
		view := new(nodev1.KeeperView)
		linked = conn.Recv(view) == nil
		c.mu.Lock()
		p.linked = linked
		if linked {
			p.view = view
		}
		c.mu.Unlock()
	}
}

// idle waits until someone looks, or until a peer's next view is due.
func (c *Tracker) idle(ctx context.Context, p *peer) {
	for start, due := c.now(), idlePoll; c.now()-start < due; {
		select {
		case <-time.After(due - (c.now() - start)):
		case <-p.wake:
			return
		case <-ctx.Done():
			return
		}
		c.mu.Lock()
		due = time.Duration(len(p.view.GetGates())) * idlePollForEachGate
		c.mu.Unlock()
	}
}

// survey returns the latest view of every keeper, and asks for newer ones. It is nil for
// one that was never heard. coming says whether any older than since may yet be replaced.
func (c *Tracker) survey(since time.Duration) (views map[string]*nodev1.KeeperView, coming bool) {
	views = map[string]*nodev1.KeeperView{}
	for _, m := range c.Members() {
		views[m.Name] = nil
	}
	views[c.name] = c.View()
	c.mu.Lock()
	defer c.mu.Unlock()
	for name, p := range c.peers {
		views[name] = p.view
		coming = coming || p.linked && !isSince(p.view, since)
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
	return views, coming
}

// isSince reports whether a view was drawn up after a time on this keeper's clock.
func isSince(a *nodev1.KeeperView, since time.Duration) bool {
	return a != nil && time.Duration(a.Asked) >= since
}
