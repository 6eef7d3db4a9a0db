package store

import (
	"cmp"
	"slices"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A tenant's declared home is its own, or else its plan's. A new account is born with it. When it changes, the tenant
// or the plan is noted as due, and its accounts follow in steps, of which the first is in the edit's own entry.
// A home only says where units wait, so no answer is wrong meanwhile.

// homesInStep is about how many tenants and accounts one entry visits.
const homesInStep = 400

// The kinds of row in homesDue. Tenants sort first, so that none waits for a large plan. Everybody is due when a region comes or goes.
var dueTenant, duePlan, dueEverybody = []byte{'a'}, []byte{'p'}, []byte{'z'}

// homeSources holds the tenants and plans that an entry has read or put, as that entry leaves them.
type homeSources struct {
	tenants map[string]*tollgatev1.Tenant
	plans   map[string]string // their homes
}

// HomeOf returns a tenant's declared home, or "".
func (r *reader) HomeOf(id string) string {
	tenant := r.Tenant(id)
	return cmp.Or(tenant.GetHome(), r.Plan(tenant.GetPlan()).GetHome())
}

// homeAfterEntry is HomeOf once the present entry has been applied. So a limit is born at home though its edit puts the home after it.
func (t *txn) homeAfterEntry(id string) string {
	if !t.head.HasHomes {
		return ""
	}
	tenant := t.tenantAfterEntry(id)
	planHome, known := t.homes.plans[tenant.GetPlan()]
	if !known {
		planHome = t.Plan(tenant.GetPlan()).GetHome()
		t.homes.plans[tenant.GetPlan()] = planHome
	}
	return cmp.Or(tenant.GetHome(), planHome)
}

func (t *txn) tenantAfterEntry(id string) *tollgatev1.Tenant {
	t.openHomeSources()
	if t.homes.tenants[id] == nil {
		t.homes.tenants[id] = t.Tenant(id)
	}
	return t.homes.tenants[id]
}

func (t *txn) openHomeSources() {
	if t.homes == nil {
		t.homes = &homeSources{tenants: map[string]*tollgatev1.Tenant{}, plans: map[string]string{}}
	}
}

// activeHome returns a declared home, or "" if that region is retired.
func (t *txn) activeHome(home string) string {
	if t.regions.Retires(home) {
		return ""
	}
	return home
}

// NamedHome returns the home that a change declares, or "".
func NamedHome(c *tollgatev1.Change) string {
	return cmp.Or(c.GetPutTenant().GetHome(), c.GetPutPlan().GetHome())
}

// foreseeHomes is called before an edit writes its changes. It notes whose homes they may change.
func (t *txn) foreseeHomes(changes []*tollgatev1.Change) {
	for _, c := range changes {
		t.head.HasHomes = t.head.HasHomes || NamedHome(c) != ""
	}
	if !t.head.HasHomes {
		return
	}
	t.openHomeSources()
	before := t.planRows()
	for _, c := range changes {
		if put := c.GetPutTenant(); put != nil {
			old := t.tenantAfterEntry(put.Id)
			next := afterPut(old, put)
			t.homes.tenants[put.Id] = next
			if old != nil && (old.GetHome() != next.GetHome() || old.GetPlan() != next.GetPlan()) {
				t.noteHomesDue(dueTenant, put.Id)
			}
		}
		if plan := c.GetPutPlan(); plan != nil {
			t.homes.plans[plan.Id] = plan.Home
			if old := before.get(plan.Id).GetPlan(); old != nil && old.Home != plan.Home {
				t.noteHomesDue(duePlan, plan.Id)
			}
		}
	}
}

func (t *txn) noteHomesDue(kind []byte, id string) {
	t.set(homesDue.row(kind, []byte(id)), nil)
	t.head.HomesDue = t.entry.Time
}

// followHomes ends every entry. It takes the next step in giving accounts their tenants' homes, if one is due.
func (t *txn) followHomes() {
	defer func() { t.homes = nil }()
	wait := time.Duration(t.head.HomesDue-t.entry.Time) * time.Millisecond
	if early := 0 < wait && wait <= tidyEvery; t.head.HomesDue == 0 || early { // a longer wait means that time was put back
		return
	}
	type due struct{ key, after string }
	var dues []due
	t.scanPrefix(homesDue.row(), func(key, value []byte) bool {
		dues = append(dues, due{string(key), string(value)})
		return len(dues) < homesInStep
	})
	left := homesInStep
	for _, d := range dues {
		key, id := []byte(d.key), d.key[len(homesDue.row(duePlan)):]
		t.delete(key)
		listed := planTenants.named(id, "")
		if key[1] == dueEverybody[0] {
			listed = tenants.row()
		}
		if key[1] == dueTenant[0] {
			left -= t.moveHome(id)
		} else if last, visited := t.moveHomes(listed, d.after, left); visited < left {
			left -= max(visited, 1)
		} else {
			t.set(key, []byte(last))
			left = 0
		}
		if left <= 0 {
			t.head.HomesDue = t.entry.Time + tidyEvery.Milliseconds()
			return
		}
	}
	t.head.HomesDue = 0
}

// moveHomes calls moveHome for the tenants that are listed under a prefix, after the given one, until it has visited about so much.
func (t *txn) moveHomes(prefix []byte, after string, most int) (last string, visited int) {
	var tenants []string
	t.scan(slices.Concat(prefix, []byte(after+"\x00")), prefixEnd(prefix), func(key, _ []byte) bool {
		tenants = append(tenants, string(key[len(prefix):]))
		return len(tenants) < most
	})
	for _, last = range tenants {
		if visited += t.moveHome(last); visited >= most {
			break
		}
	}
	return last, visited
}

// moveHome gives a tenant's accounts its home. It counts the tenant and the accounts that it has visited.
func (t *txn) moveHome(tenant string) (visited int) {
	home := t.homeAfterEntry(tenant)
	t.scanPrefix(accountNames.named(tenant, ""), func(_, value []byte) bool {
		if isDeleted := numberIn(afterNumber(value)) != 0; !isDeleted { // putAccount sees to one that comes back
			t.book.SetHome(uint32(numberIn(value)), t.activeHome(home))
		}
		visited++
		return true
	})
	return visited + 1
}
