package custody

import (
	"math"
	"slices"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A gate that stops first leaves the roster, and goes on lending its units to its neighbours until the
// windows that it was dealt have begun. Then it hands over what is left of those that are still open.

const (
	// accountsAtOnce is how many accounts one call of HandOver gives away.
	accountsAtOnce = 4096
	// maxDepositMessages is what one deposit can hold: two windows of each of those accounts.
	maxDepositMessages = 2 * accountsAtOnce
	// maxDepositBytes is half of what a keeper takes, and so leaves room for one more message.
	maxDepositBytes = 128 << 10
)

// DealtOut reports whether this gate has left the roster, and the last window of a second that it was dealt has ended.
func (c *Custody) DealtOut(now clock.Instant) bool {
	return !c.dealtIn(c.table.Incarnation(), c.EarliestSecond(now), false) && c.roster.Find(c.table.Incarnation()) == nil
}

// Dealt reports whether this gate is dealt a part of the windows that begin now.
func (c *Custody) Dealt(now clock.Instant) bool {
	return c.dealtIn(c.table.Incarnation(), c.EarliestSecond(now), true)
}

// EarliestSecond returns the start of the earliest second in which the true time may lie.
func (c *Custody) EarliestSecond(now clock.Instant) account.Time {
	return account.Period(1).At(account.TimeOf(now.Wall).Add(-c.table.Tolerance())).Start
}

// dealtIn reports whether a gate is in any of the rosters that may be in force at t, or else in all of them.
func (c *Custody) dealtIn(incarnation uint64, t account.Time, all bool) bool {
	rosters, found := c.table.Deal().RostersAt(t), 0
	for _, r := range rosters {
		if r.Find(incarnation) != nil {
			found++
		}
	}
	return found > 0 && (!all || found == len(rosters))
}

// Edges returns the times from now until some other at which windows begin that HandOver would give away.
func (c *Custody) Edges(now clock.Instant, until account.Time) (edges []account.Time) {
	seen := map[account.Period]bool{1: true}
	for id := uint32(1); id < c.table.Len(); id++ {
		if terms := c.table.Terms(id); terms != nil && !terms.Period.Long() && !seen[terms.Period] {
			seen[terms.Period] = true
			for t := terms.Period.At(account.TimeOf(now.Wall)).End; t <= until; t = terms.Period.At(t).End {
				edges = append(edges, t)
			}
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// KnowsItsPartAt reports whether this gate is dealt nothing of a window that begins at t, or can open all that it is dealt.
func (c *Custody) KnowsItsPartAt(t account.Time) bool {
	horizon := c.table.Horizon()
	return !c.dealtIn(c.table.Incarnation(), t, false) || t <= min(horizon.Deal, horizon.Lease) && len(c.table.Deal().RostersAt(t)) == 1
}

// HandOver gives away the gate's units of some accounts, beginning at from. They go to each account's
// holder, or into a deposit if no neighbour is staying. It returns the account to go on from, or zero
// after the last. Call it only once, after the gate's last charge.
func (c *Custody) HandOver(from uint32, now clock.Instant) (next uint32) {
	c.now = now
	if c.me == nil {
		c.leaveUnlisted()
		return 0
	}
	var deposit encoder
	if c.handedOver == 0 {
		c.leaveUnopened(&deposit)
	}
	for next = from; next < min(from+accountsAtOnce, c.table.Len()); next++ {
		terms := c.table.Terms(next)
		if terms != nil && FillsSlowly(terms) {
			c.handOverBucket(terms, &deposit)
		}
		if terms == nil || terms.Period == 1 {
			continue
		}
		open := terms.Period.At(c.time())
		for _, w := range []account.Window{open, terms.Period.At(open.End)} {
			handoff := c.table.Resign(next, w)
			if holding := c.table.Holding(next, w); holding.Units > 0 || holding.Withheld > 0 || holding.Spent != 0 || handoff != (grant.Handoff{}) {
				c.leaveToSuccessor(terms, w, handoverOf(next, w, holding.Spent, handoff), &deposit)
			}
			for _, inherited := range c.table.ResignUnopened(next, w) {
				c.leaveToSuccessor(terms, w, handoverOf(next, w, 0, inherited), &deposit)
			}
		}
	}
	c.handedOver = next
	c.deposit(&deposit)
	return next % max(c.table.Len(), 1)
}

// leaveToSuccessor sends a hand-over with all the gate's units of a window, or adds it to a deposit if no neighbour is staying.
func (c *Custody) leaveToSuccessor(terms *account.Account, w account.Window, m Message, deposit *encoder) {
	if successor := c.holder.Successor(terms); successor != nil {
		c.send(successor, m, w, math.MaxInt64)
	} else {
		c.load(&m, w, math.MaxInt64)
		c.addToDeposit(&m, deposit)
	}
}

func (c *Custody) addToDeposit(m *Message, deposit *encoder) {
	if deposit.add(m); len(deposit.bytes) > maxDepositBytes || deposit.added >= maxDepositMessages {
		c.deposit(deposit)
		*deposit = encoder{}
	}
}

// passOn hands over the units of a message that has come after the gate's hand-over.
func (c *Custody) passOn(terms *account.Account, w account.Window, m *Message, deposit *encoder) {
	if FillsSlowly(terms) {
		c.handOverBucket(terms, deposit)
	} else if terms.Period > account.ShortPeriod {
		next := handoverOf(terms.ID, w, 0, grant.Handoff{})
		if m.Kind == handover {
			next = handoverOf(terms.ID, w, m.Spent, m.handoff())
		}
		c.leaveToSuccessor(terms, w, next, deposit)
	}
}
