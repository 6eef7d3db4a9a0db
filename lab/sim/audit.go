package sim

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/escrow"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	tolerance = 25 * time.Millisecond
	callEvery = 25 * time.Millisecond // at each gate, for each tenant: 200 a second in all
	tenants   = 2

	// A flooded tenant must get fairPart of its limit, once the windows frozen in the storm have passed.
	fairPart    = 0.8
	frozenAhead = 7 * time.Second
)

// accounts are the limits that operators edit. The second tenant pays two at once.
var accounts = [...]struct {
	tenant  int
	seconds uint32
	limits  []uint64
}{
	{0, 1, []uint64{0, 3, 20, 60, 100}},
	{1, 2, []uint64{7, 50, 200}},
	{1, 30, []uint64{100, 1000, 5000}},
}

// audit knows only the edits that the log took and the answers that gates gave.
type audit struct {
	edits   [len(accounts)][]edit
	spent   map[window]spending
	ledgers map[uint64]map[string][]byte // at each index, as the first to stop there had it
}

type edit struct {
	index uint64
	limit *policy.Limit // nil for a deletion
}

type window struct {
	account uint32
	start   int64
}

type spending struct{ all, onTime uint64 }

// playQuota floods two tenants through a storm, in which their limits are edited and gates' clocks step.
func (w *world) playQuota() {
	w.startQuota()
	w.quotaStorm()
}

func (w *world) quotaStorm() {
	via := w.working()
	for account, a := range accounts {
		w.put(via, account, pick(w, a.limits), 1)
	}
	w.rage(12*time.Second, w.editLimit, w.editLimit, w.editLimit, w.leave, w.stepGateClock)
	for _, k := range w.keepers {
		k.skew %= tolerance
	}
	w.recover()
	w.getsItsShare(pick(w, []uint64{40, 100}))
}

// playLimitReturns deletes a limit, and puts a lower one in its place while its windows are still frozen.
func (w *world) playLimitReturns() {
	w.startQuota()
	w.put(w.working(), 0, 100, 1)
	w.wait(time.Second)
	w.deleteLimit(w.working(), 0)
	w.wait(w.between(time.Second, 4*time.Second))
	w.put(w.working(), 0, pick(w, []uint64{3, 20}), 1)
	w.wait(time.Second)
}

func (w *world) startQuota() {
	w.quota = &audit{spent: map[window]spending{}, ledgers: map[uint64]map[string][]byte{}}
	for _, g := range w.gates {
		g.startTill()
	}
}

func (w *world) working() *keeper {
	k := w.await(calmTime, acknowledges)
	if k == nil {
		w.fail("no keeper saves a change, though nothing is wrong")
	}
	return k
}

func (w *world) put(via *keeper, account int, limit uint64, cost uint32) {
	a := accounts[account]
	w.note("limit", account, limit, "cost", cost)
	via.submitTagged(editTag, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{
		Tenant: fmt.Sprint(a.tenant), Name: fmt.Sprint(account), WindowSeconds: a.seconds, Limit: limit, Cost: cost,
	}}})
}

func (w *world) editLimit() {
	via, account := pick(w, w.keepers), w.rand.IntN(len(accounts))
	via.handle(func() {
		if w.chance(0.85) {
			w.put(via, account, pick(w, accounts[account].limits), pick(w, []uint32{1, 1, 1, 3}))
		} else {
			w.deleteLimit(via, account)
		}
	})
}

func (w *world) deleteLimit(via *keeper, account int) {
	w.note("delete limit", account)
	ref := &tollgatev1.LimitRef{Tenant: fmt.Sprint(accounts[account].tenant), Name: fmt.Sprint(account)}
	via.submitTagged(editTag, &tollgatev1.Change{Kind: &tollgatev1.Change_DeleteLimit{DeleteLimit: ref}})
}

func (w *world) stepGateClock() {
	g := pick(w, w.gates)
	g.skew = w.between(-5*time.Second, 5*time.Second)
	w.note("clock step", g.name, g.skew)
	w.after(w.awhile(), func() { g.skew %= tolerance })
}

func (w *world) edited(index uint64, c *tollgatev1.Change) {
	put := c.GetPutLimit()
	account := uint32((put.GetName() + c.GetDeleteLimit().GetName())[0] - '0')
	edits, e := w.quota.edits[account], edit{index: index}
	if len(edits) > 0 && edits[len(edits)-1].index >= index {
		return // another keeper got here first
	}
	if put != nil {
		e.limit = &policy.Limit{Tenant: put.Tenant, Name: put.Name, Units: put.Limit, WindowSeconds: put.WindowSeconds, Cost: put.Cost, Number: account}
		if put.Limit < w.quota.highest(account, index) {
			w.tally["lowering"]++
		}
	}
	w.quota.edits[account] = append(edits, e)
}

// limitsAt returns a tenant's limits at a version, as a gate's policy has them.
func (a *audit) limitsAt(tenant int, version uint64) (limits []*policy.Limit) {
	for account, edits := range a.edits {
		var limit *policy.Limit
		for _, e := range edits {
			if e.index <= version && accounts[account].tenant == tenant {
				limit = e.limit
			}
		}
		if limit != nil {
			limits = append(limits, limit)
		}
	}
	return limits
}

// highest returns the highest limit that an account has had at a version or since.
func (a *audit) highest(account uint32, version uint64) (units uint64) {
	for _, e := range a.edits[account] {
		if e.index <= version {
			units = 0
		}
		if e.limit != nil {
			units = max(units, e.limit.Units)
		}
	}
	return units
}

// allowed holds each named window to the highest limit that had not been replaced 2 s before it began.
// A gate whose clock is wrong cannot know when that is, and is held to the highest that there ever was.
func (w *world) allowed(g *gate, lines []escrow.Line) {
	w.tally["allow"]++
	for _, line := range lines {
		named, cost := window{line.Limit.Number, line.Start}, uint64(line.Limit.Cost)
		spent := w.quota.spent[named]
		if spent.all += cost; g.skew.Abs() <= tolerance {
			spent.onTime += cost
		}
		w.quota.spent[named] = spent

		start := time.Duration(line.Start*int64(time.Second) - epoch)
		limit, ever := w.quota.highest(named.account, w.savedBefore(start-2*time.Second).index), w.quota.highest(named.account, 0)
		if spent.onTime > limit || spent.all > ever {
			w.fail("bounded: account %d has spent %+v of %d (at most ever %d) in the window at %v", named.account, spent, limit, ever, start)
		}
		if spent.onTime == limit {
			w.tally["full window"]++
		}
	}
}

func (w *world) ledgerAt(k *keeper, index uint64) {
	if first, ok := w.quota.ledgers[index]; !ok {
		w.quota.ledgers[index] = k.state.ledger
	} else if !maps.EqualFunc(first, k.state.ledger, bytes.Equal) {
		w.fail("bounded: %s has another ledger at %d than the first to get there", k.name, index)
	}
}

// putIsOvertaken puts the first account's limit, and waits until it governs new windows. It reports
// whether it was applied, and then replaced by an edit that the storm had held up.
func (w *world) putIsOvertaken(limit uint64) bool {
	via := w.working()
	before := len(w.quota.edits[0])
	w.put(via, 0, limit, 1)
	w.wait(frozenAhead)
	since := w.quota.edits[0][before:]
	isPut := func(e edit) bool { return e.limit != nil && e.limit.Units == limit && e.limit.Cost == 1 }
	return slices.ContainsFunc(since, isPut) && !isPut(since[len(since)-1])
}

// getsItsShare checks the other side of the bound, since refusing every call would keep it.
func (w *world) getsItsShare(limit uint64) {
	const windows = 4
	if w.putIsOvertaken(limit) {
		w.putIsOvertaken(limit)
	}
	first := (epoch+int64(w.now))/int64(time.Second) + 1
	w.wait((windows + 1) * time.Second)
	var spent uint64
	for start := first; start < first+windows; start++ {
		spent += w.quota.spent[window{0, start}].all
	}
	w.note("after the calm", spent, "of", windows*limit)
	if float64(spent) < fairPart*float64(windows*limit) {
		w.fail("a flooded tenant got %d of its %d units after the calm", spent, windows*limit)
	}
}
