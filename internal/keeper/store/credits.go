package store

import (
	"maps"
	"slices"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// This file grants units to prepaid balances, and cancels grants. Each grant has a row for good, so its id counts only once.

// A Grant is what is kept of one.
type Grant struct {
	// Version made it, and Cancelled took it back, or is zero.
	Version, Cancelled uint64
	Units              uint64
}

// GrantThing names a grant.
func GrantThing(tenant, limit, id string) Thing { return Thing(grants.named(tenant, limit+"\x00"+id)) }

// grantIn returns the grant that a change makes or cancels, or nil.
func grantIn(c *tollgatev1.Change) *tollgatev1.GrantRef {
	if g := c.GetGrantUnits(); g != nil {
		return &tollgatev1.GrantRef{Tenant: g.Tenant, Limit: g.Limit, Id: g.Id}
	}
	return c.GetCancelGrant()
}

// Grant returns a grant, which is zero if there has been none with that id.
func (r *reader) Grant(t Thing) Grant {
	value, _ := r.get([]byte(t))
	return Grant{Version: numberIn(value), Units: numberIn(afterNumber(value)), Cancelled: numberIn(afterNumber(afterNumber(value)))}
}

func (g Grant) value() []byte {
	return slices.Concat(number(g.Version), number(g.Units), number(g.Cancelled))
}

// balanceName is the key in accountNames of a balance, whether or not its limit exists now.
func balanceName(ref *tollgatev1.GrantRef) []byte {
	return accountName(ref.Tenant, &tollgatev1.Limit{Name: ref.Limit, Forever: true})
}

// creditedRow holds the total of a balance's grants. The book has that too, but a dry run has no book.
func creditedRow(ref *tollgatev1.GrantRef) []byte { return grants.named(ref.Tenant, ref.Limit) }

// A grantEdit is what an edit does to balances. It leaves out the changes that repeat earlier ones.
type grantEdit struct {
	changes  []*tollgatev1.Change
	grants   map[Thing]Grant   // as the edit leaves them
	credited map[string]uint64 // likewise, by creditedRow
}

// vetGrants takes a grant to a balance that exists before the edit or after it, so one edit can make a balance and fill it.
func (t *txn) vetGrants(changes []*tollgatev1.Change, planned planEdit) (e grantEdit, _ Result) {
	var ownLimits map[Thing]*tollgatev1.Limit
	hasBalance := func(ref *tollgatev1.GrantRef) bool { // limits and plans can be large, so they are read last
		id, retires := t.accountNamed(balanceName(ref))
		return id != 0 && retires == 0 || e.credited[string(creditedRow(ref))] > 0 || t.limitAfter(ref.Tenant, ref.Limit, ownLimits, planned).GetForever()
	}
	for i, c := range changes {
		ref := grantIn(c)
		if ref == nil {
			continue
		} else if e.grants == nil {
			e.grants, e.credited, ownLimits = map[Thing]Grant{}, map[string]uint64{}, ownLimitsAfter(changes)
		}
		thing, units := ThingOf(c), c.GetGrantUnits().GetUnits()
		g, isEdited := e.grants[thing]
		if !isEdited {
			g = t.Grant(thing)
		}
		switch isCancel := c.GetCancelGrant() != nil; {
		case isCancel && g.Units == 0:
			return e, refuse(Invalid, "changes[%d]: there is no %s", i, thing)
		case isCancel && g.Cancelled != 0, !isCancel && g.Units == units:
			continue
		case isCancel:
			g.Cancelled = t.entry.Index
		case g.Units != 0:
			return e, refuse(Conflict, "changes[%d]: %s was of %d units, and not %d: choose a new id", i, thing, g.Units, units)
		case t.head.ServesFrom == AwaitingReplay && !c.GetGrantUnits().Withheld:
			return e, refuse(Precondition, "changes[%d]: the cluster was restored, and %s may have been made and spent since the backup: send it again after `tollgate replay`", i, thing)
		case !hasBalance(ref):
			return e, refuse(Invalid, "changes[%d]: tenant %q has no prepaid balance %q: check its name, or first put a limit with forever", i, ref.Tenant, ref.Limit)
		default:
			row := creditedRow(ref)
			total := max(e.credited[string(row)], t.readNumber(row)) + units
			if total > policy.MaxUnits {
				return e, refuse(Invalid, "changes[%d]: a balance may be granted %d units in all", i, uint64(policy.MaxUnits))
			}
			g, e.credited[string(row)] = Grant{Version: t.entry.Index, Units: units}, total
		}
		e.changes, e.grants[thing] = append(e.changes, c), g
	}
	return e, Result{}
}

// ownLimitsAfter returns the limits that some changes put, and nil for those that they delete.
func ownLimitsAfter(changes []*tollgatev1.Change) map[Thing]*tollgatev1.Limit {
	after := map[Thing]*tollgatev1.Limit{}
	for _, c := range changes {
		if limitKind.name(c) != "" {
			after[ThingOf(c)] = c.GetPutLimit()
		}
	}
	return after
}

// limitAfter is LimitInForce once an edit has been written.
func (t *txn) limitAfter(tenant, name string, ownLimits map[Thing]*tollgatev1.Limit, planned planEdit) *tollgatev1.Limit {
	own, isEdited := ownLimits[LimitThing(tenant, name)]
	if !isEdited {
		own = t.Limit(tenant, name)
	}
	if own != nil {
		return own
	}
	m, isMoved := planned.moves[tenant]
	if !isMoved {
		m.to = t.Tenant(tenant).GetPlan()
	}
	plan, isEdited := planned.plans[m.to]
	if !isEdited {
		plan = t.Plan(m.to)
	}
	if i := slices.IndexFunc(plan.GetLimits(), func(l *tollgatev1.Limit) bool { return l.Name == name }); i >= 0 {
		return plan.Limits[i]
	}
	return nil
}

// writeGrants comes after the edit's limits and plans have been given their accounts.
func (t *txn) writeGrants(e grantEdit) {
	for _, c := range e.changes {
		thing := ThingOf(c)
		id, _ := t.accountNamed(balanceName(grantIn(c)))
		switch units := int64(e.grants[thing].Units); {
		case id == 0:
			t.check(errCorrupt)
		case c.GetCancelGrant() != nil:
			t.book.Cancel(id, units)
		case c.GetGrantUnits().Withheld:
			t.book.CreditWithheld(id, units)
		default:
			t.book.Credit(id, units)
		}
		t.set([]byte(thing), e.grants[thing].value())
	}
	for _, row := range slices.Sorted(maps.Keys(e.credited)) {
		t.set([]byte(row), number(e.credited[row]))
	}
}
