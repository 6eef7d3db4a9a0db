package custody

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A gate that owes calls of a shadow bucket (grant/shadowbucket.go) asks every other gate what it has, and then for its part of the debt.
// A debt ends in two ways only. It is paid, or a count that every gate has answered shows that the units do not exist.
// A gate that stops passes its debt on. An enforcement is fenced until no gate has any (fence.go).

const (
	// countTimeout is how long a count waits for its answers. Together with slowFrame it is within CountLasts, so no lot can slip between two of them.
	countTimeout = 1250 * time.Millisecond
	// slowFrame is how long a frame usually takes at most to be acknowledged.
	slowFrame = 750 * time.Millisecond
	// shadowCountPause is the time between a shadow's counts, while they find nothing to collect.
	shadowCountPause = 3 * time.Second
	// longestCountPause bounds that time, which doubles while some gate's silence keeps the counts from ending.
	longestCountPause = 8 * shadowCountPause
	// lostDebtFills is for how many of a bucket's fill times a lost debt is taken to bear on it. By then it has been full, at up to 90% of its rate.
	lostDebtFills = 10
)

// A count is one round of asking every other gate about a bucket.
type count struct {
	serial     int64
	askedAt    time.Duration
	pause      time.Duration // until a shadow's next count
	overdraft  int64         // as it began
	rosterNews uint32
	awaited    map[uint32]bool  // the gates that have yet to answer, by number
	has        map[uint32]int64 // what the others have answered
	isUnsure   bool             // some gate may have more than it has said
}

func (n *count) total() (units int64) {
	for _, has := range n.has {
		units += has
	}
	return units
}

// WatchDebt is called when a shadow bucket may have put the gate in debt.
func (c *Custody) WatchDebt(terms *account.Account) {
	if !c.holder.Scheduled(Settling, terms.ID) && c.mustCollect(terms) {
		c.holder.Schedule(Settling, terms.ID)
	}
}

// mustCollect reports whether the gate owes more of a bucket than ForgiveBeyond would leave it.
func (c *Custody) mustCollect(terms *account.Account) bool {
	debt := c.table.BucketDebt(terms.ID)
	mayStand := terms.Shadow && debt.Overdraft <= terms.Cost
	return (debt.Excess > 0 || debt.Overdraft > 0 && !mayStand) && c.keepsBooks(terms)
}

// settleBucket is Settle for a bucket.
func (c *Custody) settleBucket(terms *account.Account) {
	if !c.mustCollect(terms) {
		delete(c.counts, terms.ID)
		return
	}
	c.holder.Schedule(Settling, terms.ID)
	last, debt := c.counts[terms.ID], c.table.BucketDebt(terms.ID)
	if last == nil {
		last = &count{askedAt: c.now.Mono - shadowCountPause}
	}
	age, found := c.now.Mono-last.askedAt, last.total()
	isWorthCollecting := debt.Overdraft > 0 && found > terms.Limit
	pause, nextPause := shadowCountPause, shadowCountPause
	isStuck := len(last.awaited) > 0 || c.table.Deal().MayHideFromBucket(terms, c.time())
	if isStuck && last.rosterNews == c.rosterNews && debt.Overdraft <= last.overdraft {
		pause = max(last.pause, pause)
		nextPause = min(2*pause, longestCountPause)
	}
	switch {
	case !debt.IsDue, len(last.awaited) > 0 && age < countTimeout, !c.mayCollect():
		return
	case terms.Shadow && !isWorthCollecting && age < pause:
		return
	}
	c.unpark(terms)
	c.countSerial++
	n := &count{serial: c.countSerial, askedAt: c.now.Mono, rosterNews: c.rosterNews, awaited: map[uint32]bool{}, has: map[uint32]int64{}}
	n.pause, n.overdraft = nextPause, debt.Overdraft
	c.counts[terms.ID] = n
	for _, g := range c.table.Deal().Latest().Gates {
		if c.mustAnswer(g) {
			part := math.Ceil(float64(debt.Overdraft) * float64(last.has[g.Number]) / float64(max(found, 1))) // more would find no room here
			c.send(g, Message{Note: Note{Kind: collect, Account: terms.ID, Want: int64(part), Serial: n.serial}}, terms.Period.At(c.time()), 0)
			n.awaited[g.Number] = true
			c.collects++
		}
	}
	c.finishCount(terms, n)
}

// takeCollect acts on a collect for a bucket, or on the answer to one. from may be nil.
func (c *Custody) takeCollect(from *ledger.Gate, terms *account.Account, m *Message) {
	if from == nil {
		return
	}
	if m.Flags&counted == 0 {
		c.answerCount(from, terms, m)
	} else if n := c.counts[terms.ID]; n != nil && n.serial == m.Serial && n.awaited[from.Number] {
		delete(n.awaited, from.Number)
		n.has[from.Number], n.isUnsure = m.Has, n.isUnsure || m.Flags&Unsettled != 0
		c.finishCount(terms, n)
	}
}

// answerCount pays a debtor what it asks for, and tells it what is left.
func (c *Custody) answerCount(debtor *ledger.Gate, terms *account.Account, ask *Message) {
	w := terms.Period.At(c.time())
	if c.unpark(terms); ask.Want > 0 && c.table.Holding(terms.ID, w).Units > 0 && !c.Overdue(debtor) {
		c.send(debtor, Message{Note: Note{Kind: gift, Account: terms.ID}}, w, ask.Want)
		c.holder.Changed(terms, w)
	}
	answer := Note{Kind: collect, Flags: counted, Account: terms.ID, Serial: ask.Serial, Has: max(c.table.Holding(terms.ID, w).Units, 0)}
	if c.hidesFromCount(terms) {
		answer.Flags |= Unsettled
	}
	c.send(debtor, Message{Note: answer}, w, 0)
}

// hidesFromCount reports whether the gate has or has sent units of a bucket that no answer may show. Up to a second's refill is always on its way.
func (c *Custody) hidesFromCount(terms *account.Account) bool {
	movedAt := c.accounts[terms.ID].movedAt
	isOnItsWay := movedAt != 0 && c.moment().Since(movedAt) < CountLasts || c.sendingIn(terms.ID, c.isSlow)
	return isOnItsWay || c.HandedOver(terms.ID) || c.cannotCount(terms, terms.Period.At(c.time()))
}

// finishCount forgives what cannot be paid, if a count is complete and leaves no doubt.
func (c *Custody) finishCount(terms *account.Account, n *count) {
	if len(n.awaited) > 0 {
		return
	}
	isCurrent := n.rosterNews == c.rosterNews && c.now.Mono-n.askedAt < countTimeout
	if isCurrent && !n.isUnsure && !c.hidesFromCount(terms) && !c.table.Deal().MayHideFromBucket(terms, c.time()) {
		c.table.ForgiveBeyond(terms.ID, n.total())
	}
	if c.fenceOf(terms) != nil {
		c.reviewSoon()
	}
}

// handOverDebt passes on what a gate that stops owes of a bucket.
func (c *Custody) handOverDebt(terms *account.Account, deposit *encoder) {
	if debt := c.table.TakeBucketDebt(terms.ID); debt > 0 && !c.table.Deal().BeforeFormat10() {
		w := terms.Period.At(c.time())
		c.leaveToSuccessor(terms, w, Message{Note: Note{Kind: handover, Account: terms.ID, Spent: debt}, End: w.End}, deposit)
	}
}

// owesBucketForOthers is owesForOthers for a bucket. The gate waits for a debt that may yet come back. For one that is lost it
// takes on the worst case, which is all that the gates can have, so the bucket starts empty.
func (c *Custody) owesBucketForOthers(f *fence, terms *account.Account, others *answers) bool {
	deal := c.table.Deal()
	since := c.time().Add(-lostDebtFills*terms.FillTime() - 2*account.Lead)
	made := terms.Born.Add(-2 * account.Lead) // a gate that left before this can have counted calls only under a notice of arrears
	mayReturn := deal.MayHideFromBucket(terms, c.time()) && deal.MayReturnFrom(made)
	isLost := deal.MissesGateAfter(max(since, made)) || !FillsSlowly(terms) && deal.GateStoppedSince(max(since, terms.Born))
	switch {
	case f.hasWorstCase, !f.witnessed && others.anyClears(f): // a gate that still waits vouches for nothing
		return false
	case terms.Shadow, mayReturn:
		return true
	case isLost && f.lastEdit <= others.editsThrough: // until then, another gate may know that all had answered
		f.hasWorstCase = true
		c.table.Owe(terms.ID, terms.Most()+max(terms.Toll().Units, 0)) // some units may have yet to pay for a lowering
		c.WatchDebt(terms)
	}
	return isLost
}
