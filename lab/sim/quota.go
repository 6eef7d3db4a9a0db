package sim

import (
	"fmt"
	"slices"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/replog/logtime"
	"github.com/tollgate/tollgate/lab/quotasim"
)

// The plots of quota. They run the real ledger, balances and holders on the real log, and audit.go judges them.

const (
	tolerance = quotasim.Tolerance
	callEvery = 25 * time.Millisecond // at each gate, for each tenant

	// A flooded tenant must get fairPart of its limit, from settlesWithin after the cluster has recovered.
	fairPart      = 0.8
	settlesWithin = 7 * time.Second
	// loweringGrace is how long after it is saved a lowered limit must hold in a window that was open.
	loweringGrace = 5 * time.Second
	// longestStall is how long gates go on while disks stall, and so how long after a power cut their windows may have been used.
	longestStall = 30 * time.Second
)

// accounts are the limits that operators edit. The second tenant pays two at once, the third calls only in
// playHeirs and playLongWindow, the fourth only in playRestarts, and the last two only in playHop.
var accounts = [...]struct {
	tenant  int
	seconds uint32
	limits  []uint64
}{
	{0, 1, []uint64{0, 3, 20, 60, 100}},
	{1, 2, []uint64{7, 50, 200}},
	{1, 30, []uint64{100, 1000, 1500, 5000}},
	{2, 3600, []uint64{100, 700, 1500}},
	{3, 1800, []uint64{100, 700, 1500}},
	retiring:   {4, 1, nil},
	inheriting: {5, 1, nil},
}

const stormAccounts = 3

// playQuota floods two tenants through a storm, in which their limits are edited, their calls move between
// regions, and gates stop, die and step their clocks.
func (w *world) playQuota() {
	w.addGates(w.rand.IntN(regions), w.rand.IntN(regions))
	w.startQuota()
	w.quotaStorm()
}

// playBoots is playQuota on machines that boot.
func (w *world) playBoots() {
	w.boots = true
	w.addGates(w.rand.IntN(regions), w.rand.IntN(regions))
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

// playHeirs has several gates in some regions. It restarts gates cleanly, which must lose no unit. Then gates
// come and go and lose touch under a flood, first with a sound log and then in a storm.
func (w *world) playHeirs() {
	w.addGates(2, 2, 0)
	w.startQuota()
	w.restartsLoseNothing(3)
	w.put(w.working(), 0, 60, 1)
	w.put(w.working(), 2, 1500, 1)
	w.quarrel()
	w.wait(10 * time.Second) // in a storm few windows fill, and a unit that is spent twice seldom shows
	w.quotaStorm()
}

// playRestarts is the first part of playHeirs, for a window that is too short to have a broker. Its units go from gate to gate.
func (w *world) playRestarts() {
	w.addGates(2, 2, 0)
	w.startQuota()
	w.restartsLoseNothing(4)
}

// restartsLoseNothing stops the gates of one region, one after another, before a tenant spends the limit of an account.
func (w *world) restartsLoseNothing(account int) {
	limit, region := pick(w, accounts[account].limits), pick(w, []int{0, 1, 2})
	w.quota.calling = nil
	w.serves("the start", 0, w.keepers)
	w.wait(4 * time.Second)
	w.put(w.working(), account, limit, 1)
	w.wait(2 * time.Second)
	downFor := pick(w, []time.Duration{0, 10 * time.Second})
	for _, g := range w.gates {
		if g.region == region {
			life := g.life
			g.stop(downFor)
			w.until(calmTime, func() bool { return g.life > life })
			w.wait(2 * time.Second)
		}
	}
	w.wait(downFor + 2*time.Second)
	w.quota.calling = []int{accounts[account].tenant}
	spent := func() uint64 { return w.quota.named[window{account, 0}].all }
	if !w.until(calmTime, func() bool { return spent() == limit }) {
		w.fail("a tenant got %d of its %d units, after the gates of region %d restarted cleanly", spent(), limit, region)
	}
	w.wait(time.Second)
	w.quota.calling = []int{0, 1}
}

func (w *world) quarrel() {
	if w.calm {
		return
	}
	switch g := pick(w, w.gates); w.rand.IntN(12) {
	case 0: // it asks for windows past any horizon
		g.skew = w.between(0, 3*time.Second)
		w.after(w.between(0, time.Second), func() { g.skew %= tolerance })
	case 1, 2:
		g.unlinkedUntil = w.now + w.between(0, 2*time.Second)
	case 3:
		w.stopGate()
	case 4:
		w.upsetGate()
	case 5:
		w.moveCalls()
	}
	w.after(w.between(0, 400*time.Millisecond), w.quarrel)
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

func (w *world) addGates(inRegions ...int) {
	for _, region := range inRegions {
		g := &gate{process: w.newProcess(fmt.Sprintf("r%d/gate%d", region, len(w.gates)), region)}
		w.gates = append(w.gates, g)
		g.start()
	}
}

// startQuota must come before any keeper has started.
func (w *world) startQuota() {
	w.quota, w.nodes = newAudit(), map[uint64]*quotasim.Process{}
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
	w.putLimit(via, limit{account: account, units: units, cost: uint64(cost)})
}

func (w *world) putLimit(via *keeper, l limit) {
	a := accounts[l.account]
	w.note("limit", l.account, l.units, "cost", l.cost, "shadow", l.shadow)
	via.submitTagged(editTag, &tollgatev1.Change{Kind: &tollgatev1.Change_PutLimit{PutLimit: &tollgatev1.Limit{
		Tenant: fmt.Sprint(a.tenant), Name: fmt.Sprint(l.account), WindowSeconds: a.seconds, Limit: l.units, Cost: uint32(l.cost), Shadow: l.shadow,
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

// moveCalls gives each region a new rate of calls, so that units and weights have to follow.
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
