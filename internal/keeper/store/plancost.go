package store

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// An edit of a few bytes can make or retire an account for each limit of each tenant that it names or sweeps.
// This file counts that work beforehand, as editPlans will do it.

// These say how long a keeper and then a gate take over each account. journal/bugs/l1-costly-entries.md has the measurements.
const (
	accountCost    = 25 * time.Microsecond // to make or retire it
	keptCost       = accountCost / keptPerAccount
	slotEditedCost = 250 * time.Nanosecond // to edit it in memory
	passedCost     = 40 * time.Nanosecond  // to pass it, in the search for those that follow an edited slot

	// keptPerAccount is how many of a tenant's accounts can be looked at and kept, in the time that it takes to make one.
	// It sizes the steps of a sweep, so it can change only with the format.
	keptPerAccount = 4
	// mostInMemory caps the charge for work in memory. That cannot be split into several requests, so it must not make one too large.
	mostInMemory = 250 * time.Millisecond
)

// A planWork is what an edit causes for the tenants of plans. Each count is an upper bound.
type planWork struct {
	matched int // accounts that are made or retired for the tenants that the edit names
	swept   int // and for the other tenants of the plans that it gives new limits, unless those are staged first
	kept    int // accounts that are only looked at, for the tenants that the edit names
	passed  int // and for those other tenants
	unready int // the accounts that those new limits need
	bytes   int // of the plans' rows, each of which is read and written whole
}

// A slotSet is the slots that a plan's tenants will have accounts for after an edit.
type slotSet struct {
	count    int
	numbers  map[uint32]bool // of those that exist already
	suffixes map[string]bool // of their accounts' names
}

// slotsAfter returns a plan's slots once p has been put. Either may be nil.
func slotsAfter(row *nodev1.PlanRow, p *tollgatev1.Plan) slotSet {
	set := slotSet{numbers: map[uint32]bool{}, suffixes: map[string]bool{}}
	for _, l := range p.GetLimits() {
		set.suffixes[string(accountSuffix(l))] = true
	}
	for _, s := range row.GetSlots() {
		if suffix := string(accountSuffix(s.Limit)); !isRemoved(s) && (p == nil || isStaged(s) || set.suffixes[suffix]) {
			set.numbers[s.Number], set.suffixes[suffix] = true, true
		}
	}
	set.count = len(set.suffixes)
	return set
}

// planWorkOf counts an edit's work, for as long as goOn allows.
func (r *reader) planWorkOf(e planEdit, goOn func(*planWork) bool) (w planWork) {
	sets := map[string]slotSet{}
	load := func(id string) slotSet {
		if set, loaded := sets[id]; loaded {
			return set
		}
		row, p := r.plan(id), e.plans[id]
		set, tenants := slotsAfter(row, p), int(row.GetTenants())
		sets[id] = set
		w.bytes += proto.Size(row)
		if unready := countUnready(row, p.GetLimits()); unready > 0 {
			ready := 0
			for _, s := range row.GetSlots() {
				if set.numbers[s.Number] && s.Number <= row.ReadyThrough {
					ready++
				}
			}
			made, retired := set.count-ready, len(row.GetSlots())-len(set.numbers)
			w.unready += tenants * unready
			w.swept += tenants * (made + retired)
			w.passed += tenants * ready
		}
		return set
	}
	for id := range e.plans {
		if load(id); !goOn(&w) {
			return w
		}
	}
	for _, tenant := range e.tenants {
		m, moved := e.moves[tenant]
		if !moved {
			m.to = r.Tenant(tenant).GetPlan()
		}
		if m == (move{}) {
			continue
		}
		load(m.from)
		set, had := load(m.to), new(nodev1.PlanAccounts)
		r.read(planAccounts.row([]byte(tenant)), had)
		kept := 0
		for i, slot := range had.Slots {
			if set.numbers[slot] {
				kept++
			} else if !set.suffixes[string(had.Names[i])] { // otherwise a new slot takes the account over
				w.matched++
			}
		}
		w.matched += set.count - kept
		w.kept += kept
		if !goOn(&w) {
			break
		}
	}
	return w
}

// planCost estimates the work that an edit causes for the tenants of plans. It stops counting past most.
func (v *View) planCost(changes []*tollgatev1.Change, most time.Duration) (cost time.Duration) {
	putsPlan := slices.ContainsFunc(changes, func(c *tollgatev1.Change) bool { return c.GetPutPlan() != nil })
	if !putsPlan && v.Head.Totals.Plans == 0 {
		return 0
	}
	certain := func(w *planWork) time.Duration {
		return times(w.matched, accountCost) + times(w.kept, keptCost) + times(w.bytes, 2*byteCost) // a slot that changes is sent twice
	}
	e := v.planEditOf(changes)
	w := v.planWorkOf(e, func(w *planWork) bool { return certain(w) <= most })
	cost = certain(&w)
	for _, p := range e.plans {
		cost += rowCost + times(len(p.GetLimits()), rowCost)
	}
	if !putsPlan || cost > most {
		return cost
	}
	if w.unready <= inlineAccounts && w.swept <= inlineSwept { // otherwise it is refused until it has been staged
		cost += times(w.swept, accountCost) + times(w.passed, keptCost)
		for id, p := range e.plans {
			if countUnready(v.plan(id), p.GetLimits()) > 0 && cost <= most {
				cost += min(v.walkCost(planTenants.named(id, "")), mostInMemory/2) // the sweep steps over the tenants that have left
			}
		}
	}
	return cost + min(v.memoryCost(e.plans), mostInMemory)
}

// memoryCost estimates the editing of the accounts that follow the slots of some plans, which are nil if they are deleted.
// It supposes that every slot changes, since edits that are on their way may make it so.
func (v *View) memoryCost(plans map[string]*tollgatev1.Plan) time.Duration {
	cost := times(v.accounts, passedCost)
	for id, p := range plans {
		if row := v.plan(id); p != nil && row != nil {
			cost += times(int(row.Tenants)*len(slices.DeleteFunc(row.Slots, isRemoved)), slotEditedCost)
		}
	}
	return cost
}

// Overrun is the part of a command's cost that StateCost leaves out, because no smaller request could avoid it.
// It is no reason to refuse the command. But later ones must wait for it, or gates would fall further behind with each.
func (v *View) Overrun(c *nodev1.Command) time.Duration {
	plans := map[string]*tollgatev1.Plan{}
	for _, change := range c.GetEdit().GetChanges() {
		if p := change.GetPutPlan(); p != nil {
			plans[p.Id] = p
		}
	}
	if len(plans) == 0 {
		return 0
	}
	return max(v.memoryCost(plans)-mostInMemory, 0)
}

// stageCost is how much longer than usual a step of staging takes.
func (v *View) stageCost(p *tollgatev1.Plan) time.Duration {
	row := v.plan(p.GetId())
	if row == nil || countUnready(row, p.GetLimits()) == 0 {
		return 0
	}
	return times(proto.Size(row), byteCost)
}

// sweepWork is the most that a sweep does for one of a plan's tenants, counted in accounts that are made or retired.
func sweepWork(row *nodev1.PlanRow) int {
	changed := 0
	for _, s := range row.GetSlots() {
		if isRemoved(s) || s.Number > row.ReadyThrough {
			changed++
		}
	}
	return changed + (len(row.GetSlots())-changed)/keptPerAccount
}
