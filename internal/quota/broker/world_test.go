package broker_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/lease"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// The tests of this package run package quotasim's processes in virtual time. This file is their host, with its links, leases
// and faults. log_test.go has the operator's side of the log, and judge_test.go holds the promises.

const (
	tolerance = quotasim.Tolerance // of a gate's clock
	// A message takes nearDelay inside a region, and a command takes commitDelay to be committed.
	nearDelay, commitDelay = time.Millisecond, 150 * time.Millisecond
	// helloLasts is how long a keeper goes on listing a gate that has fallen silent.
	helloLasts = 600 * time.Millisecond
	// longestDelay outlasts every timeout on a message.
	longestDelay = 20 * time.Second
)

// firstDay is the start of a month, and so of a window of every length.
var firstDay = account.Time(time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli())

type world struct {
	quotasim.Tester
	*rand.Rand
	mono   time.Duration
	origin account.Time // the true time when mono was zero; leap moves it
	agenda quotasim.Agenda

	keepers, gates []*process // those that are running, in the order in which they started
	processes      map[uint64]*process
	disks          map[string][]*nodev1.MarkRequest // the gates' hand-over files, by name

	// Each message is lost with one probability, and repeated or held back with the other.
	loss, disorder float64
	// commitsIn replaces commitDelay, unless it is zero.
	commitsIn time.Duration
	// lateness is the probability that a message takes up to longestDelay more.
	lateness float64
	// piecemeal has marks sent and recorded an account at a time, as they are in batches when there are many thousands.
	piecemeal bool
	cut       map[string]bool // the regions that are cut off from the rest

	// unheard is a region that gets the feed, and of which nothing reaches the log.
	unheard string

	// trace, if it is set, is told of every message and entry that has anything to say.
	trace func(from, to string, m proto.Message)

	replicatedLog
	judge
}

// A process is one incarnation of a gate or a keeper.
type process struct {
	lifelines ledger.Lifelines // of a keeper
	newcomers ledger.Newcomers // likewise
	*quotasim.Process
	w            *world
	name, region string
	wakesAt      time.Duration

	applied int // how many entries of the log it has had

	ended, stopping bool
	pausedUntil     time.Duration
	deafUntil       time.Duration // it gets no feed
	cutUntil        time.Duration // it cannot reach the log, though the rest of its region can
	unlinkedUntil   time.Duration // it gets no request, reply or recall, and nor do its own arrive
	skew            time.Duration

	// Only gates have the rest.
	leasedUntil time.Duration
	helloAt     time.Duration
	waiting     []*call
	harm        harm
	endedAt     account.Time
}

// newWorld starts a keeper and so many gates in each region, at noon, and lets them settle.
func newWorld(t quotasim.Tester, seed uint64, period account.Period, regions, gates int) *world {
	return newWorldIn(9, t, seed, period, regions, gates)
}

func newWorldIn(format int, t quotasim.Tester, seed uint64, period account.Period, regions, gates int) *world {
	w := &world{
		Tester: t, Rand: rand.New(rand.NewPCG(seed, 1)), mono: time.Minute, origin: firstDay.Add(12 * time.Hour),
		processes: map[uint64]*process{}, disks: map[string][]*nodev1.MarkRequest{}, cut: map[string]bool{},
		replicatedLog: newLog(period), judge: judge{windows: map[tenantWindow]*windowRecord{}},
	}
	w.inFormat8 = format == 8
	w.skipsEvery = []int{0, 101, 0, 7, 503}[seed%5]
	for region := range regions {
		w.startKeeper(regionNames[region] + "/keeper")
		for i := range gates {
			w.startGate(fmt.Sprintf("%s/gate-%d", regionNames[region], i))
		}
	}
	w.run(2 * time.Second)
	return w
}

var regionNames = []string{"east", "west", "north", "south", "centre", "island"}

func (w *world) now() account.Time { return w.origin.Add(w.mono) }

func (w *world) after(d time.Duration, do func()) { w.agenda.Add(w.mono+d, do) }

func (w *world) run(d time.Duration) { w.runUntil(d, func() bool { return false }) }

// runUntil lets time pass until done, and reports whether that took less than the timeout.
func (w *world) runUntil(timeout time.Duration, done func() bool) bool {
	end := w.mono + timeout
	for !done() {
		if !w.agenda.Due(end) {
			w.mono = end
			return false
		}
		at, do := w.agenda.Next()
		w.mono = at
		do()
	}
	return true
}

// leap skips a quiet time. It first lets every lease be renewed or run out, as it would have.
func (w *world) leap(to account.Time) {
	w.run(2 * time.Second)
	w.origin += max(to-w.now(), 0)
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.Int64N(d.Milliseconds())) * time.Millisecond
}

// transmit does something after a delay: usually once, and perhaps never, twice, or much later.
func (w *world) transmit(delay time.Duration, arrive func()) {
	if w.Float64() < w.disorder {
		w.after(delay+w.upTo(4*time.Second), arrive)
	}
	if w.Float64() < w.disorder {
		delay += w.upTo(400 * time.Millisecond)
	}
	if w.lateness > 0 && w.Float64() < w.lateness {
		delay += w.upTo(longestDelay)
	}
	if w.Float64() >= w.loss {
		w.after(delay, arrive)
	}
}

func (w *world) start(p *process) {
	w.processes[p.Self().Incarnation] = p
	var beat func()
	beat = func() {
		if p.do(p.beat); !p.ended {
			w.after(broker.Heartbeat, beat)
		}
	}
	w.after(time.Duration(len(w.processes)%25)*broker.Tick, beat)
}

func (w *world) startKeeper(name string) *process {
	p := &process{w: w, name: name, region: regionOf(name)}
	p.Process = quotasim.NewKeeper(p, name, w.Uint64()|1)
	w.start(p)
	w.keepers = append(w.keepers, p)
	return p
}

func (w *world) startGate(name string) *process {
	p := &process{w: w, name: name, region: regionOf(name)}
	p.Process = quotasim.NewGate(p, name, w.Uint64()|1, &tuning.Default, w.disks[name])
	w.start(p)
	w.gates = append(w.gates, p)
	return p
}

// named returns the running process of that name, or nil.
func (w *world) named(name string) *process {
	for _, p := range slices.Concat(w.gates, w.keepers) {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (p *process) Now() clock.Instant {
	return clock.Instant{Mono: p.w.mono, Wall: int64(p.w.now().Add(p.skew)) * int64(time.Millisecond)}
}

func (p *process) running() bool { return !p.ended && p.w.mono >= p.pausedUntil }
func (p *process) isCut() bool   { return p.w.cut[p.region] || p.w.mono < p.cutUntil }
func (p *process) leased() bool  { return p.w.mono < p.leasedUntil }

// do is brokerlink's Driver.Do. What comes for a paused process waits for it.
func (p *process) do(f func()) {
	if p.ended {
		return
	} else if !p.running() {
		p.w.after(p.pausedUntil-p.w.mono, func() { p.do(f) })
		return
	}
	f()
	for p.flush(); p.retryCalls(); {
		p.flush()
	}
	if next := p.NextWork(p.Now()); next < broker.Heartbeat {
		p.workWithin(max(next, time.Millisecond))
	}
}

func (p *process) workWithin(d time.Duration) {
	if at := p.w.mono + d; p.wakesAt <= p.w.mono || at < p.wakesAt {
		p.wakesAt = at
		p.w.after(d, func() {
			if p.wakesAt == at {
				p.do(func() { p.Work(p.Now()) })
			}
		})
	}
}

func (p *process) beat() {
	p.follow()
	if !p.IsGate() {
		p.w.sendPresence(p)
	} else if p.SetKeeperAtHome(p.relay() != nil && p.relay().region == p.region); p.w.mono < p.leasedUntil+2*time.Second && !p.stopping {
		p.helloAt = p.w.mono
	}
	p.Work(p.Now())
}

// relay returns the keeper through which a process reaches the log, or nil.
func (p *process) relay() (best *process) {
	if p.isCut() {
		return nil
	} else if !p.IsGate() {
		return p
	}
	for _, k := range p.w.keepers {
		if k.running() && !k.isCut() && (best == nil || k.region == p.region && (best.region != p.region || best.stopping)) {
			best = k
		}
	}
	return best
}

// follow brings the process up to date with the log, and so renews its lease.
func (p *process) follow() {
	w := p.w
	if p.relay() == nil || w.mono < p.deafUntil {
		return
	}
	if p.applied <= w.compacted {
		p.FeedSnapshot(w.snapshot())
		p.applied = len(w.entries)
	}
	for ; p.applied < len(w.entries); p.applied++ {
		if u := w.entries[p.applied].update; u != nil {
			p.Feed(u)
		}
	}
	p.leasedUntil = w.mono + lease.Length
}

func (p *process) Find(incarnation uint64) *quotasim.Process {
	if other := p.w.processes[incarnation]; other != nil {
		return other.Process
	}
	return nil
}

// The holders have no links and do no work, since every limit here has a long window.
func (p *process) Linked(*quotasim.Process) bool  { return false }
func (p *process) SendFrame(custody.Parcel, bool) {}

// Send carries a message between a gate and a broker.
func (p *process) Send(other *quotasim.Process, m quotasim.Message) {
	w, to := p.w, other.Host.(*process)
	if w.mono < max(p.unlinkedUntil, to.unlinkedUntil) {
		return
	}
	if w.trace != nil && !to.ended {
		w.trace(p.name, to.name, m)
	}
	w.transmit(nearDelay, func() { to.do(func() { to.Receive(p.Process, m) }) })
}

func (p *process) flush() {
	if p.w.piecemeal {
		p.SendOneAccountAtATime()
	}
	p.SendMarks()
}

func (p *process) Submit(c *nodev1.QuotaCommand) {
	k := p.relay()
	if k == nil || p.region == p.w.unheard {
		return
	}
	c = k.Relay(p.Process, c, k.region == p.region && !k.stopping)
	blind := c.Broker.GetClosing() != nil && !c.Broker.Testimony && p.ClosesMissingSpender()
	epoch := p.w.epoch
	p.w.transmit(cmp.Or(p.w.commitsIn, commitDelay), func() {
		if epoch == p.w.epoch { // a restore ends every keeper, with what it had queued
			p.w.commitCommand(k, p.name, c, blind)
		}
	})
}

func (p *process) end() {
	p.ended, p.endedAt, p.waiting = true, p.w.now(), nil
	p.w.gates = slices.DeleteFunc(p.w.gates, func(g *process) bool { return g == p })
	p.w.keepers = slices.DeleteFunc(p.w.keepers, func(k *process) bool { return k == p })
}

// kill ends a process, which ends a gate's lifelines too.
func (p *process) kill() {
	for _, k := range p.w.keepers {
		if holdsLifeline := p.IsGate() && k.region == p.region && !p.isCut() && !k.isCut(); holdsLifeline {
			k.lifelines.Ended(p.name, p.Self().Incarnation, p.w.mono)
		}
	}
	p.vanish()
}

// vanish is the loss of a process's machine, which tells nobody.
func (p *process) vanish() {
	if p.IsGate() && !p.stopping {
		p.harm = vanished
	}
	p.harm = max(p.harm, silenced)
	p.end()
}

// stop is a clean stop, as in gate/long.go and keeper/long.go. The process ends a little later.
func (p *process) stop() {
	if p.stopping {
		return
	}
	p.do(func() {
		if p.stopping = true; !p.IsGate() {
			p.waitWhile(20*time.Second, p.hasStoppingGates, func() {
				p.Stop()
				p.waitWhile(8*time.Second, p.Needed, p.end)
			})
			return
		}
		p.w.disks[p.name] = p.Leave()
		p.helloAt, p.waiting = 0, nil
		p.waitWhile(20*time.Second, p.Needed, func() {
			if len(p.Spender().HandOvers()) > 0 {
				p.harm = max(p.harm, silenced)
			} else {
				p.w.disks[p.name] = p.Spender().ForDisk()
			}
			p.end()
		})
	})
}

func (p *process) hasStoppingGates() bool {
	return slices.ContainsFunc(p.w.gates, func(g *process) bool { return g.stopping })
}

func (p *process) waitWhile(most time.Duration, needed func() bool, then func()) {
	const pause = 50 * time.Millisecond
	p.w.after(pause, func() {
		p.do(func() {
			if most > 0 && needed() && p.leased() {
				p.waitWhile(most-pause, needed, then)
			} else {
				then()
			}
		})
	})
}

// A call is one check of a tenant's limit at a gate.
type call struct {
	tenant   int
	deadline time.Duration
	woken    <-chan struct{}
	done     bool
	bill     grant.Bill
}

// calls sends a gate so many calls at once. Some may be left waiting for the broker.
func (p *process) calls(tenant, n int) []*call {
	const timeout = 100 * time.Millisecond
	calls := make([]*call, n)
	for i := range calls {
		calls[i] = &call{tenant: tenant, deadline: p.w.mono + timeout}
		p.decide(calls[i])
	}
	if len(p.waiting) > 0 {
		p.do(func() {})
		p.w.after(timeout, func() { p.do(func() {}) })
	}
	if p.IsGate() && len(p.Table.LongPending()) > 0 {
		<-p.Table.LongPending()
		p.workWithin(broker.Tick)
	}
	return calls
}

func (p *process) decide(c *call) {
	c.done, c.bill.Outcome = true, grant.Unavailable
	if !p.running() || p.stopping || !p.leased() {
		return
	}
	if id := p.policy().limits[c.tenant].account; id != 0 {
		p.w.charge(p, c, id)
	}
	if c.bill.Outcome == grant.Wait {
		c.done, c.woken = false, p.Await(&c.bill)
		p.waiting = append(p.waiting, c)
	}
}

// retryCalls decides again the calls that have been woken or have waited too long, and reports whether any was.
func (p *process) retryCalls() (retried bool) {
	waiting := p.waiting
	p.waiting = nil
	for _, c := range waiting {
		select {
		case <-c.woken:
			c.deadline -= time.Millisecond // so that a call has a hundred rounds at most
		default:
			if p.w.mono < c.deadline {
				p.waiting = append(p.waiting, c)
				continue
			}
		}
		p.decide(c)
		retried = true
	}
	if retried && len(p.Table.LongPending()) > 0 {
		<-p.Table.LongPending()
		p.workWithin(broker.Tick)
	}
	return retried
}

// ask sends one call and waits for its answer.
func (p *process) ask(tenant int) *grant.Bill {
	c := p.calls(tenant, 1)[0]
	p.w.runUntil(time.Second, func() bool { return c.done })
	return &c.bill
}

// policy returns the limits as the process knows them.
func (p *process) policy() *policy { return p.w.entries[p.applied-1].policy }
