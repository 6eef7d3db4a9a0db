// Package limiter is a gate's wiring of quota. It connects the gate's units (quota/grant), its holder and its spender of long windows
// to the feed (ledgerqueue.go), to keepers, to neighbours (neighbours.go, loans.go) and to the disk (depositfile.go, handoverfile.go).
//
// All that it knows of the rest of the gate is in host.go.
package limiter

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/config"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/broker"
	"github.com/tollgate/tollgate/internal/quota/custody"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/holder"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
	"github.com/tollgate/tollgate/internal/subject"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/procs"
	"github.com/tollgate/tollgate/internal/wire/brokerlink"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/outbox"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// LeaseMargin is how much of the lease the feed keeps in hand, when it waits for something slow.
	LeaseMargin = 500 * time.Millisecond
	// helloEvery is how often a gate tells its keepers that it is alive. They wait three times as long.
	helloEvery = 200 * time.Millisecond
	// servesWithoutLease is how long a gate that has lost its lease still asks to be dealt units.
	servesWithoutLease = 2 * time.Second
	// withholdFor is how long after its start a gate with no units may answer stale. One with neighbours needs less, and a proxy
	// that does not ask /readyz then never sees it short of units. After that it decides all the calls that it can.
	withholdFor = 1250 * time.Millisecond
	// dealtWithin is how long after its first lease a new gate says that it is not ready, while it waits to reach its neighbours or, if it has
	// none, to be dealt units. That usually takes under 3 s, and meanwhile clients are better off at another gate.
	dealtWithin = 4 * time.Second
	// DealtInAfter is about how long after a gate asks to be dealt units that it has them.
	DealtInAfter = account.Lead + 1500*time.Millisecond
	// workAtOnce is how many accounts the loop looks at, before it lets a waiting call at the holder.
	workAtOnce = 32
	// maxQueuedCalls is how many calls may queue to ask the holder for units. So many take about 20 ms. Further
	// calls do not wait, since a holder that is behind would get to them only when they had given up.
	maxQueuedCalls = 1024
	// longestQueueing is the same bound in time, for a gate that is short of CPU.
	longestQueueing = 20 * time.Millisecond
	// maxQueuedMarks is how many calls may queue to ask the spender, which takes far less time over each.
	maxQueuedMarks = 16384

	// A gate that stops waits this long at most for the last window that it is dealt, and then for its units to be taken.
	dealtOutWithin   = 6 * time.Second
	handedOverWithin = 3 * time.Second
)

// A Limiter keeps one gate supplied with units.
type Limiter struct {
	mirror  Mirror
	choice  Keepers
	charges Charges
	clock   *clock.Clock
	creds   *pki.Credentials
	cfg     config.Gate
	log     *slog.Logger
	table   *grant.Table
	woken   chan struct{} // the loop has something to do

	long        *brokerlink.Driver // long.go; its lock may be taken while mu is held, and never the other way round
	homeBroker  homeBroker         // homebroker.go
	inheritance inheritance        // handoverfile.go
	depositFile depositFile        // depositfile.go
	markWaits   atomic.Uint64

	lenders           lenders       // loans.go
	dialer            *link.Dialer  // of the lanes to neighbours
	lending           link.Pace     // of all the lanes on which this gate lends
	loanRecords, lent atomic.Uint64 // the loans that this gate has asked for, and those that it has answered

	subjects       *subject.Counter // subjects.go
	subjectsDue    chan struct{}
	inheritingPace link.Pace
	copiedAheadFor time.Duration // only the steps of a stop use it, one after another
	subjectFile    sync.Mutex    // held while the file is changed
	tidyDue        atomic.Int64  // a monotonic time

	ledgerQueue ledgerQueue
	edits       Edits
	round       clock.Stopwatch // of the loop, which takes mu and so shows when anybody keeps that

	leasedUntil   atomic.Int64 // in monotonic time, though the lease be withheld
	dealt         atomic.Bool  // the gate is dealt the present windows
	supplied      atomic.Bool  // see Supplied
	waits         atomic.Uint64
	leaseExpected atomic.Int64 // since when the gate has expected a lease within DealtInAfter; zero if it does not

	// Calls take callsTurn before mu, and frames from other gates take framesTurn. So the feed and the heartbeat wait
	// behind one of each, and not thousands. Otherwise a gate that is short of units loses its lease and its place
	// in the roster, and is shorter still.
	callsTurn, framesTurn    sync.Mutex
	queuedCalls, queuedMarks atomic.Int32
	crowdedUntil             atomic.Int64 // see await

	queuedScrapes atomic.Int32 // metrics.go
	figures       atomic.Pointer[holderFigures]

	// mu guards the rest. Nothing that holds it blocks, and a call that finds units never takes it.
	mu         sync.Mutex
	holder     *holder.Holder
	keepers    map[string]*outbox.Outbox
	neighbours neighbours
	told       stance // as last sent
	helloDue   time.Duration
	life       life
}

// A Host is what a Limiter has of its gate.
type Host struct {
	Start       uint64 // tells this start of the gate from every other
	Clock       *clock.Clock
	Credentials *pki.Credentials
	Log         *slog.Logger
	Mirror      Mirror
	Keepers     Keepers
	Charges     Charges
}

// New prepares a limiter, and begins to read what the gate's last stop left on its disk.
func New(cfg config.Gate, host Host) *Limiter {
	table := grant.New(ledger.IncarnationOf(host.Start), cfg.ClockTolerance)
	q := &Limiter{
		mirror: host.Mirror, choice: host.Keepers, charges: host.Charges, clock: host.Clock, creds: host.Credentials,
		cfg: cfg, log: host.Log, table: table, woken: make(chan struct{}, 1), holder: holder.New(custody.New(table), &tuning.Default),
		keepers: map[string]*outbox.Outbox{}, neighbours: newNeighbours(pki.Region(cfg.Name)),
		ledgerQueue: ledgerQueue{places: make(chan struct{}, maxQueuedSteps)},
		dialer:      link.NewDialer(host.Credentials),
		lending:     link.NewPace(lendingShare * float64(procs.Most())),
	}
	q.homeBroker.changed, q.inheritance.read = make(chan struct{}, 1), make(chan struct{})
	q.depositFile.mayOutlive, q.depositFile.dropLifelines = context.WithCancel(context.Background())
	q.subjects, q.subjectsDue = subject.New(table, pki.Region(cfg.Name), int64(cfg.SubjectMemoryMiB)<<20, rand.Uint64()), make(chan struct{}, 1)
	q.inheritingPace = link.NewPace(inheritingShare * float64(runtime.GOMAXPROCS(0)))
	q.holder.SetName(cfg.Name)
	q.long = q.newLong()
	var reading context.Context
	reading, q.inheritance.giveUp = context.WithCancel(context.Background())
	if !cfg.Front {
		go q.readInheritance(reading)
	}
	return q
}

// Table returns the gate's units, which calls are charged to.
func (q *Limiter) Table() *grant.Table { return q.table }

// Edits returns the record of which limits the table is behind on.
func (q *Limiter) Edits() *Edits { return &q.edits }

// Supplied reports whether the gate can spend its region's share: it is dealt a part of the present windows, or it soon
// will be and can borrow until then. If it then lacks units, so would any other gate of the region.
func (q *Limiter) Supplied() bool { return q.supplied.Load() }

// CountWaits counts checks that wait for a neighbour's units.
func (q *Limiter) CountWaits(checks uint64) { q.waits.Add(checks) }

// FollowAtHome names the steady keeper of its own region that the gate follows, or none. It never waits.
func (q *Limiter) FollowAtHome(keeper string) { q.homeBroker.follow(keeper) }

// Busy returns how long the loop has been at its present round.
func (q *Limiter) Busy(now time.Duration) time.Duration { return q.round.Elapsed(now) }

// UnitsInMemory ends when the gate's units may outlive it, on its disk.
func (q *Limiter) UnitsInMemory() context.Context { return q.depositFile.mayOutlive }

// do runs f on the holder, and sends at once whatever calls are waiting for. The loop sends the rest.
func (q *Limiter) do(f func(now clock.Instant)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.doLocked(f)
}

func (q *Limiter) doLocked(f func(now clock.Instant)) {
	next := q.holder.NextWork()
	f(q.clock.Now())
	if q.post(q.holder.FlushUrgent()); q.holder.Unsent() || q.holder.NextWork() != next {
		q.wake()
	}
}

func (q *Limiter) wake() {
	select {
	case q.woken <- struct{}{}:
	default:
	}
}

// post passes the holder's output to the lanes. What has no lane now is dropped, and the holder sends again what is worth it.
func (q *Limiter) post(out custody.Output) {
	for _, p := range out.Near {
		q.neighbours.send(p.To.Incarnation, &nodev1.QuotaBatch{Frames: []*nodev1.Frame{p.Frame}})
	}
	if len(out.Far) == 0 && out.Command == nil {
		return
	}
	b := &nodev1.QuotaBatch{Command: out.Command}
	for _, p := range out.Far {
		b.Frames = append(b.Frames, p.Frame)
	}
	if relay := q.relay(); relay != nil {
		relay.Put(b)
	}
}

// relay returns the lane to the chosen keeper or, while that is down, to the best that is up.
func (q *Limiter) relay() *outbox.Outbox {
	if chosen := q.choice.Chosen(); q.keepers[chosen] != nil {
		return q.keepers[chosen]
	}
	for _, k := range q.choice.Ranked() {
		if q.keepers[k] != nil {
			return q.keepers[k]
		}
	}
	return nil
}

// Apply queues an update of the ledger. If the policy changes with it, or the terms of many accounts do, calls to those accounts wait for it.
func (q *Limiter) Apply(u *nodev1.LedgerUpdate, withPolicy bool) {
	// The broker's node comes last, since it acts on what the table has made of the update.
	applyLong := func(clock.Instant) { q.long.Do(func(n *broker.Node, now clock.Instant) { n.Apply(u, now) }) }
	q.enqueue(func(now clock.Instant) {
		if q.holder.Apply(u, now); len(u.Rosters) > 0 {
			q.neighbours.changed = true
			q.wake()
		}
		if len(u.Slots) == 0 {
			applyLong(now)
		}
	})
	if len(u.Slots) > 0 {
		q.editSlots(u.Slots)
		q.enqueue(applyLong)
	}
	if withPolicy || len(u.Slots) > 0 || u.Epoch != nil {
		edit := q.edits.begin()
		if q.finishInTurn(edit); withPolicy && len(u.Slots) > 0 {
			q.edits.awaitPlan(edit, q.mirror.LeaseLeft()-LeaseMargin)
		}
		q.edits.mark(u, edit)
	}
}

// editSlots edits the accounts of a plan's tenants in many steps, so that no call waits long for the holder.
func (q *Limiter) editSlots(edited []*nodev1.Slot) {
	var slots account.Slots
	var next uint32
	q.enqueueStep(func(now clock.Instant) (more bool) {
		if slots == nil {
			slots = account.SlotsOf(edited, q.table.Deal().Epoch)
		}
		next = q.holder.EditSlots(slots, next, now)
		return next != 0
	})
}

// Install replaces the ledger with a snapshot and the updates that followed it. Every call to a limit waits for that.
func (q *Limiter) Install(snapshot, updates []*nodev1.LedgerUpdate) {
	q.enqueue(func(now clock.Instant) {
		q.holder.Install(snapshot, now)
		q.long.Do(func(n *broker.Node, now clock.Instant) { n.Install(snapshot, now) })
		q.neighbours.changed = true
		q.wake()
	})
	for _, u := range updates {
		q.Apply(u, false)
	}
	q.finishInTurn(q.edits.beginForAll())
}

// finishInTurn lets the calls that wait for an edit go on, once all that is queued has been applied.
func (q *Limiter) finishInTurn(edit uint64) { q.enqueue(func(clock.Instant) { q.edits.finish(edit) }) }

// SetHorizon takes each new horizon and end of the lease, before checks can see that lease.
func (q *Limiter) SetHorizon(epoch uint64, horizon int64, leaseUntil time.Duration) {
	if q.leasedUntil.Swap(int64(leaseUntil)) == 0 && leaseUntil != 0 {
		q.wake()
	}
	now := q.clock.Now()
	q.enqueueHorizon(grant.Horizon{Epoch: epoch, Deal: account.Time(horizon), Lease: account.TimeOf(now.Wall).Add(leaseUntil - now.Mono)})
}

// receive passes frames to the holder one at a time. from is the neighbour that sent them, or empty if a keeper has checked that.
func (q *Limiter) receive(frames []*nodev1.Frame, from string) {
	for _, f := range frames {
		q.framesTurn.Lock()
		q.do(func(now clock.Instant) {
			if from == "" || q.holder.IsFrom(f, from) {
				q.holder.Receive(f, now)
			}
		})
		q.framesTurn.Unlock()
	}
}

// Run is the loop. It sleeps while there is nothing to do, and otherwise works once a turn, so that messages go in batches.
func (q *Limiter) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { q.long.Run(ctx) })
	running.Go(func() { q.inheritDeposits(ctx) })
	running.Go(func() { q.tendBroker(ctx) })
	running.Go(func() { q.awaitInheritance(ctx) })
	running.Go(func() { q.tendSubjects(ctx) })
	timer := time.NewTimer(0)
	defer timer.Stop()
	for behind := false; ; {
		select {
		case <-q.table.Pending():
		case <-q.woken:
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		q.round.Start(q.clock.Now().Mono)
		// Work may come faster than it is done, and the heartbeat and the messages must go out even then.
		for began := time.Now(); time.Since(began) < tuning.TickEvery; runtime.Gosched() {
			if behind = q.work(); !behind {
				break
			}
		}
		q.mu.Lock()
		now := q.clock.Now()
		q.tendNeighbours(ctx, &running)
		q.greet(now)
		q.sendTally(now)
		q.nudgeSubjects(now.Mono)
		next := q.helloDue
		if at := q.holder.NextWork(); at != 0 {
			next = min(next, at)
		}
		out, rest := q.holder.EndTurn(now)
		if q.post(out); q.holder.Unsent() {
			q.wake()
		}
		q.mu.Unlock()
		q.round.Stop()

		if behind {
			q.wake()
		} else if !clock.Sleep(ctx, rest) { // whatever asks for a turn meanwhile wakes nobody
			return
		}
		timer.Reset(next - q.clock.Now().Mono)
	}
}

func (q *Limiter) work() (more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	more = q.holder.Work(q.clock.Now(), workAtOnce)
	q.post(q.holder.FlushUrgent())
	return more
}

// sendTally tells the keepers which accounts this gate has had calls for, if a round has just ended.
func (q *Limiter) sendTally(now clock.Instant) {
	if tally := q.holder.TakeTally(now); tally != nil {
		for _, out := range q.keepers {
			out.Put(&nodev1.QuotaBatch{Tally: tally})
		}
	}
}

// KeeperLane carries quota's messages to and from one keeper. Any keeper may bring some; the chosen one takes them.
// answer fills in the part of a survey that is not about quota.
func (q *Limiter) KeeperLane(ctx context.Context, k string, conn *link.Conn, answer func(*nodev1.Survey)) {
	out := outbox.New()
	go out.Send(ctx, conn, 0)
	go q.keepHeard(ctx, out)
	q.long.OfferDetour(k, out)
	defer q.long.Forget(out)
	q.do(func(clock.Instant) {
		q.keepers[k], q.helloDue = out, 0
		q.neighbours.learnAddress(conn.LocalAddr())
		q.wake()
	})
	defer q.do(func(clock.Instant) {
		if q.keepers[k] == out {
			delete(q.keepers, k)
		}
	})
	for b := new(nodev1.QuotaBatch); conn.Recv(b) == nil; b = new(nodev1.QuotaBatch) {
		if b.Reply != nil {
			q.long.TakeDetoured(k, b.Reply)
		}
		q.receive(b.Frames, "")
		for _, s := range b.Surveys {
			answer(s)
		}
		q.do(func(now clock.Instant) {
			for _, s := range b.Surveys {
				q.holder.Answer(s, now)
				q.answerSubjects(s, now)
			}
			if len(b.Surveys) > 0 {
				out.Put(&nodev1.QuotaBatch{Surveys: b.Surveys})
			}
		})
	}
}
