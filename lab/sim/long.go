package sim

import (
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
	w.until(5*calmTime, func() bool { return spent() == limit }) // its two gates make 80 calls a second
	if lost := uint64(w.lost(account)); spent() == limit {
		w.note("a long window is spent whole")
	} else if spent()+lost < limit {
		w.fail("a tenant got %d of its %d units, and the log has lost only %d", spent(), limit, lost)
	}
}

// lost returns what the log says that ended lines have taken from an account's open window. A bank whose gate
// stops and stays away for seconds is given up for dead, so a storm can lose units though it kills nothing.
func (w *world) lost(account int) (units int64) {
	b, id := w.working().quota.ledger.Book(), w.quota.ids[account]
	s := b.Statement(id, b.Account(id).Period.At(book.Time((epoch+int64(w.now))/int64(time.Millisecond))))
	for _, h := range s.Holdings {
		if h.Ended {
			units += h.Left() + s.Limit*2/100 // a line's last report of its trades lags
		}
	}
	return units
}
