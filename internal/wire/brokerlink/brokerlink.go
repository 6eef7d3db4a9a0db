// Package brokerlink runs a broker.Node in a gate or a keeper: it gives the node a lock, a timer and its links.
//
// A gate keeps one link to its region's broker, and whichever process is the broker serves those links. They carry
// nothing else, so a call that waits for a mark never waits behind the traffic of short windows. While a gate's link to a keeper
// is down, its requests take a detour by its lane for quota.
package brokerlink

import (
	"context"
	"errors"
	"maps"
	"sync"
	"syscall"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// maxMessage holds broker.MaxMarks marks.
	maxMessage = 2 << 20
	// maxCommands is how many commands may wait for the log. The node sends again whatever is dropped and still matters.
	maxCommands = 64
	redialPause = 50 * time.Millisecond
	// detourAfter is how long a link may be down before the detour is taken. It is short of when a gate votes for another broker.
	detourAfter = 200 * time.Millisecond
)

// Config is what a Driver needs of its process.
type Config struct {
	Node  *broker.Node
	Clock *clock.Clock
	// Submit sends a command towards the log. It may drop it.
	Submit func(*nodev1.QuotaCommand)

	// Only a gate sets these. Pending receives when calls have asked for the spender's attention.
	Pending <-chan struct{}
	Dial    func(context.Context, *nodev1.Broker) (*link.Conn, error)
}

// A Driver is safe for concurrent use.
type Driver struct {
	cfg      Config
	region   string
	woken    chan struct{}
	commands chan *nodev1.QuotaCommand

	// mu guards the node and the rest. Nothing that holds it blocks.
	mu       sync.Mutex
	wakesAt  time.Duration             // when Run will next work, if nothing wakes it
	dialled  uint64                    // the incarnation of the broker that this gate keeps a link to
	toBroker *outbox.Outbox            // nil while that link is down
	downAt   time.Duration             // since when
	detours  map[string]*outbox.Outbox // a gate's lanes for quota, by keeper
	spenders map[uint32]*outbox.Outbox // the link on which each spender last spoke to this process
}

// New returns a driver. Nothing is sent until it runs.
func New(cfg Config) *Driver {
	return &Driver{
		cfg: cfg, region: pki.Region(cfg.Node.Self().Name), woken: make(chan struct{}, 1),
		commands: make(chan *nodev1.QuotaCommand, maxCommands), spenders: map[uint32]*outbox.Outbox{}, detours: map[string]*outbox.Outbox{},
	}
}

// Do runs f on the node, and sends what is then ready.
func (d *Driver) Do(f func(*broker.Node, clock.Instant)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Clock.Now()
	f(d.cfg.Node, now)
	d.flush(now)
	if next := d.cfg.Node.NextWork(now); next < broker.Heartbeat && now.Mono+next < d.wakesAt || d.wanted().GetIncarnation() != d.dialled {
		select {
		case d.woken <- struct{}{}:
		default:
		}
	}
}

// Read runs f on the node, which it must not change.
func (d *Driver) Read(f func(*broker.Node)) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f(d.cfg.Node)
}

// Needed is the node's Needed.
func (d *Driver) Needed() (needed bool) {
	d.Read(func(n *broker.Node) { needed = n.Needed() })
	return needed
}

func (d *Driver) flush(now clock.Instant) {
	out := d.cfg.Node.Flush(now)
	if wanted := d.wanted(); out.Request != nil && wanted.GetIncarnation() == d.dialled {
		way := d.toBroker
		if way == nil && wanted.GetKeeper() && now.Mono-d.downAt >= detourAfter {
			way = d.detours[wanted.Name]
		}
		if way != nil {
			way.Put(&nodev1.QuotaBatch{Request: out.Request})
		}
	}
	for number, recalls := range out.Recalls {
		if link := d.spenders[number]; link != nil {
			link.Put(&nodev1.QuotaBatch{Reply: recalls})
		}
	}
	if out.Command == nil && out.Vote == nil {
		return
	}
	c := &nodev1.QuotaCommand{Broker: out.Command}
	if out.Vote != nil {
		c.Votes = append(c.Votes, out.Vote)
	}
	select {
	case d.commands <- c:
	default:
	}
}

// wanted returns the broker that this process should have a link to, or nil.
func (d *Driver) wanted() *nodev1.Broker {
	if s := d.cfg.Node.Spender(); s != nil && !d.cfg.Node.IsBroker() {
		return s.Broker()
	}
	return nil
}

// Run works until ctx ends. It sleeps between heartbeats while there is nothing to do.
func (d *Driver) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { d.submit(ctx) })
	hangUp := func() {}
	defer func() { hangUp() }()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for pending := d.cfg.Pending; ; {
		select {
		case <-pending:
			// Calls ask for attention all the time, so they get it once a tick.
			pending = nil
			timer.Reset(d.within(broker.Tick))
			continue
		case <-d.woken:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		pending = d.cfg.Pending

		d.mu.Lock()
		if wanted := d.wanted(); wanted.GetIncarnation() != d.dialled {
			hangUp()
			dialling, stop := context.WithCancel(ctx)
			d.dialled = wanted.GetIncarnation()
			d.toBroker, d.downAt = nil, d.cfg.Clock.Now().Mono
			hangUp = stop
			running.Go(func() { d.dial(dialling, wanted) })
		}
		now := d.cfg.Clock.Now()
		d.cfg.Node.Work(now)
		d.flush(now)
		sleep := min(d.cfg.Node.NextWork(now), clock.UntilBeat(broker.Heartbeat))
		d.wakesAt = now.Mono + sleep
		d.mu.Unlock()
		timer.Reset(sleep)
	}
}

// within has Run work within so long, and returns how soon that is.
func (d *Driver) within(most time.Duration) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.cfg.Clock.Now().Mono
	d.wakesAt = min(d.wakesAt, now+most)
	return d.wakesAt - now
}

func (d *Driver) submit(ctx context.Context) {
	for {
		select {
		case c := <-d.commands:
			d.cfg.Submit(c)
		case <-ctx.Done():
			return
		}
	}
}

// dial keeps a link to a broker until ctx ends.
func (d *Driver) dial(ctx context.Context, to *nodev1.Broker) {
	for wasLinked := false; to != nil && ctx.Err() == nil; {
		conn, err := d.cfg.Dial(ctx, to)
		if err == nil {
			d.use(ctx, conn)
		} else if wasLinked && errors.Is(err, syscall.ECONNREFUSED) {
			d.Do(func(n *broker.Node, _ clock.Instant) {
				if n.Spender().Broker().GetIncarnation() == to.Incarnation {
					n.Spender().NoteBrokerGone()
				}
			})
		}
		wasLinked = err == nil
		clock.Sleep(ctx, redialPause)
	}
}

func (d *Driver) use(ctx context.Context, conn *link.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	conn.LimitMessages(maxMessage)
	out := outbox.New()
	go out.Send(ctx, conn, 0)
	// The gate speaks at once when a link comes or goes, so that it soon learns whether the broker is there.
	setLink := func(link *outbox.Outbox) {
		d.Do(func(n *broker.Node, now clock.Instant) {
			if ctx.Err() == nil {
				d.toBroker, d.downAt = link, now.Mono
				n.Spender().Probe()
			}
		})
	}
	setLink(out)
	defer setLink(nil)
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil && b.Reply != nil; b = new(nodev1.QuotaBatch) {
		d.Do(func(n *broker.Node, now clock.Instant) { n.Spender().Take(b.Reply, now) })
	}
}

// Serve serves one gate's link to this process, for whenever this process is the broker.
func (d *Driver) Serve(ctx context.Context, conn *link.Conn) {
	if conn.Peer().Region() != d.region {
		return
	}
	conn.LimitMessages(maxMessage)
	out := outbox.New()
	go out.Send(ctx, conn, 0)
	defer d.Forget(out)
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil && b.Request != nil; b = new(nodev1.QuotaBatch) {
		d.answer(ctx, conn, b.Request, out)
	}
}

// OfferDetour gives the driver of a gate a lane to a keeper, until Forget. Pass the replies that come on it to TakeDetoured.
func (d *Driver) OfferDetour(keeper string, out *outbox.Outbox) {
	d.Read(func(*broker.Node) { d.detours[keeper] = out })
}

// TakeDetoured takes a reply that a keeper has sent by the detour.
func (d *Driver) TakeDetoured(keeper string, reply *nodev1.MarkReply) {
	d.Do(func(n *broker.Node, now clock.Instant) {
		if d.wanted().GetName() == keeper {
			n.Spender().Take(reply, now)
		}
	})
}

// ServeDetoured serves a request that has come to a keeper by the detour. Call Forget when that lane ends.
func (d *Driver) ServeDetoured(ctx context.Context, from *link.Conn, request *nodev1.MarkRequest, out *outbox.Outbox) {
	if from.Peer().Region() == d.region {
		d.answer(ctx, from, request, out)
	}
}

// Forget stops using a link that has ended.
func (d *Driver) Forget(out *outbox.Outbox) {
	d.Read(func(*broker.Node) {
		maps.DeleteFunc(d.spenders, func(_ uint32, link *outbox.Outbox) bool { return link == out })
		maps.DeleteFunc(d.detours, func(_ string, link *outbox.Outbox) bool { return link == out })
	})
}

// answer serves one request. A gate may hear of a new tenure a moment before the broker does, so an early request waits for that.
func (d *Driver) answer(ctx context.Context, from *link.Conn, request *nodev1.MarkRequest, out *outbox.Outbox) {
	const tries, pause = 50, 2 * time.Millisecond
	for range tries {
		early := false
		d.Do(func(n *broker.Node, now clock.Instant) {
			gate := from.Peer().Name
			if name, listed := n.NameOf(request.Spender); listed && speaksFor(from, name, request) {
				gate = name
			}
			// A request for another gate changes no mark. It is still answered, or a gate that was renamed
			// would send the hand-over on its disk for ever, and nothing else.
			reply := n.Serve(request, gate, now)
			early = reply == nil && n.Early(request)
			if reply == nil {
				return
			}
			out.Put(&nodev1.QuotaBatch{Reply: reply})
			if n.Lists(request.Spender, gate) {
				d.spenders[request.Spender] = out
			}
		})
		if !early || !clock.Sleep(ctx, pause) {
			return
		}
	}
}

// speaksFor reports whether a link may make a request for the gate called name. Gates that share a certificate
// take their machines' names, so one of those may hand over what it finds on its disk under another name.
func speaksFor(from *link.Conn, name string, request *nodev1.MarkRequest) bool {
	return from.Peer().Name == name || request.Final && from.Certificate().Covers(pki.Identity{Name: name, Role: pki.Gate})
}
