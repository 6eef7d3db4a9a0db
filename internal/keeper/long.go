package keeper

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/long"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/release"
	"github.com/tollgate/tollgate/internal/wire/brokerlink"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A keeper is usually its region's broker of long windows. It also puts in the log the commands of gates that are brokers,
// and gates' votes for a new one.

const (
	// maxBrokerWeight bounds the rows that this keeper has on their way into the log for brokers. It is enough for two of them.
	maxBrokerWeight = 40_000
	// leastBrokerWeight is what a small command counts for, so that an outage cannot fill the log's queue with those.
	leastBrokerWeight = 200
	// relayedPerSecond is the weight that this keeper takes from one region's gates. A gate's key may be stolen, and
	// the thief can send that much to every keeper. It is a command in every tick, or all that a broker may have in the log, three times over.
	relayedPerSecond = 24_000
	// A command sends its region's spenders to every gate. A vote only has keepers write them, and every gate of a region may be voting.
	commandSpenderWeight, voteSpenderWeight, leastVoteWeight = 4, 1, 50

	// A keeper that is stopping waits noticeWithin for gates to say that they are stopping too, and then up to gatesStopWithin
	// for those to finish, since they need a majority to record their marks. Then it waits for its successor as the broker.
	noticeWithin, gatesStopWithin, resignWithin = 200 * time.Millisecond, 20 * time.Second, 8 * time.Second
)

type longWindows struct {
	*brokerlink.Driver
	quota    *quota
	self     *nodev1.Broker
	weight   atomic.Int64 // of the commands that are on their way
	stopping atomic.Bool
	paces    map[string]*rate.Limiter // of gates' commands and votes, by region; the lock of quota guards it
}

func newLongWindows(q *quota) *longWindows {
	node := broker.NewKeeper(q.cfg.Name, rand.Uint64()|1)
	l := &longWindows{quota: q, self: node.Self(), paces: map[string]*rate.Limiter{}}
	l.Driver = brokerlink.New(brokerlink.Config{Node: node, Clock: q.clock, Submit: l.submit})
	if release.Banks {
		return l
	}
	gauge := func(name, help string, read func(*broker.Node) float64) {
		promauto.With(q.metrics.registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "tollgate_quota_" + name, Help: help}, func() (value float64) {
			l.Read(func(n *broker.Node) { value = read(n) })
			return value
		})
	}
	gauge("keeper_is_broker", "1 while this keeper hands out its region's shares of long windows.",
		func(n *broker.Node) float64 { return oneIf(n.IsBroker()) })
	promauto.With(q.metrics.registry).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tollgate_quota_forfeited_limits", Help: "Limits whose open long window has lost over 3% to crashes, or was closed by a restore.",
	}, func() float64 { return float64(long.CountForfeited(l.record)) })
	gauge("silent_regions", "Regions that have fallen silent with units of open long windows, which no other region can use.",
		func(n *broker.Node) float64 { return float64(len(n.Long().SilentHolders())) })
	return l
}

// record runs f on the keeper's copy of the log's record, which may be a moment behind the store.
func (l *longWindows) record(f func(*long.Record)) { l.Read(func(n *broker.Node) { f(n.Long()) }) }

// follow feeds the ledger's updates to the node until ctx ends. The node has a copy of its own, so that
// a call which waits for a mark never waits for the store.
func (l *longWindows) follow(ctx context.Context) error {
	var history, index uint64
	for ctx.Err() == nil {
		feed, reached, grown, err := l.quota.store.Tail().Since(history, index)
		switch {
		case err != nil:
			if history, index, err = l.install(); err != nil {
				return err
			}
			clock.Sleep(ctx, broker.Tick) // the tail may be a moment behind the store
		case len(feed) > 0:
			index, err = reached, l.apply(feed)
			if err != nil {
				return err
			}
		default:
			select {
			case <-grown:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

func (l *longWindows) install() (history, index uint64, err error) {
	var parts []*nodev1.LedgerUpdate
	err = l.quota.store.View(func(v *store.View) error {
		history = v.Head.Position.GetHistory()
		index = v.FeedIndex()
		parts = slices.Collect(v.LedgerParts)
		return nil
	})
	if err == nil {
		l.Do(func(n *broker.Node, now clock.Instant) { n.Install(parts, now) })
	}
	return history, index, err
}

func (l *longWindows) apply(feed [][]byte) error {
	for _, message := range feed {
		var m nodev1.LedgerFeed
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(message, &m); err != nil {
			return err
		}
		if m.Ledger != nil {
			l.Do(func(n *broker.Node, now clock.Instant) { n.Apply(m.Ledger, now) })
		}
	}
	return nil
}

// relay submits a gate's vote, or its command as a broker. The gate's identity comes from its link, and a keeper
// that could be that region's broker puts itself forward.
func (l *longWindows) relay(g *attachedGate, c *nodev1.QuotaCommand, now time.Duration) {
	if c == nil {
		return
	}
	if c.Broker != nil && !l.mayRelay(g, c.Broker) {
		c.Broker = nil
	}
	if len(c.Votes) == 0 || now-g.votedAt < broker.Heartbeat/2 || !l.withinPace(g, leastVoteWeight, voteSpenderWeight) {
		c.Votes = nil
	} else {
		g.votedAt = now
	}
	var candidate *nodev1.Broker
	if pki.Region(g.name) == pki.Region(l.self.Name) && !l.stopping.Load() {
		candidate = l.self
	}
	if c.Broker != nil || len(c.Votes) > 0 {
		l.submit(broker.Relay(c, &nodev1.Broker{Incarnation: g.hello.Incarnation, Name: g.name, Address: g.hello.Address}, candidate))
	}
}

// mayRelay reports whether a command is from the broker that it names, unless any gate may send it, and is no more than an honest one would send.
func (l *longWindows) mayRelay(g *attachedGate, c *nodev1.BrokerCommand) bool {
	entitled := l.quota.store.Ledger().IsBroker
	if c.Testimony {
		entitled = l.quota.store.Ledger().IsWitness
	}
	return (c.Unlisted != nil || entitled(g.name, g.hello.Incarnation, c.Tenure)) && !broker.Oversized(c) &&
		l.withinPace(g, brokerWeight(c), commandSpenderWeight)
}

// withinPace charges a gate's region for an entry of some weight. Each entry writes the region's list of spenders, which
// a thief can make long, so it weighs at least so much for each of those.
func (l *longWindows) withinPace(g *attachedGate, weight, perSpender int) bool {
	region := pki.Region(g.name)
	if l.paces[region] == nil {
		l.paces[region] = rate.NewLimiter(relayedPerSecond, relayedPerSecond)
	}
	return l.paces[region].AllowN(time.Now(), max(weight, perSpender*l.quota.store.Ledger().Spenders(region)))
}

// brokerWeight is about how many rows a command makes every node write. The command may be nil.
func brokerWeight(c *nodev1.BrokerCommand) int {
	return max(brokerRecords(c), leastBrokerWeight, proto.Size(c)/32)
}

func brokerRecords(c *nodev1.BrokerCommand) int {
	return len(c.GetChanges()) + len(c.GetClosing().GetUses()) + len(c.GetUnlisted().GetMarks())
}

// submit puts a command in the log, unless too much is on its way already.
func (l *longWindows) submit(c *nodev1.QuotaCommand) {
	records, weight := brokerRecords(c.Broker), int64(brokerWeight(c.Broker))
	if l.weight.Add(weight) > maxBrokerWeight || !l.quota.submit(c, max(records, 1), func(error) { l.weight.Add(-weight) }) {
		l.weight.Add(-weight)
	} else if wanted := broker.WantedForHeld(c.Broker); len(wanted) > 0 {
		go l.quota.tellKeepers(&nodev1.QuotaBatch{Wanted: wanted}) // the caller may hold the lock of quota
	}
}

// resign is the first part of a keeper's stop, during which it still does all its work. It returns when the keeper is not
// needed for long windows, or cannot help because the log has lost its majority.
func (l *longWindows) resign(ctx context.Context) {
	q := l.quota
	l.stopping.Store(true)
	waitWhile := func(most time.Duration, needed func() bool) {
		for began := time.Now(); time.Since(began) < most && needed() && clock.Sleep(ctx, broker.Tick); {
			if proven, _ := q.log.Proven(); q.clock.Now().Mono-proven > lease.Length {
				return
			}
		}
	}
	clock.Sleep(ctx, noticeWithin)
	waitWhile(gatesStopWithin, q.hasStoppingGates)
	l.Do(func(n *broker.Node, _ clock.Instant) { n.Stop() })
	if l.Needed() {
		waitWhile(resignWithin, l.Needed)
		clock.Sleep(ctx, noticeWithin) // for the feed to tell the gates who the successor is
	}
}
