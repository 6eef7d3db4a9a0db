package gate

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tollgate/tollgate/internal/gate/courier"
	"github.com/tollgate/tollgate/internal/hop"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A shadow limit never refuses a call, even if nobody can count it just then. But what it has allowed stays spent once it is
// enforced. So the gate that allows or pays for such a call owes its count, and charges it again until a gate takes it.
// Meanwhile an enforcement waits (notice.go).
//
// A charge with no receipt is repeated too. So a fault can have a call counted twice, which errs towards the bound.

const (
	mostDebts      = 1 << 18 // different accounts, subjects and costs, which take about 30 MB
	chargesInRound = 256
	chargesOfOne   = 32 // of one debt in a round, so that one which nobody takes holds up no other

	arrearsPause = 50 * time.Millisecond // after a round that settled nothing
	refusedPause = time.Second           // before a debt is charged again that its limit, now enforced, had no units for
	lastArrears  = 2 * time.Second       // how long a gate that stops goes on trying
)

// A debt stands for like calls that a shadow has yet to count.
type debt struct {
	item  hop.Item // quoted
	epoch uint64
	until account.Time // from when they bear on no open window
}

// owing is how much is owed of a debt.
type owing struct {
	calls int64
	due   time.Duration // in monotonic time
}

// arrears are a gate's debts.
type arrears struct {
	calls    atomic.Int64  // in all of them
	dropped  atomic.Uint64 // calls for which there was no room
	added    chan struct{} // has room for one value
	stopping atomic.Bool
	// answersAsItStops is set for a gate that may have left the roster, and whose hand-over has or will have its counts.
	answersAsItStops atomic.Bool

	noticeMu sync.Mutex // guards notice, and is taken before mu
	notice   notice

	mu    sync.Mutex // guards debts
	debts map[debt]owing
}

func newArrears() *arrears { return &arrears{added: make(chan struct{}, 1), debts: map[debt]owing{}} }

func (ar *arrears) add(d debt) {
	ar.mu.Lock()
	defer ar.mu.Unlock()
	o := ar.debts[d]
	if o.calls == 0 && len(ar.debts) >= mostDebts {
		ar.dropped.Add(1)
		return
	}
	o.calls++
	ar.debts[d] = o
	ar.calls.Add(1)
	select {
	case ar.added <- struct{}{}:
	default:
	}
}

// settle takes some calls off a debt, and says when the rest are due.
func (ar *arrears) settle(d debt, calls int64, due time.Duration) {
	ar.mu.Lock()
	defer ar.mu.Unlock()
	ar.calls.Add(-calls)
	if left := ar.debts[d].calls - calls; left > 0 {
		ar.debts[d] = owing{left, due}
	} else {
		delete(ar.debts, d)
	}
}

// some returns the calls of a round's worth of debts that are due, taken at random.
func (ar *arrears) some(now time.Duration) map[debt]int64 {
	ar.mu.Lock()
	defer ar.mu.Unlock()
	chosen, room := map[debt]int64{}, int64(chargesInRound)
	for d, o := range ar.debts {
		if now >= o.due {
			chosen[d], room = o.calls, room-min(o.calls, chargesOfOne)
		} else {
			room-- // which bounds the time under the lock
		}
		if room <= 0 {
			break
		}
	}
	return chosen
}

// owe notes that a call was allowed, and that one of its shadows has not counted it.
func (g *Gate) owe(item hop.Item, now clock.Instant) {
	g.arrears.noticeMu.Lock()
	defer g.arrears.noticeMu.Unlock()
	g.oweLocked(item, now)
}

func (g *Gate) oweLocked(item hop.Item, now clock.Instant) {
	table := g.quota.Table()
	var terms grant.SubjectTerms
	table.SubjectTerms(&item.Item, &terms) // which are filled in for any account
	if terms.Period == 0 {                 // the limit has gone
		return
	}
	g.arrears.notice.extend(now, []uint32{item.Account})
	item.Quoted, item.Created = true, terms.Created
	refill := time.Duration(terms.Bucket.Seconds) * time.Second
	g.arrears.add(debt{item, table.Deal().Epoch, terms.Period.At(account.TimeOf(now.Wall)).End.Add(refill)})
}

// payArrears charges the gate's debts until ctx ends.
func (g *Gate) payArrears(ctx context.Context) {
	for ctx.Err() == nil {
		if g.arrears.calls.Load() == 0 {
			select {
			case <-ctx.Done():
			case <-g.arrears.added:
			}
		} else if !g.payRound() {
			clock.Sleep(ctx, arrearsPause)
		}
	}
}

// awaitArrears gives a gate that stops a moment to pay its last debts, and to tell the log.
func (g *Gate) awaitArrears() {
	for began := g.clock.Awake(); g.arrears.calls.Load() > 0 || g.hasNoticeOut(); time.Sleep(arrearsPause) {
		if g.clock.Awake()-began >= lastArrears {
			g.log.Warn("stopping with calls that no shadow limit has counted: if you enforce one, do so in a later window", "calls", g.arrears.calls.Load())
			return
		}
	}
}

// An installment is the charge for one call of a debt.
type installment struct {
	hop.Errand
	of   debt
	bill grant.Bill
}

// payRound charges some of what the gate owes, and reports whether that has settled any.
func (g *Gate) payRound() (settled bool) {
	table, now := g.quota.Table(), g.clock.Now()
	var round []*installment
	var bag courier.Bag
	var unanswered sync.WaitGroup
	for d, calls := range g.arrears.some(now.Mono) {
		quoted, shard := table.Quote(d.item.Account)
		if isGone := !quoted.Quoted || quoted.Created != d.item.Created || table.Deal().Epoch != d.epoch; isGone || account.TimeOf(now.Wall) >= d.until {
			g.arrears.settle(d, calls, 0)
			settled = true
			continue
		}
		item := d.item
		item.Owed = !table.Deal().BeforeFormat10()
		item.Shadow = quoted.Shadow || g.takesLateCount(&item.Item, now) // otherwise the calls take what units are left
		for range min(calls, chargesOfOne) {
			in := newInstallment(d, &unanswered)
			in.Begin(table)
			in.Add(table, item)
			in.Made, in.Version = account.TimeOf(now.Wall), g.mirror.version()
			round = append(round, in)
			if !g.sendInstallment(in, shard, &bag, now) {
				in.Wake()
			}
		}
	}
	g.courier.Send(&bag)
	unanswered.Wait()
	for _, in := range round {
		settled = g.takeInstallment(in, now.Mono) || settled
	}
	return settled
}

// takesLateCount reports whether a debt can still be counted as a shadow's call, now that its limit is enforced.
// On a short window that may put a gate in debt, which it must not have denied.
func (g *Gate) takesLateCount(item *grant.Item, now clock.Instant) bool {
	if !item.Owed {
		return false
	}
	table := g.quota.Table()
	var terms grant.SubjectTerms
	table.SubjectTerms(item, &terms)
	return item.PerSubject || terms.Period.Long() || table.AwaitsArrears(item.Account, g.region, now)
}

// linesAwaitingArrears returns a line for each of a call's limits for each subject that was enforced while counts were owed, and still are.
func (g *Gate) linesAwaitingArrears(items []grant.Item, now clock.Instant) (lines []grant.Line) {
	for i := range items {
		if item := &items[i]; item.PerSubject && !item.Shadow && g.quota.Table().AwaitsArrears(item.Account, g.region, now) {
			var terms grant.SubjectTerms
			if g.quota.Table().SubjectTerms(item, &terms) { // or else the limit has just gone, and the charge fails by itself
				lines = append(lines, terms.EmptyLine(i, account.TimeOf(now.Wall)))
			}
		}
	}
	return lines
}

// newInstallment returns one that counts as unanswered until its last receipt.
func newInstallment(d debt, unanswered *sync.WaitGroup) *installment {
	in, woken := &installment{of: d}, make(chan struct{}, 2)
	in.Bill, in.Only, in.Result = &in.bill, true, hop.Declined
	in.Wake = func() { woken <- struct{}{} }
	unanswered.Go(func() {
		if <-woken; in.Deferred {
			<-woken
		}
	})
	return in
}

// sendInstallment puts an installment into a bag, and reports whether it has. If this is the gate to charge it, it does so instead.
func (g *Gate) sendInstallment(in *installment, shard uint16, bag *courier.Bag, now clock.Instant) bool {
	item, table := in.Items[0].Item, g.quota.Table()
	var to *ledger.Gate
	if item.PerSubject {
		to = g.quota.Subjects().Owner(shard, now)
	} else if roster, region := g.frontsRoster(now); roster != nil {
		to = roster.Holder(region, shard)
	}
	if to != nil && to.Incarnation != table.Incarnation() {
		return g.courier.Add(bag, to.Incarnation, &in.Errand, now.Mono)
	}
	g.guests.door.RLock()
	defer g.guests.door.RUnlock()
	if now = g.clock.Now(); g.front == nil && g.admits(&in.Charge, g.mirror.view.Load(), now) {
		g.quota.Subjects().Charge([]grant.Item{item}, now, false, &in.bill)
		in.Result = hop.Billed
	}
	return false
}

// takeInstallment settles a call that has been counted, or that another gate now owes, or whose window is spent anyway.
func (g *Gate) takeInstallment(in *installment, now time.Duration) (settled bool) {
	switch b := &in.bill; {
	case in.Result != hop.Billed:
	case b.Outcome == grant.Paid && len(b.Uncounted) == 0, b.Outcome == grant.Reached:
		g.arrears.settle(in.of, 1, 0)
		if b.Shadowed {
			g.tallies.shadowLimited.Add(1)
		}
		return true
	case b.Outcome == grant.Empty:
		g.arrears.settle(in.of, 0, now+refusedPause)
	}
	return false
}
