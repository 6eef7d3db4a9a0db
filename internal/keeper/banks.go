package keeper

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/banklink"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A keeper does four things for quota. It runs a bank.Node, which backs up its region's bank (this file). It puts banks' commands
// in the log (bankcommands.go), and carries their mail (bankmail.go). While it leads, it seals changes, and says which regions
// are dealt (bankdeals.go). The same lanes carry operators' questions to gates (banksurveys.go).

// A keeper that is stopping waits noticeWithin for gates to say that they are stopping too, and then up to gatesStopWithin
// for those to finish, since they need a majority to hand over. Then it waits up to resignWithin for its own heir.
const noticeWithin, gatesStopWithin, resignWithin = 200 * time.Millisecond, 20 * time.Second, 8 * time.Second

type banks struct {
	*keeper
	driver   *banklink.Driver
	commands bankCommands
	woken    chan struct{}
	followed atomic.Uint64 // the index up to which the node has the feed

	mu      sync.Mutex // guards the rest; nothing that holds it waits
	gates   []*bankGate
	peers   map[string]*bankPeer           // by name
	surveys map[uint64]chan *nodev1.Survey // by id, for those that this keeper is making
}

// A bankGate is a lane from a gate. banks.mu guards the fields that change.
type bankGate struct {
	book.Node
	conn     *link.Conn
	servedAt time.Duration // when it last said that it serves, by the time awake; zero if it has since said otherwise
	stopping bool
}

func newBanks(k *keeper) *banks {
	b := &banks{keeper: k, woken: make(chan struct{}, 1), peers: map[string]*bankPeer{}, surveys: map[uint64]chan *nodev1.Survey{}}
	b.commands.regions = map[string]*regionCommands{}
	self := book.Node{ID: book.NodeID(rand.Uint64() | 1), Name: k.cfg.Name, Keeper: true}
	cfg := bank.Config{Self: self, Region: pki.Region(k.cfg.Name), Tolerance: k.cfg.ClockTolerance}
	b.driver = banklink.NewDriver(cfg, bankOutlet{b}, k.clock, k.logger)
	b.driver.Inherit(k.cfg.Data)
	k.metrics.registry.MustRegister(prometheus.CollectorFunc(b.collect))
	return b
}

// bankOutlet takes what the keeper's own node sends beyond its region.
type bankOutlet struct{ *banks }

func (o bankOutlet) Mail(region int, msg []byte)   { o.postMail(o.cfg.Name, region, msg) }
func (o bankOutlet) Propose(c *nodev1.BankCommand) { o.enqueue(o.driver.Self(), proto.CloneOf(c)) }

func (b *banks) register(lanes *link.Server) {
	lanes.Handle(link.Bank, pki.Gate, b.serveGate)
	lanes.Handle(bankRelayLane, pki.Keeper, b.serveKeeper)
}

// serveGate serves one gate's lane.
func (b *banks) serveGate(_ context.Context, conn *link.Conn) {
	peer, ok := banklink.Greet(conn, &nodev1.BankHello{Id: uint64(b.driver.Self().ID)})
	if !ok {
		return
	}
	g := &bankGate{Node: peer, conn: conn}
	b.mu.Lock()
	b.gates = append(b.gates, g)
	b.mu.Unlock()
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.gates = slices.DeleteFunc(b.gates, func(other *bankGate) bool { return other == g })
	}()
	b.driver.Serve(conn, peer, func(f banklink.Frame) (err error) {
		switch kind := f.Kind(); {
		case kind == banklink.Hello:
			hello := new(nodev1.BankHello)
			err = f.Decode(hello)
			b.hear(g, hello)
		case kind == banklink.Mail && !peer.Front:
			_, to, msg := f.Mail()
			b.postMail(peer.Name, to, msg)
		case kind == banklink.Command && !peer.Front:
			c := new(nodev1.BankCommand)
			if err = f.Decode(c); err == nil {
				b.enqueue(peer, c)
			}
		case kind == banklink.Survey:
			s := new(nodev1.Survey)
			if err = f.Decode(s); err == nil && s.Answered && s.Node == peer.Name && !oversized(s) {
				b.passOnSurvey(s, true)
			}
		default:
			err = banklink.ErrOutOfPlace
		}
		return err
	})
}

func (b *banks) hear(g *bankGate, hello *nodev1.BankHello) {
	now := b.clock.Awake()
	b.mu.Lock()
	defer b.mu.Unlock()
	if hello.Serves && g.servedAt == 0 {
		b.wake()
	}
	if g.servedAt, g.stopping = 0, hello.Stopping; hello.Serves {
		g.servedAt = now
	}
}

func (b *banks) wake() {
	select {
	case b.woken <- struct{}{}:
	default:
	}
}

// run does all of the keeper's work for quota until ctx ends, but for what its lanes do.
func (b *banks) run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { b.driver.Run(ctx, func() {}) })
	running.Go(func() { b.tellOfForfeits(ctx) })
	var dealer dealer
	var told []uint32
	logged := b.store.Book()
	beat := time.NewTimer(0)
	defer beat.Stop()
	for {
		due := false
		select {
		case <-beat.C:
			due = true
			beat.Reset(clock.UntilBeat(banklink.HelloEvery))
			b.tendPeers(ctx, &running)
		case <-b.woken:
		case <-ctx.Done():
			return
		}
		b.submitQueued()
		heard := b.heardHere()
		if due || !slices.Equal(heard, told) {
			b.tellPeers(heard)
			told = heard
		}
		b.lead(&dealer, heard)
		logged = b.logChanges(logged)
	}
}

// logChanges tells the operator of a new deal, and of a new bank in this keeper's region. It returns the summary that it has read.
func (b *banks) logChanges(before *book.Summary) *book.Summary {
	now, region := b.store.Book(), pki.Region(b.cfg.Name)
	if b.log.RecentStatus().Standing != nodev1.Standing_STANDING_CURRENT {
		return now // it is replaying old news
	}
	if now.Deal.Number != before.Deal.Number {
		var dealt []string
		for i, name := range now.Regions {
			if now.Deal.Lines[i] != 0 {
				dealt = append(dealt, name)
			}
		}
		b.logger.Info("limits are dealt anew", "regions", dealt)
	}
	_, was := before.Post(region)
	if _, post := now.Post(region); post.Tenure != was.Tenure && post.Tenure != 0 && post.Line == 0 {
		b.logger.Info("this region is retired, and has no bank")
	} else if post.Tenure != was.Tenure && was.Line != 0 && post.Tenure > 1 && !post.Continues {
		b.logger.Warn("this region's bank was lost with its backups, and so were their units of open windows", "heir", post.Bank.Name)
	} else if post.Tenure != was.Tenure && post.Tenure != 0 {
		b.logger.Info("this region has a new bank", "bank", post.Bank.Name, "tenure", post.Tenure)
	}
	return now
}

// follow feeds the book to the keeper's node until ctx ends. The node has a copy of its own, so that it never waits for the store.
func (b *banks) follow(ctx context.Context) error {
	const horizonEvery = lease.AskEvery
	beat := time.NewTimer(0)
	defer beat.Stop()
	var history, index uint64
	for ctx.Err() == nil {
		horizons := b.log.Horizons() // before the feed, which must cover all that they rest on
		feed, reached, grown, err := b.store.Tail().Since(history, index)
		switch {
		case err != nil:
			history, index, err = b.install()
			clock.Sleep(ctx, horizonEvery/10) // the tail may be a moment behind the store
		case len(feed) > 0:
			index, err = reached, b.apply(ctx, feed, reached)
		default:
			b.driver.Node.SetHorizon(horizons.Epoch, book.Time(horizons.Applied))
			beat.Reset(clock.UntilBeat(horizonEvery))
			select {
			case <-grown:
			case <-beat.C:
			case <-ctx.Done():
			}
		}
		if err != nil {
			return err
		}
		b.followed.Store(index)
	}
	return nil
}

func (b *banks) install() (history, index uint64, err error) {
	snapshot := book.New()
	err = b.store.View(func(v *store.View) error {
		history, index = v.Head.Position.GetHistory(), v.FeedIndex()
		for part := range v.BookParts {
			snapshot.Apply(part)
		}
		return nil
	})
	if err == nil {
		b.driver.Node.Install(snapshot, b.driver.Now())
	}
	return history, index, err
}

// apply gives the node some of the feed, which leads to an index.
func (b *banks) apply(ctx context.Context, feed [][]byte, reached uint64) error {
	for _, message := range feed {
		var m nodev1.BookFeed
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message, &m); err != nil {
			return err
		}
		if m.Book == nil {
			continue
		}
		if slices.ContainsFunc(m.Book.Posts, b.mayRelieve) {
			b.awaitGates(ctx, reached)
		}
		b.driver.Node.Apply(m.Book, b.driver.Now())
	}
	return nil
}

// mayRelieve reports whether a post may end this keeper's work as its region's bank or a backup.
func (b *banks) mayRelieve(post *nodev1.BookPost) bool {
	if pki.Region(post.Bank.GetName()) != pki.Region(b.cfg.Name) || book.NodeID(post.Bank.GetId()) == b.driver.Self().ID {
		return false
	}
	stats := b.driver.Node.Stats()
	return stats.IsBank || stats.IsBackup
}

// awaitGates waits until gates may be shown an index, which is a round trip between regions after a keeper has it.
// Until then they go by the old post, and their hops would time out if the keeper no longer answered under it.
func (b *banks) awaitGates(ctx context.Context, index uint64) {
	ctx, cancel := context.WithTimeout(ctx, lease.Length/2) // the node's horizon stands still meanwhile
	defer cancel()
	_, version := b.store.Tail().Covering(index)
	_ = b.awaitConfirmed(ctx, version) // if the log is stuck, the node goes on without the gates
}

// resign is the first part of a keeper's stop, during which it still does all its work. It waits for gates that are stopping too,
// and then for its region to do without its node. It gives up if the log has lost its majority, since nobody can then be appointed.
func (b *banks) resign(ctx context.Context) {
	patientFor := func(most time.Duration) func() bool {
		began := b.clock.Now().Mono
		return func() bool {
			proven, _ := b.log.Proven()
			now := b.clock.Now().Mono
			return ctx.Err() == nil && now-began < most && now-proven <= lease.Length
		}
	}
	clock.Sleep(ctx, noticeWithin)
	for patient := patientFor(gatesStopWithin); b.hasStoppingGates() && patient(); {
		clock.Sleep(ctx, noticeWithin/4)
	}
	b.driver.Stop(patientFor(resignWithin))
}

func (b *banks) hasStoppingGates() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.gates, func(g *bankGate) bool { return g.stopping })
}
