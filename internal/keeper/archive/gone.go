package archive

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// This file says when bills stop waiting for a gate that has made no last claim.
//
// Silence does not show a crash, since a gate that is paused or cut off still has its last counts. But when a process
// dies, its system closes its connections. So a gate is taken to have crashed only if it hung up, and was then silent.

const (
	// crashLoss is the 15 s that a crash may lose, with time for a claim to arrive. A gate that was further behind has counts on its disk.
	crashLoss = 20 * time.Second
	// hangUpsKept bounds the memory that gates' names take.
	hangUpsKept = time.Hour
	// arrivalsKept outlasts the pause between two turns, and ends before the row of a gate that has stopped is deleted.
	arrivalsKept = time.Minute
	// maxSilentGates bounds the rows of one region's silent gates. Any more share a row, which only a write-off ends.
	maxSilentGates = 256
)

// proofLanes has the log's time at which gates opened and closed their lanes for proofs.
type proofLanes struct {
	mu     sync.Mutex
	came   map[string]clock.UnixMillis
	hungUp map[string]clock.UnixMillis // unless the gate has come again since
}

func forgetOlder(times map[string]clock.UnixMillis, age time.Duration, now clock.UnixMillis) {
	maps.DeleteFunc(times, func(_ string, at clock.UnixMillis) bool { return at > now || now-at > age.Milliseconds() })
}

// GateCame is told that a gate has opened a lane for proofs.
func (a *Archive) GateCame(name string) {
	l, now := &a.writer.lanes, a.Store.Position().GetTime()
	l.mu.Lock()
	defer l.mu.Unlock()
	forgetOlder(l.came, arrivalsKept, now)
	l.came[name] = now
	delete(l.hungUp, name)
}

// GateHungUp is told that a gate's end has closed such a lane. One that has only fallen silent does not count.
func (a *Archive) GateHungUp(name string) {
	if !a.isInTouch() { // gates leave such a keeper
		return
	}
	l, now := &a.writer.lanes, a.Store.Position().GetTime()
	l.mu.Lock()
	defer l.mu.Unlock()
	forgetOlder(l.hungUp, hangUpsKept, now)
	l.hungUp[name] = now
}

// arrivals returns the gates that have lately come, and when. One may have decided calls and lost its lease between two turns.
func (l *proofLanes) arrivals(now clock.UnixMillis) map[string]clock.UnixMillis {
	l.mu.Lock()
	defer l.mu.Unlock()
	came := maps.Clone(l.came) // the view that gave now may be older than the latest
	forgetOlder(came, arrivalsKept, now)
	return came
}

// hasCrashed reports whether a gate's hanging up was the last that anybody heard of it, and came soon after its last claim.
func (l *proofLanes) hasCrashed(gate *nodev1.UsageReporter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	at, ok := l.hungUp[gate.Name]
	return ok && max(gate.Through, gate.Leased) <= at+store.LeaseLag.Milliseconds() && at <= gate.Through+crashLoss.Milliseconds()
}

// addGone adds the gates whose rows are to be deleted, or merged.
func (w *writer) addGone(c *nodev1.UsageCommand, v *store.View) {
	// Only a keeper that has been beside a gate all the while can tell that it was not cut off with its region.
	members, own, now := w.Members(), pki.Region(w.Credentials.Identity().Name), v.Head.Position.Time
	isBeside := func(region string) bool {
		return time.Since(w.inTouch) > store.GateGoneAfter &&
			(region == own || !slices.ContainsFunc(members, func(m *nodev1.Member) bool { return regionOf(m) == region }))
	}
	silent := map[string][]*nodev1.UsageReporter{} // by region
	for _, gate := range v.UsageGates() {
		if !store.IsSilent(gate, now) {
			continue
		}
		// A backup has the rows of gates that stopped long before it was restored. A time that was put back says nothing either.
		region, stale := pki.Region(gate.Name), gate.History != v.Head.Position.History || max(gate.Through, gate.Leased) > now
		switch gone := isBeside(region) && store.IsGone(gate, now) && (gate.Done || stale || w.lanes.hasCrashed(gate)); {
		case gone && len(c.Gone) < maxRows:
			if c.Gone = append(c.Gone, gate.Name); !gate.Done {
				w.Logger.Warn("a gate has gone without a last report, so bills no longer wait for it", "gate", gate.Name)
			}
		case !gone && !gate.Done:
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
