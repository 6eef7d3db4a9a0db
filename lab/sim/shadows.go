package sim

import "time"

// playShadows makes shadows of limits, enforces them, and raises and lowers them, on every length of window.
// Half of its seeds do that in a storm.
func (w *world) playShadows() {
	w.addGates(w.rand.IntN(regions), w.rand.IntN(regions))
	w.startQuota()
	w.serves("the start", 0, w.keepers)
	account := pick(w, []int{1, 2, 3, 3, 4})
	w.quota.calling = []int{accounts[account].tenant}
	shadow := true
	edit := func(via *keeper) {
		w.putLimit(via, limit{account, pick(w, accounts[account].limits), 1, shadow})
		shadow = !shadow && w.chance(0.4)
	}
	edit(w.working())
	if w.chance(0.5) {
		for range 3 {
			w.moveCalls()
			w.wait(w.between(0, 8*time.Second))
			edit(w.working())
		}
	} else {
		w.rage(12*time.Second, w.stopGate, w.killGate, w.moveCalls, func() {
			via := pick(w, w.keepers)
			via.handle(func() { edit(via) })
		})
		w.recover()
	}
	w.quota.busy = [regions]float64{1, 1, 1, 1, 1}
	w.wait(loweringGrace + 2*time.Second)
}
