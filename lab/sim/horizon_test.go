package sim

import (
	"slices"
	"testing"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/lab/knownbug"
)

// Every disk stalls, and gates go on without the log. Then everything crashes, and starts with clocks that are back where the
// log stopped. The machines may have booted, and two may have lost their disks. The audit sees any window that is dealt twice.
func TestNoWindowIsDealtTwiceAfterAStallACrashAndAStepBack(t *testing.T) {
	t.Parallel()
	plot := Plot{Name: t.Name(), play: func(w *world) {
		w.startQuota()
		w.put(w.working(), 0, 60, 1)
		w.copyDisk()
		w.wait(8 * time.Second)
		stall := w.between(5*time.Second, 25*time.Second)
		for _, k := range w.keepers {
			k.writer.free = w.now + time.Minute
		}
		w.wait(stall)
		for _, k := range w.keepers {
			proves := k.mono()-k.replica.Proven() < time.Second // not if the stall caught it behind the others
			if horizon, _ := k.replica.Horizon(); proves && horizon < k.wall()/int64(time.Millisecond)+1000 {
				w.fail("%s lets gates open no window of the next second, after a stall of %v", k.name, stall)
			}
		}
		if got := w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all; got < 48 {
			w.fail("a flooded tenant got %d of its 60 units after a stall of %v", got, stall)
		}

		boots := w.chance(0.5)
		for _, k := range w.keepers {
			w.kill(k)
			k.skew -= stall
			if boots {
				k.reboots++
			}
		}
		for range w.rand.IntN(maxLost + 1) {
			w.loseDisk()
		}
		for _, g := range w.gates {
			g.kill(w.awhile())
			g.skew -= stall
		}
		w.wait(40 * time.Second)
		if got := w.quota.named[window{0, (w.now - stall).Truncate(time.Second) - time.Second}].all; got < 48 {
			w.fail("a flooded tenant got %d of its 60 units, long after the crash", got)
		}
	}}
	for seed := range uint64(6) {
		if _, err := Run(plot, seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// No entry gets through for minutes, though the disks work. Then the power is cut, and the clocks come back where the log stopped.
func TestShortLimitsGoOnForAsLongAsThereIsNoLeader(t *testing.T) {
	t.Parallel()
	plot := Plot{Name: t.Name(), play: func(w *world) {
		w.startQuota()
		w.put(w.working(), 0, 60, 1)
		w.copyDisk()
		w.wait(12 * time.Second)
		stop, still := w.now, 75*time.Second
		for from := range regions {
			for to := range regions {
				w.net.flaws[from][to].largest = 1
			}
		}
		w.wait(still)
		if got := w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all; got < 48 {
			w.fail("a flooded tenant got %d of its 60 units after %v with no entry", got, still)
		}
		for _, k := range w.keepers {
			if k.lastSaved > stop+time.Second {
				w.fail("the log did not stand still")
			}
			w.kill(k)
			k.skew -= still
			k.reboots++
		}
		for range maxLost {
			w.loseDisk()
		}
		for _, g := range w.gates {
			g.kill(w.awhile())
			g.skew -= still
		}
		w.net.flaws = [regions][regions]flaw{}
		w.wait(still + longestStall + 5*time.Second)
		if got := w.quota.named[window{0, (w.now - still).Truncate(time.Second) - time.Second}].all; got < 48 {
			w.fail("a flooded tenant got %d of its 60 units, long after the crash", got)
		}
	}}
	for seed := range uint64(2) {
		if _, err := Run(plot, seed, nil); err != nil {
			t.Error(err)
		}
	}
}

func TestShortLimitsGoOnAfterABootThatNeedsNoWait(t *testing.T) {
	t.Parallel()
	for name, boot := range map[string]func(w *world){
		"a power cut that the gates outlive": (*world).powerCut,
		"a clean stop of everything": func(w *world) {
			for _, k := range w.keepers {
				w.rebootCleanly(k)
			}
			for _, g := range w.gates {
				g.kill(time.Second)
			}
		},
	} {
		plot := Plot{Name: t.Name(), play: func(w *world) {
			w.boots = true
			w.startQuota()
			w.put(w.working(), 0, 60, 1)
			w.wait(8 * time.Second)
			crash := w.now
			boot(w)
			w.serves(name, crash, w.keepers)
			for w.wait(settlesWithin); w.now < crash+longestStall+settlesWithin; w.wait(time.Second) {
				if got := w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all; got < 48 {
					w.fail("a flooded tenant got %d of its 60 units %v after %s", got, w.now-crash, name)
				}
			}
		}}
		for seed := range uint64(3) {
			if _, err := Run(plot, seed, nil); err != nil {
				t.Error(err)
			}
		}
	}
}

// Every keeper and gate is killed, and started a second later. It should not matter whether the keepers' machines booted.
func TestShortLimitsAreDealtSoonAfterEveryMachineBoots(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "W16", `got 0 of its 60 units \S+ after a boot`) {
		return
	}
	for boots, event := range []string{"a restart", "a boot"} { // the first is the control
		plot := Plot{Name: t.Name(), play: func(w *world) {
			lastSecond := func() uint64 { return w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all }
			w.startQuota()
			w.put(w.working(), 0, 60, 1)
			w.wait(8 * time.Second)
			crash := w.now
			for _, k := range w.keepers {
				k.end()
				k.reboots += uint64(boots)
				w.after(time.Second, k.start)
			}
			for _, g := range w.gates {
				g.kill(time.Second)
			}
			w.serves(event, crash, w.keepers)
			w.wait(2 * settlesWithin)
			if got, at := lastSecond(), w.now-crash; got < 48 {
				w.until(time.Minute, func() bool { return lastSecond() >= 48 })
				w.fail("a flooded tenant got %d of its 60 units %v after %s, and %d after %v", got, at, event, lastSecond(), w.now-crash)
			}
		}}
		if _, err := Run(plot, 0, nil); err != nil {
			t.Fatal(err)
		}
	}
}

// stallEveryDisk floods a limit of 60 a second, and returns what that allows in the last second of a stall of every disk.
func (w *world) stallEveryDisk(stall time.Duration) (allowed uint64) {
	w.startQuota()
	w.put(w.working(), 0, 60, 1)
	w.wait(8 * time.Second)
	for _, k := range w.keepers {
		k.writer.free = w.now + stall + 5*time.Second
	}
	w.wait(stall)
	return w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all
}

func TestShortLimitsGoOnThoughEveryDiskStalls(t *testing.T) {
	t.Parallel()
	const stall = 10 * time.Second
	plot := Plot{Name: t.Name(), play: func(w *world) {
		if got := w.stallEveryDisk(stall); got < 48 {
			w.fail("a flooded tenant got %d of its 60 units after a stall of %v", got, stall)
		}
	}}
	for seed := range uint64(8) {
		if _, err := Run(plot, seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// Gates keep their leases, but no voter can save a later horizon. The test before is the control.
func TestShortLimitsGoOnThoughEveryDiskStallsForLong(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, "K13", "got 0 of its 60 units after a stall of 40s") {
		return
	}
	const stall = 40 * time.Second
	plot := Plot{Name: t.Name(), play: func(w *world) {
		if got := w.stallEveryDisk(stall); got < 48 {
			w.fail("a flooded tenant got %d of its 60 units after a stall of %v", got, stall)
		}
	}}
	if _, err := Run(plot, 0, nil); err != nil {
		t.Fatal(err)
	}
}

// One region makes about 40 calls a second, so the limit must be lower than that.
func TestAStallCostsNothingThoughItCatchesAChangeOfShares(t *testing.T) {
	plot := Plot{Name: t.Name(), play: func(w *world) {
		w.startQuota()
		w.put(w.working(), 0, 30, 1)
		w.wait(8 * time.Second)
		w.quota.busy = [regions]float64{1} // all of the calls move to one region
		w.wait(3 * time.Second)
		w.working().submitTagged(regionTag, &tollgatev1.Region{Name: regionName(0), Weight: 5})
		shown := func(k *keeper) bool { // a real keeper feeds its gates only what is confirmed
			return len(w.quota.announced) > 0 && k.replica.Confirmed() >= w.quota.announced[0].announced
		}
		for end := w.now + 2*time.Minute; !slices.ContainsFunc(w.keepers, shown); w.wait(10 * time.Millisecond) {
			if w.now > end {
				w.fail("the new weight was not announced")
			}
		}
		for _, k := range w.keepers {
			k.writer.free = w.now + 15*time.Second
		}
		w.wait(10 * time.Second)
		if got := w.quota.named[window{0, w.now.Truncate(time.Second) - time.Second}].all; got < 24 {
			w.fail("a flooded tenant got %d of its 30 units during a stall", got)
		}
	}}
	for seed := range uint64(6) {
		if _, err := Run(plot, seed, nil); err != nil {
			t.Fatal(err)
		}
	}
}

// The leader appends a lowering just as every region is cut off, and minutes later it is committed with its old time. Then a gate
// dies, and the limit is raised again. If gates opened the window before they had the lowering, the audit sees it pass its limit.
func TestALoweringThatOutlastsALongSplitIsRemembered(t *testing.T) {
	t.Parallel()
	const account, start = 2, 270 * time.Second
	plot := Plot{Name: t.Name(), play: func(w *world) {
		w.startQuota()
		w.quota.calling = nil
		w.put(w.working(), account, 100, 1)
		w.wait(12*time.Second - w.now)
		w.cut(func(from, to int) bool { return from != to })
		w.put(w.keepers[slices.IndexFunc(w.keepers, (*keeper).leads)], account, 1, 1)
		w.wait(start - w.now)
		w.quota.calling = []int{accounts[account].tenant}
		w.heal()
		w.wait(3 * time.Second)
		w.gates[0].kill(5 * time.Second)
		w.wait(10 * time.Second)
		w.put(w.working(), account, 100, 1)
		w.wait(10 * time.Second)
		if got := w.quota.named[window{account, start}].all; got < 70 { // the gate that dies may take a fifth with it
			w.fail("a flooded tenant got %d of its 100 units", got)
		}
	}}
	for _, seed := range []uint64{4, 5, 7, 9} { // in these the lowering keeps its old time
		if _, err := Run(plot, seed, nil); err != nil {
			t.Error(err)
		}
	}
}
