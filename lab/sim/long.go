package sim

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// playLongWindow has a tenant spend an hour's limit through a storm, in which the limit is raised and lowered.
// If no gate is killed, then whatever befalls the keepers, every unit can be spent afterwards.
func (w *world) playLongWindow() {
	const account = 3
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
	w.until(5*calmTime, func() bool { return spent() == limit })
	switch {
	case spent() == limit:
		w.note("a long window is spent whole")
	case !w.hasLostALine():
		w.fail("a tenant got %d of its %d units, and no line has ended", spent(), limit)
	}
}

// hasLostALine reports whether a bank has been given up for dead. One whose gate stops and stays away for seconds can be, though none is killed.
func (w *world) hasLostALine() bool {
	return slices.ContainsFunc(w.working().quota.ledger.Summary().Posts, func(p *book.Post) bool { return len(p.Ended) > 0 })
}
