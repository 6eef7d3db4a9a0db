package store

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
)

// Each limit of a plan is a slot (see nodev1.Slot), and each tenant on the plan has an account that follows
// the slot. The account belongs to the tenant, the name and the window, exactly as for the tenant's own limit.
// So what was spent survives a change of plan, and an own limit that takes the place of the plan's.
//
// An edit of a slot writes no row for any tenant, and so takes one version however many there are. But making or
// retiring an account does write rows, so that is done apart from the edit, by a sweep in small steps (plansweep.go).
// A new slot is staged, and put in force only once every tenant has its account. A removed one is tidied away afterwards.

// A slot's Closes is zero while it is in force. It is staged before that, and removed or higher afterwards.
const staged, removed = 1, 2

// maxPlans bounds the plans, since every node holds the slots of them all.
const maxPlans = 10_000

// inlineAccounts is how many accounts one edit may make for the tenants that its plans have already, without staging.
const inlineAccounts = 500

// These two decide what entries do, so they can change only with the format.
const (
	// inlineSwept is how many accounts it may make and retire for those tenants, in all.
	inlineSwept = 4000
	// maxMatched bounds the accounts that one edit makes and retires for the tenants that it names. Its estimate is a tighter bound, on an earlier state.
	maxMatched = 25_000
)

func planRow(id string) []byte { return plans.row([]byte(id)) }

// plan returns a plan's row, or nil.
func (r *reader) plan(id string) *nodev1.PlanRow {
	row := new(nodev1.PlanRow)
	if id == "" || !r.read(planRow(id), row) {
		return nil
	}
	return row
}

func isRemoved(s *nodev1.Slot) bool { return s.Closes >= removed }

// slotFor returns the slot, in force or staged, whose accounts are those of a limit. It may return nil.
func slotFor(row *nodev1.PlanRow, l *tollgatev1.Limit) *nodev1.Slot {
	for _, s := range row.GetSlots() {
		if !isRemoved(s) && shareAccount(s.Limit, l) {
			return s
		}
	}
	return nil
}

// countUnready counts the limits, among those given, for which some of a plan's tenants may have no account yet.
func countUnready(row *nodev1.PlanRow, limits []*tollgatev1.Limit) (n int) {
	for _, l := range limits {
		if s := slotFor(row, l); s == nil || s.Number > row.ReadyThrough {
			n++
		}
	}
	return n
}

// A planEdit is what an edit does to plans. The edit is atomic, so only the last change of each plan or tenant counts.
type planEdit struct {
	plans   map[string]*tollgatev1.Plan // nil for one that is deleted
	moves   map[string]move             // by tenant
	tenants []string                    // those whose plan or own limits it changes
	limits  map[Thing]bool              // the own limits that it puts or deletes
}

// A move is a tenant's change of plan. Either plan may be "", for none.
type move struct{ from, to string }

func (r *reader) planEditOf(changes []*tollgatev1.Change) planEdit {
	e := planEdit{plans: map[string]*tollgatev1.Plan{}, moves: map[string]move{}, limits: map[Thing]bool{}}
	for _, c := range changes {
		switch tenant, _ := Subject(c); {
		case c.GetPutPlan() != nil:
			e.plans[c.GetPutPlan().Id] = c.GetPutPlan()
		case c.GetDeletePlan() != nil:
			e.plans[c.GetDeletePlan().Id] = nil
		case c.GetPutTenant() != nil && c.GetPutTenant().Plan != nil:
			e.moves[tenant] = move{r.Tenant(tenant).GetPlan(), c.GetPutTenant().GetPlan()}
			e.tenants = append(e.tenants, tenant)
		case c.GetPutLimit() != nil, c.GetDeleteLimit() != nil:
			e.limits[ThingOf(c)] = true
			e.tenants = append(e.tenants, tenant)
		}
	}
	slices.Sort(e.tenants)
	e.tenants = slices.Compact(e.tenants)
	return e
}

// gains returns how many tenants each plan gains, or loses.
func (e planEdit) gains() map[string]int {
	gains := map[string]int{}
	for _, m := range e.moves {
		gains[m.from]--
		gains[m.to]++
	}
	delete(gains, "")
	return gains
}

// vetPlans refuses an edit that would leave a tenant on a plan that does not exist, or whose new limits need staging.
func (t *txn) vetPlans(e planEdit, changes []*tollgatev1.Change) Result {
	gains, exists := e.gains(), map[string]bool{"": true}
	rows := t.planRows()
	for id, p := range e.plans {
		exists[id] = p != nil
	}
	for i, c := range changes {
		if ref := c.GetDeletePlan(); ref != nil && e.plans[ref.Id] == nil {
			if left := int(rows.get(ref.Id).GetTenants()) + gains[ref.Id]; left > 0 {
				return refuse(Invalid, "changes[%d]: plan %q would still have %d of its tenants: move them to another plan first", i, ref.Id, left)
			}
		}
		if tenant := c.GetPutTenant(); tenant.GetPlan() != "" && e.moves[tenant.Id].to == tenant.GetPlan() {
			if _, known := exists[tenant.GetPlan()]; !known {
				exists[tenant.GetPlan()] = t.has(planRow(tenant.GetPlan()))
			}
			if !exists[tenant.GetPlan()] {
				return refuse(Invalid, "changes[%d]: unknown plan %q: check its id, or put the plan first", i, tenant.GetPlan())
			}
		}
	}
	total := t.head.Totals.Plans
	slots := 0
	accounts := 0
	for id, p := range e.plans {
		row := rows.get(id)
		if row == nil && p != nil {
			total++
		}
		n := countUnready(row, p.GetLimits())
		slots, accounts = slots+n, accounts+n*int(row.GetTenants())
	}
	var work planWork
	if len(e.plans) > 0 || t.head.Totals.Plans > 0 {
		work = t.planWorkOf(e, func(w *planWork) bool { return w.matched <= maxMatched })
	}
	switch {
	case total > maxPlans:
		return refuse(Invalid, "there would be %d plans, and there may be %d: give a tenant that is special limits of its own", total, maxPlans)
	case int(t.head.Slots)+slots > policy.MaxSlot:
		return refuseNoSlots()
	case accounts > inlineAccounts, work.swept > inlineSwept, t.sweepsTooManyBytes(e):
		return refuse(Unstaged, "the tenants of a plan are still being given the accounts of its new limits: send this again, with the same id")
	case work.matched > maxMatched: // plans have grown since a keeper estimated its cost
		return refuse(Invalid, "too large: these changes would make or retire over %d accounts of plans' limits; send them in parts", maxMatched)
	}
	return Result{}
}

func refuseNoSlots() Result {
	return refuse(Invalid, "plans have been given %d new limits since the cluster was founded, and can have no more: edit the limits that they have", policy.MaxSlot)
}

// editPlans writes what an edit does to plans. The edit's tenants and limits must have been written.
func (t *txn) editPlans(e planEdit, u *nodev1.Update) {
	if len(e.plans) == 0 && t.head.Totals.Plans == 0 {
		return
	}
	rows := t.planRows()
	var unswept []string
	ids := slices.Sorted(maps.Keys(e.plans))
	for _, id := range ids {
		if p := e.plans[id]; p != nil {
			if countUnready(rows.get(id), p.Limits) > 0 {
				unswept = append(unswept, id)
			}
			rows.rows[id] = t.putPlan(rows.get(id), p, u)
		}
	}

	// Tenants leave before the sweeps and join after them, so a sweep visits only those that stay.
	for tenant, m := range e.moves {
		if m.from != m.to {
			t.delete(planTenants.named(m.from, tenant))
		}
	}
	for _, id := range unswept { // vetPlans has found that these had few tenants
		t.restartSweep(id)
		t.sweep(id, rows.get(id), int(rows.get(id).Tenants)+1, e.limits, u)
	}
	for tenant, m := range e.moves {
		if m.from != m.to && m.to != "" {
			t.set(planTenants.named(m.to, tenant), nil)
		}
	}
	for id, gain := range e.gains() {
		if row := rows.get(id); row != nil {
			row.Tenants += uint64(gain)
		}
	}
	for _, tenant := range e.tenants {
		m, moved := e.moves[tenant]
		if !moved {
			m.to = t.Tenant(tenant).GetPlan()
		}
		if m != (move{}) {
			t.matchAccounts(tenant, rows.get(m.to), e.limits, u)
		}
	}

	for _, id := range ids {
		rows.get(id) // so that one which is only deleted is among them
	}
	t.savePlans(e, rows)
}

// savePlans writes the rows that an edit has read, and deletes those of the plans that it deletes.
func (t *txn) savePlans(e planEdit, rows planRows) {
	for id, row := range rows.rows {
		if p, named := e.plans[id]; row != nil && named && p == nil {
			t.head.Totals.Plans--
			t.delete(planRow(id))
			t.delete(planSweeps.row([]byte(id)))
		} else if row != nil {
			t.put(planRow(id), row)
		}
	}
}

// planRows reads each plan once. A nil row stands for a plan that does not exist.
type planRows struct {
	t    *txn
	rows map[string]*nodev1.PlanRow
}

func (t *txn) planRows() planRows { return planRows{t, map[string]*nodev1.PlanRow{}} }

func (p planRows) get(id string) *nodev1.PlanRow {
	if _, read := p.rows[id]; !read {
		p.rows[id] = p.t.plan(id)
	}
	return p.rows[id]
}

// putPlan brings a plan's slots into line with its limits.
func (t *txn) putPlan(row *nodev1.PlanRow, p *tollgatev1.Plan, u *nodev1.Update) *nodev1.PlanRow {
	if row == nil {
		row = new(nodev1.PlanRow)
		t.head.Totals.Plans++
	}
	row.Plan, row.Version = p, t.entry.Index
	for _, s := range row.Slots {
		i := slices.IndexFunc(p.Limits, func(l *tollgatev1.Limit) bool { return shareAccount(l, s.Limit) })
		switch {
		case i >= 0 && !isRemoved(s) && (s.Closes != 0 || !proto.Equal(s.Limit, p.Limits[i])):
			s.Limit, s.Closes = p.Limits[i], 0
			t.book.PutSlot(s.Number, book.SpecOf(s.Limit))
		case i < 0 && s.Closes == 0:
			t.removeSlot(p.Id, s)
		default:
			continue
		}
		u.Slots = append(u.Slots, s)
	}
	for _, l := range p.Limits {
		if slotFor(row, l) == nil {
			t.addSlot(row, l, 0, u)
		}
	}
	return row
}

func (t *txn) addSlot(row *nodev1.PlanRow, l *tollgatev1.Limit, closes int64, u *nodev1.Update) {
	t.head.Slots++
	s := &nodev1.Slot{Number: t.head.Slots, Limit: l, Closes: closes}
	row.Slots = append(row.Slots, s)
	u.Slots = append(u.Slots, s)
	t.book.PutSlot(s.Number, book.SpecOf(l))
}

// removeSlot has a slot's accounts retired. It is never in force again.
func (t *txn) removeSlot(plan string, s *nodev1.Slot) {
	s.Closes = removed
	t.restartSweep(plan)
}

// matchAccounts gives a tenant an account for each slot of its plan, unless it has a limit of its own with that name,
// and retires those of any other slots. The plan may be nil. edited has the own limits that this entry has put or deleted.
func (t *txn) matchAccounts(tenant string, plan *nodev1.PlanRow, edited map[Thing]bool, u *nodev1.Update) {
	key := planAccounts.row([]byte(tenant))
	had := new(nodev1.PlanAccounts)
	has := &nodev1.PlanAccounts{Tenant: tenant}
	t.read(key, had)
	for _, s := range plan.GetSlots() {
		if isRemoved(s) {
			continue
		}
		// A tenant that had an account for the slot had no such limit of its own. The reads would be most of the work.
		i, own := slices.Index(had.Slots, s.Number), LimitThing(tenant, s.Limit.Name)
		if (i < 0 || edited[own]) && t.has([]byte(own)) {
			continue
		}
		var id uint32
		if i >= 0 && t.book.Follows(had.Accounts[i]) == s.Number {
			id = had.Accounts[i]
		} else {
			id = t.putAccount(tenant, s.Limit, s.Number)
		}
		has.Slots = append(has.Slots, s.Number)
		has.Accounts = append(has.Accounts, id)
		has.Names = append(has.Names, accountSuffix(s.Limit))
	}
	for i, slot := range had.Slots {
		// An account that another slot has taken over, or the tenant's own limit, no longer follows this one.
		if !slices.Contains(has.Slots, slot) && t.book.Follows(had.Accounts[i]) == slot {
			t.retire(had.Accounts[i], accountNames.named(tenant, string(had.Names[i])))
		}
	}
	if slices.Equal(had.Slots, has.Slots) && slices.Equal(had.Accounts, has.Accounts) {
		return
	}
	if len(has.Slots) == 0 {
		t.delete(key)
	} else {
		t.put(key, has)
	}
	has.Names = nil
	u.PlanAccounts = append(u.PlanAccounts, has)
}

// Plans lists the plans, by id.
func (v *View) Plans(p Page) ([]*tollgatev1.PlanInfo, []byte) {
	return list(v, plans.row(), p, func(_, value []byte) *tollgatev1.PlanInfo {
		row := new(nodev1.PlanRow)
		v.decode(value, row)
		return &tollgatev1.PlanInfo{Plan: row.Plan, Tenants: row.Tenants}
	})
}

// Plan returns a plan, or nil.
func (r *reader) Plan(id string) *tollgatev1.Plan { return r.plan(id).GetPlan() }

// PlanLimits returns the limits that a tenant has from its plan: those whose names it has no limit of its own for.
func (r *reader) PlanLimits(tenant string) (found []*tollgatev1.Limit) {
	plan := r.Plan(r.Tenant(tenant).GetPlan())
	for _, l := range plan.GetLimits() {
		if !r.has(limits.named(tenant, l.Name)) {
			l.Tenant, l.Plan = tenant, plan.Id
			found = append(found, l)
		}
	}
	return found
}

// LimitInForce returns the limit of some name that binds a tenant, be it the tenant's own or its plan's. It may return nil.
func (r *reader) LimitInForce(tenant, name string) *tollgatev1.Limit {
	for _, l := range r.PlanLimits(tenant) {
		if l.Name == name {
			return l
		}
	}
	return r.Limit(tenant, name)
}

func (v *View) addSlots(u *nodev1.Update, _, value []byte) {
	row := new(nodev1.PlanRow)
	v.decode(value, row)
	u.Slots = append(u.Slots, row.Slots...)
}

func (v *View) addPlanAccounts(u *nodev1.Update, _, value []byte) {
	p := new(nodev1.PlanAccounts)
	v.decode(value, p)
	p.Names = nil
	u.PlanAccounts = append(u.PlanAccounts, p)
}
