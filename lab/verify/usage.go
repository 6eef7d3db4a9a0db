package verify

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tollgate/tollgate/lab/record"
)

// Counted is the promise about usage: no call counts twice, and only its own gate's crash loses any. It is
// checked only if the record has usage, and so is not among Promises.
const Counted Promise = "counted"

// crashLoss is how much of the time before it a gate's crash may take from usage. Nothing that befalls a keeper may take any.
const crashLoss = int64(15 * time.Second)

// showsWithin is how old a call must be for a bill to have it.
const showsWithin = int64(time.Minute)

// UsageTotals compares usage with the record, over all tenants.
type UsageTotals struct {
	Answered uint64 `json:"answered"` // calls that clients saw allowed, denied or limited, with a key that has a tenant
	AtRisk   uint64 `json:"at_risk"`  // of those, the calls that a crash may have lost
	Unsure   uint64 `json:"unsure"`   // further calls that may have counted, such as those that got no answer
	Counted  uint64 `json:"counted"`  // the least that any keeper reports
	Bills    int    `json:"bills"`    // that succeeded before usage settled
}

// A usageBounds is the least and the most that one tenant's counts may be.
type usageBounds struct {
	least, answered record.Counts
	unsure          uint64 // calls that may count as allowed, denied or limited
	unsureUnits     record.Counts
	settled         billChange
	dueBy           map[int]record.Counts // the calls of least, by the first bill that must have them
}

// The place of each status in record.Counts, and that of the first kind of units.
const unitsColumn = 3

var usageColumns = map[uint16]int{200: 0, 401: 1, 403: 1, 429: 2}

// checkUsage adds a finding about usage to the report, if the record has any.
func (v *verifier) checkUsage(dir string, blocks []record.Block, r *Report) error {
	reported, bills, err := record.ReadUsage(dir)
	if reported == nil || err != nil {
		return err
	}
	events, err := record.ReadEvents(dir)
	if err != nil {
		return err
	}
	r.Usage = &UsageTotals{Counted: never, Bills: len(bills)}
	bounds, err := v.boundUsage(events, blocks, bills, r.Usage)
	f := Finding{Promise: Counted}
	for _, source := range slices.Sorted(maps.Keys(reported)) {
		total := uint64(0)
		for tenant, b := range bounds {
			got, excess := reported[source][tenant], uint64(0)
			least, most := withUnits(b.least, b.settled.least), withUnits(b.answered.Plus(b.unsureUnits), b.settled.most)
			for i := range got[:unitsColumn] {
				most[i], excess, total = most[i]+b.unsure, excess+got[i]-min(got[i], b.answered[i]), total+got[i]
			}
			if f.Checked++; got.Covers(least) && most.Covers(got) && excess <= b.unsure {
				continue
			}
			if f.Violations++; len(f.Stories) < storiesOfAKind {
				f.Stories = append(f.Stories, fmt.Sprintf("Usage differs from what clients saw.\n%s has %v allowed, denied and limited calls and units for %s.\n"+
					"Clients saw %v, of which no crash can have lost %v, and %d more may have counted.", source, got, tenant, withUnits(b.answered, b.settled.most), least, b.unsure))
			}
		}
		r.Usage.Counted = min(r.Usage.Counted, total)
	}
	for tenant, b := range bounds {
		checkBills(&f, tenant, b, bills, reported)
	}
	r.Promises = append(r.Promises, f)
	return err
}

// checkBills holds each bill of the run to the calls before it and to the bill before it, and the settled usage to the last.
func checkBills(f *Finding, tenant string, b *usageBounds, bills []record.Bill, settled record.Usage) {
	hold := func(source string, got, least record.Counts, why string) {
		if b.settled.isChanged {
			least[unitsColumn] = 0
		}
		if f.Checked++; got.Covers(least) {
			return
		}
		if f.Violations++; len(f.Stories) < storiesOfAKind {
			f.Stories = append(f.Stories, fmt.Sprintf("A bill is short.\n%s has %v allowed, denied and limited calls and units for %s, but %s %v.", source, got, tenant, why, least))
		}
	}
	var due, shown record.Counts
	for i, bill := range bills {
		due = due.Plus(b.dueBy[i])
		source := fmt.Sprintf("Bill %d, from %s,", i+1, bill.Source)
		hold(source, bill.Calls[tenant], due, "over a minute before it clients had seen")
		hold(source, bill.Calls[tenant], shown, "the bill before had")
		shown = bill.Calls[tenant]
	}
	for source, calls := range settled {
		if len(bills) > 0 {
			hold(source, calls[tenant], shown, "an earlier bill had")
		}
	}
}

func (v *verifier) boundUsage(events *record.Events, blocks []record.Block, bills []record.Bill, totals *UsageTotals) (map[string]*usageBounds, error) {
	bounds := map[string]*usageBounds{}
	for id, t := range v.model.tenants {
		bounds[id] = &usageBounds{settled: t.billChange, dueBy: map[int]record.Counts{}}
	}
	put := v.tenantsPut(events)
	visit := func(c *record.Call) {
		column, final := usageColumns[c.Status]
		tenants, counts := put[c.Key], record.Counts{}
		if !final || c.Status == 200 {
			counts = v.unitsOf(c)
		}
		i := sort.Search(len(v.model.ranges), func(i int) bool { return v.model.ranges[i].last >= c.Key })
		initial := i < len(v.model.ranges) && v.model.ranges[i].first <= c.Key
		if initial && !slices.Contains(tenants, v.model.ranges[i].tenant.id) {
			tenants = append(slices.Clip(tenants), v.model.ranges[i].tenant.id)
		}
		switch {
		case c.Sent == 0 || c.Status != 0 && !final || c.Reason == record.KeyUnknown:
		case !final || len(tenants) != 1 || c.Reason == record.KeyRevoked && !initial: // it may have been revoked before it was put
			for _, tenant := range tenants {
				bounds[tenant].unsure++
				bounds[tenant].unsureUnits = bounds[tenant].unsureUnits.Plus(counts)
				totals.Unsure++
			}
		default:
			b := bounds[tenants[0]]
			counts[column]++
			b.answered = b.answered.Plus(counts)
			if totals.Answered++; v.mayBeUncounted(v.setup.Gates[c.Gate], c.Sent, c.Answered) {
				totals.AtRisk++
			} else {
				first := sort.Search(len(bills), func(i int) bool { return bills[i].Sent > c.Answered+showsWithin+v.skew })
				b.least, b.dueBy[first] = b.least.Plus(counts), b.dueBy[first].Plus(counts)
			}
		}
	}
	for _, b := range blocks {
		if err := b.Each(visit); err != nil {
			return nil, err
		}
	}
	return bounds, nil
}

// unitsOf returns the units that a call is billed if it is allowed.
func (v *verifier) unitsOf(c *record.Call) (units record.Counts) {
	if units[unitsColumn] = uint64(max(c.Cost, 1)); v.model.hasMeters {
		for i, said := range record.MetersOf(c.Cost) {
			units[unitsColumn+1+i] = uint64(said)
		}
	}
	return units
}

// tenantsPut returns the tenants that changes gave each key, or may have.
func (v *verifier) tenantsPut(events *record.Events) map[uint32][]string {
	put := map[uint32][]string{}
	for n := range v.setup.Callers {
		put[record.FirstCaller+uint32(n)] = v.model.tenantsOf(&v.setup.Callers[n])
	}
	for _, ch := range events.Changes {
		indexes := map[string]uint32{}
		for _, index := range ch.Keys {
			indexes[record.KeyID(v.setup.Seed, index)] = index
		}
		for _, e := range ch.Edits {
			k := e.GetPutKey()
			if index := indexes[k.GetId()]; v.model.tenants[k.GetTenant()] != nil && !slices.Contains(put[index], k.Tenant) {
				put[index] = append(put[index], k.Tenant)
			}
		}
	}
	return put
}

// crashesOf returns the faults that killed a gate. If it was paused at the time, the crash begins with the pause.
func crashesOf(gate string, faults []record.Fault) (crashes []record.Fault) {
	region, _, _ := strings.Cut(gate, "/")
	paused := int64(0)
	for _, f := range faults {
		if len(f.Targets) > 0 && !slices.Contains([]string{"all", region, gate}, f.Targets[0]) {
			continue
		}
		switch f.Verb {
		case "pause":
			paused = cmp.Or(paused, f.Began)
		case "resume":
			paused = 0
		case "kill", "damage":
			f.Began, paused = cmp.Or(paused, f.Began), 0
			crashes = append(crashes, f)
		}
	}
	return crashes
}

// mayBeUncounted reports whether a gate's crash may have lost the count of a call, or of a settlement.
func (v *verifier) mayBeUncounted(gate string, sent, answered int64) bool {
	return slices.ContainsFunc(v.crashes[gate], func(crash record.Fault) bool {
		return answered+v.skew >= crash.Began-crashLoss && sent <= crash.Done+v.skew
	})
}
