package sim

import (
	"fmt"
	"slices"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// The plots of quota. They run the real ledger and banks on the real log, and audit.go judges them.

const (
	tolerance = 25 * time.Millisecond
	callEvery = 25 * time.Millisecond // at each gate, for each tenant

	// A flooded tenant must get fairPart of its limit, from settlesWithin after the cluster has recovered.
	fairPart      = 0.8
	settlesWithin = 7 * time.Second
	// loweringGrace is how long after it is saved a lowered limit must hold in a window that was open.
	loweringGrace = 5 * time.Second
	// longestStall is how long gates go on while disks stall, and so how long after a power cut their windows may have been used.
	longestStall = 30 * time.Second
)

// accounts are the limits that operators edit. The second tenant pays two at once, and the third calls only in
// playRestarts, playLongWindow and playWeights.
var accounts = [...]struct {
	tenant  int
	seconds uint32
	limits  []uint64
}{
	{0, 1, []uint64{0, 3, 20, 60, 100}},
	{1, 2, []uint64{7, 50, 200}},
	{1, 30, []uint64{100, 1000, 1500, 5000}},
	{2, 3600, []uint64{100, 700, 1500}},
}

const stormAccounts = 3

// playQuota floods two tenants through a storm, in which their limits are edited, their calls move between
// regions, and gates stop, die and step their clocks.
func (w *world) playQuota() {
	w.startQuota()
	w.quotaStorm()
}

// playBoots is playQuota on machines that boot.
func (w *world) playBoots() {
	w.boots = true
	w.startQuota()
	w.quotaStorm(w.powerCut, w.reboot)
}

func (w *world) quotaStorm(more ...func()) {
	via := w.working()
	for account, a := range accounts[:stormAccounts] {
		w.put(via, account, pick(w, a.limits), pick(w, []uint32{1, 1, 3}))
	}
	w.rage(12*time.Second, append([]func(){w.editLimit, w.editLimit, w.editLimit, w.stopGate, w.killGate, w.stepGateClock, w.moveCalls}, more...)...)
	for _, k := range w.keepers {
		k.skew %= tolerance
		for _, d := range k.putBack {
			if w.boots && d.reboots != k.reboots { // after a boot, it looks like a loss of power as the copy was made
				w.powerLost = max(w.powerLost, d.copiedAt)
			}
		}
	}
	w.recover()
	if w.powerLost != 0 { // getsItsShare waits for the rest
		w.wait(max(w.powerLost+longestStall-settlesWithin-w.now, 0))
	}
	w.getsItsShare(pick(w, []uint64{40, 100}))
}

// playLimitReturns deletes a limit, and puts a lower one in its place while gates may still open its windows.
func (w *world) playLimitReturns() {
	w.startQuota()
	w.put(w.working(), 0, 100, 1)
	w.put(w.working(), 2, 1000, 1)
	w.wait(5 * time.Second)
	w.deleteLimit(w.working(), 0)
	w.deleteLimit(w.working(), 2)
	if w.chance(0.5) {
		w.cutRegion()
	}
	w.wait(w.between(0, 4*time.Second))
	w.put(w.working(), 0, pick(w, []uint64{3, 20}), 1)
	w.put(w.working(), 2, pick(w, []uint64{100, 1000}), 1)
	w.wait(5 * time.Second)
}

// playRestarts stops the gate of one region cleanly, before a tenant spends all of its limit.
func (w *world) playRestarts() {
	const account = 3
	w.startQuota()
	limit, g := pick(w, accounts[account].limits), pick(w, w.gates)
	w.quota.calling = nil
	w.serves("the start", 0, w.keepers)
	w.wait(8 * time.Second)
	w.put(w.working(), account, limit, 1)
	w.wait(2 * time.Second)
	downFor := pick(w, []time.Duration{0, 10 * time.Second})
	g.stop(downFor)
	w.wait(stopWithin + downFor + 2*time.Second)
	w.quota.calling = []int{accounts[account].tenant}
	spent := func() uint64 { return w.quota.named[window{account, 0}].all }
	if !w.until(calmTime, func() bool { return spent() == limit }) {
		w.fail("a tenant got %d of its %d units, after %s restarted cleanly", spent(), limit, g.name)
	}
}

// playOutage keeps every keeper down for so long that the log's time has to leap. The voters that return
// have forgotten the horizons that they gave, and must not seal a change inside them.
func (w *world) playOutage() {
	w.startQuota()
	w.put(w.working(), 0, 60, 1)
	w.put(w.working(), 2, 1000, 1)
	w.wait(w.between(4*time.Second, 6*time.Second))
	stall := w.between(0, 10*time.Second) // gates go on without the log, so their horizons get well ahead of its time
	for _, k := range w.keepers {
		k.writer.free = w.now + stall
	}
	w.wait(stall)
	w.note("outage")
	for _, k := range w.keepers {
		k.end()
	}
	w.wait(logtime.MaxStep*time.Millisecond + w.between(0, 10*time.Second))
	for _, k := range w.keepers {
		w.after(w.awhile(), func() {
			k.start()
			k.reader.free = w.now + w.between(0, 3*time.Second) // it commits entries well before it applies them
		})
	}
	w.wait(4 * time.Second)
	w.recover()
	w.getsItsShare(100)
}

// startQuota must come before any keeper has started.
func (w *world) startQuota() {
	w.quota = newAudit()
	for _, g := range w.gates {
		g.startQuota()
	}
}

func (w *world) working() *keeper {
	k := w.await(calmTime, acknowledges)
	if k == nil {
		w.fail("no keeper saves a change, though a majority could")
	}
	return k
}

func (w *world) put(via *keeper, account int, units uint64, cost uint32) {
	a := accounts[account]
	w.note("limit", account, units, "cost", cost)
	via.submitTagged(editTag, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{
		Tenant: fmt.Sprint(a.tenant), Name: fmt.Sprint(account), WindowSeconds: a.seconds, Limit: units, Cost: cost,
	}}})
}

func (w *world) editLimit() {
	via, account := pick(w, w.keepers), w.rand.IntN(stormAccounts)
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

func (w *world) stopGate() {
	g := pick(w, w.gates)
	g.handle(func() { g.stop(w.awhile()) })
}

func (w *world) killGate() {
	g := pick(w, w.gates)
	w.note("kill", g.name)
	g.kill(w.awhile())
}

func (w *world) stepGateClock() {
	g := pick(w, w.gates)
	g.skew = w.between(-5*time.Second, 5*time.Second)
	w.note("clock step", g.name, g.skew)
	w.after(w.awhile(), func() { g.skew %= tolerance })
}

// moveCalls gives each region a new rate of calls, so that shares have to follow.
func (w *world) moveCalls() {
	for region := range w.quota.busy {
		w.quota.busy[region] = pick(w, []float64{0, 0.1, 1, 1})
	}
	w.note("calls move", w.quota.busy)
}

// putIsOvertaken puts the first account's limit, and waits until it governs new windows. It reports
// whether it was applied, and then replaced by an edit that the storm had held up.
func (w *world) putIsOvertaken(limit uint64) bool {
	via := w.working()
	before := len(w.quota.edits[0])
	w.put(via, 0, limit, 1)
	w.wait(settlesWithin)
	since := w.quota.edits[0][before:]
	isPut := func(e edit) bool { return e.limit != nil && e.limit.units == limit && e.limit.cost == 1 }
	return slices.ContainsFunc(since, isPut) && !isPut(since[len(since)-1])
}

// getsItsShare checks the other side of the bound, since refusing every call would keep it.
func (w *world) getsItsShare(limit uint64) {
	const windows = 4
	w.quota.busy = [regions]float64{1, 1, 1, 1, 1}
	if w.putIsOvertaken(limit) {
		w.putIsOvertaken(limit)
	}
	first := w.now.Truncate(time.Second) + time.Second
	w.wait((windows + 1) * time.Second)
	var spent uint64
	for i := range time.Duration(windows) {
		spent += w.quota.named[window{0, first + i*time.Second}].all
	}
	w.note("after the calm", spent, "of", windows*limit)
	if float64(spent) < fairPart*float64(windows*limit) {
		w.fail("a flooded tenant got %d of its %d units after the calm", spent, windows*limit)
	}
}
