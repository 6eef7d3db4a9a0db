package safety

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/quotasim"
)

const (
	tolerance = quotasim.Tolerance
	midnight  = account.Time(1_800_057_600_000)
)

// The limits that a test can put, by the length of their windows.
const (
	perSecond = iota
	perTenSeconds
	perMinute
	perHalfHour
	names
)

var periods = [names]account.Period{1, 10, 60, 1800}

// Histories make much garbage and keep little.
func init() { debug.SetGCPercent(2000) }

// A cluster is package quotasim's log and some of its gates, between which nothing moves unless a test moves it.
type cluster struct {
	t   quotasim.Tester
	now account.Time  // the true time
	lag time.Duration // of the log's time
	// votersAhead is how far the clocks of most voters are ahead, which shows in their horizons.
	votersAhead time.Duration
	// inFormat8 is set until the cluster is raised to format 9.
	ownedFrom int // as in ledger.Entry
	inFormat8 bool
	// finishAt is the index of the entry that raises it, unless it is zero.
	finishAt uint64

	state
	quotasim.Log         // whose twin never restarts
	log          []entry // by index
	closed       []int64
	epoch        uint64
	skipped      uint64 // how far the next entry's version is above its index

	gates    []*gate
	started  uint64
	disks    map[string][]*nodev1.Deposit // by the gate's name; each start reads it again, as if from an old disk
	frames   []custody.Parcel             // on their way between gates
	commands []*nodev1.QuotaCommand       // on their way to the log

	everStarted []*gate
	lifelines   ledger.Lifelines // as the keepers have seen them end

	loses func(custody.Parcel) bool // unless it is nil, says which frames the network drops

	named, timed map[window]int64 // what was allowed, by the window that gates named and by the true time
	// shadowed is what shadows have allowed, by the window that gates named.
	shadowed      map[window][]shadowCalls
	hadWrongClock bool
	// A gate of package quotasim says its farewell before its debts have arrived, unless farewellsWait is set. earlyFarewell is when one last did.
	// A real gate of format 10 never does: the log says it, once it has all of the gate's deposits.
	farewellsWait bool
	earlyFarewell account.Time
}

// A backup is what a keeper has on its disk.
type backup struct {
	state
	rows quotasim.Rows
}

// state is what the store knows of the limits, beside the ledger.
type state struct {
	limits   [names]limit
	accounts [names]uint32
	retires  [names]account.Time // of the accounts whose limits have been deleted
	slots    [names]*nodev1.Slot // of a plan that has each limit; never edited
	lapsed   []lapsedAccount     // never edited
}

// A lapsedAccount has no name, and has yet to retire.
type lapsedAccount struct {
	id      uint32
	retires account.Time
}

type limit struct {
	account     uint32 // zero if there is no such limit
	units, cost int64
	shadow      bool
}

type entry struct {
	at        account.Time
	version   uint64 // the index, as the ledger was told it
	update    *nodev1.LedgerUpdate
	limits    [names]limit
	inFormat8 bool
	restored  bool         // gates can get past it only by a snapshot
	horizon   account.Time // the highest of any proof that was given while this was the last entry
}

type window struct {
	name  int
	start account.Time
}

type gate struct {
	*cluster
	*quotasim.Process
	name string
	skew time.Duration
	// leaving is set while it is out of the roster, and still answers its neighbours.
	leaving bool
	// loading is set while it is listed, and has yet to follow the feed.
	loading bool
	// paused is set while it does nothing, and so has no links.
	paused bool

	index uint64
	lease lease.Lease
}

// newCluster starts gates with the given names, deals them in, and lets that come into force.
func newCluster(t quotasim.Tester, gates ...string) *cluster { return newClusterIn(t, 9, gates...) }

func newClusterIn(t quotasim.Tester, format int, gates ...string) *cluster {
	c := &cluster{
		t: t, inFormat8: format == 8, now: midnight.Add(-time.Minute), Log: quotasim.NewLog(),
		disks: map[string][]*nodev1.Deposit{}, log: make([]entry, 1), epoch: 1, named: map[window]int64{}, timed: map[window]int64{},
		shadowed: map[window][]shadowCalls{},
	}
	c.Twin = ledger.New()
	for _, name := range gates {
		c.start(name)
	}
	c.settle()
	c.pass(time.Minute + 100*time.Millisecond)
	c.settle()
	return c
}

func (c *cluster) pass(d time.Duration) { c.now = c.now.Add(d) }

func (c *cluster) last() uint64 { return uint64(len(c.log) - 1) }

// commit appends an entry, which counts as acknowledged at once. No gate has heard of it yet.
func (c *cluster) commit(apply func(*ledger.Ledger, ledger.Entry)) { c.commitBy("keeper", apply) }

func (c *cluster) commitBy(keeper string, apply func(*ledger.Ledger, ledger.Entry)) {
	c.inFormat8 = c.inFormat8 && c.last()+1 != c.finishAt
	e := ledger.Entry{Index: c.last() + 1 + c.skipped, Time: c.now.Add(-c.lag), Keeper: keeper, Incarnation: 1, Epoch: c.epoch, Closed: c.closed, InFormat8: c.inFormat8, OwnedFrom: c.ownedFrom}
	update, err := c.Commit(e, apply)
	if err != nil {
		c.t.Fatalf("%v", err)
	}
	c.Save()
	c.log = append(c.log, entry{at: c.now, version: e.Index, update: update, limits: c.limits, inFormat8: c.inFormat8})
}

func (c *cluster) command(command *nodev1.QuotaCommand) { c.commit(quotasim.Applying(command)) }

// skipVersions is what the log does after a recovery. Versions then have 16 digits, and any low bits.
func (c *cluster) skipVersions(r *rand.Rand) {
	c.skipped = max(c.skipped, uint64(c.now)*1000) + r.Uint64N(1<<33)
}

func (c *cluster) backUp() backup { return backup{c.state, maps.Clone(c.Rows)} }

func (c *cluster) restore(b backup) {
	c.state = b.state
	c.Ledger = b.rows.Load(nil) // for its epoch
	c.Log = quotasim.Log{Ledger: b.rows.Load(c.slotTerms()), Twin: b.rows.Load(c.slotTerms()), Rows: maps.Clone(b.rows)}
	c.beginEpoch()
	c.log[c.last()].restored = true
}

// beginEpoch is what the log does after a restore, and when its time is put back.
func (c *cluster) beginEpoch() {
	c.epoch, c.closed = c.epoch+1, []int64{0, int64(c.now.Add(c.votersAhead))}
	c.command(new(nodev1.QuotaCommand))
}

// put makes or edits a limit.
func (c *cluster) put(name int, l limit) {
	l.cost = max(l.cost, 1)
	terms := account.Terms{Tenant: fmt.Sprint(name), Period: periods[name], Limit: l.units, Cost: l.cost, Shadow: l.shadow}
	c.limits[name] = l
	c.putAccount(name, terms, &c.limits[name])
}

// putAccount chooses the account as package store does, and notes it in l.
func (c *cluster) putAccount(name int, terms account.Terms, l *limit) {
	now := c.Ledger.Trusted(c.now.Add(-c.lag))
	retired := func(retires account.Time) bool { return retires != 0 && retires < now }
	if id := c.accounts[name]; id != 0 && !retired(c.retires[name]) && c.Ledger.Account(id).HasLapsed(now) {
		c.lapsed = append(slices.Clip(c.lapsed), lapsedAccount{id, c.retires[name]})
		c.accounts[name], c.retires[name] = 0, 0
	}
	create := c.accounts[name] == 0 || retired(c.retires[name])
	if c.accounts[name] == 0 {
		c.accounts[name] = c.Ledger.NextID()
		if old := slices.IndexFunc(c.retires[:], retired); old >= 0 {
			c.accounts[name], c.accounts[old], c.retires[old] = c.accounts[old], 0, 0
		} else if len(c.lapsed) > 0 && retired(c.lapsed[0].retires) {
			c.accounts[name], c.lapsed = c.lapsed[0].id, c.lapsed[1:]
		}
	}
	l.account, c.retires[name] = c.accounts[name], 0
	c.commit(func(led *ledger.Ledger, _ ledger.Entry) {
		if create {
			led.Create(l.account, terms)
		} else {
			led.Edit(l.account, terms)
		}
	})
}

func (c *cluster) slotTerms() account.Slots {
	epoch := c.Ledger.Deal().Epoch
	return account.SlotsOf(slices.DeleteFunc(slices.Clone(c.slots[:]), func(s *nodev1.Slot) bool { return s == nil }), epoch)
}

// putInPlan edits a plan's limit, which the tenant has if it is on the plan. Otherwise the tenant then joins the plan.
func (c *cluster) putInPlan(name int, units int64) { c.putLimitInPlan(name, limit{units: units}) }

func (c *cluster) putLimitInPlan(name int, to limit) {
	id := c.limits[name].account
	if id == 0 {
		return
	}
	slot := &nodev1.Slot{Number: uint32(name + 1), Edits: c.slots[name].GetEdits(), Limit: &tollgatev1.Limit{Limit: uint64(to.units), Shadow: to.shadow, WindowSeconds: uint32(periods[name])}}
	c.slots[name], c.limits[name] = slot, limit{account: id, units: to.units, cost: 1, shadow: to.shadow}
	c.commit(func(l *ledger.Ledger, _ ledger.Entry) {
		if l.Account(id).Slot == 0 {
			l.Edit(id, account.SlotTerms(slot, l.Deal().Epoch))
		} else {
			l.EditSlots([]*nodev1.Slot{slot})
		}
	})
}

func (c *cluster) delete(name int) {
	if account := c.limits[name].account; account != 0 {
		c.limits[name] = limit{}
		c.commit(func(l *ledger.Ledger, _ ledger.Entry) { c.retires[name] = l.Delete(account) })
	}
}

// presence is a keeper's word that it hears these gates and no others.
func presence(gates ...*gate) *nodev1.QuotaCommand {
	p := new(nodev1.Presence)
	for _, g := range gates {
		row := g.Row()
		row.Loading = g.loading
		p.Gates = append(p.Gates, row)
	}
	return &nodev1.QuotaCommand{Presence: p}
}

// seal seals the entries up to an index, with the lowest horizon that package lease could give.
func (c *cluster) seal(through uint64) {
	s := &nodev1.Seal{Epoch: c.epoch, Through: c.log[through].version}
	for _, e := range c.log[:through] {
		s.Horizon = max(s.Horizon, int64(e.horizon))
	}
	c.command(&nodev1.QuotaCommand{Seal: s})
}

// settle does all that a healthy cluster would do in a moment.
func (c *cluster) settle() {
	c.command(presence(slices.DeleteFunc(slices.Clone(c.gates), func(g *gate) bool { return g.leaving })...))
	c.seal(c.last())
	for range 3 {
		for _, command := range c.commands {
			c.command(command)
		}
		c.commands = nil
		for _, g := range c.gates {
			if !g.loading {
				g.catchUp()
				g.work()
			}
		}
		c.deliverAll()
	}
}

func (c *cluster) deliverAll() {
	frames := c.frames
	c.frames = nil
	for _, p := range frames {
		c.deliver(p)
	}
}

func (c *cluster) deliver(p custody.Parcel) {
	if g := c.find(p.To.Incarnation); g != nil && (c.loses == nil || !c.loses(p)) {
		g.Receive(nil, p.Frame)
		g.SendFrames()
		g.checkBooks()
	}
}

func (c *cluster) find(incarnation uint64) *gate {
	for _, g := range c.gates {
		if g.Table.Incarnation() == incarnation {
			return g
		}
	}
	return nil
}

func (c *cluster) start(name string) *gate {
	c.started++
	g := &gate{cluster: c, name: name}
	g.Process = quotasim.NewGate(g, name, c.started, &tuning.Default, nil)
	g.Holder.Inherit(c.disks[name], g.Now())
	c.gates, c.everStarted = append(c.gates, g), append(c.everStarted, g)
	return g
}

func (g *gate) kill() {
	g.gates = slices.DeleteFunc(g.gates, func(other *gate) bool { return other == g })
}

// crash is kill, for a process that dies on a machine which lives on. A gate that is only killed may as well be silent.
func (g *gate) crash() {
	g.lifelines.Ended(g.name, g.Table.Incarnation(), g.now.Sub(midnight))
	g.kill()
}

// reportDeaths tells the log what the keepers know of its missing gates.
func (c *cluster) reportDeaths() {
	c.command(&nodev1.QuotaCommand{Deaths: c.lifelines.Deaths(c.Ledger.Deal(), c.now.Sub(midnight))})
}

// stop hands over the gate's units, and ends it.
func (g *gate) stop() {
	g.TendLinks()
	g.HandOver()
	g.disks[g.name] = g.Close()
	g.kill()
}

func (g *gate) Now() clock.Instant {
	return clock.Instant{Mono: g.now.Sub(midnight) + time.Hour, Wall: int64(g.now.Add(g.skew)) * int64(time.Millisecond)}
}

func (g *gate) Find(incarnation uint64) *quotasim.Process {
	if other := g.find(incarnation); other != nil {
		return other.Process
	}
	return nil
}

func (g *gate) Linked(other *quotasim.Process) bool { return !other.Host.(*gate).paused }

// Send has a lender answer at once, by its own clock and its own copy of the ledger. lab/sim delays loans too.
func (g *gate) Send(to *quotasim.Process, m quotasim.Message) { to.Receive(g.Process, m) }

func (g *gate) SendFrame(p custody.Parcel, _ bool) { g.frames = append(g.frames, p) }

func (g *gate) Submit(c *nodev1.QuotaCommand) {
	if len(c.Farewells) > 0 {
		if g.farewellsWait {
			return
		}
		g.earlyFarewell = g.now
	}
	g.commands = append(g.commands, c)
}

func (g *gate) catchUp() {
	g.follow(g.last())
	g.prove()
}

// follow feeds the gate the entries up to an index.
func (g *gate) follow(index uint64) {
	for g.index < index {
		if g.index == 0 || g.log[g.index+1].restored {
			g.takeSnapshot()
			return
		}
		if u := g.log[g.index+1].update; u != nil {
			g.Feed(u)
		}
		g.reach(g.index + 1)
	}
}

func (g *gate) takeSnapshot() {
	g.FeedSnapshot(g.Rows.Snapshot(g.slotTerms()))
	g.reach(g.last())
}

func (g *gate) reach(index uint64) {
	g.noteClock()
	g.index = index
	g.lease.Apply(index)
	g.FedTo(index)
	g.checkBooks()
	g.PublishHorizon(g.lease.Until())
}

// prove gives the gate a proof of the last entry, which takes effect once the gate has that entry.
func (g *gate) prove() {
	last, horizon := &g.log[g.last()], g.now.Add(g.votersAhead+account.Lead)
	last.horizon = max(last.horizon, horizon)
	g.lease.Prove(g.Now().Mono, g.last())
	g.Prove(horizon, g.epoch, g.last())
	g.PublishHorizon(g.lease.Until())
}

func (g *gate) work() {
	g.TendLinks()
	g.WorkHolder()
	g.SendFrames()
	g.checkBooks()
}

// checkBooks fails the test if the gate breaks an invariant of packages holder, custody or grant.
func (g *gate) checkBooks() {
	if err := g.Holder.Check(2 * names); err != nil {
		g.t.Fatalf("%s: %v", g.name, err)
	}
	for id := uint32(1); id < min(g.Ledger.NextID(), 2*names); id++ {
		if err := g.Table.Check(id); err != nil {
			g.t.Fatalf("%s: %v", g.name, err)
		}
	}
}

// call makes up to so many calls on one limit, and returns how many were allowed. It fails the test if a window is overspent.
func (g *gate) call(name, calls int) (allowed int) {
	g.t.Helper()
	l, now := g.log[g.index].limits[name], g.Now()
	if l.account == 0 || now.Mono >= g.lease.Until() {
		return 0
	}
	var bill grant.Bill
	for ; allowed < calls; allowed++ {
		if g.Table.Charge([]uint32{l.account}, now, true, &bill); bill.Outcome == grant.Wait {
			g.Await(&bill)
		} else if bill.Outcome == grant.Borrow {
			g.Borrow(bill.Needs, func() {})
			g.Table.Charge([]uint32{l.account}, now, false, &bill)
		}
		if bill.Outcome != grant.Paid {
			break
		}
	}
	g.judgeAllows(name, allowed)
	return allowed
}

// callAfterWaiting is the last try of a call that has waited for a neighbour.
func (g *gate) callAfterWaiting(name int) grant.Outcome {
	g.t.Helper()
	var bill grant.Bill
	if g.Table.Charge([]uint32{g.limits[name].account}, g.Now(), false, &bill); bill.Outcome == grant.Paid {
		g.judgeAllows(name, 1)
	}
	return bill.Outcome
}

// judgeAllows fails the test if the calls that a gate has just allowed overspend a window.
func (g *gate) judgeAllows(name, allowed int) {
	g.t.Helper()
	l := g.log[g.index].limits[name]
	g.checkEnforced(name, int64(allowed)*l.cost)
	if g.checkBooks(); !l.shadow {
		g.count("named", g.named, window{name, periods[name].At(g.now.Add(g.skew)).Start}, int64(allowed)*l.cost)
	}
	if !l.shadow && g.skew.Abs() < tolerance {
		g.count("true", g.timed, window{name, periods[name].At(g.now).Start}, int64(allowed)*l.cost)
	}
}

// count holds a window to the highest limit that had not been replaced 2 s before the window began.
func (c *cluster) count(kind string, spent map[window]int64, w window, units int64) {
	c.t.Helper()
	bound := int64(0)
	for _, e := range slices.Backward(c.log) {
		if bound = max(bound, e.limits[w.name].units); e.at.Add(2*time.Second) < w.start {
			break
		}
	}
	if spent[w] += units; spent[w] > bound {
		c.t.Fatalf("overspent: %d units of %d were allowed in the %s window of %d s at %v", spent[w], bound, kind, periods[w.name], w.start.Sub(midnight))
	}
}

const plenty = 5000 // more calls than any limit here allows

// drain calls every gate until it refuses, with no message delivered meanwhile, and returns how many calls were allowed.
func (c *cluster) drain(name int) (allowed int) {
	c.t.Helper()
	for _, g := range c.gates {
		allowed += g.call(name, plenty)
	}
	return allowed
}
