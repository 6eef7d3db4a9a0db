package holder

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
	"github.com/tollgate/tollgate/internal/quota/tuning"
)

// A gate that a lowering has put in debt collects units from the reserve and from every other gate, until it is out of debt or they have
// none. The gates then have no more than the new limit less what was spent. grant/lowering.go and grant/raise.go have the rest of the rules.

const (
	// settleEvery is the length of a step. A debtor asks at every other one, which leaves time for the answers.
	settleEvery = 300 * time.Millisecond
	// settleSteps is how many steps debtors have, before withheld units are released. A lowering is promised to hold after 5 s.
	// After those a debtor asks ever more seldom, since the window has most likely spent more than its new limit.
	settleSteps = 15
	// askSteps is how many steps a debtor takes to ask for the whole of its debt.
	askSteps = 3
	// collectsInStep bounds the requests that a gate sends in a step, as when a plan is lowered for all of its tenants.
	collectsInStep = 50_000
)

// beginSettling is called when an edit or a hand-over may have put the gate in debt, or made it withhold units.
func (h *Holder) beginSettling(id uint32) {
	h.accounts[id].settled = 0
	h.keepSettling(id)
}

// keepSettling is beginSettling, but for the steps that the gate has taken already.
func (h *Holder) keepSettling(id uint32) {
	terms := h.table.Terms(id)
	if terms == nil {
		return
	}
	doubt := h.doubtOf(terms)
	if h.mustPledge(terms, doubt) {
		open := terms.Period.At(h.time())
		h.pledge(terms, open)
		h.pledge(terms, terms.Period.At(open.End))
	}
	if account := h.accounts[id]; !account.timed[settleTimer] && (doubt != ledger.NoDoubt || h.table.Unsettled(id)) {
		account.settled, account.settledIn = 0, h.rosterNews
		h.schedule(settleTimer, id)
	}
}

// settle takes one step.
func (h *Holder) settle(terms *account.Account) {
	state, doubt := h.accounts[terms.ID], h.doubtOf(terms)
	if terms.ID < h.handedOver {
		return
	}
	if !h.mustPledge(terms, doubt) && !h.table.Unsettled(terms.ID) {
		if state.settled = 0; doubt != ledger.NoDoubt { // the next roster may give it a part to play
			h.schedule(settleTimer, terms.ID)
		}
		return
	}
	if step := h.now.Mono / settleEvery; step != h.collectStep {
		h.collectStep, h.collects = step, 0
	}
	if h.collects >= collectsInStep {
		h.schedule(settleTimer, terms.ID)
		return
	}
	if state.settledIn != h.rosterNews { // a gate may have come back, with units or with a debt
		state.settled, state.settledIn = 0, h.rosterNews
	}
	state.settled++
	step, open := state.settled, terms.Period.At(h.time())
	unleased := h.table.Horizon().Lease < h.time()
	for _, w := range []account.Window{open, terms.Period.At(open.End)} {
		h.gatherDraws(terms, w)
		lacking := h.pledge(terms, w)
		unclaimed := h.isUnclaimed(terms, w) && !unleased
		// A gate with no lease can spend nothing, and debtors may be unable to reach it. So it goes on holding its gains and its pledge.
		awaitsDebtors := unleased && (h.table.HoldsGains(terms.ID, w) || h.table.Holding(terms.ID, w).Pledged > 0)
		timeIsUp := step >= settleSteps && !awaitsDebtors
		paid := unclaimed && h.allHaveCollected(terms, w)
		if paid {
			h.table.NotePaid(terms.ID, w)
		}
		if (timeIsUp || paid) && h.table.HoldsGains(terms.ID, w) {
			h.table.StopHoldingGains(terms.ID, w)
			h.announceUnits(terms, w) // the reserve may be drawn again
		}
		holding := h.table.Holding(terms.ID, w)
		asks := step%2 == 1 && step <= settleSteps || step > settleSteps && step&(step-1) == 0
		asks = asks || step%(askSteps+1) == 0 && unleased // it may not have heard of a raise
		if debt := lacking + max(-holding.Units, 0); debt > 0 && asks && h.table.Collects(terms.ID, w) {
			h.collect(terms, w, debt, step)
		}
		if holding.Withheld > 0 && (timeIsUp || unclaimed) {
			h.release(terms, w, holding)
		}
	}
	h.schedule(settleTimer, terms.ID)
}

// isUnclaimed counts a step, and reports whether the debtors that are there have left a raise's units alone for as long as they are given.
// They have then been paid. The steps of settle begin again at each edit and each roster, so those alone would hold a raise for a whole deploy.
func (h *Holder) isUnclaimed(terms *account.Account, w account.Window) bool {
	return h.table.CountUnclaimed(terms.ID, w) >= settleSteps && h.now.Mono >= h.debtorsDueUntil
}

// expectDebtors is called when the roster has changed from before. It gives time to any debtor that could not ask until now.
func (h *Holder) expectDebtors(before *ledger.Roster, snapshot bool) {
	returned, stopped := h.table.Deal().Latest().Arrivals(before)
	if snapshot || returned || before.Find(h.table.Incarnation()) == nil || h.roster.Find(h.table.Incarnation()) == nil {
		h.debtorsDueUntil = h.now.Mono + settleSteps*settleEvery
	} else if stopped { // it could collect until it handed over, and its successor asks at once for whatever is left
		h.debtorsDueUntil = max(h.debtorsDueUntil, h.now.Mono+(askSteps+1)*settleEvery)
	}
}

// release is called once the debtors that are there have had time to collect. The gate goes on withholding only what those that are missing
// may owe. That is needed once and not at each gate, so if they are dead, one gate gathers it.
func (h *Holder) release(terms *account.Account, w account.Window, holding grant.Holding) {
	spare := h.spareOf(terms, w, holding.Withheld)
	if !h.hasSilentDebtor(terms, w) {
		spare = max(spare, holding.Pledged)
	}
	if spare > 0 {
		h.table.Release(terms.ID, w, spare)
		h.announceUnits(terms, w)
	} else if to := h.gatherer(terms); to != nil && h.withholdsForGood(terms, w) {
		if !h.overdue(to) {
			h.send(to, message{kind: gift, account: terms.ID}, w, holding.Withheld)
		}
	}
}

// spareOf returns how many of some withheld units no missing gate can need.
func (h *Holder) spareOf(terms *account.Account, w account.Window, withheld int64) int64 {
	if h.allHaveCollected(terms, w) {
		return withheld
	}
	if owed, ok := h.table.Deal().MostOwed(terms, w, h.table.Holding(terms.ID, w).Drawn); ok {
		return withheld - owed
	}
	return 0
}

// gatherDraws passes the gate's draws to the one gate that gathers them, if a lowering has left them a fraction of a unit or a gate is missing.
func (h *Holder) gatherDraws(terms *account.Account, w account.Window) {
	to := h.gatherer(terms)
	if to == nil || h.overdue(to) {
		return
	}
	if handoff := h.table.ResignDraws(terms.ID, w); handoff.Drawn > 0 {
		m := handoverOf(terms.ID, w, 0, handoff)
		m.flags = staying
		h.send(to, m, w, 0)
	}
}

// gatherer returns the gate that gathers an account's draws and withheld units, or nil if that is this one.
func (h *Holder) gatherer(terms *account.Account) *ledger.Gate {
	if len(h.regions) > 0 {
		if g := h.roster.Holder(h.regions[int(terms.ID)%len(h.regions)], terms.Shard); g.Incarnation != h.me.Incarnation {
			return g
		}
	}
	return nil
}

// allHaveCollected reports whether every gate that may be in debt in a window is there to collect.
func (h *Holder) allHaveCollected(terms *account.Account, w account.Window) bool {
	missing, _ := h.table.Deal().Missing(terms, w)
	return !missing && !h.table.Deal().MayHideUnits(terms, w)
}

// withholdsForGood reports whether a gate that may be in debt in a window is dead.
func (h *Holder) withholdsForGood(terms *account.Account, w account.Window) bool {
	missing, mayReturn := h.table.Deal().Missing(terms, w)
	return missing && !mayReturn
}

// collect asks for a debt. Gates that all paid the whole of it would leave themselves short, so at first each is asked for a part.
func (h *Holder) collect(terms *account.Account, w account.Window, debt int64, step uint32) {
	if reserve := min(h.reserve(terms, w), debt); reserve > 0 {
		c := h.logCommand()
		c.Draws = append(c.Draws, &nodev1.Draw{Account: terms.ID, End: int64(w.End), Units: reserve})
		if step <= settleSteps/4 { // after that, the log may be stalled
			debt -= reserve
		}
	}
	if gates := int64(len(h.roster.Gates)); step == 1 && gates > 1 {
		debt = (debt + gates - 2) / (gates - 1)
	}
	for _, g := range h.roster.Gates {
		if debt > 0 && g.Incarnation != h.me.Incarnation {
			h.send(g, message{kind: collect, account: terms.ID, want: debt}, w, 0)
			h.collects++
		}
	}
}

// payDebt gives a debtor what it asks for, as far as this gate has it. debtor may be nil.
func (h *Holder) payDebt(debtor *ledger.Gate, terms *account.Account, w account.Window, debt int64) {
	if debtor != nil && debt > 0 {
		h.table.NoteAsked(terms.ID, w, askSteps)
	}
	holding := h.table.Holding(terms.ID, w)
	if debtor == nil || debt <= 0 || holding.Units+holding.Withheld <= 0 || terms.Bucket.Burst != 0 || h.overdue(debtor) {
		return
	}
	h.send(debtor, message{kind: gift, account: terms.ID}, w, debt)
	if debt > holding.Withheld {
		h.announceUnits(terms, w)
	}
}

// load takes up to so many units out of the gate's balance, for a message. A hand-over or a gift takes withheld units first.
func (h *Holder) load(m *message, w account.Window, most int64) {
	terms := h.table.Terms(m.account)
	if terms == nil || terms.Period <= 1 {
		if terms != nil && terms.Bucket.Burst != 0 {
			m.paid = h.table.TollPaid(m.account)
		}
		m.units = h.table.Withdraw(m.account, w, most)
		return
	}
	if m.kind == handover || m.kind == gift {
		m.withheld, m.withheldUnder = h.table.WithdrawWithheld(m.account, w, most)
	}
	if m.units = m.withheld + h.table.Withdraw(m.account, w, most-m.withheld); m.units > 0 && terms.Period > account.ShortPeriod {
		m.limit = terms.Limit
	}
	if m.kind == handover && m.units == 0 {
		m.withheldUnder = h.table.AskedUnder(m.account, w)
	}
}

// withholdReceived is called when a message's units are in the table. It withholds those that the sender did, and those
// that it would have had to if it had heard of a lowering.
func (h *Holder) withholdReceived(terms *account.Account, w account.Window, m *message) {
	if terms.Bucket.Burst != 0 {
		return
	}
	most, under := min(m.withheld, m.units), m.withheldUnder
	if m.limit > terms.Limit {
		received := m.units
		if m.kind == handover { // its own opening shrinks here
			received = max(m.units+m.spent-m.handoff().Issued, most)
		}
		most, under = min(received, m.units), max(under, m.limit)
	}
	withheld := most > 0 && h.table.Withhold(terms.ID, w, most, under)
	if h.missedTheDebtors(terms, w, m) {
		withheld = h.table.Pledge(terms.ID, w, m.units-most, 0) > 0 || withheld
	}
	if withheld || m.kind == handover {
		h.beginSettling(terms.ID)
	} else if m.units > 0 && h.accounts[terms.ID].timed[settleTimer] {
		h.pledge(terms, w)
	}
}

// takeGift is called when a gift's units are in the table.
func (h *Holder) takeGift(terms *account.Account, w account.Window, m *message) {
	if fillsSlowly(terms) && m.serial > 0 {
		h.spill(terms, min(m.serial-1, h.hops()))
	}
	if h.table.Holding(terms.ID, w).Units > 0 {
		h.announceUnits(terms, w)
	}
}

// announceUnits tells the holder, and the calls that wait, of a change in the gate's balance that they did not ask for.
func (h *Holder) announceUnits(terms *account.Account, w account.Window) {
	if holder := h.holderOf(terms); holder != h.neighbours[self] {
		h.report(holder, terms, w, 0)
	} else if h.accounts[terms.ID].share != nil {
		h.schedule(soonTimer, terms.ID)
	}
	h.wake(terms.ID, w)
}

// hidesUnits reports whether the gate has or awaits units of a window that no holder counts, and that may yet be spent.
func (h *Holder) hidesUnits(terms *account.Account, w account.Window) bool {
	if h.sending(terms.ID) || terms.SlowBucket() && h.hidesFromCensus(terms, w) {
		return true
	}
	if tuning.Extended(terms.Period) && h.table.AwaitsOpening(terms.ID, w) {
		return true
	}
	if !h.accounts[terms.ID].timed[settleTimer] {
		return false
	}
	holding := h.table.Holding(terms.ID, w)
	withheld := holding.Withheld
	if h.gatherer(terms) != nil || holding.Pledged > 0 {
		return withheld > 0 || h.table.HasFraction(terms.ID, w)
	}
	return withheld > 0 && (!h.withholdsForGood(terms, w) || h.spareOf(terms, w, withheld) > 0)
}
