package sim

import (
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// maxLost is how many disks may be empty or old at once, and how many clocks wrong: a minority.
const maxLost = 2

func (w *world) minority() int {
	if w.fewVoters {
		return 1
	}
	return maxLost
}

// storm injects faults, and the plot's own, until the calm. Each seed draws its own subset of kinds and its own pace,
// since faults that all happen at once mostly hide each other.
func (w *world) storm(own ...func()) {
	all := []func(){
		w.crash, w.crash, w.loseDisk, w.loseDisk, w.powerCut, w.pause, w.slowDisk, w.stepClock, w.promote,
		w.cutRegion, w.cutLinks, w.split, w.heal, w.goWild, w.upsetGate,
	}
	kinds := append([]func(){pick(w, all), w.copyDisk}, own...)
	for _, kind := range all {
		if w.chance(0.5) {
			kinds = append(kinds, kind)
		}
	}
	pace := pick(w, []time.Duration{200 * time.Millisecond, time.Second, 3 * time.Second})
	var next func()
	next = func() {
		if !w.calm {
			pick(w, kinds)()
			w.after(w.between(0, pace), next)
		}
	}
	next()
}

func (w *world) repair() {
	w.note("calm")
	w.calm, w.calmAt, w.net.wild = true, w.now, false
	w.heal()
	for _, k := range w.keepers {
		k.slow = false
		k.resume()
		k.start()
	}
	for _, g := range w.gates {
		g.resume()
	}
}

// victim picks a keeper, and often the leader.
func (w *world) victim() *keeper {
	i := slices.IndexFunc(w.keepers, (*keeper).leads)
	if i >= 0 && w.chance(0.4) {
		return w.keepers[i]
	}
	return pick(w, w.keepers)
}

// awhile is often shorter than a message takes to cross the network.
func (w *world) awhile() time.Duration {
	return w.between(0, pick(w, []time.Duration{50 * time.Millisecond, time.Second, 4 * time.Second}))
}

func (w *world) kill(k *keeper) {
	w.note("kill", k.name)
	k.end()
	w.after(w.awhile(), k.start)
}

func (w *world) crash() { w.kill(w.victim()) }

// powerCut boots every keeper's machine. Gates that restart must then wait for their shares (W16), and only the plot `boots` allows for that.
// So the other plots of quota, whose bar is higher, have every keeper killed on machines that stay up.
func (w *world) powerCut() {
	w.note("power cut")
	for _, k := range w.keepers {
		w.kill(k)
		if w.quota == nil || w.boots {
			k.reboots++
			w.powerLost = w.now
		}
	}
}

// reboot stops some keepers cleanly, and boots their machines.
func (w *world) reboot() {
	share := pick(w, []float64{0.3, 1})
	for _, k := range w.keepers {
		if k.up && !k.paused && w.chance(share) {
			w.rebootCleanly(k)
		}
	}
}

func (w *world) rebootCleanly(k *keeper) {
	w.note("reboot", k.name)
	if last := k.replica.Stop(); last != nil {
		k.disk.log.Hard = last.Hard
	}
	k.reboots++
	w.kill(k)
}

func (w *world) copyDisk() {
	for _, k := range w.keepers {
		d := k.disk.copy()
		d.copiedAt, d.reboots = w.now, k.reboots
		k.copies = append(k.copies, d)
	}
}

func (w *world) loseDisk() { w.loseDiskOf(w.victim()) }

func (w *world) loseDiskOf(k *keeper) {
	if count(w.keepers, func(other *keeper) bool { return other.lost && other != k }) >= w.minority() {
		return
	}
	w.kill(k)
	k.lost, k.disk = true, disk{}
	if len(k.copies) > 0 && w.chance(0.6) {
		k.disk = pick(w, k.copies).copy()
		k.putBack = append(k.putBack, k.disk)
		w.note("old disk", k.name, k.disk.log.Hard.GetCommit())
	} else {
		w.note("empty disk", k.name)
	}
}

func (w *world) pause() {
	if k := w.victim(); k.up {
		w.note("pause", k.name)
		k.paused = true
		w.after(w.awhile(), k.resume)
	}
}

func (w *world) slowDisk() {
	k := w.victim()
	w.note("slow disk", k.name)
	k.slow = true
	w.after(w.awhile(), func() { k.slow = false })
}

// stepClock gives a keeper a wrong time, and lets it believe it.
func (w *world) stepClock() {
	if k := w.victim(); count(w.keepers, func(k *keeper) bool { return k.skew.Abs() > 10*time.Millisecond }) < w.minority() {
		k.skew = w.between(-time.Hour, time.Hour)
		w.note("clock step", k.name, k.skew)
	}
}

// promote moves a vote, even to a keeper that is down or behind.
func (w *world) promote() {
	via, to := pick(w, w.keepers), pick(w, w.keepers)
	if w.chance(0.7) {
		to = w.keepers[len(w.keepers)-1-w.rand.IntN(2)]
	}
	via.handle(func() {
		w.note("promote", to.name)
		via.submit(&nodev1.Proposal{Kind: &nodev1.Proposal_Promote{Promote: to.name}})
	})
}

func (w *world) cutRegion() {
	region, out, in := w.victim().region, w.chance(0.75), w.chance(0.75)
	w.cut(func(from, to int) bool { return from == region && out || to == region && in })
}

func (w *world) cutLinks() { w.cut(func(int, int) bool { return w.chance(0.35) }) }

func (w *world) split() {
	side := w.rand.Perm(regions)
	w.cut(func(from, to int) bool { return side[from] < 2 != (side[to] < 2) })
}

func (w *world) heal() { w.cut(func(int, int) bool { return false }) }

func (w *world) cut(severed func(from, to int) bool) {
	var links [][2]int
	for from := range regions {
		for to := range regions {
			if w.net.cut[from][to] = from != to && severed(from, to); w.net.cut[from][to] {
				links = append(links, [2]int{from, to})
			}
		}
	}
	w.note("cut", links)
}

func (w *world) goWild() {
	w.net.wild = !w.net.wild
	w.note("wild network", w.net.wild)
}

func (w *world) upsetGate() {
	g := pick(w, w.gates)
	if w.chance(0.5) {
		w.note("kill and start", g.name)
		g.end()
		g.start()
		return
	}
	w.note("pause", g.name)
	g.paused = true
	w.after(w.awhile(), g.resume)
}

func count[T any](all []T, match func(T) bool) (n int) {
	for _, v := range all {
		if match(v) {
			n++
		}
	}
	return n
}
