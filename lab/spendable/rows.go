package spendable

import (
	"fmt"
	"slices"
	"time"

	"github.com/tollgate/tollgate/lab/cluster"
)

// A Row is one fault, and the bar on what it may cost.
type Row struct {
	Name, About string

	loss loss
	// fault causes the fault and repairs it, while the steady tenants call.
	fault func(*trial)
	// after, if set, runs when they have stopped, and before the edits.
	after func(*trial)
	// lead, if set, is how long before the measured window the fault begins. Otherwise that window is open from the start.
	lead time.Duration
	// window, if set, replaces Options.Window.
	window time.Duration
	// spare gives each region one more gate, which is down before and after the fault.
	spare bool
}

// A loss is the kind of bar that a row has.
type loss int

const (
	nothing loss = iota
	killedGates
	lostRegion
	// unbounded is for windows of a minute, of which a fault may take any part.
	unbounded
)

// Rows lists them all.
var Rows = []Row{
	{Name: "healthy", About: "No fault", fault: func(*trial) {}},

	{Name: "rolling", About: "A rolling restart of the gates", fault: (*trial).rollingRestart},
	{Name: "scale", About: "Every region scales up, down to its new gate, and back", fault: (*trial).scale, spare: true},
	{Name: "region-stops", About: "A region's gates stop together",
		fault: func(t *trial) { t.outage(cluster.Stop, cluster.Start, 3*time.Second, t.gatesIn(victim)...) }},
	{Name: "ctrl-c", About: "The lab is interrupted, and started again",
		fault: func(t *trial) { t.interrupt(time.Now()) }},
	{Name: "sigterm-all", About: "SIGTERM to every node at once",
		fault: func(t *trial) { t.stopInTurn([]string{cluster.All}) }},
	{Name: "sigterm-keepers-first", About: "SIGTERM to the keepers, and then to the gates",
		fault: func(t *trial) { t.stopInTurn(t.keepers(), t.gatesIn(cluster.All)) }},
	{Name: "sigterm-shuffled", About: "SIGTERM to every node, in a random order", fault: (*trial).stopAtRandom},
	{Name: "damaged-copy", About: "A region's gates restart with damaged copies",
		fault: func(t *trial) { t.restart(cluster.Damage, t.gatesIn(victim)...) }},

	{Name: "stopped-at-edge", About: "The cluster is stopped before the window begins", lead: 20 * time.Second,
		fault: func(t *trial) { t.downAtEdge(cluster.Stop) }},
	{Name: "killed-at-edge", About: "The cluster is killed 10 s before the window begins", lead: 10*time.Second + 500*time.Millisecond,
		fault: func(t *trial) { t.downAtEdge(cluster.Kill) }},

	{Name: "cuts", About: "A region is cut off four times while tenants burst", fault: (*trial).cuts},
	{Name: "silent-region", About: "Tenants spend all they can while a region is cut off", fault: (*trial).silence},
	{Name: "keeper-stops", About: "A keeper stops, and then the leader; no call is refused",
		fault: func(t *trial) { t.whileBursting(30, func() { t.keepersEnd(cluster.Stop, 0) }) }},
	{Name: "keeper-dies", About: "A keeper is killed, and then the leader; 503 for at most 3 s",
		fault: func(t *trial) { t.whileBursting(30, func() { t.keepersEnd(cluster.Kill, 3*time.Second) }) }},
	{Name: "keeper-pauses", About: "A keeper is paused for 10 s while tenants burst",
		fault: func(t *trial) {
			t.whileBursting(30, func() { t.outage(cluster.Pause, cluster.Resume, 10*time.Second, victimKeeper) })
		}},
	{Name: "keepers-die", About: "Every keeper is killed while tenants burst",
		fault: func(t *trial) {
			t.whileBursting(30, func() { t.outage(cluster.Kill, cluster.Start, 3*time.Second, t.keepers()...) })
		}},

	{Name: "kill-30", About: "30 gates are killed in turn", loss: killedGates,
		fault: func(t *trial) { t.killInTurn(30, t.gatesIn(cluster.All)...) }},
	{Name: "crash-loop", About: "One gate is killed ten times", loss: killedGates,
		fault: func(t *trial) { t.killInTurn(10, victimGate) }},
	{Name: "kill-all-gates", About: "Every gate is killed at once", loss: killedGates,
		fault: func(t *trial) { t.restart(cluster.Kill, t.gatesIn(cluster.All)...) }},
	{Name: "gate-pauses", About: "A gate is paused for 15 s",
		fault: func(t *trial) {
			t.inject(cluster.Pause, victimGate)
			t.sleep(15 * time.Second)
			t.inject(cluster.Resume, victimGate)
		}},
	{Name: "power-cut", About: "A region loses power, keeper and all", loss: lostRegion,
		fault: func(t *trial) { t.outage(cluster.Kill, cluster.Start, 5*time.Second, victim) }},
	{Name: "reopen", About: "Every node is killed, and an operator reopens the windows", after: (*trial).reopen,
		fault: func(t *trial) { t.outage(cluster.Kill, cluster.Start, 3*time.Second, cluster.All) }},

	{Name: "cut-at-edge", About: "A region is cut off from 6 s before the window to 4 s after", lead: 6 * time.Second,
		fault: func(t *trial) { t.absentAtEdge(cluster.Cut, cluster.Heal) }},
	{Name: "dead-at-edge", About: "A region is dead for that time", lead: 6 * time.Second, loss: lostRegion,
		fault: func(t *trial) { t.absentAtEdge(cluster.Kill, cluster.Start) }},
	{Name: "cut-at-minute", About: "As cut-at-edge, on windows of a minute", lead: 6 * time.Second, window: time.Minute, loss: unbounded,
		fault: func(t *trial) { t.absentAtEdge(cluster.Cut, cluster.Heal) }},
	{Name: "dead-at-minute", About: "As dead-at-edge, on windows of a minute", lead: 6 * time.Second, window: time.Minute, loss: unbounded,
		fault: func(t *trial) { t.absentAtEdge(cluster.Kill, cluster.Start) }},

	{Name: "ratelimit", About: "3 minutes after a rolling restart, RateLimit counts every call",
		fault: (*trial).rollingRestart, after: (*trial).readRateLimit},
}

// Find returns the row that has a name.
func Find(name string) (Row, error) {
	i := slices.IndexFunc(Rows, func(r Row) bool { return r.Name == name })
	if i < 0 {
		return Row{}, fmt.Errorf("there is no row called %q: `tollgate-lab spendable --help` lists them", name)
	}
	return Rows[i], nil
}
