package archive

import (
	"cmp"
	"context"
	"iter"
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
// Each start of a gate has a row. One that is paused or cut off is as silent as one that has crashed, and still has its last counts.
// So bills wait until it claims again or is written off. They stop waiting by themselves only if the log has all of its calls but those
// that a crash may lose, and its process is known to have ended: by its lifeline, or by what a later start finds in its data folder (store.IsOver).

const (
	// sightsKept outlasts the pause between two turns, and ends before the row of a gate that has stopped is deleted.
	sightsKept = time.Minute
	// urgentEvery is how often a keeper looks for news that cannot wait for a turn, and contestedEvery how often
	// the log hears that a start is still running beside a later one.
	urgentEvery, contestedEvery = 500 * time.Millisecond, time.Second
	// deathsKept is how long a death waits for the gate's last parts to be entered, in a keeper's time in touch.
	deathsKept = 10 * time.Minute
	// maxSilentGates bounds the rows of one region's silent gates. Any more share a row, which only a write-off ends.
	maxSilentGates = 256
)

// A gateStart is one run of a gate's process.
type gateStart struct {
	name  string
	start uint64
}

// byStart has a value for each start of each gate. A stolen key can make up starts, so it keeps only so many of one name.
type byStart[T any] map[string]map[uint64]T

func (b byStart[T]) put(g gateStart, value T) {
	if b[g.name] == nil {
		b[g.name] = map[uint64]T{}
	}
	starts := b[g.name]
	starts[g.start] = value
	for start := range starts {
		if len(starts) > store.MaxStarts && start != g.start {
			delete(starts, start)
		}
	}
}

func (b byStart[T]) all() iter.Seq2[gateStart, T] {
	return func(yield func(gateStart, T) bool) {
		for name, starts := range b {
			for start, value := range starts {
				if !yield(gateStart{name, start}, value) {
					return
				}
			}
		}
	}
}

func (b byStart[T]) deleteFunc(del func(gateStart, T) bool) {
	for name, starts := range b {
		if maps.DeleteFunc(starts, func(start uint64, value T) bool { return del(gateStart{name, start}, value) }); len(starts) == 0 {
			delete(b, name)
		}
	}
}

// proofLanes has what gates' asks and lifelines have lately shown.
type proofLanes struct {
	mu   sync.Mutex // guards the rest, and each sight
	seen byStart[*sight]
	died byStart[time.Duration] // on the monotonic clock, since the log's time stands still while this keeper is out of touch
}

// A sight has the first and the latest ask of one start, in the log's time.
type sight struct {
	first, last clock.UnixMillis
	owed        *nodev1.OwedPart // the latest that it has named; or nil
	noted       bool             // the store has a row for it, and knows of owed
}

// GateAsked is told of a lane's first ask for proofs, and of each that shows a lease or names an owed part.
func (a *Archive) GateAsked(name string, start, owedStream, owedNumber uint64) {
	if a.format() == 0 {
		return
	}
	l, now := &a.writer.lanes, a.Store.Position().GetTime()
	// Out of touch, its time may be far behind, and a part that is dated too early is taken for lost. Dropped counts are lost anyway.
	owes := owedNumber != 0 && (a.isInTouch() || owedStream == usage.DroppedStream(start))
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.seen[name][start]
	if s == nil {
		s = &sight{first: now}
		l.seen.put(gateStart{name, start}, s)
	}
	if s.last = now; owes {
		s.noted = s.noted && s.owed.GetStream() == owedStream && s.owed.GetNumber() == owedNumber
		s.owed = &nodev1.OwedPart{Stream: owedStream, Number: owedNumber, At: now}
	}
}

// keepNoting tells the log of new starts and of owed parts at once. A turn can be 30 s away, and by then
// this keeper and the gate may both be lost, with all that they knew.
func (w *writer) keepNoting(ctx context.Context) {
	for clock.AwaitBeat(ctx, urgentEvery) {
		w.noteUrgent(ctx)
	}
}

func (w *writer) noteUrgent(ctx context.Context) {
	if c := new(nodev1.UsageCommand); w.lanes.mayBeUrgent() && w.isInTouch() {
		if w.view(func(v *store.View) { w.addSights(c, v, false) }); len(c.Reporters) > 0 {
			_ = w.propose(ctx, c) // the next look shows what came of it
		}
	}
}

func (l *proofLanes) mayBeUrgent() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	for gate, s := range l.seen.all() {
		if !s.noted || len(l.seen[gate.name]) > 1 {
			return true
		}
	}
	return false
}

// addSights adds what the store lacks of the gates' asks. Only a turn says that a gate which makes no claims still holds a lease.
func (w *writer) addSights(c *nodev1.UsageCommand, v *store.View, inTurn bool) {
	now := v.Head.Position.Time
	for gate, s := range w.lanes.sights(w.Store.Position().GetTime(), inTurn) {
		row, news := v.UsageGate(gate.name, gate.start), &nodev1.UsageReporter{Name: gate.name, Start: gate.start, Began: s.first, Leased: s.last, History: v.Head.Position.History}
		if s.owed != nil && !store.HasClaimed(row, s.owed) && v.IsUnentered(s.owed) && !store.Owes(row, s.owed) && !row.GetDone() {
			news.Owed = []*nodev1.OwedPart{s.owed}
		}
		last, isLater := max(row.GetThrough(), row.GetLeased()), func(other *nodev1.UsageReporter) bool { return other.Began > row.Began }
		switch {
		case len(c.Reporters) >= 2*maxRows:
		case row == nil && s.noted && now-s.last >= inTouchFor.Milliseconds(): // the store has let go of it
		case row == nil && news.Owed == nil && now-s.last > sightsKept.Milliseconds(): // likewise, while this keeper was away
			w.lanes.setNoted(gate, s.owed)
		case row == nil, news.Owed != nil, store.HasReturned(row, s.last),
			!row.Done && inTurn && (last > now || s.last-last >= noteEvery.Milliseconds()),
			!row.Done && s.last-row.Leased >= contestedEvery.Milliseconds() && (row.Replaced || slices.ContainsFunc(v.UsageStarts(gate.name), isLater)):
			c.Reporters = append(c.Reporters, news)
		default:
			w.lanes.setNoted(gate, s.owed)
		}
	}
}

// sights forgets the old ones, and returns all the rest, or only those that may be urgent.
func (l *proofLanes) sights(now clock.UnixMillis, all bool) map[gateStart]sight {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.seen.deleteFunc(func(_ gateStart, s *sight) bool {
		isOld := s.last-now > sightsKept.Milliseconds() || now-s.last > sightsKept.Milliseconds() // the first, if the log's time is put back
		return isOld && (s.noted || s.owed == nil || s.last > now)
	})
	sights := map[gateStart]sight{}
	for gate, s := range l.seen.all() {
		if all || !s.noted || len(l.seen[gate.name]) > 1 {
			sights[gate] = *s
		}
	}
	return sights
}

func (l *proofLanes) setNoted(gate gateStart, owed *nodev1.OwedPart) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.seen[gate.name][gate.start]; s != nil && s.owed.GetStream() == owed.GetStream() && s.owed.GetNumber() == owed.GetNumber() {
		s.noted = true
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
	if start != 0 && len(l.died) < 2*maxRows {
		l.died.put(gateStart{name, start}, a.Clock.Now().Mono)
		a.writer.hurry()
	}
}

// addDeaths adds a last claim for each gate that has died with no more unentered than a crash may lose.
// Of one that was further behind it says only that it has ended, so that a later start may answer for it.
func (w *writer) addDeaths(t *turn, v *store.View) {
	l, now := &w.lanes, w.Clock.Now()
	// The log's time stands still while most voters' disks stall, though proofs go on and gates decide.
	mono, lag := now.Mono, max(time.Unix(0, now.Wall).UnixMilli()-v.Head.Position.Time, 0)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.died.deleteFunc(func(_ gateStart, at time.Duration) bool { return mono-max(at, t.inTouchSince) > deathsKept })
	for gate, died := range l.died.all() {
		row := v.UsageGate(gate.name, gate.start)
		at, through := v.Head.Position.Time-(mono-died).Milliseconds(), row.GetThrough()
		if claim := t.claims[gate]; claim != nil {
			through = max(through, claim.through)
		}
		switch {
		case len(t.command.Reporters) >= 2*maxRows, t.unfinished[gate]:
		case at+lag-through <= usage.CrashLoss.Milliseconds():
			t.command.Reporters = append(t.command.Reporters, &nodev1.UsageReporter{
				Name: gate.name, Start: gate.start, Through: max(at, through), Done: true, Died: true, History: v.Head.Position.History,
			})
			t.deaths = append(t.deaths, gate)
		case row != nil && !row.Ended: // the death is kept, since another keeper may yet enter a later claim
			t.command.Reporters = append(t.command.Reporters, &nodev1.UsageReporter{Name: gate.name, Start: gate.start, Ended: true})
		}
	}
}

// recorded lets go of deaths that the store has.
func (l *proofLanes) recorded(deaths []gateStart) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.died.deleteFunc(func(gate gateStart, _ time.Duration) bool { return slices.Contains(deaths, gate) })
}

// addGone adds the gates whose rows are to be deleted, or merged.
func (w *writer) addGone(c *nodev1.UsageCommand, v *store.View) {
	now, silent := v.Head.Position.Time, map[string][]*nodev1.UsageReporter{} // by region
	for _, gate := range v.UsageGates() {
		switch region := pki.Region(gate.Name); {
		case !store.IsSilent(gate, now):
		case v.IsOver(gate, now):
			if len(c.Gone) < maxRows {
				c.Gone = append(c.Gone, gate.Name)
			}
		default:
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
