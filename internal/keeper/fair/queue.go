// Package fair decides whose admin request a keeper serves next. A Queue admits writes to the log,
// and a Pool shares out work that stays at this keeper, such as long reads.
//
// Every keeper and every gate applies the log in order, so revocations and leases wait behind
// whatever is in it. The log cannot reorder its entries. All priority and all fairness must therefore
// come before it, and the log itself must never hold much. journal/decisions/queue.md has the history.
package fair

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Class is a kind of write. Each class has its own share of the log, so no number of writes of
// one class can keep a write of another waiting in the queue.
type Class int

const (
	OperatorRevocation Class = iota
	TenantRevocation
	OperatorEdit
	TenantEdit
	TenantLargeRevocation
	classes
)

// A share is what one class may take. Every amount is a cost, as store.Cost estimates it.
type share struct {
	// allowance is what all keepers together may send without any wait, at once and in each second.
	allowance time.Duration
	// window bounds the rest: what one keeper has admitted and not yet finished. A larger write goes alone.
	window time.Duration
	// inLog is the part of the window that may be in the log, where a revocation would find it
	// ahead. It is what slows writes down when the nodes are slower than the estimates.
	inLog time.Duration
	// clusterWide is set if writes in the window take turns with those of every other keeper.
	clusterWide bool
	// leastCharge is set for tenants. It is what their smallest write counts against their rate.
	leastCharge time.Duration
}

const ms = time.Millisecond

// An operator's window is wide enough for an import to get its turns a second ahead. The tenants'
// is narrow, because the turns that they hold are what an operator's large edit waits for.
var shares = [classes]share{
	OperatorRevocation: {allowance: 250 * ms, window: 80 * ms, inLog: 80 * ms},
	TenantRevocation:   {allowance: 75 * ms, window: 30 * ms, inLog: 30 * ms, leastCharge: ms / 4},
	OperatorEdit:       {allowance: 150 * ms, window: 510 * ms, inLog: 170 * ms, clusterWide: true},
	TenantEdit:         {allowance: 75 * ms, window: TenantBurst, inLog: TenantBurst, clusterWide: true, leastCharge: 2 * ms},

	TenantLargeRevocation: {allowance: 25 * ms, window: TenantBurst, inLog: TenantBurst, clusterWide: true, leastCharge: 2 * ms},
}

const (
	// A tenant is held to a rate even while nobody else is waiting, since every gate works on what it writes.
	tenantRate = 64 * ms // in each second
	// TenantBurst is how far a tenant may run ahead of its rate, and so the cost of its largest write.
	TenantBurst = 160 * ms
	// maxRateWait is the longest that a write waits for its tenant's rate. Beyond it, it is refused at once.
	maxRateWait = 4 * time.Second

	// maxBacklog bounds the charges that wait in one class, and with them the memory that they hold.
	maxBacklog = 8 * time.Second
	// recheckEvery is how often waiting writes are tried again, as allowances and rates recover with time.
	recheckEvery = 10 * ms
)

var (
	// ErrTooFast means that a tenant is too far ahead of its rate.
	ErrTooFast = errors.New("the tenant is writing too fast")
	// ErrFull means that a class had too much waiting, and that this write was the last in line.
	ErrFull = errors.New("too many writes are waiting")
)

// A Write describes a command that asks for the log.
type Write struct {
	Class Class
	// Flow names the sender, such as a tenant. The flows of a class are served equally, by cost.
	Flow string
	Cost time.Duration
}

// A Queue admits one keeper's writes.
type Queue struct {
	lines [classes]*line
	// prepaying lets each tenant have one write in Prepay at a time.
	prepaying *Pool
}

// NewQueue returns a queue for one of some number of keepers, which may change.
func NewQueue(keepers func() int) *Queue {
	q := &Queue{prepaying: NewPool(math.MaxInt, 1, maxPrepaying)}
	for class, s := range shares {
		q.lines[class] = &line{
			share: s, keepers: keepers, room: semaphore.NewWeighted(int64(s.inLog)),
			unspent: rate.NewLimiter(rate.Limit(s.allowance), int(s.allowance)), paidUntil: map[string]time.Time{},
			putOff:   map[string]time.Time{},
			measured: measured{byTenant: map[string]time.Time{}},
		}
	}
	return q
}

// A line holds the writes of one class, in the order of self-clocked fair queueing: a write's rank
// is its charge, added to the rank of the write before it in its flow or else to the rank last served.
// So a flow that has little waiting goes ahead of those that have much.
type line struct {
	share
	keepers func() int
	room    *semaphore.Weighted // of inLog

	mu        sync.Mutex           // guards the rest
	waiting   []*Ticket            // by rank
	served    time.Duration        // the latest rank that was admitted from the front
	backlog   time.Duration        // the sum of the charges in waiting
	admitted  time.Duration        // the part of the window that is taken
	unspent   *rate.Limiter        // the allowance
	paidUntil map[string]time.Time // by tenant: when its rate will have earned all that it has been charged
	putOff    map[string]time.Time // by flow: until when the log will give it no turn
	joined    uint64               // how many writes have come
	measured  measured             // stays empty except in the lines of TenantEdit and TenantLargeRevocation
	recheck   *time.Timer          // nil unless it is running
}

// A Ticket is a write's place in the queue. Only the goroutine that has the write may use it.
type Ticket struct {
	Write
	line      *line
	charge    time.Duration
	prepaid   bool   // Prepay has charged its tenant's rate
	number    uint64 // in the order of coming
	rank      time.Duration
	notBefore time.Time  // by its tenant's rate
	verdict   chan error // gets one value, when it leaves the line

	inWindow bool      // false if the allowance paid for it
	inLog    bool      // it holds some of the line's room
	turn     time.Time // when its turn in the whole cluster begins, if it had to wait for one
}

// Admit waits until it is a write's turn at this keeper. The caller may then do the work of
// checking it, and calls AwaitTurn, Enter and Done, in that order. It may skip to Done at any point.
func (q *Queue) Admit(ctx context.Context, w Write) (*Ticket, error) { return q.admit(ctx, w, false) }

// AdmitPrepaid is Admit for a write that has been through Prepay.
func (q *Queue) AdmitPrepaid(ctx context.Context, w Write) (*Ticket, error) {
	return q.admit(ctx, w, true)
}

func (q *Queue) admit(ctx context.Context, w Write, prepaid bool) (*Ticket, error) {
	l := q.lines[w.Class]
	t := &Ticket{Write: w, line: l, prepaid: prepaid, charge: max(w.Cost, l.leastCharge), verdict: make(chan error, 1)}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if err := l.join(t); err != nil {
		return nil, err
	}
	if err := t.awaitVerdict(ctx); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *Ticket) awaitVerdict(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { t.line.leave(t, ctx.Err()) })()
	return <-t.verdict
}

func (l *line) join(t *Ticket) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.leastCharge > 0 && !t.prepaid && !l.chargeTenant(t) {
		return ErrTooFast
	}
	if l.measured.tenantMayWrite(t.Flow).After(time.Now().Add(maxRateWait)) {
		return ErrTooFast
	}
	l.joined++
	t.number = l.joined
	l.insert(t)
	return nil
}

// rejoin takes a write out of the window, and has its flow wait in the line for a time. Other flows can use the window meanwhile.
func (l *line) rejoin(t *Ticket, wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(l.putOff, func(_ string, until time.Time) bool { return !until.After(now) })
	l.putOff[t.Flow] = now.Add(wait)
	l.admitted -= t.Cost
	t.inWindow = false
	l.insert(t)
}

func (l *line) insert(t *Ticket) {
	t.rank = l.served + t.charge
	for _, other := range l.waiting {
		if other.Flow == t.Flow {
			t.rank = other.rank + t.charge
		}
	}
	at := len(l.waiting)
	for at > 0 && l.waiting[at-1].rank > t.rank {
		at--
	}
	l.waiting = slices.Insert(l.waiting, at, t)
	// One that rejoins goes before the later writes of its flow, which may have to follow it into the log.
	for i := at - 1; i >= 0; i-- {
		if other := l.waiting[i]; other.Flow == t.Flow && other.number > t.number {
			l.waiting[i], l.waiting[at], t.rank, other.rank = t, other, other.rank, t.rank
			at = i
		}
	}
	l.backlog += t.charge
	l.serve()
	for l.backlog > maxBacklog {
		l.remove(len(l.waiting)-1, ErrFull)
	}
}

// chargeTenant sets the time at which the tenant's rate allows a write, unless that is too far off.
func (l *line) chargeTenant(t *Ticket) bool {
	paidUntil := l.paidUntilAfter(t.Flow, t.charge)
	t.notBefore = paidUntil.Add(-timeToEarn(TenantBurst))
	if time.Until(t.notBefore) > maxRateWait {
		return false
	}
	l.paidUntil[t.Flow] = paidUntil
	return true
}

func timeToEarn(charge time.Duration) time.Duration { return charge * time.Second / tenantRate }

// paidUntilAfter returns when a tenant's rate will have earned all that it has been charged, and one charge more.
func (l *line) paidUntilAfter(tenant string, charge time.Duration) time.Time {
	now := time.Now()
	return now.Add(max(l.paidUntil[tenant].Sub(now), 0) + timeToEarn(charge))
}

func (l *line) leave(t *Ticket, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.Index(l.waiting, t); i >= 0 {
		l.remove(i, why)
		l.serve()
	}
}

func (l *line) remove(i int, verdict error) {
	t := l.waiting[i]
	l.waiting = slices.Delete(l.waiting, i, i+1)
	l.backlog -= t.charge
	t.verdict <- verdict
}

// serve admits every write that can go now. The window is given strictly in order, or small
// writes would keep a large one out for ever.
func (l *line) serve() {
	if len(l.waiting) == 0 {
		return
	}
	now, keepers := time.Now(), max(l.keepers(), 1)
	unspent := time.Duration(l.unspent.TokensAt(now)) / time.Duration(keepers)
	windowOpen := true
	for i := 0; i < len(l.waiting); {
		t := l.waiting[i]
		switch {
		case t.notBefore.After(now) || l.measured.holdsBack(t.Flow, now):
			i++
			continue
		case t.Cost <= unspent/2: // it leaves as much as it takes, so that a smaller write always finds some
			l.unspent.AllowN(now, int(t.Cost)*keepers)
			unspent -= t.Cost
		case l.putOff[t.Flow].After(now):
			i++
			continue
		case windowOpen && (l.admitted == 0 || l.admitted+t.Cost <= l.window):
			l.admitted += t.Cost
			t.inWindow = true
		default:
			windowOpen = false
			i++
			continue
		}
		if i == 0 {
			l.served = t.rank
		}
		l.remove(i, nil)
	}
	if len(l.waiting) > 0 && l.recheck == nil {
		l.recheck = time.AfterFunc(recheckEvery, func() {
			l.mu.Lock()
			defer l.mu.Unlock()
			l.recheck = nil
			l.serve()
		})
	}
}

// A PutOff is the error of a write that is given no turn, because its tenant holds too many. It says how long those last.
type PutOff time.Duration

func (PutOff) Error() string { return "the tenant holds too many turns" }

// AwaitTurn waits until it is the write's turn in the whole cluster. If the write needs one, it calls
// askLog, which reserves the next free stretch of every node's time and says how soon that begins.
// If that returns a PutOff, the write waits in the line again, and then asks again.
func (t *Ticket) AwaitTurn(ctx context.Context, askLog func() (time.Duration, error)) error {
	if !t.inWindow || !t.line.clusterWide || ctx.Err() != nil {
		return ctx.Err()
	}
	wait, err := askLog()
	if putOff, ok := errors.AsType[PutOff](err); ok {
		t.line.rejoin(t, time.Duration(putOff))
		if err := t.awaitVerdict(ctx); err != nil {
			return err
		}
		return t.AwaitTurn(ctx, askLog)
	} else if err != nil {
		return err
	}
	if wait > 0 {
		t.turn = time.Now().Add(wait)
		clock.Sleep(ctx, wait)
	}
	return ctx.Err()
}

// Enter waits until the log has room for the write. The caller must then submit it at once.
func (t *Ticket) Enter(ctx context.Context) error {
	if !t.inWindow {
		return ctx.Err()
	}
	err := t.line.room.Acquire(ctx, t.weight())
	t.inLog = err == nil
	return err
}

func (t *Ticket) weight() int64 { return int64(min(t.Cost, t.line.inLog)) }

// Done gives up the ticket, once the write has its outcome or will not be sent. A turn cannot be
// given back, so it stays in the window until it comes. Otherwise clients could take turns without bound by hanging up.
func (t *Ticket) Done() {
	l := t.line
	if t.inLog {
		l.room.Release(t.weight())
	}
	if wait := time.Until(t.turn); wait > 0 {
		time.AfterFunc(wait, func() { l.vacate(t) })
	} else if t.inWindow {
		l.vacate(t)
	}
}

func (l *line) vacate(t *Ticket) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.admitted -= t.Cost
	l.serve()
}
