package gate

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	ms = time.Millisecond
	// step is how long a message takes inside a region, and ocean between two.
	step, ocean = ms, 75 * ms
)

// A cluster is real gates, with their banks, on a network in memory. It plays the keepers itself, with a log that commits at once.
type cluster struct {
	testing.TB

	mu       sync.Mutex // guards the rest, and members' fields
	members  []*member
	ledger   *book.Ledger
	accounts map[string]uint32 // by tenant and limit
	feed     []*nodev1.Feed
	index    uint64
	version  uint64
	horizon  book.Time

	postMu  sync.Mutex // guards letters; nodes take it while they hold their own locks
	letters []letter
}

// A member is a gate of a cluster.
type member struct {
	bench
	cluster *cluster
	self    book.Node
	region  string
	hangUp  context.CancelFunc

	followed int
	provenAt time.Time
	isDead   bool
	isCutOff bool // it gets no feed and no proofs
	// Until these times, what it sends and what it is sent wait in the network.
	muteUntil, deafUntil time.Time
}

// A letter is a message for a node, mail for a region's bank, or a command for the log.
type letter struct {
	from    *member
	due     time.Time
	to      book.NodeID
	region  int
	msg     []byte
	command *nodev1.BankCommand
}

// inCluster runs a test in virtual time, on gates that are ready, a second into a window of a minute.
// The first gate of each region is its bank. One whose name ends in "front" is a front.
func inCluster(t *testing.T, names []string, test func(c *cluster, gates []*member)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // on more, the race detector can crash (go.dev/issue/78156)
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(49 * time.Second)
		c := newCluster(t)
		gates := c.startAll(names...)
		sleepInto(time.Minute, time.Second)
		test(c, gates)
	})
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{TB: t, ledger: book.NewLedger(), accounts: map[string]uint32{}, index: 10, version: 10}
	c.commit(nil, func() {})
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	t.Cleanup(func() { stop(); running.Wait() })
	running.Go(func() {
		for ctx.Err() == nil {
			time.Sleep(step)
			c.step()
		}
	})
	return c
}

func (c *cluster) startAll(names ...string) (gates []*member) {
	for _, name := range names {
		gates = append(gates, c.start(name))
	}
	first := map[string]*member{}
	for _, g := range gates {
		if first[g.region] == nil {
			first[g.region] = g
			g.run()
		}
	}
	for _, g := range first {
		eventually(c, "a bank", func() bool { return g.bank.Node.Stats().IsBank })
	}
	for _, g := range gates {
		if first[g.region] != g {
			g.run()
		}
	}
	for _, g := range gates {
		eventually(c, "a gate to be ready", g.Ready)
	}
	time.Sleep(book.Lead + time.Second) // until every region is dealt
	return gates
}

// start makes a gate that follows the feed. It takes no part in quota until it is run.
func (c *cluster) start(name string) *member {
	cfg := config.Gate{Name: name, Front: strings.HasSuffix(name, "front")}.WithDefaults()
	m := &member{bench: newBench(c.TB, cfg), cluster: c, region: pki.Region(name)}
	m.self = m.bank.Self()
	m.bank.Node = bank.NewNode(bank.Config{Self: m.self, Region: m.region, Front: cfg.Front, Tolerance: cfg.ClockTolerance}, postOf{m})
	m.bank.Node.WatchUnits(m.NoteUnits)
	m.load(1, 10)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.members = append(c.members, m)
	c.supply(m)
	c.Cleanup(m.kill)
	return m
}

func (m *member) run() {
	c := m.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, other := range c.members {
		if other.region == m.region && other.hangUp != nil && !other.isDead {
			other.bank.Node.LinkUp(m.self, other.bank.Now())
			m.bank.Node.LinkUp(other.self, m.bank.Now())
		}
	}
	var ctx context.Context
	ctx, m.hangUp = context.WithCancel(context.Background())
	m.joinBank(ctx, new(sync.WaitGroup))
}

func (m *member) kill() {
	c := m.cluster
	c.mu.Lock()
	defer c.mu.Unlock()
	if m.isDead = true; m.hangUp != nil {
		m.hangUp()
	}
	for _, other := range c.members {
		if !other.isDead {
			other.bank.Node.LinkDown(m.self.ID, other.bank.Now())
		}
	}
}

// stop stops a gate cleanly.
func (m *member) stop() {
	m.AnnounceStop()
	m.HandOver()
	m.kill()
}

func (m *member) change(edit func()) {
	m.cluster.mu.Lock()
	defer m.cluster.mu.Unlock()
	edit()
}

func (m *member) cutOff(is bool)         { m.change(func() { m.isCutOff, m.provenAt = is, time.Time{} }) }
func (m *member) mute(d time.Duration)   { m.change(func() { m.muteUntil = time.Now().Add(d) }) }
func (m *member) deafen(d time.Duration) { m.change(func() { m.deafUntil = time.Now().Add(d) }) }

// postOf is a member as the host of its node.
type postOf struct{ *member }

func (p postOf) Send(to book.NodeID, msg []byte) { p.post(0, letter{to: to, msg: slices.Clone(msg)}) }
func (p postOf) Mail(region int, msg []byte) {
	p.post(ocean, letter{region: region, msg: slices.Clone(msg)})
}
func (p postOf) Propose(c *nodev1.BankCommand) { p.post(ocean, letter{command: proto.CloneOf(c)}) }

func (p postOf) post(takes time.Duration, l letter) {
	p.cluster.postMu.Lock()
	defer p.cluster.postMu.Unlock()
	l.from, l.due = p.member, time.Now().Add(takes)
	p.cluster.letters = append(p.cluster.letters, l)
}

func (c *cluster) step() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.postMu.Lock()
	letters := c.letters
	c.letters = nil
	c.postMu.Unlock()
	letters = slices.DeleteFunc(letters, c.deliver)
	c.postMu.Lock()
	c.letters = append(letters, c.letters...)
	c.postMu.Unlock()
	c.catchUp()
}

// catchUp does the leader's work, and supplies the gates.
func (c *cluster) catchUp() {
	c.lead()
	for _, m := range c.members {
		if !m.isDead && !m.isCutOff {
			c.supply(m)
		}
	}
}

// deliver reports whether a letter has left the network.
func (c *cluster) deliver(l letter) bool {
	now, b := time.Now(), c.ledger.Book()
	if now.Before(l.due) || now.Before(l.from.muteUntil) {
		return false
	}
	if l.command != nil {
		l.command.Region, l.command.Sender = l.from.region, uint64(l.from.self.ID)
		c.commit(nil, func() { c.ledger.Apply(l.command) })
		return true
	}
	to := l.to
	if to == 0 {
		to = b.Post(l.region).Bank.ID
	}
	i := slices.IndexFunc(c.members, func(m *member) bool { return m.self.ID == to && !m.isDead })
	if i < 0 {
		return true
	}
	switch m := c.members[i]; {
	case now.Before(m.deafUntil):
		return false
	case l.to != 0:
		m.must(m.bank.Node.Receive(l.from.self.ID, l.msg, m.bank.Now()))
	default:
		from, _ := b.Region(l.from.region)
		m.bank.Deliver(from, l.msg)
	}
	return true
}

// lead seals changes, and deals to every region that has ever had a bank.
func (c *cluster) lead() {
	s := c.ledger.Summary()
	if s.LastUnsealed != 0 {
		c.command(&nodev1.BankCommand{Seal: &nodev1.BookSeal{Through: c.index, Horizon: int64(c.horizon)}})
		return
	}
	presence, isNews := new(nodev1.BankPresence), false
	for region, post := range s.Posts {
		if post.Line != 0 {
			presence.Regions, isNews = append(presence.Regions, uint32(region)), isNews || s.Deal.Lines[region] == 0
		}
	}
	if isNews {
		c.command(&nodev1.BankCommand{Presence: presence})
	}
}

func (c *cluster) command(command *nodev1.BankCommand) {
	command.Epoch = 1
	c.commit(nil, func() { c.ledger.Apply(command) })
}

// commit makes an entry, with an update of the policy unless that is nil.
func (c *cluster) commit(u *nodev1.Update, edit func()) {
	c.index++
	c.ledger.Begin(book.Entry{Index: c.index, Epoch: 1, Time: book.Time(time.Now().UnixMilli())})
	edit()
	m := &nodev1.Feed{Index: c.index, Book: c.ledger.End()}
	if u != nil {
		u.Version, c.version, m.Kind = c.index, c.index, &nodev1.Feed_Update{Update: u}
	}
	if u != nil || m.Book != nil {
		c.feed = append(c.feed, m)
	}
}

// supply gives a gate the feed, and a proof if one is due.
func (c *cluster) supply(m *member) {
	for ; m.followed < len(c.feed); m.followed++ {
		m.must(m.take(proto.CloneOf(c.feed[m.followed])))
	}
	if now := time.Now(); now.Sub(m.provenAt) >= lease.AskEvery {
		m.provenAt, c.horizon = now, book.Time(now.UnixMilli()).Add(book.Lead)-1
		m.mirror.prove(&nodev1.Proof{
			History: 1, Version: c.version, Asked: int64(m.Now().Mono), Epoch: 1, Horizon: int64(c.horizon), FeedIndex: c.feed[len(c.feed)-1].Index,
		})
	}
}

// apply commits an update and an edit of the book, and returns their version once every gate that follows the feed has it.
func (c *cluster) apply(u *nodev1.Update, edit func()) (version uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.commit(u, edit)
	version = c.version
	c.catchUp()
	return version
}

// put puts some limits. Their tenant is acme, and their name api, unless they say otherwise.
func (c *cluster) put(limits ...*tollgatev1.Limit) (version uint64) {
	return c.putAtHome("", limits...)
}

func (c *cluster) putAtHome(home string, limits ...*tollgatev1.Limit) (version uint64) {
	u := new(nodev1.Update)
	return c.apply(u, func() {
		for _, l := range limits {
			named := &tollgatev1.Limit{Tenant: "acme", Name: "api"}
			proto.Merge(named, l)
			key, spec := named.Tenant+"/"+named.Name, book.SpecOf(named)
			if spec.Home = home; c.accounts[key] == 0 {
				c.accounts[key] = c.ledger.NextID()
				c.ledger.Create(c.accounts[key], spec)
			} else {
				c.ledger.Edit(c.accounts[key], spec)
			}
			u.Changes = append(u.Changes, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: named}})
			u.LimitAccounts = append(u.LimitAccounts, c.accounts[key])
		}
	})
}

func (c *cluster) revoke() (version uint64) {
	id := policy.HashKey([]byte(testKey))
	return c.apply(&nodev1.Update{Revoked: id[:]}, func() {})
}

// sleepInto goes on to the next time that is so long after the start of a window.
func sleepInto(window, after time.Duration) {
	time.Sleep((after - time.Duration(time.Now().UnixNano())%window + 2*window) % window)
	synctest.Wait()
}

// call decides a call, after any changes to the usual one.
func (b bench) call(changes ...func(*Call)) *Answer {
	c, a := callWith(0, 0), new(Answer)
	for _, change := range changes {
		change(c)
	}
	b.Decide(c, a)
	return a
}

func to(uri string) func(*Call)            { return func(c *Call) { c.URI = []byte(uri) } }
func costing(cost policy.Cost) func(*Call) { return func(c *Call) { c.Cost = cost } }

// wantIn fails unless a call has an answer, after a time between two bounds.
func (b bench) wantIn(want policy.Reason, least, most time.Duration, changes ...func(*Call)) *Answer {
	b.Helper()
	began := time.Now()
	a := b.call(changes...)
	if took := time.Since(began); a.Reason != want || took < least || took > most {
		b.Errorf("got %q after %v; want %q after %v to %v", a.Reason, took, want, least, most)
	}
	return a
}

// burst begins so many calls. The function that it returns waits for them, and counts their answers.
func (b bench) burst(calls int, changes ...func(*Call)) func() map[policy.Reason]int {
	var all sync.WaitGroup
	answers := make([]*Answer, calls)
	for i := range answers {
		all.Go(func() { answers[i] = b.call(changes...) })
	}
	synctest.Wait()
	return func() map[policy.Reason]int {
		all.Wait()
		counts := map[policy.Reason]int{}
		for _, a := range answers {
			counts[a.Reason]++
		}
		return counts
	}
}

// drain calls, and retries as it is told, until it gets limit_reached. It returns how many calls were allowed.
func (b bench) drain(changes ...func(*Call)) (allowed int) {
	b.Helper()
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
		switch a := b.call(changes...); a.Reason {
		case policy.Allowed:
			allowed++
		case policy.LimitReached:
			return allowed
		default:
			time.Sleep(100 * ms)
		}
	}
	b.Errorf("%d calls were allowed, and none got limit_reached", allowed)
	return allowed
}

// metric returns the value of one of the gate's series. Its labels' values are in the order of their names.
func (b bench) metric(name string, labels ...string) float64 {
	b.Helper()
	registry := prometheus.NewRegistry()
	b.must(registry.Register(b.Gate))
	families, err := registry.Gather()
	b.must(err)
	for _, f := range families {
		for _, m := range f.Metric {
			var values []string
			for _, l := range m.Label {
				values = append(values, l.GetValue())
			}
			if f.GetName() == "tollgate_"+name && slices.Equal(values, labels) {
				return m.GetCounter().GetValue() + m.GetGauge().GetValue()
			}
		}
	}
	b.Fatalf("there is no metric %s%v", name, labels)
	return 0
}
