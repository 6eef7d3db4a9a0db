package sim

import "time"

const resumption = "resuming: too few keepers are current, and those that saw this one stop have heard of no later start"

// playResumes keeps cutting a bare majority off from the rest, and restarts its keepers cleanly.
// Each may then be rolled back to the disk of that stop, whose mark looks as good as it did the first time.
func (w *world) playResumes() {
	cast := w.settle()
	regroup := func() {
		w.rand.Shuffle(len(cast), func(i, j int) { cast[i], cast[j] = cast[j], cast[i] })
		w.connect(cast[:3], cast[2+w.rand.IntN(2):])
	}
	for range 12 {
		regroup()
		w.wait(w.between(0, 4*time.Second))
		k := cast[w.rand.IntN(3)]
		if !k.up {
			continue
		}
		w.rebootCleanly(k)
		left := k.disk.copy()
		if w.chance(0.3) {
			regroup()
		}
		w.wait(w.between(0, 6*time.Second))
		if w.chance(0.7) && !k.lost {
			k.copies = []disk{left}
			if w.loseDiskOf(k); k.lost && k.disk.log.Hard != nil {
				w.note("the disk of a clean stop", k.name)
			}
		}
		if w.chance(0.5) {
			regroup()
		}
		w.wait(w.between(0, 6*time.Second))
		if w.chance(0.5) {
			w.heal()
			w.wait(3 * time.Second)
		}
	}
	w.repair()
}
