package sim

import (
	"time"
)

// playLongWindow has a tenant spend an hour's limit through a storm, in which the limit is raised and lowered.
// If no gate is killed, then whatever befalls the keepers, every unit can be spent afterwards.
func (w *world) playLongWindow() {
	const account = 3
	w.addGates(0, 0, 2, w.rand.IntN(regions))
	w.startQuota()
	w.quota.calling = nil
	w.serves("the start", 0, w.keepers)
	limits := []uint64{100, 1500, 4000}
	w.put(w.working(), account, pick(w, limits), 1)
	w.quota.calling = []int{accounts[account].tenant}
	edit := func() {
		via := pick(w, w.keepers)
		via.handle(func() { w.put(via, account, pick(w, limits), 1) })
	}
	if kills := w.chance(0.5); kills {
		w.rage(12*time.Second, edit, w.stopGate, w.killGate, w.killGate, w.stepGateClock, w.moveCalls)
		w.recover()
		w.wait(5 * time.Second)
		return
	}
	w.rage(12*time.Second, edit, w.stopGate, w.stopGate, w.moveCalls)
	for _, k := range w.keepers {
		k.skew %= tolerance
	}
	w.recover()
	w.wait(settlesWithin) // for edits that the storm held up
	const limit = 4100
	w.put(w.working(), account, limit, 1)
	w.quota.busy = [regions]float64{1, 0, 1}
	spent := func() uint64 { return w.quota.named[window{account, 0}].all }
	w.until(2*calmTime, func() bool { return spent() == limit })
	if lost := uint64(w.lost(account)); spent()+lost < limit {
		w.fail("a tenant got %d of its %d units, and the log has lost only %d", spent(), limit, lost)
	} else if lost == 0 {
		w.note("a long window is spent whole")
	}
}

// lost returns what the log says that crashes have taken from an account's open window. A gate that is
// paused or cut off for seconds is taken for dead, so a storm can lose a little though it kills none.
func (w *world) lost(account int) int64 {
	long := w.working().quota.ledger.Long()
	a := long.Account(w.quota.ids[account])
	return a.Lost(a.Period.At(long.Time))
}
