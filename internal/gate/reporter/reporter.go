// Package reporter takes what a gate has counted to a keeper: calls for bills, keys' last uses, and recent activity.
// No decision depends on it. All that it knows of the rest of the gate is in host.go.
package reporter

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/slowdisk"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

const (
	// The pause between two rounds of reports grows with the number of tenants that called, so a small gate
	// is prompt and a busy one spends little on reporting. Interims cover the calls between two rounds (interim.go).
	shortestReportPause, reportPausePerTenant, longestReportPause = 2 * time.Second, 2 * time.Millisecond, 14 * time.Second

	// roundTime bounds a round's time with a keeper that takes nothing, and lastRoundTime all of the round of a gate that is stopping.
	roundTime, lastRoundTime = 5 * time.Second, 4 * time.Second
	// A report is taken whole or not at all, so it also gets the time that it needs at slowestLink bytes a second. A dead link fails sooner by itself.
	slowestLink = 16 << 10

	// lifelineWait is far longer than a handshake within a region.
	lifelineWait = 200 * time.Millisecond

	// claimEvery is how often a gate with nothing to report says so, since a bill waits for every gate.
	claimEvery = 10 * time.Second

	reportBytes = 1 << 20 // of rows in one report
	// maxUnreported bounds the rows that wait while no keeper takes reports: about 100 MB, or eight hours at full size.
	maxUnreported = 1 << 20

	// Forty million keys are looked through in 100 s, and could all be reported in six hours.
	keyPlacesPerSecond, keyUsesPerSecond = 500_000, 2000
	keyPlacesAtOnce                      = 1024
)

// A Reporter takes what the gate has counted to a keeper. Counts become numbered parts, which any keeper may be sent at any
// time (parts.go). Last uses and activity wait in a queue. Only Run's goroutine uses the fields that are neither atomic nor guarded.
type Reporter struct {
	gate     Gate
	clock    *clock.Clock
	creds    *pki.Credentials
	log      *slog.Logger
	dir      string // where to leave reports at a stop; empty if the gate has no disk
	stopping chan struct{}
	announce sync.Once
	stuck    atomic.Int64 // since when no keeper has taken the reports, on the monotonic clock; or zero
	awaited  atomic.Bool  // the gate has asked for proofs or made a claim, so bills wait for its last claim
	usesLost atomic.Bool  // a keeper may have crashed with last uses that it had not saved
	hasUses  sync.Map     // the names of the keepers that have been sent last uses since their lanes for proofs last ended

	kept keptUses

	mayAsk    chan struct{} // closed once asks for proofs need not wait for a lifeline
	allowAsks sync.Once

	alive context.Context // ends when the gate stops

	backlog   *backlog
	due       bool          // this round has yet to find a keeper for the backlog
	takenAt   time.Duration // when the meters were last emptied
	claimedAt time.Duration // when a keeper last took the backlog; or zero
	tenants   int           // how many rows have been sealed or summed since the last report of activity

	// counting is held to drain the meters, to change this group or backlog.made, and by interim to read them.
	counting   sync.Mutex
	open       openParts
	unreported map[tenantHour]usage.Counts // drained while the backlog was full, and in no part yet
	refusals   map[string]*usage.Tally     // of the tenants that have had any since the last report of activity

	droppedIn map[usage.Hour]bool          // the hours of counts that had no room there, until the backlog is told
	queue     []*nodev1.UsageReport        // all that is not a part; each may safely arrive twice
	left      chan *nodev1.UnreportedUsage // gives what the last stop left on the disk; nil unless that is being read
	onDisk    bool                         // the disk has reports, which the queue may have too

	last    Totals // as of the last round
	lastAt  time.Duration
	active  bool // there were calls between the last two rounds
	keys    policy.UseCursor
	walks   int // through all keys, that are still needed to find every use
	repeats int // how many of those also report the uses that have been reported before
	keysDay usage.Day
}

type tenantHour struct {
	tenant string
	hour   usage.Hour
}

// New prepares a reporter. dir is the gate's data folder, or empty if it has none.
func New(dir string, host Host) *Reporter {
	r := &Reporter{
		gate: host.Gate, clock: host.Clock, creds: host.Credentials, log: host.Log, dir: dir,
		stopping: make(chan struct{}), alive: context.Background(), backlog: newBacklog(dir, host.Log), unreported: map[tenantHour]usage.Counts{},
	}
	r.droppedIn, r.mayAsk = map[usage.Hour]bool{}, make(chan struct{})
	r.open.places, r.refusals = map[tenantHour]uint32{}, map[string]*usage.Tally{}
	r.backlog.spare = newSpare(host.TempDir, host.Credentials)
	r.backlog.now = func() time.Duration { return r.clock.Now().Mono }
	return r
}

// Start returns the number that tells this start of the gate from every other.
func (r *Reporter) Start() uint64 { return r.backlog.stream }

// Owes returns the part that asks for proofs are to name, so that the log can tell if it is lost; or nil.
func (r *Reporter) Owes() *nodev1.UsageMark {
	if r.backlog.misleads.Load() && !r.backlog.hasDropped() {
		return r.backlog.promise()
	}
	return r.backlog.owes()
}

// MarkAwaited notes that a keeper has heard of the gate, so that bills wait for its last claim.
func (r *Reporter) MarkAwaited() { r.awaited.Store(true) }

// AwaitLifeline holds up a start's first asks, which make bills wait for it, until a keeper could see it die.
// It calls open if there is no lifeline yet, and waits only a moment, since the keepers that take one may be down.
func (r *Reporter) AwaitLifeline(ctx context.Context, open func()) {
	select {
	case <-r.mayAsk:
		return
	default:
		open()
	}
	select {
	case <-r.mayAsk:
	case <-ctx.Done():
	case <-time.After(lifelineWait):
		r.MarkLifeline()
	}
}

// MarkLifeline ends that wait.
func (r *Reporter) MarkLifeline() { r.allowAsks.Do(func() { close(r.mayAsk) }) }

// MarkLeased notes that this start has held a lease, and so has reached the log.
func (r *Reporter) MarkLeased() {
	if !r.backlog.starts.leased.Swap(true) {
		r.backlog.change(func() {})
	}
}

// AnnounceStop has the chosen keeper stay for the last report, if it is stopping too.
func (r *Reporter) AnnounceStop() { r.announce.Do(func() { close(r.stopping) }) }

// StuckFor returns for how long there have been counts that no keeper would take.
func (r *Reporter) StuckFor() time.Duration {
	if since := r.stuck.Load(); since != 0 {
		return r.clock.Now().Mono - time.Duration(since)
	}
	return 0
}

// Run reports until ctx ends, and then once more.
func (r *Reporter) Run(ctx context.Context) {
	lasting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { time.AfterFunc(lastRoundTime, cancel) })
	running.Go(func() { r.holdKeeper(lasting) })
	running.Go(func() { r.sendInterims(lasting) })

	r.alive = ctx
	r.load()
	finishWriting := r.backlog.keepOnDisk()
	r.lastAt = r.clock.Now().Mono
	r.takenAt, r.backlog.sealedAt = r.lastAt, r.lastAt
	for pause := shortestReportPause; clock.Sleep(ctx, pause); {
		tenants := r.round(lasting, false)
		pause = min(shortestReportPause+time.Duration(tenants)*reportPausePerTenant, r.takenAt+longestReportPause-r.clock.Now().Mono)
	}
	r.round(lasting, true)
	if rest := r.kept.take(math.MaxInt); len(rest) > 0 {
		r.queue = append(r.queue, rest...)
		r.deliver(lasting, true)
	}
	if r.dir == "" {
		r.insist(context.WithoutCancel(ctx))
	}
	finishWriting(r.due)
	r.save()
}

// insist goes on looking for a keeper while only this process has some counts. It takes the time that a gate with a disk may spend on saving them.
func (r *Reporter) insist(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, slowdisk.SaveTimeout)
	defer cancel()
	for r.backlog.hasOnlyCopy() && clock.Sleep(ctx, enteredPoll) {
		r.deliver(ctx, true)
	}
}

// holdKeeper keeps a usage lane open from the announcement of a stop until the last report is in, which makes a keeper
// that is stopping too wait for that report. Hello.stopping does not do this. It holds a keeper only while the quota
// lane is open and the log has a majority, and the last report is made after that lane has closed.
func (r *Reporter) holdKeeper(ctx context.Context) {
	select {
	case <-r.stopping:
	case <-ctx.Done():
		return
	}
	if k, isFollowed := r.followed(); isFollowed {
		if conn, err := link.Dial(ctx, r.creds, k.Name, k.Address, link.Usage); err == nil {
			defer context.AfterFunc(ctx, func() { conn.Close() })()
			conn.Drain()
		}
	}
}

// round reports what is new, and returns for how many tenants there was any.
func (r *Reporter) round(ctx context.Context, last bool) (tenants int) {
	if len(r.left) > 0 {
		r.takeLeft()
	}
	now := r.clock.Now()
	activity, tenants := r.drain(now)
	r.sealRows(last)
	r.due = r.hasToReport(now, last)
	if r.gate.Policy().HasNewUses() {
		r.walks = 2 // the one under way may be past the key
	}
	if last {
		r.keepUses(r.gate.Policy(), r.usesLost.Load() || r.repeats > 0)
	} else if !slices.ContainsFunc(r.queue, func(q *nodev1.UsageReport) bool { return len(q.KeyUses) > 0 }) {
		if r.usesLost.Swap(false) {
			r.walks, r.repeats = 2, 2
		}
		seconds := min(now.Mono-r.lastAt, longestReportPause).Seconds()
		r.enqueueKeyUses(now, int(seconds*keyPlacesPerSecond), int(seconds*keyUsesPerSecond))
	}
	r.queue = append(r.queue, r.kept.take(1)...) // one a round, so that they do not crowd out counts
	r.lastAt = now.Mono
	if activity != nil {
		r.queue = slices.Insert(r.queue, 0, &nodev1.UsageReport{Activity: activity})
	}
	r.deliver(ctx, last)

	r.queue = slices.DeleteFunc(r.queue, func(q *nodev1.UsageReport) bool { return q.Activity != nil }) // it would be old news
	if r.backlog.isEmpty() || !r.due {
		r.stuck.Store(0)
	} else if r.stuck.CompareAndSwap(0, int64(now.Mono)) {
		r.log.Warn("no keeper takes this gate's counts of usage; keeping them")
	}
	r.forget()
	return tenants
}

// hasToReport reports whether a round must find a keeper for the backlog, if only to make a claim.
func (r *Reporter) hasToReport(now clock.Instant, last bool) bool {
	switch {
	case !r.backlog.isEmpty():
		return true
	case last:
		return r.awaited.Load()
	}
	return r.claimedAt == 0 || now.Mono-r.claimedAt >= claimEvery
}

// drain empties the meters. It returns no activity if there was none in this round or the one before.
func (r *Reporter) drain(now clock.Instant) (activity *nodev1.Activity, tenants int) {
	before, wasActive := r.last, r.active
	r.last = r.gate.Totals()
	r.active = r.last != before
	if !r.active && !wasActive {
		r.takenAt = now.Mono
		return nil, 0
	}
	r.takeCounts(now)

	activity = &nodev1.Activity{SpanNanos: int64(now.Mono - r.lastAt), Decisions: map[string]uint64{}, MostRefused: r.mostRefused().List()}
	tenants, r.tenants = r.tenants, 0
	for reason, n := range r.last.ByReason {
		activity.Decisions[policy.Reason(reason).Decision()] += n - before.ByReason[reason]
	}
	for i, n := range r.last.Latency {
		activity.Latency = append(activity.Latency, n-before.Latency[i])
	}
	return activity, tenants
}

// noteRefusals returns a tally's counts. The caller holds counting.
func (r *Reporter) noteRefusals(tenant string, t *usage.Tally) usage.Counts {
	c := t.Counts()
	if c.Denied+c.Limited > 0 {
		if r.refusals[tenant] == nil {
			r.refusals[tenant] = new(usage.Tally)
		}
		r.refusals[tenant].Add(t)
	}
	return c
}

// mostRefused ranks the tenants by their refusals since it was last called.
func (r *Reporter) mostRefused() *usage.Ranking {
	r.counting.Lock()
	defer r.counting.Unlock()
	ranking := new(usage.Ranking)
	for tenant, t := range r.refusals {
		ranking.Offer(tenant, t)
	}
	clear(r.refusals)
	return ranking
}

// takeCounts moves what the meters have into the open parts, or else into unreported.
func (r *Reporter) takeCounts(now clock.Instant) {
	r.counting.Lock()
	defer r.counting.Unlock()
	r.takenAt = now.Mono
	if r.mayOpenParts() {
		r.drainToOpenParts(now, true, func(*openRow) {})
		r.tenants += len(r.open.rows)
		return
	}
	dropped := 0
	r.gate.Meters().Drain(now, func(hour usage.Hour, tenant string, t *usage.Tally) {
		r.tenants++
		c, known := r.unreported[tenantHour{tenant, hour}]
		c.Add(r.noteRefusals(tenant, t))
		if known || len(r.unreported) < maxUnreported {
			r.unreported[tenantHour{tenant, hour}] = c
		} else {
			dropped++
			r.droppedIn[hour] = true
		}
	})
	if dropped > 0 {
		r.backlog.change(func() {
			r.backlog.dropped = &nodev1.UsageMark{Stream: usage.DroppedStream(r.backlog.stream), Number: 1}
		})
		r.log.Error("dropping counts of usage, since no keeper has taken any for too long", "tenants", dropped)
	}
}

// sealRows makes parts of the open ones, and of unreported. While the backlog is full those rows stay where they are, and take less room, since they add up there.
func (r *Reporter) sealRows(last bool) {
	r.counting.Lock()
	defer r.counting.Unlock()
	full := r.backlog.isFull() && !last
	r.backlog.add(r.open.seal()) // first, since interims have given them their numbers
	switch {
	case full:
		r.backlog.keepSums(r.unreported)
	case len(r.backlog.sumOf) > 0:
		r.backlog.keepSums(r.unreported)
		r.backlog.sealSums()
		clear(r.unreported)
	default:
		for row, c := range r.unreported {
			r.open.add(row, c, new(uint32))
		}
		r.backlog.add(r.open.seal())
		clear(r.unreported)
	}
	if last || !r.backlog.misleads.Load() {
		r.backlog.keepPromise(usage.HourOf(r.clock.Now().Wall))
	}
	r.backlog.keepDrops(r.droppedIn)
	clear(r.droppedIn)
	if !full {
		r.backlog.sealDrops()
	}
	r.backlog.sealedAt = r.backlog.now()
	r.backlog.owes() // which keeps its list short while no ask is made
}

// LoseSightOf is told that a lane to a keeper has ended. A keeper saves last uses only minutes after its receipt, and a key is reported
// once a day. So the gate reports today's again, in case the keeper has crashed.
func (r *Reporter) LoseSightOf(keeper string) {
	if _, had := r.hasUses.LoadAndDelete(keeper); had {
		r.usesLost.Store(true)
	}
}

// enqueueKeyUses looks through so many places of the table of keys, and stops early once it has found about most uses.
func (r *Reporter) enqueueKeyUses(now clock.Instant, places, most int) {
	if today := usage.HourOf(now.Wall).Day(); today != r.keysDay {
		r.keysDay, r.walks = today, max(r.walks, 2) // to clear yesterday's marks
	}
	var uses []byte
	take := appendUseTo(&uses)
	p := r.gate.Policy()
	for ; r.walks > 0 && places > 0 && len(uses) < most*usage.KeyUseSize; places -= keyPlacesAtOnce {
		if p.TakeUses(&r.keys, keyPlacesAtOnce, r.clock.Now().Wall, r.repeats > 0, take) {
			r.walks, r.repeats = r.walks-1, max(r.repeats-1, 0)
			break
		}
	}
	if len(uses) > 0 {
		r.queue = append(r.queue, &nodev1.UsageReport{KeyUses: uses})
	}
}

// deliver offers the queue to the chosen keeper, and what is left to the others.
func (r *Reporter) deliver(ctx context.Context, last bool) {
	rank := func(k Keeper) int {
		switch {
		case !k.Connected:
			return 2
		case !k.Chosen:
			return 1
		}
		return 0
	}
	keepers := slices.SortedStableFunc(slices.Values(r.gate.Keepers()), func(a, b Keeper) int { return rank(a) - rank(b) })
	for i, k := range keepers {
		// Only counts, and uses that have no later round, are worth trying everywhere. The rest would keep a gate that is cut off dialling.
		r.deliverTo(ctx, k, func(q *nodev1.UsageReport) bool { return i == 0 || last && len(q.KeyUses) > 0 }, last)
	}
}

// deliverTo sends k the reports that match, and takes those that it accepts off the queue. It offers the backlog too, if that is due.
func (r *Reporter) deliverTo(ctx context.Context, k Keeper, match func(*nodev1.UsageReport) bool, last bool) {
	if !r.due && !slices.ContainsFunc(r.queue, match) {
		return
	}
	r.sealIfDue(last)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &visit{end: cancel, last: last}
	v.allow(roundTime)
	defer func() { v.stopTimer() }()
	dialling, giveUp := context.WithCancel(ctx)
	defer giveUp()
	if !last { // or keepers that are out of reach would use up the time of the last round
		defer context.AfterFunc(r.alive, giveUp)()
	}
	conn, err := link.Dial(dialling, r.creds, k.Name, k.Address, link.Usage)
	if err != nil {
		return
	}
	v.conn = conn
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	r.queue = slices.DeleteFunc(r.queue, func(report *nodev1.UsageReport) bool {
		if match(report) && len(report.KeyUses) > 0 {
			r.hasUses.Store(k.Name, true)
		}
		return match(report) && r.exchange(v, report)
	})
	if r.due && r.offer(ctx, v) {
		r.due, r.claimedAt = false, r.clock.Now().Mono
	}
}

// exchange sends one report, and reports whether the keeper has done with it.
func (r *Reporter) exchange(v *visit, report *nodev1.UsageReport) (accepted bool) {
	var receipt nodev1.UsageReceipt
	return r.awaitTicket(v.conn, new(nodev1.UsageTicket)) && r.send(v, report, &receipt) && !receipt.Refused
}

// awaitTicket reports whether a keeper asks for a report, and is not of a cluster that the gate refuses.
func (r *Reporter) awaitTicket(conn *link.Conn, ticket *nodev1.UsageTicket) bool {
	return conn.Recv(ticket) == nil && !r.gate.IsOtherCluster(ticket.History, ticket.FoundedEmpty)
}
