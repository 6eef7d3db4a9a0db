package custody

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A gate that a lowering has put in debt collects units from the reserve and from every other gate, until it is out of debt or they have
// none. The gates then have no more than the new limit less what was spent. grant/lowering.go and grant/raise.go have the rest of the rules.

const (
	// SettleEvery is the length of a step. A debtor asks at every other one, which leaves time for the answers.
	SettleEvery = 300 * time.Millisecond
	// settleSteps is how many steps debtors have, before withheld units are released. A lowering is promised to hold after 5 s.
	// After those a debtor asks ever more seldom, since the window has most likely spent more than its new limit.
	settleSteps = 15
	// askSteps is how many steps a debtor takes to ask for the whole of its debt.
	askSteps = 3
	// collectsInStep bounds the requests that a gate sends in a step, as when a plan is lowered for all of its tenants.
	collectsInStep = 50_000
)

// beginSettling is called when an edit or a hand-over may have put the gate in debt, or made it withhold units.
func (c *Custody) beginSettling(id uint32) {
	c.accounts[id].settled = 0
	c.keepSettling(id)
}

// keepSettling is beginSettling, but for the steps that the gate has taken already.
func (c *Custody) keepSettling(id uint32) {
	terms := c.table.Terms(id)
	if terms == nil || terms.PerSubject {
		return
	}
	if terms.Bucket.Burst != 0 {
		c.WatchDebt(terms)
		return
	}
	doubt := c.doubtOf(terms)
	if c.mustPledge(terms, doubt) {
		open := terms.Period.At(c.time())
		c.pledge(terms, open)
		c.pledge(terms, terms.Period.At(open.End))
	}
	if account := c.accounts[id]; !c.holder.Scheduled(Settling, id) && (doubt != ledger.NoDoubt || c.isUnsettled(terms)) {
		account.settled, account.settledIn = 0, c.rosterNews
		c.holder.Schedule(Settling, id)
	}
}

// isUnsettled is Table.Unsettled. The debts of the shortest windows count too, while a fence waits for them.
func (c *Custody) isUnsettled(terms *account.Account) bool {
	return c.table.Unsettled(terms.ID) || !terms.Shadow && c.fenceOf(terms) != nil && c.table.Debt(terms.ID) > 0
}

// Settle takes one step.
func (c *Custody) Settle(terms *account.Account) {
	if terms.ID < c.handedOver {
		return
	}
	if terms.Bucket.Burst != 0 {
		c.settleBucket(terms)
		return
	}
	state, doubt := c.accounts[terms.ID], c.doubtOf(terms)
	if !c.mustPledge(terms, doubt) && !c.isUnsettled(terms) {
		if state.settled = 0; doubt != ledger.NoDoubt { // the next roster may give it a part to play
			c.holder.Schedule(Settling, terms.ID)
		}
		return
	}
	if !c.mayCollect() {
		c.holder.Schedule(Settling, terms.ID)
		return
	}
	if state.settledIn != c.rosterNews { // a gate may have come back, with units or with a debt
		state.settled, state.settledIn = 0, c.rosterNews
	}
	state.settled++
	step, open := state.settled, terms.Period.At(c.time())
	unleased := c.table.Horizon().Lease < c.time()
	for _, w := range []account.Window{open, terms.Period.At(open.End)} {
		c.gatherDraws(terms, w)
		lacking := c.pledge(terms, w)
		unclaimed := c.isUnclaimed(terms, w) && !unleased
		// A gate with no lease can spend nothing, and debtors may be unable to reach it. So it goes on holding its gains and its pledge.
		awaitsDebtors := unleased && (c.table.HoldsGains(terms.ID, w) || c.table.Holding(terms.ID, w).Withheld > 0)
		timeIsUp := c.isAnsweredFor(terms) || (step >= settleSteps || c.hasOpenFence(terms, w)) && !awaitsDebtors
		paid := unclaimed && c.allHaveCollected(terms, w)
		if paid {
			c.table.NotePaid(terms.ID, w)
		}
		if (timeIsUp || paid) && c.table.HoldsGains(terms.ID, w) {
			c.table.StopHoldingGains(terms.ID, w)
			c.holder.Changed(terms, w) // the reserve may be drawn again
		}
		holding := c.table.Holding(terms.ID, w)
		asks := step%2 == 1 && step <= settleSteps || step > settleSteps && step&(step-1) == 0
		asks = asks || step%(askSteps+1) == 0 && unleased // it may not have heard of a raise
		if debt := lacking + max(-holding.Units, 0); debt > 0 && asks && terms.Collects(w) {
			c.collect(terms, w, debt, step)
		}
		if holding.Withheld > 0 && (timeIsUp || unclaimed) {
			c.release(terms, w, holding.Withheld)
		}
	}
	c.holder.Schedule(Settling, terms.ID)
}

// mayCollect reports whether the gate has any of this step's requests left.
func (c *Custody) mayCollect() bool {
	if step := c.now.Mono / SettleEvery; step != c.collectStep {
		c.collectStep, c.collects = step, 0
	}
	return c.collects < collectsInStep
}

// isUnclaimed counts a step, and reports whether the debtors that are there have left a raise's units alone for as long as they are given.
// They have then been paid. The steps of settle begin again at each edit and each roster, so those alone would hold a raise for a whole deploy.
func (c *Custody) isUnclaimed(terms *account.Account, w account.Window) bool {
	return c.table.CountUnclaimed(terms.ID, w) >= settleSteps && c.now.Mono >= c.debtorsDueUntil
}

// expectDebtors is called when the roster has changed from before. It gives time to any debtor that could not ask until now.
func (c *Custody) expectDebtors(before *ledger.Roster, snapshot bool) {
	returned, stopped := c.table.Deal().Latest().Arrivals(before)
	if snapshot || returned || before.Find(c.table.Incarnation()) == nil || c.roster.Find(c.table.Incarnation()) == nil {
		c.debtorsDueUntil = c.now.Mono + settleSteps*SettleEvery
	} else if stopped { // it could collect until it handed over, and its successor asks at once for whatever is left
		c.debtorsDueUntil = max(c.debtorsDueUntil, c.now.Mono+(askSteps+1)*SettleEvery)
	}
}

// gatherDraws passes the gate's draws to the one gate that gathers them, if a lowering has left them a fraction of a unit or a gate is missing.
func (c *Custody) gatherDraws(terms *account.Account, w account.Window) {
	to := c.gatherer(terms)
	if to == nil || c.Overdue(to) {
		return
	}
	if handoff := c.table.ResignDraws(terms.ID, w); handoff.Drawn > 0 {
		m := handoverOf(terms.ID, w, 0, handoff)
		m.Flags = staying
		c.send(to, m, w, 0)
	}
}

// gatherer returns the gate that gathers an account's draws and withheld units, or nil if that is this one.
func (c *Custody) gatherer(terms *account.Account) *ledger.Gate {
	if len(c.regions) > 0 {
		if g := c.roster.Holder(c.regions[int(terms.ID)%len(c.regions)], terms.Shard); g.Incarnation != c.me.Incarnation {
			return g
		}
	}
	return nil
}

// allHaveCollected reports whether every gate that may be in debt in a window is there to collect.
func (c *Custody) allHaveCollected(terms *account.Account, w account.Window) bool {
	missing, _ := c.table.Deal().Missing(terms, w)
	return c.isAnsweredFor(terms) || !missing && !c.table.Deal().MayHideUnits(terms, w) && !c.stopHidesDebts(terms, w)
}

// collect asks for a debt. Gates that all paid the whole of it would leave themselves short, so at first each is asked for a part.
func (c *Custody) collect(terms *account.Account, w account.Window, debt int64, step uint32) {
	if reserve := min(c.Reserve(terms, w), debt); reserve > 0 {
		c.Draw(terms.ID, w, reserve)
		if step <= settleSteps/4 { // after that, the log may be stalled
			debt -= reserve
		}
	}
	if gates := int64(len(c.roster.Gates)); step == 1 && gates > 1 {
		debt = (debt + gates - 2) / (gates - 1)
	}
	for _, g := range c.roster.Gates {
		if debt > 0 && g.Incarnation != c.me.Incarnation {
			c.send(g, Message{Note: Note{Kind: collect, Account: terms.ID, Want: debt}}, w, 0)
			c.collects++
		}
	}
}

// payDebt gives a debtor what it asks for, as far as this gate has it. debtor may be nil.
func (c *Custody) payDebt(debtor *ledger.Gate, terms *account.Account, w account.Window, debt int64) {
	if debtor != nil && debt > 0 {
		c.table.NoteAsked(terms.ID, w, askSteps)
	}
	holding := c.table.Holding(terms.ID, w)
	if debtor == nil || debt <= 0 || holding.Units+holding.Withheld <= 0 || c.Overdue(debtor) {
		return
	}
	c.send(debtor, Message{Note: Note{Kind: gift, Account: terms.ID}}, w, debt)
	if debt > holding.Withheld {
		c.holder.Changed(terms, w)
	}
}

// load takes up to so many units out of the gate's balance, for a message. A hand-over or a gift takes withheld units first.
func (c *Custody) load(m *Message, w account.Window, most int64) {
	terms := c.table.Terms(m.Account)
	if terms == nil || terms.Period <= 1 {
		if terms != nil && terms.Bucket.Burst != 0 {
			m.paid = c.table.TollPaid(m.Account)
		}
		m.Units = c.table.Withdraw(m.Account, w, most)
		return
	}
	if m.Kind == handover || m.Kind == gift {
		if m.withheld = c.table.WithdrawWithheld(m.Account, w, most); m.withheld > 0 {
			m.withheldUnder = c.table.Ceiling(m.Account, w)
		}
	}
	if m.Units = m.withheld + c.table.Withdraw(m.Account, w, most-m.withheld); m.Units > 0 && terms.Period.Settles() {
		m.limit = terms.Limit
	}
	if m.Kind == handover && m.Units == 0 {
		m.withheldUnder = c.table.AskedUnder(m.Account, w)
	}
}

// withholdReceived is called when a message's units are in the table. It withholds those that the sender did, and any that debtors could not reach.
func (c *Custody) withholdReceived(terms *account.Account, w account.Window, m *Message) {
	if terms.Bucket.Burst != 0 {
		return
	}
	most := min(m.withheld, m.Units)
	if c.missedTheDebtors(terms, w, m) {
		most = m.Units
	} else if undone := m.withheldUnder > 0 && terms.Limit >= m.withheldUnder; undone && !terms.EnforcedIn(w) {
		most = 0
	}
	withheld := most > 0 && c.table.Withhold(terms.ID, w, most, 0) > 0
	if withheld {
		c.table.NoteCeiling(terms.ID, w, max(m.withheldUnder, m.limit))
	}
	if withheld || m.Kind == handover {
		c.beginSettling(terms.ID)
	} else if m.Units > 0 && c.holder.Scheduled(Settling, terms.ID) {
		c.pledge(terms, w)
	}
}

// takeGift is called when a gift's units are in the table.
func (c *Custody) takeGift(terms *account.Account, w account.Window, m *Message) {
	if c.fenceOf(terms) != nil {
		c.reviewSoon()
	}
	if Spills(terms) && m.Serial > 0 {
		c.spill(terms, min(m.Serial-1, c.hops()))
	}
	if c.table.Holding(terms.ID, w).Units > 0 {
		c.holder.Changed(terms, w)
	}
}

// Reserve returns what can still be drawn of a window.
func (c *Custody) Reserve(terms *account.Account, w account.Window) int64 {
	if !tuning.Extended(terms.Period) || c.table.Deal().HasStagedTerms(terms) {
		return 0
	}
	return c.table.Deal().Drawable(terms, w)
}
