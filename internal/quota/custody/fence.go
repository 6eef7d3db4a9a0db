package custody

import (
	"time"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/grant"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// An edit that tightens a limit can leave any gate in debt, and the others then have that much too many units. So each gate fences
// the account, and lets calls spend it again once every gate has stated that it has the edit and owes nothing (statements.go).
// The gatherer answers for the gates that are missing, once it has pledged the most that they can owe (pledge.go, census.go). No timer lifts a fence.
//
// An enforcement is fenced at once. A lowering need only hold after 5 s, so its fence refuses no call if the answers come in good time.

const (
	// Calls go on without answers for loweringGrace after a lowering's date, and for heardGrace at most after the gate has heard of it.
	loweringGrace, heardGrace = 4500 * time.Millisecond, 3 * time.Second
	// returnGrace is the same after a change of the roster, which may bring a missing debtor back. Its pledge is kept for longer.
	returnGrace = 2500 * time.Millisecond
)

// A fence is what a gate knows of one account's debts, until no gate has any or their windows have ended.
type fence struct {
	id      uint32
	created uint64 // the account's, since its ID may be used again
	// The entries that have tightened the limit come after one index, and end with lastEdit. A snapshot shows only the last.
	after, lastEdit uint64
	// through is the end of the last window that a gate may have used without those edits. For a bucket, it is a fill time later.
	through account.Time
	// closesAt is when calls begin to be refused, unless the fence is open by then.
	closesAt time.Duration
	// open is set while the only debts can be those of missing gates, and a pledge covers them.
	open bool
	// enforced is set if any of the edits ended a shadow.
	enforced bool
	// looksEnforced is set if a gate that loaded a snapshot would have to assume so.
	looksEnforced bool
	// witnessed is set unless the gate loaded the edit long afterwards. It then leaves it to the others to tell who had answered before they left.
	witnessed bool
	// vouched is set once that can be done: the gate has heard from a witness, or from another gate that had.
	vouched bool
	// awaitsArrears is set while the gate may yet be sent counts of the shadow that was enforced.
	awaitsArrears bool
	// hasWorstCase is set once the gate has taken on all that a bucket's lost debts can be.
	hasWorstCase bool
	// census is nil until all the gates have said what they owe, and again after an enforcement.
	census *census
	// lost is the most of the census's debts that missing gates can have. It falls only once every gate has heard of the present roster.
	lost int64
}

// fenceIfTightened is called when an account may have taken new terms. before is zero if the gate had no terms, or the same.
func (c *Custody) fenceIfTightened(id uint32, before edit, inSnapshot bool) {
	terms := c.table.Terms(id)
	if terms == nil || terms.PerSubject || terms.TightenedIn() <= terms.Created {
		return
	}
	f, open := c.fenceOf(terms), terms.Period.At(c.time())
	if terms.TightenedIn() <= c.editsThrough {
		if f != nil && f.isUndone(terms, open) {
			c.table.Fence(id, 0, 0)
			f.open = true
		} else if f != nil && !f.open && terms.Bucket.Burst != 0 { // it may now take longer to fill
			c.prolong(f, terms)
			c.closeFence(f, f.closesAt)
		}
		return
	}
	c.lastEdit = max(c.lastEdit, terms.TightenedIn())
	enforced := before.shadow && !terms.Shadow || inSnapshot && terms.MayHaveBeenEnforcedIn(account.Window{Start: open.Start.Add(-terms.FillTime())})
	// The log also marks edits that make no new debts, such as a limit put back as it was. A snapshot may have skipped any edit.
	sawAllEdits := !inSnapshot && before.created == terms.Created
	lowered := !sawAllEdits || terms.Limit < before.limit
	hadNoDebts := f == nil && sawAllEdits && before.wasTightened
	mayHaveDebts := enforced || terms.LoweredIn(open) && (lowered || !hadNoDebts)
	if f == nil && !mayHaveDebts {
		return
	}
	closesAt := c.now.Mono
	if !enforced {
		closesAt += min(loweringGrace-c.time().Sub(terms.IndebtedAt()), heardGrace)
	}
	if f == nil {
		f = &fence{id: id, created: terms.Created, after: c.editsThrough, open: true}
		c.fences[id] = f
		c.fenceList = append(c.fenceList, f)
	}
	switch {
	case enforced || !sawAllEdits:
		f.census, f.lost, f.hasWorstCase = nil, 0, false
	case hadNoDebts:
		f.census = &census{loweredSince: true}
	case lowered && f.census != nil:
		f.census.loweredSince = true
	}
	f.lastEdit, f.enforced = terms.TightenedIn(), f.enforced || enforced
	c.prolong(f, terms)
	f.witnessed = f.witnessed || !inSnapshot || c.table.Deal().DoubtOf(terms, open, c.time()) != ledger.NoDoubt
	f.vouched = f.witnessed
	c.closeFence(f, closesAt)
}

// prolong makes a fence last for as long as a debt can matter under the account's present terms.
func (c *Custody) prolong(f *fence, terms *account.Account) {
	leasesEnd := max(c.time().Add(account.Lead), terms.IndebtedAt().Add(account.Lead), c.table.Horizon().Deal)
	f.through = max(f.through, terms.Period.At(leasesEnd.Add(terms.FillTime())).End)
}

// ownDebt returns the most that the gate may come to owe of a fence's account.
func (c *Custody) ownDebt(f *fence) int64 {
	awaited := f.awaitsArrears
	if f.awaitsArrears = f.enforced && c.table.AwaitsArrears(f.id, "", c.now); f.awaitsArrears {
		return grant.UnknownDebt
	} else if awaited {
		c.beginSettling(f.id)
	}
	return c.table.Debt(f.id)
}

// isUndone reports whether a raise has undone all of a fence's edits, and with them their debts.
func (f *fence) isUndone(terms *account.Account, open account.Window) bool {
	return !f.enforced && !terms.LoweredIn(terms.Period.At(min(open.Start, f.through-1)))
}

// fenceOf returns an account's fence, or nil.
func (c *Custody) fenceOf(terms *account.Account) *fence {
	if f := c.fences[terms.ID]; f != nil && f.created == terms.Created {
		return f
	}
	return nil
}

// isAnsweredFor reports whether gates have stated that an account's edits have left no debt. Nobody answers for those of formats before 10.
func (c *Custody) isAnsweredFor(terms *account.Account) bool {
	return terms.TightenedIn() > terms.Created && c.fenceOf(terms) == nil
}

// closeFence has calls refused from some time on, unless they will be sooner.
func (c *Custody) closeFence(f *fence, at time.Duration) {
	if f.open || at < f.closesAt {
		f.open, f.closesAt = false, at
	}
	c.table.Fence(f.id, f.through, f.closesAt)
}

// tendFence opens a fence if the other gates' statements allow that. It reports whether this gate
// cannot yet answer for the account, and whether the fence is of no more use. own is the gate's own debt.
func (c *Custody) tendFence(f *fence, own int64, others *answers) (owes, done bool) {
	terms := c.table.Terms(f.id)
	if terms == nil || terms.Created != f.created {
		return false, true
	}
	open := terms.Period.At(c.time())
	switch {
	case f.isUndone(terms, open):
		c.table.Fence(f.id, 0, 0)
		return false, true
	case f.through <= open.Start:
		c.forgottenThrough = max(c.forgottenThrough, f.through)
		return false, true
	case f.lastEdit <= others.settledThrough:
		c.openFence(f, terms, others)
		return false, true
	}
	f.vouched = f.vouched || others.vouchFor(f)
	if f.looksEnforced = terms.MayHaveBeenEnforcedIn(open); others.since < open.End && others.knowOnlyLowerings(f) {
		f.enforced = false
	}
	if c.takeCensus(f, terms, open, own, others); own > 0 {
		return true, false
	}
	owes, partial := c.owesForOthers(f, terms, open, others)
	if owes || !others.clear(f) || c.awaitsPledge(f, terms, others) {
		return owes, false
	}
	c.openFence(f, terms, others)
	return false, !partial
}

// openFence lets calls spend the windows that the other gates have answered for.
func (c *Custody) openFence(f *fence, terms *account.Account, others *answers) {
	if f.open {
		return
	}
	f.open = true
	unanswered := min(others.since, f.through) // a fast clock may have put since far beyond this fence
	c.forgottenThrough = max(c.forgottenThrough, unanswered)
	c.table.Fence(f.id, unanswered, f.closesAt)
	if w := terms.Period.At(c.time()); c.table.Demand(f.id, c.now).Backlog > 0 {
		c.holder.Changed(terms, w)
	}
}

// awaitsPledge reports whether missing gates are known to have debts that the gatherer has yet to hear of. It may have started since they stated those.
func (c *Custody) awaitsPledge(f *fence, terms *account.Account, others *answers) bool {
	if !f.census.isWhole() {
		told, _ := others.lostOf(f)
		return told > 0
	}
	gatherer := c.gatherer(terms)
	return f.lost > 0 && gatherer != nil && c.statements[gatherer.Number].GetLost()[f.id] == 0
}

// owesForOthers reports whether this gate cannot yet answer for the gates that have left, and whether the answers of those that are there are only a part.
func (c *Custody) owesForOthers(f *fence, terms *account.Account, w account.Window, others *answers) (owes, partial bool) {
	if terms.Bucket.Burst != 0 {
		return c.owesBucketForOthers(f, terms, others), false
	}
	if f.census.isWhole() {
		return f.lost > 0 && c.owesPledge(f, terms, w, others), f.lost > 0
	}
	missing, _ := c.table.Deal().Missing(terms, w)
	switch {
	case !missing && !c.stopHidesDebts(terms, w):
		return false, false
	case !f.witnessed: // if every witness has gone, nobody knows what the missing gates owed
		return !f.vouched, true
	case f.enforced && f.census == nil || c.doubtIn(terms, w) != ledger.MissingDebtor: // no pledge would be enough, or nobody makes one
		return true, false
	}
	return c.owesPledge(f, terms, w, others), true
}

// owesPledge reports whether a fence's pledge has yet to be made, with no other gate there to say so.
func (c *Custody) owesPledge(f *fence, terms *account.Account, w account.Window, others *answers) bool {
	if gatherer := c.gatherer(terms); gatherer != nil {
		return !c.mustAnswer(gatherer)
	}
	pledged := c.isPledged(terms, w) && (f.through <= w.End || c.isPledged(terms, terms.Period.At(w.End)))
	return !pledged || !others.clear(f) // other debtors are paid from the pledge, so the gatherer answers last
}
