package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/link"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// This file keeps the rows of the gates that bills wait for.
//
// A gate that is paused or cut off is as silent as one that has crashed, and still has its last counts. So bills wait until it claims
// again, under the same name, or is written off. They stop waiting by themselves only if its lifeline shows that its process has died,
// and the log has all of its calls but those that a crash may lose.

const (
	// arrivalsKept outlasts the pause between two turns, and ends before the row of a gate that has stopped is deleted.
	arrivalsKept = time.Minute
	// deathsKept is how long a death waits for the gate's last parts to be entered, in a keeper's time in touch.
	deathsKept = 10 * time.Minute
	// maxSilentGates bounds the rows of one region's silent gates. Any more share a row, which only a write-off ends.
	maxSilentGates = 256
)

// proofLanes has the gates that have lately opened lanes for proofs, by name.
type proofLanes struct {
	mu   sync.Mutex
	came map[string]arrival
	owed map[string][]*nodev1.OwedPart // the latest that each has named since the last turn
	died map[string]death
}

type arrival struct {
	at    clock.UnixMillis // in the log's time
	start uint64
}

type death struct {
	at    time.Duration // on the monotonic clock, since the log's time stands still while this keeper is out of touch
	start uint64
}

func forgetOld(came map[string]arrival, now clock.UnixMillis) {
	maps.DeleteFunc(came, func(_ string, a arrival) bool { return a.at > now || now-a.at > arrivalsKept.Milliseconds() })
}

// GateCame is told that some start of a gate has made its first ask on a lane for proofs.
func (a *Archive) GateCame(name string, start uint64) {
	if a.format() < usage.PartsFormat { // it could stop without a last claim
		return
	}
	l, now := &a.writer.lanes, a.Store.Position().GetTime()
	l.mu.Lock()
	defer l.mu.Unlock()
	forgetOld(l.came, now)
	l.came[name] = arrival{now, start}
	if l.died[name].start != start { // bills now wait for the new start
		delete(l.died, name)
	}
}

func (a *Archive) serveLifeline(_ context.Context, conn *link.Conn) {
	if start, died := conn.WatchLifeline(); died {
		a.gateDied(conn.Peer().Name, start)
	}
}

func (a *Archive) gateDied(name string, start uint64) {
	l := &a.writer.lanes
	l.mu.Lock()
	defer l.mu.Unlock()
	if came, ok := l.came[name]; start != 0 && (!ok || came.start == start) && len(l.died) < 2*maxRows {
		l.died[name] = death{a.Clock.Now().Mono, start}
		a.writer.hurry()
	}
}

// addDeaths adds a last claim for each gate that has died with no more unentered than a crash may lose.
func (w *writer) addDeaths(t *turn, v *store.View) {
	l, now := &w.lanes, w.Clock.Now()
	// The log's time stands still while most voters' disks stall, though proofs go on and gates decide.
	mono, lag := now.Mono, max(time.Unix(0, now.Wall).UnixMilli()-v.Head.Position.Time, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	t.deaths = map[string]death{}
	for name, d := range l.died {
		at, row := v.Head.Position.Time-(mono-d.at).Milliseconds(), v.UsageReporter(false, name)
		through, start := row.GetThrough(), row.GetStart()
		if claim := t.claims[name]; claim != nil && claim.through > through {
			through, start = claim.through, claim.start
		}
		switch {
		case mono-max(d.at, t.inTouchSince) > deathsKept, row.GetLeased() > at+store.LeaseLag.Milliseconds(): // the second is a later start's lease
			delete(l.died, name)
		case start != d.start || at+lag-through > usage.CrashLoss.Milliseconds(): // another keeper may yet enter a later claim
		case len(t.command.Reporters) < 2*maxRows:
			t.command.Reporters = append(t.command.Reporters, &nodev1.UsageReporter{Name: name, Through: max(at, through), Done: true, Start: start, History: v.Head.Position.History})
			t.deaths[name] = d
		}
	}
}

// recorded lets go of deaths that the store has, so that none is later taken to answer for a gate's next start.
func (l *proofLanes) recorded(deaths map[string]death) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.died, func(name string, d death) bool { return deaths[name] == d })
}

// GateOwes is told of the part that a gate's ask names. So the log can hear of a backlog even while no report gets through.
func (a *Archive) GateOwes(name string, stream, number uint64) {
	if !a.isInTouch() { // its time may be far behind
		return
	}
	l, now := &a.writer.lanes, a.Store.Position().GetTime()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owed[name] != nil || len(l.owed) < 2*maxRows {
		l.owed[name] = []*nodev1.OwedPart{{Stream: stream, Number: number, At: now}}
	}
}

func (l *proofLanes) takeOwed() (owed map[string][]*nodev1.OwedPart) {
	l.mu.Lock()
	defer l.mu.Unlock()
	owed, l.owed = l.owed, map[string][]*nodev1.OwedPart{}
	return owed
}

// arrivals returns the gates that have lately come. One may have decided calls and lost its lease between two turns.
func (l *proofLanes) arrivals(now clock.UnixMillis) map[string]arrival {
	l.mu.Lock()
	defer l.mu.Unlock()
	came := maps.Clone(l.came) // the view that gave now may be older than the latest
	forgetOld(came, now)
	return came
}

// addGone adds the gates whose rows are to be deleted, or merged.
func (w *writer) addGone(c *nodev1.UsageCommand, v *store.View) {
	now, silent := v.Head.Position.Time, map[string][]*nodev1.UsageReporter{} // by region
	for _, gate := range v.UsageGates() {
		switch region := pki.Region(gate.Name); {
		case store.IsGone(gate, now) && len(c.Gone) < maxRows:
			c.Gone = append(c.Gone, gate.Name)
		case store.IsSilent(gate, now) && !gate.Done:
			silent[region] = append(silent[region], gate)
		}
	}
	for _, gates := range silent {
		slices.SortFunc(gates, func(a, b *nodev1.UsageReporter) int { return cmp.Compare(b.Through, a.Through) })
		for _, gate := range gates[min(len(gates), maxSilentGates):] {
			if len(c.Merged) < maxRows && gate.Name != store.OtherGates(gate.Name) {
				c.Merged = append(c.Merged, gate.Name)
			}
		}
	}
}
