package custody

import (
	"math"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A debtor that is silent or dead collects nothing, and the others would spend units that it has spent already. So one gate, the gatherer, collects in
// its place the most that it can owe, and withholds that as a pledge. A debtor that returns is paid from the pledge, and the rest is released.
// The pledge for a dead one stays until the window ends, since nobody will ever know what it spent.
//
// A gate also pledges all that it has, for a moment, if there may be debtors that have had no chance to ask it.

// doubtOf returns the greater doubt about an account's open window and its next.
func (c *Custody) doubtOf(terms *account.Account) ledger.Doubt {
	open := terms.Period.At(c.time())
	return max(c.doubtIn(terms, open), c.doubtIn(terms, terms.Period.At(open.End)))
}

// doubtIn returns the doubt about one window. A gate that holds its gains knows of a debt that a raise has yet to pay, which the log may not.
func (c *Custody) doubtIn(terms *account.Account, w account.Window) ledger.Doubt {
	if c.isAnsweredFor(terms) {
		return ledger.NoDoubt
	}
	deal := c.table.Deal()
	if f := c.censusIn(terms, w); f != nil && f.census.isWhole() {
		if f.lost > 0 {
			return ledger.MissingDebtor
		}
		return min(deal.DoubtOf(terms, w, c.time()), ledger.TooSoon)
	}
	if terms.LoweredIn(w) && c.table.HoldsGains(terms.ID, w) && c.Reserve(terms, w) > 0 {
		if missing, _ := deal.Missing(terms, w); missing {
			return ledger.MissingDebtor
		}
	}
	doubt := deal.DoubtOf(terms, w, c.time())
	debtorsHaveAsked := c.time().Sub(terms.IndebtedAt()) >= askSteps*SettleEvery // they would be paid from an earlier pledge
	if isDue := doubt == ledger.TooSoon && debtorsHaveAsked; isDue && terms.LoweredIn(w) && c.stopHidesDebts(terms, w) {
		return ledger.MissingDebtor
	}
	return doubt
}

// stopHidesDebts reports whether a gate that has stopped may have left debts of a fenced window that no other gate has.
func (c *Custody) stopHidesDebts(terms *account.Account, w account.Window) bool {
	deal := c.table.Deal()
	mayBeDropped := terms.Period <= account.ShortPeriod && deal.GateStoppedSince(w.Start) // a hand-over has no debts of such a window
	return c.fenceOf(terms) != nil && (mayBeDropped || deal.MayHoldDeposit(w))
}

// mustPledge reports whether this gate has a part to play in some doubt.
func (c *Custody) mustPledge(terms *account.Account, doubt ledger.Doubt) bool {
	return doubt != ledger.NoDoubt && c.isOutOfTouch() || doubt == ledger.MissingDebtor && c.me != nil && c.gatherer(terms) == nil
}

// isOutOfTouch reports whether the gate has lost its lease. One that has only just started has had none to lose.
func (c *Custody) isOutOfTouch() bool {
	return c.table.Horizon().Lease < c.time() && c.me != nil && !c.isNew()
}

// pledge withholds what a window's doubt calls for, as far as the gate has it. It returns how much is left to collect.
func (c *Custody) pledge(terms *account.Account, w account.Window) (lacking int64) {
	if terms.ID < c.handedOver || !c.mustPledge(terms, c.doubtIn(terms, w)) {
		return 0
	}
	if c.isOutOfTouch() { // other gates may return with it, and be in debt
		c.pledgeOutOfTouch(terms, w)
		return 0
	}
	if lacking = c.mostOwed(terms, w) - c.table.Holding(terms.ID, w).Withheld; lacking <= 0 {
		return 0
	}
	c.table.NoteAsked(terms.ID, w, askSteps) // so that it holds the gains of a raise, like the gates that it asks
	return lacking - c.table.Withhold(terms.ID, w, lacking, 0)
}

// isPledged reports whether the gate withholds all that missing gates can owe of a window.
func (c *Custody) isPledged(terms *account.Account, w account.Window) bool {
	return c.table.Holding(terms.ID, w).Withheld >= c.mostOwed(terms, w)
}

// mostOwed returns the most that the gates which are not there to collect can owe of a window.
func (c *Custody) mostOwed(terms *account.Account, w account.Window) int64 {
	switch f := c.censusIn(terms, w); {
	case f != nil && f.census.isWhole():
		return f.lost
	case c.allHaveCollected(terms, w):
		return 0
	case f != nil && f.enforced:
		return f.lost + c.mostOwedForLowerings(terms, w)
	case f == nil && terms.EnforcedIn(w) && c.table.Deal().DoubtOf(terms, w, c.time()) == ledger.MissingDebtor:
		return max(terms.Limit, terms.Ceiling(w)) // a shadow may have counted any number of calls
	}
	return c.mostOwedForLowerings(terms, w)
}

// mostOwedForLowerings is mostOwed, but for what a shadow has counted.
func (c *Custody) mostOwedForLowerings(terms *account.Account, w account.Window) int64 {
	if owed, known := c.table.Deal().MostOwed(terms, w, c.table.Holding(terms.ID, w).Drawn); known {
		return owed
	}
	return max(c.table.Ceiling(terms.ID, w)-terms.Limit, 0)
}

// release is called once the debtors that are there have had time to collect. The gate goes on withholding only
// what the others may owe. That is needed once and not at each gate, so it goes to the gatherer once they are dead.
func (c *Custody) release(terms *account.Account, w account.Window, withheld int64) {
	if spare := withheld - c.mostOwed(terms, w); spare > 0 {
		c.table.Release(terms.ID, w, spare)
		c.holder.Changed(terms, w)
	} else if to := c.gatherer(terms); to != nil && !c.Overdue(to) && c.withholdsForGood(terms, w, withheld) {
		c.send(to, Message{Note: Note{Kind: gift, Account: terms.ID}}, w, withheld)
	}
}

// withholdsForGood reports whether so many withheld units are all for dead gates, and so will never be spent.
func (c *Custody) withholdsForGood(terms *account.Account, w account.Window, withheld int64) bool {
	missing, mayReturn := c.table.Deal().Missing(terms, w)
	return missing && !mayReturn && withheld <= c.mostOwed(terms, w)
}

func (c *Custody) pledgeOutOfTouch(terms *account.Account, w account.Window) {
	c.table.Withhold(terms.ID, w, math.MaxInt64, 0)
	c.returningUntil = c.now.Mono + settleSteps*SettleEvery
}

// missedTheDebtors reports whether a message's units were out of their reach during a lowering.
func (c *Custody) missedTheDebtors(terms *account.Account, w account.Window, m *Message) bool {
	switch {
	case m.limit > terms.Limit: // the sender had not heard of it
		return true
	case m.Kind < handover || m.Units == 0:
		return false
	case c.now.Mono < c.returningUntil && terms.LoweredIn(w): // this gate missed the frame while it was out of touch
		return true
	}
	// A gate that is stopping has left the roster, so nobody asks it.
	return m.Kind == handover && c.table.Deal().DoubtOf(terms, w, c.time()) != ledger.NoDoubt
}

// followEdit is called when an account may have taken new terms.
func (c *Custody) followEdit(before edit) {
	terms := c.table.Terms(before.id)
	if terms == nil || terms.Created != before.created {
		return
	}
	if terms.Limit < before.limit && c.isOutOfTouch() { // a snapshot may have skipped the rosters that lacked it
		c.pledgeOutOfTouch(terms, terms.Period.At(c.time()))
	}
}

// An edit is what followEdit needs to know of an account's earlier terms.
type edit struct {
	id      uint32
	created uint64
	limit   int64
	shadow  bool
	// wasTightened is set if gates had been asked to answer for an earlier edit.
	wasTightened bool
}

func editOf(terms *account.Account) edit {
	return edit{terms.ID, terms.Created, terms.Limit, terms.Shadow, terms.TightenedIn() > terms.Created}
}
