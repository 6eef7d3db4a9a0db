package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// showsWithin is how much a bill may lack at the end of a period that is still going on.
const showsWithin = time.Minute

// callerAhead is how far a caller's clock may be ahead, when it asks for a period that it takes to have ended.
const callerAhead = 5 * time.Second

// A Doubt is a reason to think that an answer would lack some counts.
type Doubt struct {
	Why    string   // for an operator, to follow "since"
	Silent []string // keepers
}

// Doubt returns nil if this keeper has every count that a query asks for. Of a period that is not over, that
// leaves out the last minute. The view must have been proved.
func (a *Archive) Doubt(v *store.View, q Query) *Doubt {
	now := a.Settled()
	wanted := func(k key) bool { _, _, wanted := q.row(k, now); return wanted }
	present := a.present(v)
	silent, late := a.awaitedAt(v, q, a.Silent(), present)
	missing, unnamed := a.compare(v, wanted)
	missing = append(missing, slices.DeleteFunc(a.unnamedDamage(v), func(f file) bool { return !wanted(f.key) })...)
	switch {
	case len(silent) > 0:
		return &Doubt{"it does not have the latest from " + some(silent), silent}
	case a.folder.progress().unsaved:
		return &Doubt{Why: "it cannot read or save some files that its last start left, which its log names"}
	case !a.hasCaughtUp() && len(missing) == 0:
		return &Doubt{Why: "it is still checking and copying the history"}
	case len(missing) > 0:
		return &Doubt{Why: fmt.Sprintf("a file for %s is damaged or missing, and no keeper has sent a good copy (%s)", some(periodsOf(missing)), missing[0])}
	case len(unnamed) > 0:
		return &Doubt{Why: fmt.Sprintf("a file for %s has yet to reach a majority of regions", some(periodsOf(unnamed)))}
	case q.outruns(v.Head.Position.Time, present):
		return &Doubt{Why: "the log's time is over a minute behind this keeper's clock, and later counts cannot have been entered"}
	case len(late) > 0:
		var gates []string
		for _, gate := range late {
			gates = append(gates, store.Unreported(gate))
		}
		return &Doubt{Why: "it awaits " + some(slices.Compact(gates))}
	case len(a.lostRosters(v)) > 0 || a.gapSinceBackup(v) != nil:
		return &Doubt{Why: "it has yet to record what a restore may have lost"}
	case a.isEnding(v, q):
		return &Doubt{Why: "the period is only just ending"}
	case a.mayLackGates(v, q):
		return &Doubt{Why: "the period has only just ended, and a keeper has yet to say which gates came in it"}
	}
	return nil
}

// awaited returns those of the silent keepers, and the gates, that may have counts for a query which the store does not know of.
func (a *Archive) awaited(v *store.View, q Query, silent []string) (keepers []string, gates []*nodev1.UsageReporter) {
	return a.awaitedAt(v, q, silent, v.Head.Position.Time)
}

// present is the time from which a bill's last minute is measured. The log's time will not do, since it
// stands still while most disks stall or there is no leader, and gates may go on deciding.
func (a *Archive) present(v *store.View) clock.UnixMillis {
	return max(v.Head.Position.Time, time.Unix(0, a.Clock.Now().Wall).UnixMilli())
}

// outruns reports whether a query needs the calls of some time that the log has not reached.
func (q Query) outruns(logTime, present clock.UnixMillis) bool {
	return max(q.start().UnixMilli(), logTime) < min(q.end().UnixMilli(), present-showsWithin.Milliseconds())
}

// awaitedAt is awaited for a bill that is made at some time, which the log may not have reached.
func (a *Archive) awaitedAt(v *store.View, q Query, silent []string, present clock.UnixMillis) (keepers []string, gates []*nodev1.UsageReporter) {
	now := v.Head.Position.Time
	end := q.end().UnixMilli()
	need, over := max(q.endedBy(now), min(end, present-showsWithin.Milliseconds())), end <= now
	reported := map[string]bool{} // by region
	for _, gate := range v.UsageGates() {
		if store.UpTo(gate, now) >= need {
			reported[pki.Region(gate.Name)] = true
		} else if !isRetired(v, gate) && !v.IsOver(gate, now) && q.needs(v, gate, need) {
			gates = append(gates, gate)
		}
	}

	// A keeper that is out of reach has no count that a gate lacks, once the log has adopted its files. But its region may be cut
	// off with it, and have gates of which the log has not heard. One that is in reach is silent because it has more to copy.
	inReach := a.inReach()
	return slices.DeleteFunc(silent, func(name string) bool {
		row := v.UsageKeeper(name)
		if inReach[name] || row == nil {
			return false
		}
		hasReported := row.Done || hasYetToStart(v, name) || reported[pki.Region(name)] || over && store.UpTo(row, now) >= need
		return row.History == v.Head.Position.History && hasReported || !q.needs(v, row, need)
	}), gates
}

func hasYetToStart(v *store.View, keeper string) bool {
	return slices.ContainsFunc(v.Head.Position.Members, func(m *nodev1.Member) bool { return m.Name == keeper && m.Incarnation == 0 })
}

// Expect gives a row to a keeper that is about to be added. One with no row may have files of any time, so every bill would wait for it.
func (a *Archive) Expect(ctx context.Context, keeper string) {
	var row *nodev1.UsageReporter
	a.view(func(v *store.View) {
		at := v.Head.Position
		if slices.ContainsFunc(at.Members, func(m *nodev1.Member) bool { return m.Name == keeper }) {
			return
		}
		var through clock.UnixMillis
		if isFirstPast := len(v.Head.Lost) == 0 && at.LeftOff == 0; isFirstPast {
			through = at.Time
		}
		for _, m := range at.Members { // or else only after a turn, since this row would pass for the first since a restore
			if turn := v.UsageKeeper(m.Name); turn.GetHistory() == at.History {
				through = max(through, turn.GetThrough())
			}
		}
		if through > 0 {
			row = &nodev1.UsageReporter{Name: keeper, Keeper: true, Through: through, History: at.History}
		}
	})
	if row != nil && pki.CheckName(keeper) == nil {
		_ = a.writer.propose(ctx, &nodev1.UsageCommand{Reporters: []*nodev1.UsageReporter{row}}) // if it fails, bills only wait until the keeper starts
	}
}

// inReach returns the keepers whose files this one is copying.
func (a *Archive) inReach() map[string]bool {
	inReach := map[string]bool{}
	a.copier.update(func() {
		for s := range a.copier.sources {
			inReach[s.keeper] = true
		}
	})
	return inReach
}

// isEnding reports whether one of a query's periods is still going on by the log, though its caller may take it to be over, and so expect every call.
func (a *Archive) isEnding(v *store.View, q Query) bool {
	return v.Head.Position.Time < q.endedBy(a.present(v)+callerAhead.Milliseconds())
}

// mayLackGates reports whether a gate may have started so late in a period that has ended that it has no row yet.
// Each keeper's turn gives rows to the gates that it has seen, and one that is in touch takes a turn within showsWithin.
func (a *Archive) mayLackGates(v *store.View, q Query) bool {
	now := v.Head.Position.Time
	end := q.endedBy(now)
	return now-end < showsWithin.Milliseconds() && slices.ContainsFunc(a.Members(), func(m *nodev1.Member) bool {
		row := v.UsageKeeper(m.Name)
		return !row.GetDone() && store.UpTo(row, now) < end
	})
}

// unreported returns the time of which a node may have counts that the store lacks. For a gate that ends after its last lease,
// by when the keepers would have said, several times over, that it holds another.
func unreported(v *store.View, node *nodev1.UsageReporter) (from, until clock.UnixMillis) {
	now, last := v.Head.Position.Time, max(node.Through, node.Leased)
	from = store.UpTo(node, now)
	switch isRestored := node.History != v.Head.Position.History; {
	case node.Keeper && isRestored: // it may have files of any day that the backup does not name
		return 0, forEver
	case node.Keeper, isRestored, last > now: // the row does not know of the last lease
		return from, forEver
	}
	return from, last + store.GateGoneAfter.Milliseconds()
}

// needs reports whether a query, as far as a time, may lack counts of a node that is behind, which nobody has written off.
func (q Query) needs(v *store.View, node *nodev1.UsageReporter, need clock.UnixMillis) bool {
	from, until := unreported(v, node)
	if start := q.start().UnixMilli(); until != forEver && start > min(until, v.Head.Position.Time) {
		return false
	} else if from = max(from, start); len(node.WrittenOff) == 0 {
		return true
	}
	return !spans(node.WrittenOff).cover(max(from, keptSince(v)), min(need, until))
}

// start and end return the time that a query's periods cover.
func (q Query) start() time.Time { start, _ := q.periodAt(q.From); return start }
func (q Query) end() time.Time   { _, end := q.periodAt(q.To.Add(-time.Nanosecond)); return end }

// endedBy returns the end of the last of a query's periods that is over at some time, or zero if none is.
func (q Query) endedBy(at clock.UnixMillis) clock.UnixMillis {
	if current, _ := q.periodAt(time.UnixMilli(at)); current.After(q.start()) {
		return min(current.UnixMilli(), q.end().UnixMilli())
	}
	return 0
}

func (q Query) periodAt(t time.Time) (start, end time.Time) {
	start = t.UTC().Truncate(24 * time.Hour)
	switch q.Period {
	case v1.UsagePeriod_USAGE_PERIOD_HOUR:
		return t.Truncate(time.Hour), t.Truncate(time.Hour).Add(time.Hour)
	case v1.UsagePeriod_USAGE_PERIOD_MONTH:
		start = start.AddDate(0, 0, 1-start.Day())
		return start, start.AddDate(0, 1, 0)
	}
	return start, start.AddDate(0, 0, 1)
}

// some lists the first few of many things.
func some(things []string) string {
	const few = 8
	if len(things) > few {
		return fmt.Sprintf("%s and %d more, up to %s", strings.Join(things[:few], ", "), len(things)-few, things[len(things)-1])
	}
	return strings.Join(things, ", ")
}

func periodsOf(files []file) (periods []string) {
	for _, f := range files {
		periods = append(periods, f.period())
	}
	slices.Sort(periods)
	return slices.Compact(periods)
}

const hourLayout = "2006-01-02T15"

// period names a sheet's hour or day, as `tollgate usage` does.
func (k key) period() string {
	start, _ := k.span()
	if k.kind == hourSheet {
		return start.Format(hourLayout)
	}
	return start.Format(time.DateOnly)
}
