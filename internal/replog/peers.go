package replog

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog/replica"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The lanes between keepers. Reports, votes and heartbeats never queue behind entries.
const (
	controlLane  link.Lane = "control"
	entriesLane  link.Lane = "entries"
	snapshotLane link.Lane = "snapshot"
)

// tryAddressFor is how long a keeper that has two addresses is dialled at each. It outlasts a handshake.
const tryAddressFor = 4 * time.Second

// peer is the way to another keeper. Each side dials the lanes on which it sends.
type peer struct {
	address          string
	reached          time.Duration // when it was last linked there, or else when we began to try
	control, entries lane
	hangUp           context.CancelFunc
	clock            clock.Sample // its clock, as of its latest report
}

// lane drops what it cannot send at once. The replica repeats whatever matters.
type lane struct {
	up    atomic.Bool
	queue chan *nodev1.PeerMessage
	bytes atomic.Int64 // in the queue
}

const (
	laneDepth  = 4096
	laneBytes  = 48 << 20 // more than a full outbox, which is sent all at once
	writeBytes = 64 << 10 // past which no more messages join one write
)

// Register opens the server to other keepers, and to them only.
func (l *Log) Register(s *link.Server) {
	s.Handle(controlLane, pki.Keeper, l.serveLane)
	s.Handle(entriesLane, pki.Keeper, l.serveLane)
	s.Handle(snapshotLane, pki.Keeper, l.serveSnapshot)
}

// Address returns where this keeper reaches a member, or "" if it is none.
func (l *Log) Address(name string) string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.address(name)
}

func (l *Log) address(name string) string {
	addresses := l.addresses(name)
	if p := l.peers[name]; p != nil && slices.Contains(addresses, p.address) {
		return p.address
	}
	if len(addresses) == 0 {
		return ""
	}
	return addresses[0]
}

// addresses returns where a keeper may be, with the likeliest first. There are none if it is no peer of ours.
func (l *Log) addresses(name string) []string {
	peers := l.replica.Peers()
	i := slices.IndexFunc(peers, func(m *nodev1.Member) bool { return m.Name == name })
	switch listed := l.listedAddress(name); {
	case i < 0:
		return nil
	case listed == "" || listed == peers[i].Address:
		return []string{peers[i].Address}
	case peers[i].Moved:
		return []string{peers[i].Address, listed}
	default:
		return []string{listed}
	}
}

// listedAddress returns a keeper's address in the config, or "".
func (l *Log) listedAddress(name string) string {
	if i := slices.IndexFunc(l.Keepers, func(k Peer) bool { return k.Name == name }); i >= 0 {
		return l.Keepers[i].Address
	}
	return ""
}

// tendPeers keeps lanes dialled to the replica's peers, and to nobody else.
func (l *Log) tendPeers(ctx context.Context, g *errgroup.Group) {
	now := l.Clock.Now().Mono
	for name, p := range l.peers {
		if len(l.addresses(name)) == 0 {
			p.hangUp()
			delete(l.peers, name)
		}
	}
	for _, m := range l.replica.Peers() {
		if m.Name == l.Name {
			continue
		}
		addresses := l.addresses(m.Name)
		next := addresses[0]
		if p := l.peers[m.Name]; p != nil {
			if p.control.up.Load() {
				p.reached = now
			}
			i := slices.Index(addresses, p.address)
			if i >= 0 && (len(addresses) == 1 || now-p.reached < tryAddressFor) {
				continue
			}
			p.hangUp()
			next = addresses[(i+1)%len(addresses)]
		}
		ctx, hangUp := context.WithCancel(ctx)
		p := &peer{address: next, reached: now, hangUp: hangUp}
		l.peers[m.Name] = p
		for name, lane := range map[link.Lane]*lane{controlLane: &p.control, entriesLane: &p.entries} {
			lane.queue = make(chan *nodev1.PeerMessage, laneDepth)
			g.Go(func() error {
				link.Redial(ctx, l.Credentials, m.Name, p.address, name, func(ctx context.Context, c *link.Conn) {
					go l.receive(ctx, c) // nothing comes back but word of a removal
					if c.Send(&nodev1.PeerMessage{Format: release.Format}) == nil {
						lane.pump(ctx, c)
					}
				})
				return nil
			})
		}
	}
}

func (p *peer) send(s replica.Send) {
	if p == nil {
		return
	}
	lane := &p.control
	if s.Bulk {
		lane = &p.entries
	}
	// Lanes come up a moment apart, and what is asked on one may be answered on the other.
	if (lane.up.Load() || p.control.up.Load()) && lane.bytes.Load() < laneBytes && offer(lane.queue, s.Message) {
		lane.bytes.Add(weight(s.Message))
	}
}

// weight leaves out the parts of a message that are always small.
func weight(m *nodev1.PeerMessage) int64 {
	return int64(len(m.GetRaft()) + len(m.GetFetched()) + len(m.GetForward().GetProposal()))
}

func (ln *lane) pump(ctx context.Context, c *link.Conn) {
	ln.up.Store(true)
	var together []proto.Message
	_ = each(ctx, ln.queue, func(m *nodev1.PeerMessage) error { // Redial tries again
		// Whatever else is queued goes in the same write, and so wakes the peer only once.
		together = append(together[:0], m)
		defer func() { clear(together) }()
		bytes := weight(m)
		for bytes < writeBytes && len(ln.queue) > 0 {
			m = <-ln.queue
			together, bytes = append(together, m), bytes+weight(m)
		}
		ln.bytes.Add(-bytes)
		return c.Send(together...)
	})
	ln.up.Store(false)
	for len(ln.queue) > 0 {
		ln.bytes.Add(-weight(<-ln.queue))
	}
}

// serveLane hears no keeper that has yet to be migrated. It is of the same history, but this one would apply its entries differently.
func (l *Log) serveLane(ctx context.Context, c *link.Conn) {
	hello := new(nodev1.PeerMessage)
	switch {
	case c.Recv(hello) != nil:
	case hello.Format >= release.OldestFormat:
		l.receive(ctx, c)
	default:
		l.Logger.Warn("ignoring a keeper whose release is too old: stop it, and read `tollgate migrate --help`", "keeper", c.Peer().Name)
		c.Drain() // or it would dial again at once
	}
}

func (l *Log) receive(_ context.Context, c *link.Conn) {
	from := c.Peer().Name
	for {
		m := new(nodev1.PeerMessage)
		if c.Recv(m) != nil {
			return
		}
		var reply *nodev1.PeerMessage
		l.do(func(r *replica.Replica) {
			r.Receive(from, m)
			reply = r.Disowns(from, m)
			if report, p := m.GetReport(), l.peers[from]; p != nil && report.GetEchoNonce() == l.nonce {
				p.clock = clock.Sample{
					Sent: time.Duration(report.EchoRound), Received: l.Clock.Now().Mono,
					Held: time.Duration(report.EchoHeld), Wall: report.Wall,
				}
			}
		})
		if reply != nil && c.Send(reply) != nil {
			return
		}
	}
}

// compareClocks sets ours against those of the voters heard lately, if they are a majority.
// Standbys have no say, or one region's clocks could outvote the rest.
func (l *Log) compareClocks() {
	own := l.Clock.System()
	var samples []clock.Sample
	voters := 0
	for _, m := range l.replica.Members() {
		if !m.Voter {
			continue
		}
		voters++
		if m.Name == l.Name {
			samples = append(samples, own)
		} else if p := l.peers[m.Name]; p != nil && p.clock.Sent != 0 && own.Received-p.clock.Sent < time.Second {
			samples = append(samples, p.clock)
		}
	}
	switch {
	case len(samples) <= voters/2:
	case l.replica.Proven() == 0: // it has told no gate the time yet
		l.Clock.Join(samples...)
	default:
		l.Clock.Compare(samples...)
	}
}
