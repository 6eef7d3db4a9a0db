package bank

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// A desk runs one gate in each region, and a log that commits at once. Account 1 is a month, unless a test says otherwise.
type desk struct {
	*testing.T
	ledger  *book.Ledger
	entry   book.Entry
	feed    []*nodev1.BookUpdate
	gates   []*deskGate
	pending []func()
	moves   int // that gates have proposed
}

type deskGate struct {
	*Node
	desk     *desk
	isPaused bool
	followed int
}

func (g *deskGate) Send(book.NodeID, []byte) {}

func (g *deskGate) Mail(to int, msg []byte) {
	d, msg := g.desk, slices.Clone(msg)
	from, _ := d.ledger.Book().Region(g.regionName)
	d.pending = append(d.pending, func() {
		for _, other := range d.gates {
			if !other.isPaused && other.self.ID == d.ledger.Book().Post(to).Bank.ID {
				_ = other.ReceiveMail(from, msg, d.now())
			}
		}
	})
}

func (g *deskGate) Propose(c *nodev1.BankCommand) {
	d, c := g.desk, proto.CloneOf(c)
	c.Region, c.Sender, d.moves = g.regionName, uint64(g.self.ID), d.moves+len(c.Moves)
	d.pending = append(d.pending, func() { d.command(c) })
}

func newDesk(t *testing.T, spec book.Spec) (d *desk, a, b *deskGate) {
	d = &desk{T: t, ledger: book.NewLedger(), entry: book.Entry{Epoch: 1, Time: book.Time(time.Date(2027, 1, 2, 0, 0, 0, 0, time.UTC).UnixMilli())}}
	d.commit(func() {})
	a, b = d.start("a", nil), d.start("b", nil)
	d.run(5 * time.Second)
	spec.Period = cmp.Or(spec.Period, book.Month)
	d.commit(func() { d.ledger.Create(1, spec) })
	d.run(time.Second)
	return d, a, b
}

func (d *desk) start(region string, file []byte) *deskGate {
	g := &deskGate{desk: d}
	self := book.Node{ID: book.NodeID(len(d.gates) + 1), Name: region + "/gate"}
	if g.Node = NewNode(Config{Self: self, Region: region, Tolerance: 10 * time.Millisecond}, g); file != nil {
		if err := g.Inherit(file); err != nil {
			d.Fatal(err)
		}
	}
	d.gates = append(d.gates, g)
	return g
}

func (d *desk) now() Instant {
	return Instant{Wall: d.entry.Time, Awake: time.Duration(d.entry.Time%1e9) * time.Millisecond}
}

func (d *desk) commit(edit func()) {
	d.entry.Index++
	d.ledger.Begin(d.entry)
	edit()
	if u := d.ledger.End(); u != nil {
		d.feed = append(d.feed, u)
	}
}

func (d *desk) command(c *nodev1.BankCommand) {
	c.Epoch = d.entry.Epoch
	d.commit(func() { d.ledger.Apply(c) })
}

func (d *desk) run(length time.Duration) {
	const step = 5 * time.Millisecond
	for range length / step {
		d.entry.Time = d.entry.Time.Add(step)
		serving := new(nodev1.BankPresence)
		for _, g := range d.gates {
			if g.isPaused {
				continue
			}
			for ; g.followed < len(d.feed); g.followed++ {
				g.Apply(d.feed[g.followed], d.now())
			}
			g.SetHorizon(d.entry.Epoch, d.entry.Time.Add(book.Lead)-1)
			for g.Tick(d.now()) == 0 {
			}
			if g.Serves() {
				serving.Regions = append(serving.Regions, uint32(g.region))
			}
		}
		pending := d.pending
		d.pending = nil
		for _, f := range pending {
			f()
		}
		d.command(&nodev1.BankCommand{Presence: serving})
		d.command(&nodev1.BankCommand{Seal: &nodev1.BookSeal{Through: d.entry.Index, Horizon: int64(d.entry.Time.Add(book.Lead) - 1)}})
	}
}

func (d *desk) window() book.Window { return d.ledger.Book().Account(1).Period.At(d.entry.Time) }

func (d *desk) statement() book.Statement { return d.ledger.Book().Statement(1, d.window()) }

// call makes one call, for subject 7 if the limit has subjects.
func (g *deskGate) call() *Charge {
	d, s := g.desk, g.desk.statement()
	done := false
	ch := &Charge{Items: []Item{{Account: 1, Cost: 1, Limit: s.Limit - s.Net(), PerSubject: s.PerSubject, Subject: 7}}, Done: func() { done = true }}
	if g.Charge(ch, d.now()); ch.Outcome == Hops {
		for g.Hop([]*Charge{ch}, d.now()); !done; {
			d.run(5 * time.Millisecond)
		}
	}
	g.CountRefusals(ch)
	return ch
}

// spend calls until so many are paid for, or the limit is said to be reached, or 20 s have passed.
func (g *deskGate) spend(calls int) (paid int, last *Charge) {
	for end := g.desk.entry.Time.Add(20 * time.Second); paid < calls && g.desk.entry.Time < end; {
		if last = g.call(); last.Outcome == Reached {
			break
		} else if last.Outcome == Paid {
			paid++
		} else {
			g.desk.run(50 * time.Millisecond)
		}
	}
	return paid, last
}

func (g *deskGate) mustDrain(want int) *Charge {
	g.desk.Helper()
	paid, last := g.spend(math.MaxInt)
	if paid != want || last.Outcome != Reached {
		g.desk.Fatalf("%s paid for %d calls, of %d, and then had the outcome %d", g.self.Name, paid, want, last.Outcome)
	}
	return last
}

func (g *deskGate) balance() *nodev1.Balance {
	q := &nodev1.Balance{Account: 1, Created: g.desk.statement().Created, WindowEnd: int64(g.desk.window().End), Subject: new(uint64(7))}
	g.Survey(&nodev1.BankSurvey{Balances: []*nodev1.Balance{q}}, g.desk.now())
	return q
}

func (d *desk) reopen(g *nodev1.WindowGrant, fromZero bool) {
	g.Account, g.Created, g.WindowEnd = 1, d.statement().Created, int64(d.window().End)
	d.commit(func() {
		d.ledger.Grant(&nodev1.Grants{Grants: []*nodev1.WindowGrant{g}, FromZero: fromZero}, math.MaxUint64)
	})
	d.run(time.Second)
}

// holding returns what the log knows of a region's first line.
func (d *desk) holding(region string) book.Holding {
	holdings := d.statement().Holdings
	return holdings[slices.IndexFunc(holdings, func(h book.Holding) bool { return h.Region == region })]
}

func TestASurveyAccountsForEveryUnitAndRefusal(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 1000})
	a.spend(130)
	for _, wait := range []time.Duration{0, 5 * time.Second} { // before and after the purse's report
		d.run(wait)
		var spent, left int64
		for _, q := range []*nodev1.Balance{a.balance(), b.balance()} {
			spent, left = spent+q.Pool.Spent+q.Unreported, left+int64(q.Pool.Left+q.InPurse)
		}
		if spent != 130 || left+d.statement().Reserve != 870 {
			t.Errorf("after %v, %d are spent and %d left", wait, spent, left)
		}
	}
	if last := a.mustDrain(870); last.RetryIn != d.window().End.Sub(last.At) {
		t.Errorf("the call may be tried again in %v, which is not when the month ends", last.RetryIn)
	}
	a.call()
	if q := a.balance(); q.Refused != 2 || b.balance().Refused != 0 {
		t.Errorf("two calls were over the limit, and the gate says %v", q)
	}
}

func TestOnlyEachHundredthOfALimitIsReported(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Limit: 20_000})
	a.spend(20)
	d.run(10 * time.Second)
	if d.moves != 0 {
		t.Errorf("a month that is far from spent has made %d moves", d.moves)
	}
	a.spend(180)
	d.run(10 * time.Second)
	moves := d.moves
	d.run(10 * time.Second)
	if spent := d.holding("a").Spent; spent != 200 || d.moves != moves {
		t.Errorf("the log knows of %d units of 200, and there have been %d moves since", spent, d.moves-moves)
	}
}

func TestARegionThatReturnsPaysOffWhatWasGrantedInItsPlace(t *testing.T) {
	for _, spentMeanwhile := range []int{0, 60, 90} {
		t.Run(fmt.Sprint(spentMeanwhile), func(t *testing.T) {
			d, a, b := newDesk(t, book.Spec{Limit: 100})
			a.spend(10)
			d.run(5 * time.Second)
			a.isPaused = true
			h := d.holding("a")
			d.reopen(&nodev1.WindowGrant{Lines: []*nodev1.Move{{Line: uint32(h.Line), Replaced: h.Left()}}}, false)
			if paid, last := b.spend(spentMeanwhile); paid != spentMeanwhile || paid > 0 && last.Items[0].Raise != h.Left() {
				t.Fatalf("%d calls were paid for, the last as %+v", paid, last)
			}
			a.isPaused = false
			d.run(5 * time.Second)
			if last := a.mustDrain(90 - spentMeanwhile); last.Items[0].Raise != 0 {
				t.Errorf("the limit is still raised by %d", last.Items[0].Raise)
			}
		})
	}
}

func TestAWindowIsReachedThoughARegionThatWasReplacedStaysSilent(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 100})
	a.isPaused = true
	h := d.holding("a")
	d.reopen(&nodev1.WindowGrant{Lines: []*nodev1.Move{{Line: uint32(h.Line), Replaced: h.Left()}}}, false)
	b.mustDrain(100)
}

func TestTheLastBankOfAnEndedLineDepositsItsPoolOnce(t *testing.T) {
	for _, byFile := range []bool{false, true} {
		t.Run(fmt.Sprint("by file: ", byFile), func(t *testing.T) {
			d, a, b := newDesk(t, book.Spec{Limit: 1000})
			a.spend(100)
			d.run(5 * time.Second)
			pool := int(a.balance().Pool.Left)
			var file []byte
			if a.isPaused = true; byFile {
				file = a.Close(d.now())
			}
			d.start("a", nil)
			d.run(10 * time.Second)
			paid, _ := b.spend(math.MaxInt)
			if s := d.statement(); !s.HasForfeited() || paid+pool > 900 {
				t.Fatalf("%d were paid for while %d were lost, and the log has %+v", paid, pool, s)
			}
			for _, want := range []int{pool, 0} { // the second time is by a copy of the file
				if a.isPaused = byFile; byFile {
					d.start("a", file)
				}
				d.run(5 * time.Second)
				b.mustDrain(want)
			}
			if region, _ := d.ledger.Book().Region("a"); !d.ledger.Book().Post(region).Ended[0].Settled {
				t.Error("the line is not settled")
			}
		})
	}
}

func TestTheFileOfAnEarlierBankOfAnEndedLineDepositsNothing(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Limit: 1000})
	file := a.Close(d.now())
	a.isPaused, a = true, d.start("a", file)
	d.run(5 * time.Second)
	a.spend(100)
	d.gates[2].isPaused = true
	d.start("a", nil)
	d.run(10 * time.Second)
	d.start("a", file)
	d.run(5 * time.Second)
	if h := d.holding("a"); !h.Ended || h.Deposited != 0 {
		t.Errorf("the line has %+v", h)
	}
}

func TestARegionThatIsRetiredWhileUpLosesNothing(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 1000})
	a.spend(7)
	d.commit(func() { d.ledger.SetRetiring("a", true) })
	d.run(time.Second)
	d.commit(func() {
		for id := range uint32(30_000) { // which take longer to deposit than a gate waits to stop
			d.ledger.Create(id+2, book.Spec{Period: book.Month, Limit: 1000})
		}
	})
	a.Stop(d.now())
	for i := 0; !a.Stopped(); i++ {
		if d.run(10 * time.Millisecond); a.IsLast() || i >= 500 && !a.Stopped() && !a.IsWindingUp(d.now()) || i == 5000 {
			t.Fatal("the bank would stop without having deposited its units")
		}
	}
	a.isPaused = true
	b.mustDrain(993)
	if s := d.ledger.Book().Statement(30_001, d.window()); s.Reserve != 500 {
		t.Errorf("the last account has %+v", s)
	}
	if h := d.holding("a"); h.Spent != 7 || h.Left() != 0 {
		t.Errorf("the line has %+v", h)
	}
}

func (d *desk) restore() {
	d.entry.Epoch, d.entry.Closed = 2, []int64{int64(d.entry.Time) - 1000, int64(d.entry.Time)}
	d.commit(func() {})
	d.run(10 * time.Second)
}

func TestAClosedWindowIsReachedBeforeItsRegionIsDealt(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Limit: 100})
	d.entry.Epoch, d.entry.Closed = 2, []int64{int64(d.entry.Time) - 1000, int64(d.entry.Time)}
	d.commit(func() {})
	d.run(10 * time.Millisecond)
	if ch := a.call(); ch.Outcome != Reached || ch.RetryIn != d.window().End.Sub(ch.At) {
		t.Errorf("the call is %+v", ch)
	}
}

func TestARestoredWindowOpensLessWhatWasReported(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 100})
	a.spend(30)
	d.run(5 * time.Second)
	d.restore()
	b.mustDrain(0)
	d.reopen(new(nodev1.WindowGrant), false)
	if first := b.call(); first.Outcome != Paid || first.Items[0].Raise != 70 || first.Items[0].Remaining < 69 {
		t.Errorf("the first call is %+v", first)
	}
	b.mustDrain(69)
}

func TestSubjectsCountAfreshOnlyFromZero(t *testing.T) {
	d, a, _ := newDesk(t, book.Spec{Limit: 10, PerSubject: true})
	a.spend(4)
	d.reopen(new(nodev1.WindowGrant), false)
	if pool := a.balance().Pool; pool.Spent != 4 || pool.Left != 6 {
		t.Errorf("the subject has %v", pool)
	}
	a.mustDrain(6)
	d.reopen(new(nodev1.WindowGrant), true)
	a.mustDrain(10)

	d.restore()
	if a.call().Outcome == Paid {
		t.Error("a window that a restore has closed pays for a call")
	}
	if s := a.Stats(); s.SubjectsInDoubt != 1 || s.SubjectsCrowdedOut != 0 || !s.IsLinked {
		t.Errorf("only that call may have had room, and the node says %+v", s)
	}
	d.reopen(new(nodev1.WindowGrant), false)
	a.mustDrain(10)
}

func TestACallerThatObeysRetryAfterIsToldThatAWindowIsSpentAfterALineIsLost(t *testing.T) {
	for _, pause := range []time.Duration{50 * time.Millisecond, time.Second, 2 * time.Second} {
		d, a, b := newDesk(t, book.Spec{Limit: 100})
		a.isPaused = true
		heir := d.start("a", nil)
		d.run(10 * time.Second)
		b.spend(50)
		for _, g := range []*deskGate{heir, b} {
			for calls := 0; g.call().Outcome != Reached; calls++ {
				if d.run(pause); time.Duration(calls)*pause > 10*time.Second {
					t.Fatalf("%s is still told to try again, every %v", g.self.Name, pause)
				}
			}
		}
	}
}

func TestAWindowIsReachedAfterALineIsLostThoughOtherPlansAreBeingEdited(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 100})
	a.isPaused = true
	d.start("a", nil)
	d.run(10 * time.Second)
	for edits := int64(1); b.call().Outcome != Reached; edits++ {
		d.commit(func() { d.ledger.PutSlot(1, book.Spec{Period: 60, Limit: edits}) })
		if d.run(100 * time.Millisecond); edits > 200 {
			t.Fatal("the caller is still told to try again")
		}
	}
}

func TestAWindowIsReachedAfterALineIsLostThoughSharesOfLaterOnesAreBeingLent(t *testing.T) {
	for _, later := range []int{40, 50} {
		d, a, b := newDesk(t, book.Spec{Period: 120, Limit: 100})
		gates := []*deskGate{d.start("c", nil), d.start("d", nil), d.start("e", nil), a, b}
		d.run(d.window().End.Sub(d.entry.Time) - 20*time.Second)
		for calls := range 60 {
			gates[calls%5].call()
			d.run(500 * time.Millisecond)
		}
		a.isPaused, b.isPaused = true, true
		gates[3], gates[4] = d.start("a", nil), d.start("b", nil)
		d.run(6 * time.Second)
		for calls := range later {
			gates[calls*7/3%5].call()
			d.run(400 * time.Millisecond)
		}
		d.run(3 * time.Second)
		for refused, outcome := 0, Paid; outcome != Reached; {
			if outcome = gates[3].call().Outcome; outcome == Paid {
				refused = 0
			} else if refused++; refused > 10 {
				t.Fatal("the caller is still told to try again")
			} else {
				d.run(time.Second)
			}
		}
	}
}

func TestASlowBucketThatTwoRegionsHaveEmptiedIsReached(t *testing.T) {
	_, a, b := newDesk(t, book.Spec{Period: 86400, Limit: 1000, Burst: 100})
	a.spend(50)
	if paid, last := b.spend(math.MaxInt); last.Outcome != Reached {
		t.Errorf("after %d calls there, the caller is still told to try again in %v", paid, last.RetryIn)
	}
}

func TestAWindowThatIsLoweredBelowWhatALineHasLostIsReached(t *testing.T) {
	for limit, left := range map[int64]int{10: 0, 70: 20} {
		d, a, b := newDesk(t, book.Spec{Limit: 100})
		a.isPaused = true
		d.start("a", nil)
		d.run(10 * time.Second)
		d.commit(func() { d.ledger.Edit(1, book.Spec{Period: book.Month, Limit: limit}) })
		d.run(3 * time.Second)
		b.mustDrain(left)
	}
}

// The retired region was lost with its units, and wakes once the new one has its index.
func TestAThirteenthRegionTakesThePlaceOfOneThatIsRetired(t *testing.T) {
	d, a, b := newDesk(t, book.Spec{Limit: 1000})
	for i := range book.MaxRegions - 2 {
		d.start(fmt.Sprint("other-", i), nil)
	}
	d.run(5 * time.Second)
	last := d.start("last", nil)
	if d.run(5 * time.Second); last.Ready() {
		t.Fatal("thirteen regions have banks")
	}
	a.spend(7)
	d.run(5 * time.Second)
	lost := int(d.holding("a").Base)
	a.isPaused = true
	d.commit(func() { d.ledger.SetRetiring("a", true); d.ledger.EndLine("a") })
	if d.run(10 * time.Second); !last.Ready() {
		t.Fatal("the thirteenth region has no quota, though another is retired")
	}
	a.isPaused = false
	if d.run(time.Second); a.call().Outcome != Unavailable {
		t.Error("the retired region decides a call")
	}
	last.mustDrain(1000 - lost)
	b.mustDrain(0)
}
