package subject

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

const (
	tolerance = 25 * time.Millisecond
	// midnight is when every test begins.
	midnight = 20_833 * 24 * time.Hour
)

// A region is the real ledger and some real counters, in virtual time. Nothing moves unless a test moves it.
type region struct {
	testing.TB
	now    time.Duration // the true time
	memory int64         // of each gate

	ledger  *ledger.Ledger
	entry   ledger.Entry
	feed    []*nodev1.LedgerUpdate
	horizon account.Time // the highest that any gate has been given
	// unaware is the highest that any had been given when the roster last changed. A seal need go no further.
	unaware account.Time

	gates  []*gate // that are running
	starts uint64
}

type gate struct {
	*Counter
	r       *region
	name    string
	address string // its name, unless set
	table   *grant.Table
	applied int // of the feed
	skew    time.Duration
	listed  bool // its keeper hears it
	paused  bool
	lanes   []*lane
	bill    grant.Bill
}

// A lane is one hand-over, with the parcel that is on its way.
type lane struct {
	*HandOver
	parcel *nodev1.SubjectParcel
}

func newRegion(t testing.TB, gates int) *region { return newRegionIn(t, false, gates) }

func newRegionIn(t testing.TB, beforeFormat10 bool, gates int) *region {
	r := &region{TB: t, now: midnight, memory: 1 << 30, ledger: ledger.New(), entry: ledger.Entry{Keeper: "eu/keeper", Incarnation: 1, Epoch: 1}}
	r.entry.BeforeFormat10 = beforeFormat10
	r.commit(func() {})
	for i := range gates {
		r.start(fmt.Sprint("eu/gate-", i))
	}
	r.run(8 * time.Second)
	return r
}

func (r *region) commit(change func()) {
	r.entry.Index++
	r.entry.Time = account.TimeOf(int64(r.now))
	r.ledger.Begin(r.entry)
	change()
	if u := r.ledger.End(); u != nil {
		r.feed = append(r.feed, u)
	}
}

// announce tells the log which gates are heard.
func (r *region) announce() {
	presence := new(nodev1.Presence)
	r.unaware = r.horizon
	for _, g := range r.gates {
		if g.listed {
			presence.Gates = append(presence.Gates, &nodev1.GateRow{Incarnation: g.table.Incarnation(), Name: g.name, Address: cmp.Or(g.address, g.name)})
		}
	}
	r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Presence: presence}) })
}

func (r *region) seal() {
	if through := r.ledger.Summary().LastUnsealed; through != 0 {
		seal := &nodev1.Seal{Epoch: r.entry.Epoch, Through: through, Horizon: int64(r.unaware)}
		r.commit(func() { r.ledger.Apply(r.entry, &nodev1.QuotaCommand{Seal: seal}) })
	}
}

// restore begins an epoch that knows nothing of the rosters so far.
func (r *region) restore() {
	r.entry.Epoch++
	r.entry.Closed = []int64{0, r.now.Milliseconds()}
	r.announce()
}

// put makes a limit's account, or edits it if it has an id.
func (r *region) put(id uint32, l *tollgatev1.Limit) uint32 {
	r.commit(func() {
		if id != 0 {
			r.ledger.Edit(id, account.TermsOf(l))
			return
		}
		id = r.ledger.NextID()
		r.ledger.Create(id, account.TermsOf(l))
	})
	return id
}

// limit adds a limit, and lets every gate hear of it.
func (r *region) limit(l *tollgatev1.Limit) uint32 {
	id := r.put(0, l)
	for _, g := range r.gates {
		g.catchUp()
	}
	return id
}

func perKey(tenant string, limit uint64, seconds uint32, burst uint64) *tollgatev1.Limit {
	return &tollgatev1.Limit{Tenant: tenant, Limit: limit, WindowSeconds: seconds, Burst: burst, Per: "key", Scope: "region"}
}

func (r *region) start(name string) *gate {
	g := r.startUnlisted(name)
	g.listed = true
	r.announce()
	return g
}

func (r *region) startUnlisted(name string) *gate {
	r.starts++
	g := &gate{r: r, name: name, table: grant.New(r.starts, tolerance)}
	g.Counter = New(g.table, name[:2], r.memory, r.starts*0x9e3779b97f4a7c15)
	r.gates = append(r.gates, g)
	return g
}

func (g *gate) kill() {
	g.r.gates = slices.DeleteFunc(slices.Clone(g.r.gates), func(other *gate) bool { return other == g })
}

// stop is a clean one. It returns what the gate leaves on its disk.
func (g *gate) stop() (disk []*nodev1.SubjectParcel) {
	g.listed = false
	g.r.announce()
	for range 30 {
		if g.r.run(100 * time.Millisecond); g.Relieved(g.clock()) {
			g.kill()
			return nil
		}
	}
	return g.bequeath()
}

func (g *gate) bequeath() (disk []*nodev1.SubjectParcel) {
	if err := g.Bequeath(g.clock(), func(p *nodev1.SubjectParcel) error { disk = append(disk, p); return nil }); err != nil {
		g.r.Fatal(err)
	}
	g.kill()
	return disk
}

func (g *gate) inherit(disk []*nodev1.SubjectParcel) error {
	g.catchUp()
	for _, p := range disk {
		if err := g.Take(p, g.clock()); err != nil {
			return err
		}
	}
	return nil
}

func (g *gate) clock() clock.Instant {
	return clock.Instant{Mono: g.r.now - midnight + time.Hour, Wall: int64(g.r.now + g.skew)}
}

func (g *gate) apply(through int) {
	now := g.clock()
	g.table.UseClock(&now)
	for ; g.applied < through; g.applied++ {
		u := g.r.feed[g.applied]
		g.table.Apply(u)
		for id, terms := range g.table.Followers().Of(account.SlotsOf(u.Slots, g.table.Deal().Epoch), 0, g.table.Len()) {
			g.table.FollowSlot(id, *terms)
		}
	}
}

// catchUp gives a gate all of the feed, and a proof.
func (g *gate) catchUp() {
	g.apply(len(g.r.feed))
	g.r.horizon = max(g.r.horizon, account.TimeOf(int64(g.r.now)).Add(account.Lead))
	g.table.SetHorizon(grant.Horizon{Epoch: g.r.entry.Epoch, Deal: g.r.horizon, Lease: g.r.horizon})
}

// dial begins a hand-over to each heir that has none.
func (g *gate) dial() {
	for _, heir := range g.Heirs(g.clock()) {
		if !slices.ContainsFunc(g.lanes, func(l *lane) bool { return l.to == heir.Incarnation }) {
			g.lanes = append(g.lanes, &lane{HandOver: g.HandOver(heir.Incarnation)})
		}
	}
}

// step makes a lane's next parcel, or delivers the one that it has. It reports whether it did either.
func (g *gate) step(l *lane) bool {
	if l.parcel == nil {
		var wait time.Duration
		if l.parcel, wait = l.Next(g.clock()); l.parcel == nil && wait == 0 {
			g.hangUp(l)
		}
		return l.parcel != nil
	}
	if size := proto.Size(l.parcel); size > 4<<20 {
		g.r.Fatalf("a parcel has %d bytes, which no lane takes", size)
	}
	if heir := g.r.find(l.to); heir == nil || heir.paused || heir.Take(l.parcel, heir.clock()) != nil {
		g.hangUp(l)
		return false
	}
	l.parcel = nil
	return true
}

func (g *gate) hangUp(l *lane) {
	l.Close()
	g.lanes = slices.DeleteFunc(slices.Clone(g.lanes), func(other *lane) bool { return other == l })
}

func (r *region) find(incarnation uint64) *gate {
	for _, g := range r.gates {
		if g.table.Incarnation() == incarnation {
			return g
		}
	}
	return nil
}

// work does all that is due, as a region with no fault would.
func (r *region) work() {
	r.seal()
	awake := slices.DeleteFunc(slices.Clone(r.gates), func(g *gate) bool { return g.paused })
	for _, g := range awake {
		g.catchUp()
	}
	for _, g := range awake {
		g.dial()
		for _, l := range g.lanes {
			for g.step(l) {
			}
		}
	}
}

// run lets some time pass with no fault.
func (r *region) run(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.work()
		r.now += min(end-r.now, max(time.Second, (end-r.now)/8))
	}
	r.work()
}

func item(id uint32, subject uint64) grant.Item {
	return grant.Item{Account: id, PerSubject: true, Subject: subject}
}

func (g *gate) charge(items ...grant.Item) *grant.Bill {
	g.Charge(items, g.clock(), false, &g.bill)
	return &g.bill
}

// owner returns the gate that the log has counting a limit now, or nil if that is not running.
func (r *region) owner(id uint32) *gate {
	turn := newRota(r.ledger.Deal(), "eu").at(r.ledger.Account(id).Shard, moment(r.now.Microseconds()))
	return r.find(incarnationOf(turn.gate))
}

// call sends a charge to its owner.
func (r *region) call(items ...grant.Item) *grant.Bill {
	if g := r.owner(items[0].Account); g != nil && !g.paused {
		return g.charge(items...)
	}
	return &grant.Bill{Outcome: grant.Unavailable}
}

// spend calls until it is refused, and returns how many calls were paid, and the refusal.
func (r *region) spend(items ...grant.Item) (paid int, refusal *grant.Bill) {
	for refusal = r.call(items...); refusal.Outcome == grant.Paid && paid < 100_000; refusal = r.call(items...) {
		paid++
	}
	return paid, refusal
}

func (r *region) mustSpend(want int, then grant.Outcome, items ...grant.Item) *grant.Bill {
	r.Helper()
	paid, refusal := r.spend(items...)
	if paid != want || refusal.Outcome != then {
		r.Fatalf("%d calls were paid and then the outcome was %d; want %d and %d", paid, refusal.Outcome, want, then)
	}
	return refusal
}

func (r *region) mustPay(calls int, items ...grant.Item) (last *grant.Bill) {
	r.Helper()
	for i := range calls {
		if last = r.call(items...); last.Outcome != grant.Paid {
			r.Fatalf("call %d of %d had the outcome %d", i+1, calls, last.Outcome)
		}
	}
	return last
}

func (r *region) check() {
	r.Helper()
	for _, g := range r.gates {
		if err := g.Check(); err != nil {
			r.Errorf("%s: %v", g.name, err)
		}
	}
}
