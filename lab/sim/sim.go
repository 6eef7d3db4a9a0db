// Package sim runs the real protocol cores and the real Raft against a virtual clock, network and
// disks. One seed repeats one run exactly. A run is a spell of faults under load, then calm, and it
// fails if a promise is broken at any moment or if the cluster does not recover.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

const (
	regions   = 5
	stormTime = 20 * time.Second
	calmTime  = 15 * time.Second // the most that recovery may take
	epoch     = 1_800_000_000 * int64(time.Second)
)

// Tally counts what a run did, by name, so that a test can show that the rare paths were reached.
type Tally map[string]int

// world holds everything. Its time is the true one, which no node can read.
type world struct {
	rand   *rand.Rand
	now    time.Duration
	agenda agenda
	serial int // counts events and proposals, and so gives each proposal a payload of its own
	story  io.Writer
	tally  Tally
	moment moment // of the last event

	net      network
	founders []*nodev1.Member
	keepers  []*keeper
	gates    []*gate
	judge    judge
	quota    *audit // nil unless the plot has limits
	retain   int    // the least log that a keeper retains, in bytes
	calm     bool
	calmAt   time.Duration

	fewVoters bool          // there may be only three, so only one disk may be lost at once
	boots     bool          // a power cut boots the machines, though the plot has limits
	powerLost time.Duration // when one last did
}

// Run plays one seed of a plot. If story is not nil, it is told what happens.
func Run(plot Plot, seed uint64, story io.Writer) (tally Tally, err error) {
	w := &world{rand: rand.New(rand.NewPCG(seed, 0x70116a7e)), story: story, tally: Tally{}, judge: newJudge()}
	defer func() {
		switch p := recover().(type) {
		case nil:
		case broken:
			tally, err = w.tally, fmt.Errorf("%s, seed %d, at %v: %s", plot.Name, seed, w.now, p)
		default:
			tally, err = w.tally, fmt.Errorf("%s, seed %d, at %v: panic: %v\n%s", plot.Name, seed, w.now, p, debug.Stack())
		}
	}()
	w.build()
	plot.play(w)
	w.recover()
	return w.tally, nil
}

// until lets the world run until done, for so long at most, and reports whether it was.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for limit += w.now; !done(); {
		if w.now > limit {
			return false
		}
		at, do := w.agenda.next()
		w.now, w.moment = at, moment{}
		do()
	}
	return true
}

func (w *world) wait(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) build() {
	w.net = newNetwork(w)
	standbys := w.rand.IntN(3)
	for i := range regions + standbys {
		k := &keeper{process: w.newProcess(fmt.Sprintf("r%d/k%d", i%regions, i/regions), i%regions)}
		w.keepers = append(w.keepers, k)
		w.founders = append(w.founders, &nodev1.Member{Name: k.name, Voter: i < regions})
	}
	for _, k := range w.keepers {
		k.founders = w.founders
		w.after(w.between(0, time.Second), k.start)
	}
	for region := range regions {
		g := &gate{process: w.newProcess(fmt.Sprintf("r%d/gate", region), region)}
		w.gates = append(w.gates, g)
		g.start()
	}
}

// recover mends every fault, and waits for the cluster.
func (w *world) recover() {
	if !w.calm {
		w.repair()
	}
	w.serves("the calm", w.calmAt, w.keepers)
}

// serves checks that those keepers which are members soon save a change, and every gate holds a lease.
func (w *world) serves(event string, at time.Duration, keepers []*keeper) {
	idle := func(k *keeper) bool { return k.lastSaved <= at && w.isMember(k) }
	stale := func(g *gate) bool { return g.lastDecided <= at+2*time.Second }
	if w.until(at+calmTime-w.now, func() bool { return !slices.ContainsFunc(w.gates, stale) && !slices.ContainsFunc(keepers, idle) }) {
		return
	}
	if i := slices.IndexFunc(keepers, idle); i >= 0 {
		w.fail("%s has saved nothing since %s: %+v", keepers[i].name, event, keepers[i].replica.Status())
	}
	w.fail("%s has had no lease since %s", w.gates[slices.IndexFunc(w.gates, stale)].name, event)
}

// broken says which promise was, and ends the run.
type broken string

func (w *world) fail(format string, args ...any) { panic(broken(fmt.Sprintf(format, args...))) }

// note counts an event, and tells it.
func (w *world) note(what string, details ...any) {
	w.tally[what]++
	if w.story != nil {
		fmt.Fprintf(w.story, "%8.3f %s %s", w.now.Seconds(), what, fmt.Sprintln(details...))
	}
}

func (w *world) between(low, high time.Duration) time.Duration {
	return low + time.Duration(w.rand.Int64N(int64(high-low)+1))
}

func (w *world) chance(p float64) bool { return w.rand.Float64() < p }

func pick[T any](w *world, from []T) T { return from[w.rand.IntN(len(from))] }

func (w *world) after(d time.Duration, do func()) {
	w.serial++
	w.agenda.add(w.now+d, do)
}
