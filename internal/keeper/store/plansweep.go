package store

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/policy"
)

// A sweep visits every tenant of a plan in order, and matches its accounts to the plan's slots. A tenant that joins
// the plan meanwhile is matched as it joins. So when a sweep ends, every staged slot is ready, and no account
// follows a removed one. Commands drive a sweep that an edit is waiting for, and the log's time drives any other.

const (
	// stageAccounts is about how many accounts one entry makes or retires as it sweeps.
	stageAccounts = 1000

	// Every tidyEvery of the log's time, an entry retires the accounts of up to tidyTenants tenants.
	tidyEvery   = 250 * time.Millisecond
	tidyTenants = 100
	// abandonAfter is how long a staged slot waits for the edit that needs it.
	abandonAfter = 10 * time.Minute
	// maxSlots bounds the slots of one plan that are in force or staged.
	maxSlots = 3 * policy.MaxPlanLimits
)

// stagePlan gives some more of a plan's tenants the accounts that they need before p can be put.
// The result's Left is about how many more such commands it will take.
func (t *txn) stagePlan(p *tollgatev1.Plan) Result {
	row := t.plan(p.GetId())
	lacking := countUnready(row, p.GetLimits())
	if row == nil || lacking == 0 {
		return Result{Version: t.head.Version}
	}
	added := unslotted(row, p.Limits)
	if int(t.head.Slots)+len(added) > policy.MaxSlot {
		return refuseNoSlots()
	} else if len(added) > 0 && len(added)+len(slices.DeleteFunc(slices.Clone(row.Slots), isRemoved)) > maxSlots {
		return refuse(Busy, "plan %q has too many new limits that were begun and never put: try again in %v", p.Id, abandonAfter)
	}
	u := new(nodev1.Update)
	for _, l := range added {
		t.addSlot(row, l, staged, u)
		t.restartSweep(p.Id)
	}
	step := t.stepWithinBytes(p.Id, sweepStep(row))
	left := t.sweep(p.Id, row, step, nil, u)
	row.StagedAt = t.entry.Time
	t.put(planRow(p.Id), row)
	r := t.publish(u)
	r.Left = (left + step - 1) / step
	return r
}

// unslotted returns the limits, among those given, for which a plan has no slot.
func unslotted(row *nodev1.PlanRow, limits []*tollgatev1.Limit) []*tollgatev1.Limit {
	return slices.DeleteFunc(slices.Clone(limits), func(l *tollgatev1.Limit) bool { return slotFor(row, l) != nil })
}

// sweepStep returns how many of a plan's tenants one entry may visit.
func sweepStep(row *nodev1.PlanRow) int { return max(stageAccounts/max(sweepWork(row), 1), 1) }

// stepWithinBytes cuts the next step of a plan's sweep short at the tenant that takes it over sweptBytes.
func (t *txn) stepWithinBytes(plan string, step int) int {
	if !t.boundsSweptBytes() {
		return step
	}
	prefix, at := planTenants.named(plan, ""), new(nodev1.PlanSweep)
	t.read(planSweeps.row([]byte(plan)), at)
	tenants, bytes := 0, 0
	t.scan(planTenants.named(plan, at.After+"\x00"), prefixEnd(prefix), func(key, _ []byte) bool {
		tenants++
		if bytes += t.bytesToSweep(string(key[len(prefix):])); bytes > sweptBytes {
			step = tenants
		}
		return tenants < step
	})
	return step
}

func (t *txn) restartSweep(plan string) { t.put(planSweeps.row([]byte(plan)), new(nodev1.PlanSweep)) }

// sweep visits up to so many more tenants, and returns about how many are left. The caller must write the row. edited is for matchAccounts.
//
// The sweep's own row stays for as long as the plan has staged slots, so that tidyPlans finds those that are abandoned.
func (t *txn) sweep(plan string, row *nodev1.PlanRow, most int, edited map[Thing]bool, u *nodev1.Update) (left int) {
	key := planSweeps.row([]byte(plan))
	prefix := planTenants.named(plan, "")
	at := new(nodev1.PlanSweep)
	t.read(key, at)
	var tenants []string
	t.scan(planTenants.named(plan, at.After+"\x00"), prefixEnd(prefix), func(key, _ []byte) bool {
		tenants = append(tenants, string(key[len(prefix):]))
		return len(tenants) < most
	})
	for _, tenant := range tenants {
		t.matchAccounts(tenant, row, edited, u)
		at.After, at.Visited = tenant, at.Visited+1
	}
	t.put(key, at)
	if len(tenants) == most {
		return max(int(row.Tenants)-int(at.Visited), 1)
	}
	row.Slots = slices.DeleteFunc(row.Slots, isRemoved)
	row.ReadyThrough = t.head.Slots
	if !slices.ContainsFunc(row.Slots, isStaged) {
		t.delete(key)
	}
	return 0
}

func isStaged(s *nodev1.Slot) bool { return s.Closes == staged }

// tidyPlans takes the next step in retiring the accounts of removed slots. It makes no version: a gate's policy
// keeps its entries for those slots, which charge nothing, until the tenant's accounts are next sent.
func (t *txn) tidyPlans() {
	if since := t.entry.Time - t.head.PlansTidied; t.head.Totals.Plans == 0 || 0 <= since && since < tidyEvery.Milliseconds() {
		return
	}
	t.head.PlansTidied = t.entry.Time
	const mostWaiting = 16 // plans that are looked at, to find one that waits for no edit
	var ids []string
	t.scanPrefix(planSweeps.row(), func(key, _ []byte) bool {
		ids = append(ids, string(key[1:]))
		return len(ids) < mostWaiting
	})
	for _, id := range ids {
		row := t.plan(id)
		if slices.ContainsFunc(row.GetSlots(), isStaged) && (time.Duration(t.entry.Time-row.StagedAt)*time.Millisecond).Abs() < abandonAfter {
			continue // only a command may make accounts, since gates must be told of them
		}
		for _, s := range row.GetSlots() {
			if isStaged(s) {
				t.removeSlot(id, s)
			}
		}
		t.sweep(id, row, min(tidyTenants, sweepStep(row)), nil, new(nodev1.Update))
		t.put(planRow(id), row)
		return
	}
}
