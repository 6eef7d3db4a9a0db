package subject

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

const (
	// AskAgainIn is the RetryIn of a bill that is Unavailable only because the shard is passing from one gate to another.
	AskAgainIn = 2 * time.Millisecond
	// handOverWithin is for how long after its turn began a gate expects the last one's counts at any moment.
	handOverWithin = 250 * millisecond
	// slowHandOverWithin takes its place while a hand-over is under way. Its sender is then alive, and one of the two gates is only slow.
	slowHandOverWithin = 3 * second
	// beforeBirth is how long before its account's birth a limit can be charged. A birth is dated a little ahead.
	beforeBirth = 3 * second
)

// A debit is one limit's part in a charge. Its amounts are in the table's units.
type debit struct {
	index   int // among the call's items
	subject uint64
	shadow  bool
	isLate  bool // the call came some nanoseconds after the shard's clock
	terms   grant.SubjectTerms

	table            *table
	place            place
	unit             int64 // one of the operator's
	most, cost, debt int64
	inTable          int64 // the subject's row in that table
	outcome          grant.Outcome
}

// Charge is grant.Table.ChargeItems for a call whose items may be PerSubject. It charges all of the items, or none.
//
// If it is not this gate's turn to count those subjects the outcome is Unavailable, and RetryIn is AskAgainIn.
// A shadow limit that cannot be counted here is passed over, unless the bill has MustCount, and the bill says so.
func (c *Counter) Charge(items []grant.Item, now clock.Instant, mayWait bool, bill *grant.Bill) {
	for i := range items {
		if items[i].PerSubject {
			c.chargeWithSubjects(items, now, mayWait, bill)
			return
		}
	}
	c.accounts.ChargeItems(items, now, mayWait, bill)
}

func (c *Counter) chargeWithSubjects(items []grant.Item, now clock.Instant, mayWait bool, bill *grant.Bill) {
	s, counts := c.lockShardOf(items[0].Account, now)
	defer s.mu.Unlock()
	bill.Reset()
	debits := make([]debit, 0, 2) // on the stack
	for i := range items {
		item := &items[i]
		if !item.PerSubject {
			continue
		}
		debits = append(debits, debit{index: i, isLate: now.Wall > int64(s.clock)*int64(time.Microsecond), outcome: grant.Unavailable})
		d := &debits[len(debits)-1]
		if d.shadow = item.Shadow; counts && c.read(s, item, d) {
			d.outcome = c.assess(s, d)
		}
		if !d.shadow {
			bill.Outcome = max(bill.Outcome, d.outcome)
		}
	}
	if bill.MustCount && bill.Outcome == grant.Paid {
		for i := range debits {
			if d := &debits[i]; d.outcome == grant.Unavailable {
				bill.Outcome, bill.Uncounted = grant.Unavailable, append(bill.Uncounted, d.index)
			}
		}
	}
	if bill.Outcome != grant.Paid {
		refuse(s, debits, bill)
		return
	}
	if c.accounts.ChargeItems(items, now, mayWait, bill); bill.Outcome == grant.Paid && !bill.DryRun {
		pay(s, debits, bill)
	}
}

// lockShardOf also reports whether it is this gate's turn to count the shard.
func (c *Counter) lockShardOf(account uint32, now clock.Instant) (s *shard, counts bool) {
	_, number := c.accounts.Quote(account)
	s = &c.shards[number]
	s.mu.Lock()
	return s, !c.stopped.Load() && c.advance(s, momentOf(now), now.Mono)
}

// cachedRows is about how many rows a core's cache holds.
const cachedRows = 1 << 16

// IsLarge reports whether Prefetch is worth its while.
func (c *Counter) IsLarge() bool { return c.memory.used.Load() > cachedRows }

// Prefetch starts to fetch the rows of some items that are PerSubject, so that their cache misses overlap.
func (c *Counter) Prefetch(items []grant.Item) {
	const together, lines = 32, 2
	for some := range slices.Chunk(items, together) {
		wanted := make([]prefetch.Address, 0, together)
		for len(some) > 0 {
			first, number := c.accounts.Quote(some[0].Account)
			s := &c.shards[number]
			s.mu.Lock()
			for t := s.tables[limitID{account: uint64(first.Account), created: first.Created}]; len(some) > 0 && some[0].Account == first.Account; some = some[1:] {
				if t != nil {
					wanted = append(wanted, prefetch.At(t.rows.home(some[0].Subject)))
				}
			}
			s.mu.Unlock()
		}
		prefetch.EachToWrite(wanted, lines)
	}
}

// Look returns what a subject is known to have spent, and what it has left, in the operator's units. It fails unless this gate counts it.
func (c *Counter) Look(account uint32, subject uint64, now clock.Instant) (spent, left int64, ok bool) {
	s, counts := c.lockShardOf(account, now)
	defer s.mu.Unlock()
	var d debit
	if !counts || !c.read(s, &grant.Item{Account: account, Subject: subject}, &d) {
		return 0, 0, false
	}
	return (d.debt + d.unit - 1) / d.unit, max(d.most-max(d.debt, c.fearedDebt(s, &d)), 0) / d.unit, true
}

// firstUse returns the moment before which no gate has charged a limit.
func firstUse(t *grant.SubjectTerms) moment { return startOf(t.Born) - beforeBirth }

// read fills in a debit with its limit's terms and its subject's debt. It fails if the limit cannot be counted in this shard now.
func (c *Counter) read(s *shard, item *grant.Item, d *debit) bool {
	if !c.accounts.SubjectTerms(item, &d.terms) || d.terms.Shard != s.number || s.clock < firstUse(&d.terms) {
		return false
	}
	d.subject, d.unit, d.most, d.cost = item.Subject, 1, d.terms.Limit, d.terms.Cost
	d.table = c.ownTable(s, limitID{account: uint64(d.terms.ID), created: d.terms.Created, doubter: c.doubterFor(s, d)}, &d.terms)
	var beside int64
	if b := d.terms.Bucket; b.Burst == 0 {
		beside = s.spentBeside(d.table.id, d.subject)
	} else {
		d.unit, d.most, d.cost = b.Unit()*finer, b.Burst*finer, min(d.cost, b.Burst+1)*finer
		if tab := c.tabFor(s, d.table, &d.terms); tab != nil {
			d.table, beside = tab, s.owedBefore(tab, d.table, d.subject)
		}
	}
	d.place, d.inTable = d.table.rows.find(d.subject)
	d.debt = d.table.owed(d.subject, d.inTable) + beside
	return true
}

// ownTable returns a table of a limit, as of the shard's clock and under the present terms.
func (c *Counter) ownTable(s *shard, id limitID, terms *grant.SubjectTerms) *table {
	t := c.tableOf(s, id, ^c.memory.seed)
	if t.follow(s); terms.Bucket.Burst == 0 { // in that order, since the time until now passed under the old terms
		t.window, t.rate.present = moment(terms.Period)*second, 0
	} else {
		t.window, t.rate = 0, rateOf(terms)
	}
	return t
}

// assess returns what would come of a call if this were its only limit. It spends nothing.
func (c *Counter) assess(s *shard, d *debit) grant.Outcome {
	reached, feared := d.debt+d.cost > d.most, c.fearedDebt(s, d)
	switch d.debt = max(d.debt, feared); {
	case reached && (feared == 0 || d.table.window != 0): // in doubt, a bucket's debt may itself have come of fear
		return grant.Reached
	case feared > 0 && c.expectsCounts(s), feared == 0 && c.awaitsNeighbours(s, d):
		return grant.Unavailable
	case d.debt+d.cost > d.most:
		c.inDoubt.Add(1)
		return grant.Empty
	}
	var hasRoom bool
	if d.place, hasRoom = d.table.rows.makeRoom(d.place, d.subject, false); hasRoom {
		return grant.Paid
	} else if !d.shadow {
		c.crowdedOut.Add(1)
	}
	return grant.Empty
}

// skew returns how far apart the clocks of two gates may be.
func (c *Counter) skew() moment { return moment(2 * c.accounts.Tolerance().Microseconds()) }

// expectsCounts reports whether a shard's doubt is likely to end in a moment.
func (c *Counter) expectsCounts(s *shard) bool {
	isUnderWay := c.senders.Load() > 0 && s.clock < s.doubtUntil()+slowHandOverWithin
	return isUnderWay || s.clock < max(s.doubtUntil(), s.lastTaken)+handOverWithin || c.inheriting.Load()
}

func pay(s *shard, debits []debit, bill *grant.Bill) {
	for i := range debits {
		d := &debits[i]
		if d.outcome == grant.Unavailable { // only a shadow limit gets here
			bill.Uncounted = append(bill.Uncounted, d.index)
			continue
		}
		if d.shadow {
			bill.Shadowed = bill.Shadowed || d.outcome == grant.Reached
			d.countShadow(s)
			continue
		}
		d.record(s)
		line, left := d.addLine(s, bill), d.most-d.debt-d.cost
		if line.Remaining = left / d.unit; d.table.window == 0 {
			line.NextRefill = d.secondsToGain(d.cost - left%d.cost)
		}
	}
}

func (d *debit) record(s *shard) {
	if d.table.window == 0 && !d.table.isTab() { // before format 10 there are no tabs, so the row takes in what is feared
		d.inTable = d.debt
	}
	inRow := min(d.inTable+d.cost, mostDebt)
	if d.table.isTab() {
		inRow = d.afterCall(d.inTable)
	}
	d.table.rows.set(d.place, d.subject, inRow)
	d.raiseCeiling(inRow)
	s.noteChange(d.table, d.subject)
	if wasFull := d.debt < min(d.table.rate.present, d.cost); wasFull && d.isLate {
		d.table.begunLate = append(d.table.begunLate, d.subject)
	}
}

// afterCall returns the most that a bucket's debt can be after the call, since no call is counted that would take it over the burst.
func (d *debit) afterCall(debt int64) int64 { return max(min(debt+d.cost, d.most), debt) }

// countShadow also counts the calls over a window's limit, since it may be enforced with a higher one.
// It counts those over a bucket in doubt, up to the burst, since the debts that they were over may prove to be outdated copies.
func (d *debit) countShadow(s *shard) {
	hasRoom := d.outcome == grant.Paid
	if d.outcome == grant.Reached && (d.table.window != 0 || d.table.isTab() && d.cost <= d.most) {
		d.place, hasRoom = d.table.rows.makeRoom(d.place, d.subject, false)
	}
	if hasRoom {
		d.record(s)
	}
}

func refuse(s *shard, debits []debit, bill *grant.Bill) {
	bill.RetryAfter = 1
	if bill.Outcome == grant.Unavailable {
		bill.RetryIn = AskAgainIn
		return
	}
	for i := range debits {
		if d := &debits[i]; !d.shadow && d.outcome > grant.Unavailable {
			line := d.addLine(s, bill)
			if d.table.window == 0 && d.cost > d.most {
				bill.RetryAfter = max(bill.RetryAfter, grant.NeverPassesWait, d.secondsToGain(d.most))
			} else if d.table.window == 0 {
				bill.RetryAfter = max(bill.RetryAfter, d.secondsToGain(d.debt+d.cost-d.most))
			} else {
				bill.RetryAfter = max(bill.RetryAfter, secondsIn(startOf(line.Window.End)-s.clock))
			}
		}
	}
	if bill.Outcome == grant.Empty {
		bill.RetryIn = time.Duration(bill.RetryAfter) * time.Second
	}
}

// addLine adds the limit's line, with nothing remaining, so that the lines are in the order of the items.
func (d *debit) addLine(s *shard, bill *grant.Bill) *grant.Line {
	line := d.terms.EmptyLine(d.index, s.clock.time())
	i := len(bill.Lines)
	for i > 0 && bill.Lines[i-1].Index > d.index {
		i--
	}
	bill.Lines = slices.Insert(bill.Lines, i, line)
	return &bill.Lines[i]
}

func (d *debit) secondsToGain(units int64) uint32 {
	return secondsIn(moment((units + d.table.rate.present - 1) / d.table.rate.present))
}

// secondsIn rounds up, to a month at most.
func secondsIn(d moment) uint32 {
	const month = 31 * 24 * 60 * 60 * second
	return uint32((min(max(d, 0), month) + second - 1) / second)
}
