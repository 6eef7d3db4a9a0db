package store

import (
	"fmt"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// A shadow's count may be incomplete, as it is after a migration from format 8 or 9. If such a shadow is enforced, the ledger lets that window allow nothing.
// That could shut a tenant out for a month, so the edit is refused before it reaches the log, until the window has ended.

// VetTightenings returns a refusal if some changes have such an edit, and otherwise nil.
func (v *View) VetTightenings(changes []*tollgatev1.Change) *Refusal {
	lost := new(nodev1.LedgerRow)
	if !v.read(ledgerRows.row(ledger.LostCountsKey()), lost) {
		return nil
	}
	t := tightenings{View: v, lost: lost.GetArrears(), edit: v.planEditOf(changes), own: map[Thing]*tollgatev1.Limit{}, stored: map[string]*tollgatev1.Plan{}}
	for _, c := range changes {
		if c.GetPutLimit() != nil || c.GetDeleteLimit() != nil {
			t.own[ThingOf(c)] = c.GetPutLimit()
		}
	}
	for i, c := range changes {
		if what := t.inChange(c); what != "" {
			const message = "changes[%d]: this %s, whose count may lack calls from before %s, as it does after an upgrade: enforce it in its next window, or put a limit with a new name, which counts from zero"
			return refuse(Precondition, message, i, what, time.UnixMilli(t.lost.Until).UTC().Format(time.RFC3339)).Refusal
		}
	}
	return nil
}

// tightenings finds such edits. Each method describes the first that it finds, or returns "".
type tightenings struct {
	*View
	lost      *nodev1.ArrearsRow // the counts that are lost
	edit      planEdit
	own       map[Thing]*tollgatev1.Limit // the tenants' own limits that the edit puts, or nil for those that it deletes
	stored    map[string]*tollgatev1.Plan // the plans that have been read
	slotTerms account.Slots               // nil until it is needed
}

func (t *tightenings) inChange(c *tollgatev1.Change) string {
	tenant, _ := Subject(c)
	switch {
	case c.GetPutPlan() != nil:
		return t.inPlan(t.edit.plans[c.GetPutPlan().Id])
	case c.GetPutLimit() != nil && t.own[ThingOf(c)] == c.GetPutLimit():
		return t.inLimit(tenant, c.GetPutLimit())
	case c.GetDeleteLimit() != nil, c.GetPutTenant().GetPlan() != "":
		return t.inPlanOf(tenant)
	}
	return ""
}

// inPlan looks at a plan that is put, which may be nil.
func (t *tightenings) inPlan(p *tollgatev1.Plan) string {
	row := t.plan(p.GetId())
	if row.GetTenants() == 0 {
		return ""
	}
	for _, l := range p.Limits {
		s, next := slotFor(row, l), account.TermsOf(l)
		if s != nil {
			old := account.Account{Period: next.Period}
			old.Take(account.TermsOf(s.Limit))
			if what := t.between(&old, l); what != "" && t.followerMayLackCounts(s, next) {
				return what
			}
		}
	}
	return ""
}

// inPlanOf looks at the limits that a tenant will have from its plan.
func (t *tightenings) inPlanOf(tenant string) string {
	m, moves := t.edit.moves[tenant]
	if !moves {
		m.to = t.Tenant(tenant).GetPlan()
	}
	for _, l := range t.planAfter(m.to).GetLimits() {
		own, edited := t.own[LimitThing(tenant, l.Name)]
		if !edited {
			own = t.Limit(tenant, l.Name)
		}
		if what := t.inLimit(tenant, l); own == nil && what != "" {
			return what
		}
	}
	return ""
}

// planAfter returns a plan as the edit leaves it, or nil.
func (t *tightenings) planAfter(id string) *tollgatev1.Plan {
	if p, edited := t.edit.plans[id]; edited {
		return p
	}
	if _, read := t.stored[id]; !read {
		t.stored[id] = t.Plan(id)
	}
	return t.stored[id]
}

// inLimit compares a limit with the account that a tenant has for it, which may be that of its plan's limit or of a deleted one.
func (t *tightenings) inLimit(tenant string, l *tollgatev1.Limit) string {
	id, _ := t.accountNamed(accountName(tenant, l))
	row := new(nodev1.LedgerRow)
	if id == 0 || !t.read(ledgerRows.row(ledger.AccountKey(id)), row) {
		return ""
	}
	old := t.accountIn(row)
	if old.Closes != staged && old.ClosedFor(old.Period.At(account.Time(t.Head.Position.GetTime()))) {
		return ""
	}
	return t.between(old, l)
}

func (t *tightenings) between(old *account.Account, l *tollgatev1.Limit) string {
	next := account.TermsOf(l)
	if old.Shadow && !next.Shadow && t.mayLackCounts(old, next) {
		return fmt.Sprintf("enforces the shadow limit %q", l.Name)
	}
	return ""
}

// mayLackCounts reports whether a shadow's open window may have allowed calls that it will never count. An ID of zero stands for any.
// Gates look back by the fill time of a bucket's next terms, so that counts too.
func (t *tightenings) mayLackCounts(a *account.Account, next account.Terms) bool {
	open, edited := a.Period.At(account.Time(t.Head.Position.GetTime())), *a
	edited.Take(next)
	from := min(a.CountsFrom(open), edited.CountsFrom(open))
	return from < account.Time(t.lost.Until) && (a.ID == 0 || ledger.NamesAccount(t.lost.Accounts, a.ID))
}

// followerMayLackCounts is mayLackCounts for the accounts that follow a slot, which may all be younger than the loss.
func (t *tightenings) followerMayLackCounts(s *nodev1.Slot, next account.Terms) bool {
	row := new(nodev1.LedgerRow)
	for id := uint32(1); t.read(ledgerRows.row(ledger.AccountKey(id)), row); id++ {
		if row.GetAccount().GetSlot() == s.Number && t.mayLackCounts(t.accountIn(row), next) {
			return true
		}
	}
	return false
}

// accountIn returns the account in a row, with its slot's present terms.
func (t *tightenings) accountIn(row *nodev1.LedgerRow) *account.Account {
	if t.slotTerms == nil {
		t.slotTerms = t.slots(t.Epoch())
	}
	return new(account.FromRow(t.slotTerms.Resolve(row.GetAccount(), t.Epoch()), t.Epoch()))
}
