package keeper

import (
	"context"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// Keepers carry mail between banks, so that gates need no links to other regions. The first keeper stamps it with the sender's
// region, and sends it to the bank or to one other keeper. Whoever reads it writes it on, and nothing is kept or sent again.
// On the same lanes, keepers tell each other which banks they hear.

const (
	bankRelayLane link.Lane = "bank-relay"
	// heardFor is how long the word of a bank, or of a keeper about one, holds. It lets one hello be late.
	heardFor = banklink.HelloEvery * 5 / 2
)

// A bankPeer is another keeper. banks.mu guards its fields.
type bankPeer struct {
	address string
	hangUp  context.CancelFunc
	conn    *link.Conn // to it; nil while there is none

	hears  []uint32      // the regions whose banks it last said that it hears
	saidAt time.Duration // by the time awake

	// The same at second hand. Only the leader is told this, since it may have lost its own link to a region that is well.
	hearsOf   []uint32
	relayedAt time.Duration
}

// tendPeers keeps a lane to every other keeper.
func (b *banks) tendPeers(ctx context.Context, running *sync.WaitGroup) {
	addresses := map[string]string{}
	for _, m := range b.log.RecentStatus().Members {
		if m.Name != b.cfg.Name {
			addresses[m.Name] = b.log.Address(m.Name)
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, p := range b.peers {
		if addresses[name] != p.address {
			p.hangUp()
			delete(b.peers, name)
		}
	}
	for name, address := range addresses {
		if b.peers[name] == nil {
			dialling, hangUp := context.WithCancel(ctx)
			p := &bankPeer{address: address, hangUp: hangUp}
			b.peers[name] = p
			running.Go(func() {
				link.Redial(dialling, b.creds, name, address, bankRelayLane, func(_ context.Context, conn *link.Conn) { b.sendTo(p, conn) })
			})
		}
	}
}

func (b *banks) sendTo(p *bankPeer, conn *link.Conn) {
	set := func(conn *link.Conn) {
		b.mu.Lock()
		defer b.mu.Unlock()
		p.conn = conn
	}
	banklink.Prepare(conn)
	set(conn)
	defer set(nil)
	conn.Drain()
}

// serveKeeper takes what another keeper sends.
func (b *banks) serveKeeper(_ context.Context, conn *link.Conn) {
	take := func(message []byte) error {
		switch f := banklink.Frame(message); f.Kind() {
		case banklink.Mail:
			from, to, msg := f.Mail()
			b.carry(from, to, msg, false)
			return nil
		case banklink.Presence, banklink.Hearsay:
			p := new(nodev1.BankPresence)
			err := f.Decode(p)
			b.hearPeer(conn.Peer().Name, f.Kind(), p.Regions)
			return err
		case banklink.Survey:
			s := new(nodev1.Survey)
			err := f.Decode(s)
			b.passOnSurvey(s, false)
			return err
		}
		return banklink.ErrOutOfPlace
	}
	for conn.RecvBytes(take) == nil {
	}
}

func (b *banks) hearPeer(name string, kind banklink.Kind, regions []uint32) {
	now := b.clock.Awake()
	b.mu.Lock()
	defer b.mu.Unlock()
	if p := b.peers[name]; p != nil && kind == banklink.Hearsay {
		p.hearsOf, p.relayedAt = regions, now
	} else if p != nil {
		if !slices.Equal(regions, p.hears) {
			b.wake()
		}
		p.hears, p.saidAt = regions, now
	}
}

func (p *bankPeer) hearsBank(region int, now time.Duration) bool {
	return now-p.saidAt < heardFor && slices.Contains(p.hears, uint32(region))
}

func (p *bankPeer) hearsOfBank(region int, now time.Duration) bool {
	return now-p.relayedAt < heardFor && slices.Contains(p.hearsOf, uint32(region))
}

func (b *banks) tellPeers(heard []uint32) {
	leader, heardOf := b.log.RecentStatus().Leader, b.heardAnywhere(heard, b.clock.Awake(), (*bankPeer).hearsBank)
	b.mu.Lock()
	defer b.mu.Unlock()
	for name, p := range b.peers {
		if p.conn == nil {
			continue
		}
		if banklink.Send(p.conn, banklink.Presence, &nodev1.BankPresence{Regions: heard}); name == leader {
			banklink.Send(p.conn, banklink.Hearsay, &nodev1.BankPresence{Regions: heardOf})
		}
	}
}

// heardHere returns the regions whose banks have lately told this keeper that they serve.
func (b *banks) heardHere() (regions []uint32) {
	now, serves := b.clock.Awake(), b.driver.Node.Serves()
	b.mu.Lock()
	defer b.mu.Unlock()
	for region, post := range b.store.Book().Posts {
		if g := b.laneTo(post.Bank); g.serves(now) || serves && b.isSelf(post.Bank) {
			regions = append(regions, uint32(region))
		}
	}
	return regions
}

// isSelf goes by the name too, since a gate of any region can claim this keeper's ID.
func (b *banks) isSelf(n book.Node) bool { return n.ID == b.driver.Self().ID && n.Name == b.cfg.Name }

// laneTo returns the newest lane from a gate, or nil. The caller holds mu.
func (b *banks) laneTo(n book.Node) *bankGate {
	for _, g := range slices.Backward(b.gates) {
		if g.ID == n.ID && g.Name == n.Name && !g.Front {
			return g
		}
	}
	return nil
}

func (g *bankGate) serves(now time.Duration) bool {
	return g != nil && g.servedAt != 0 && now-g.servedAt < heardFor
}

// postMail takes mail from the node with some name.
func (b *banks) postMail(sender string, to int, msg []byte) {
	if from, _ := b.store.Book().Post(pki.Region(sender)); from >= 0 && from != to {
		b.carry(from, to, msg, true)
	}
}

// carry takes mail one step nearer to a region's bank.
func (b *banks) carry(from, to int, msg []byte, viaKeepers bool) {
	summary := b.store.Book()
	if to >= len(summary.Posts) {
		return
	}
	if b.isSelf(summary.Posts[to].Bank) {
		b.driver.Deliver(from, msg)
	} else if conn := b.route(summary, to, viaKeepers); conn != nil {
		banklink.SendMail(conn, from, to, msg)
	}
}

// route returns the way to a region's bank, or nil. The best is one that the bank is heard on. Of those, the best is by a keeper of
// its own region, since a gate may hang up on a distant keeper at any time. Ties go by name, so that mail keeps to one way.
func (b *banks) route(summary *book.Summary, region int, viaKeepers bool) (way *link.Conn) {
	now, best, bestName := b.clock.Awake(), 0, ""
	consider := func(name string, conn *link.Conn, hears bool) {
		score := 0
		if hears {
			score += 4
		}
		if pki.Region(name) == summary.Regions[region] {
			score += 2
		}
		if name == b.cfg.Name {
			score++
		}
		if conn != nil && (score > best || score == best && name < bestName) {
			way, best, bestName = conn, score, name
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if g := b.laneTo(summary.Posts[region].Bank); g != nil {
		consider(b.cfg.Name, g.conn, g.serves(now))
	}
	if viaKeepers {
		for name, p := range b.peers {
			consider(name, p.conn, p.hearsBank(region, now))
		}
	}
	return way
}
