// Package courier carries charges and receipts between the gates of a region (see package hop).
//
// Each gate dials a lane to every other that the roster lists (lane.go), and answers on the lanes that others dial (desk.go).
package courier

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/front/pace"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// answeringShare is the most of its cores that a gate spends on others' charges, so that a stolen key cannot cost it its lease.
const answeringShare = 0.75

// A Courier is one gate's lanes.
type Courier struct {
	clock       *clock.Clock
	dialer      *link.Dialer
	region      string
	incarnation uint64
	answering   link.Pace

	// Only the caller of Tend uses these.
	inForce, latest *ledger.Roster
	wanted          map[uint64]*atomic.Bool // for each dialler, whether it is to go on

	changing sync.Mutex
	lanes    atomic.Pointer[map[uint64]*lane] // those that are up, by incarnation; replaced on each change, so that calls take no lock

	gathering gathering
	counts    counts
}

// New returns the courier of a gate.
func New(creds *pki.Credentials, incarnation uint64, clock *clock.Clock) *Courier {
	c := &Courier{
		clock: clock, dialer: link.NewDialer(creds), region: creds.Identity().Region(), incarnation: incarnation,
		answering: link.NewPace(answeringShare * float64(procs.Most())), wanted: map[uint64]*atomic.Bool{},
	}
	c.gathering.pacer.Interval = pace.Interval
	c.lanes.Store(&map[uint64]*lane{})
	return c
}

// Tend keeps a lane to each gate of the region, until ctx ends. Call it several times a second.
// A gate that has left the roster is not dialled again, but its lane lasts while it does.
func (c *Courier) Tend(ctx context.Context, deal *ledger.Deal, running *sync.WaitGroup) {
	inForce, latest := deal.InForce(account.TimeOf(c.clock.Now().Wall)), deal.Latest()
	if deal.InFormat8() || inForce == c.inForce && latest == c.latest {
		return
	}
	c.inForce, c.latest = inForce, latest
	for _, g := range slices.Concat(inForce.Gates, latest.Gates) {
		if c.isNeighbour(g) && c.wanted[g.Incarnation] == nil {
			wanted := new(atomic.Bool)
			wanted.Store(true)
			c.wanted[g.Incarnation] = wanted
			running.Go(func() { c.dial(ctx, g, wanted) })
		}
	}
	for incarnation, wanted := range c.wanted {
		if inForce.Find(incarnation) == nil && latest.Find(incarnation) == nil {
			wanted.Store(false)
			delete(c.wanted, incarnation)
		}
	}
}

func (c *Courier) isNeighbour(g *ledger.Gate) bool {
	return pki.Region(g.Name) == c.region && g.Incarnation != c.incarnation && g.Address != ""
}

// Reaches reports whether the lane to a gate is up.
func (c *Courier) Reaches(incarnation uint64) bool { return (*c.lanes.Load())[incarnation] != nil }

// Reach counts the other gates of the region that a roster lists, and those of them to which a lane is up.
func (c *Courier) Reach(r *ledger.Roster) (linked, listed int) {
	for _, g := range r.Gates {
		if c.isNeighbour(g) {
			if listed++; c.Reaches(g.Incarnation) {
				linked++
			}
		}
	}
	return linked, listed
}

func (c *Courier) dial(ctx context.Context, g *ledger.Gate, wanted *atomic.Bool) {
	const firstPause, longestPause = 100 * time.Millisecond, time.Second
	for pause := firstPause; wanted.Load(); pause = min(2*pause, longestPause) {
		_ = c.dialer.Use(ctx, g.Name, g.Address, link.NeighbourCharges, func(_ context.Context, conn *link.Conn) { // a metric shows a lane that is missing
			if c.use(conn, g.Incarnation) {
				pause = firstPause
			}
		})
		if !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// greeting is an owner's first message. The address that was dialled may have passed to another process.
func greeting(incarnation uint64) []byte { return binary.BigEndian.AppendUint64(nil, incarnation) }

// use runs a lane until it fails, and reports whether it came up.
func (c *Courier) use(conn *link.Conn, incarnation uint64) (greeted bool) {
	conn.LimitMessages(hop.MaxMessage)
	_ = conn.RecvBytes(func(b []byte) error { greeted = slices.Equal(b, greeting(incarnation)); return nil })
	if !greeted {
		return false
	}
	l := newLane(c, conn)
	c.change(func(lanes map[uint64]*lane) { lanes[incarnation] = l })
	l.read()
	c.change(func(lanes map[uint64]*lane) {
		if lanes[incarnation] == l {
			delete(lanes, incarnation)
		}
	})
	return true
}

func (c *Courier) change(edit func(map[uint64]*lane)) {
	c.changing.Lock()
	defer c.changing.Unlock()
	lanes := maps.Clone(*c.lanes.Load())
	edit(lanes)
	c.lanes.Store(&lanes)
}

// A Bag gathers the charges of one turn, so that each owner is written to once. It can be reused.
type Bag struct {
	lanes   []*lane
	charges int
}

// Add gives an errand to an owner's lane. It fails if there is none, or if that owner is being avoided.
func (c *Courier) Add(b *Bag, owner uint64, e *hop.Errand, now time.Duration) bool {
	l := (*c.lanes.Load())[owner]
	if l == nil || !l.add(e, now) {
		return false
	}
	if b.charges++; !slices.Contains(b.lanes, l) {
		b.lanes = append(b.lanes, l)
	}
	return true
}

// Send sends what has been added to a bag, and empties it. It does not wait for any owner.
func (c *Courier) Send(b *Bag) {
	c.counts.sent.Add(uint64(b.charges))
	if b.charges > 0 && !c.gathers(b) {
		for _, l := range b.lanes {
			l.write()
		}
	}
	clear(b.lanes)
	b.lanes, b.charges = b.lanes[:0], 0
}
