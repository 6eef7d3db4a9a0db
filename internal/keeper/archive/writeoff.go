package archive

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	v1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/keeper/store"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// A write-off gives up the counts of some hours, and of no other time. A file goes only if all of its period is in those hours.
// A node's row keeps the spans that have been given up, and is done once they cover all that it may have.

const (
	forEver = clock.UnixMillis(math.MaxInt64)
	// recentWriteOffs names a row among the keepers'. It lists spans that may concern rows which are yet to be made.
	recentWriteOffs = "(recent write-offs)"
	// These bound the spans of one node's row, and of that list. One that is left out costs another write-off at worst.
	maxSpans, maxRecent = 16, 128
)

// spans are times that have been written off, in any order.
type spans []*nodev1.WrittenOff

// cover reports whether they leave out nothing from one time until another. If that is no time at all, they must have the first.
func (ss spans) cover(from, until clock.UnixMillis) bool {
	for {
		i := slices.IndexFunc(ss, func(s *nodev1.WrittenOff) bool { return s.From <= from && from < s.Until })
		if i < 0 {
			return false
		} else if from = ss[i].Until; from >= until {
			return true
		}
	}
}

// areEndless reports whether a node has been given up for all time to come.
func (ss spans) areEndless() bool {
	return slices.ContainsFunc(ss, func(s *nodev1.WrittenOff) bool { return s.Until == forEver })
}

// with returns them with one more, joined to any that it touches.
func (ss spans) with(from, until clock.UnixMillis) (joined spans) {
	for _, s := range ss {
		if s.From <= until && from <= s.Until {
			from, until = min(from, s.From), max(until, s.Until)
		} else {
			joined = append(joined, s)
		}
	}
	return append(joined[max(len(joined)+1-maxSpans, 0):], &nodev1.WrittenOff{From: from, Until: until})
}

func recentSpans(v *store.View, match func(*nodev1.WrittenOff) bool) (found spans) {
	for _, s := range v.UsageKeeper(recentWriteOffs).GetWrittenOff() {
		if match(s) {
			found = found.with(s.From, s.Until)
		}
	}
	return found
}

// writtenOffOfStart returns the past times for which one start of a gate was given up, though it may have returned since.
func writtenOffOfStart(v *store.View, start uint64) spans {
	return recentSpans(v, func(s *nodev1.WrittenOff) bool { return start != 0 && s.Start == start })
}

// writtenOffOfSample returns the times for which the loss of a sample has been given up. If a log has a write-off and lacks
// a sheet that was named at an earlier version, the sheet was lost before that write-off.
func writtenOffOfSample(v *store.View, sample *nodev1.SheetName) spans {
	return recentSpans(v, func(s *nodev1.WrittenOff) bool { return sample.NamedAt != 0 && sample.NamedAt < s.LostBefore })
}

// keptSince returns a time before which no bill shows anything.
func keptSince(v *store.View) clock.UnixMillis {
	return v.Head.Position.Time - usage.KeepDays.Milliseconds()
}

// ErrLeftOut means that a write-off leaves out some of what its bills wait for.
var ErrLeftOut = errors.New("some counts cannot be written off yet")

// A writeOff is a command in the making.
type writeOff struct {
	*Archive
	v *store.View
	// For nodes, until is forEver if the hours reach the present, since a silent node has nothing later.
	from, until clock.UnixMillis

	command *nodev1.UsageCommand
	recent  spans    // to add to that list
	what    []string // that is given up, in words
	heard   []string // that is left out
}

// WriteOff returns the command that gives up what the bills for some hours are waiting for, and says in words what that is.
// If the error is ErrLeftOut, the command is good, but leaves out what the error names.
func (a *Archive) WriteOff(v *store.View, from, to time.Time) (c *nodev1.UsageCommand, what []string, err error) {
	level, busy := a.level(a.folder.progress())
	if busy || !a.history.checked.Load() || !isMajority(a.Members(), func(m *nodev1.Member) bool { _, ok := level[m.Name]; return ok }) {
		return nil, nil, errors.New("is still copying usage, and cannot tell yet what is lost: ask again, or ask another keeper")
	}
	q := Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: from, To: to}
	w := &writeOff{Archive: a, v: v, from: q.start().UnixMilli(), until: q.end().UnixMilli(), command: new(nodev1.UsageCommand)}
	present := a.present(v)
	if w.addFiles(present); w.from <= present { // no node has anything of a later time
		if w.until >= present {
			w.until = forEver
		}
		w.addNodes(q)
	}
	what = slices.Compact(w.what) // the rows of samples all read alike
	w.command.Note = fmt.Sprintf("write off usage from %s until %s: %s", q.start().UTC().Format(time.RFC3339), q.end().UTC().Format(time.RFC3339), some(what))
	return w.command, what, w.leftOut()
}

// TooSoonFor fails with ErrLeftOut if a gate has fallen silent so lately that the bills for some hours have yet to wait for it.
func (a *Archive) TooSoonFor(v *store.View, from, to time.Time, isHeard func(gate string) bool) error {
	q, now, w := Query{Period: v1.UsagePeriod_USAGE_PERIOD_HOUR, From: from, To: to}, v.Head.Position.Time, new(writeOff)
	_, awaited := a.awaited(v, q, nil)
	_, soon := a.awaitedAt(v, q, nil, now+(showsWithin-usage.CrashLoss).Milliseconds()) // a gate that has claimed since has missed no round
	for _, gate := range soon {
		if !isHeard(gate.Name) && !slices.ContainsFunc(awaited, func(g *nodev1.UsageReporter) bool { return proto.Equal(g, gate) }) && pki.CheckName(gate.Name) == nil {
			w.heard = append(w.heard, gate.Name)
		}
	}
	return w.leftOut()
}

func (w *writeOff) addNodes(q Query) {
	keepers, gates := w.awaited(w.v, q, w.Silent())
	if gap := w.gapSinceBackup(w.v); gap != nil { // no turn has recorded it yet, and none would once the files are written off
		if w.command.Reporters = append(w.command.Reporters, gap); w.until > gap.Through {
			gates = append(gates, gap)
		}
	}
	for _, name := range keepers {
		w.addKeeper(name)
	}
	for _, gate := range gates {
		w.addGate(gate)
	}
	w.addRetired(q)
	w.addRecent()
}

func (w *writeOff) addFiles(present clock.UnixMillis) {
	isWithin := func(k key) bool {
		start, end := k.span()
		isOpen := start.UnixMilli() <= present && present <= w.until
		return w.from <= start.UnixMilli() && (end.UnixMilli() <= w.until || isOpen)
	}
	missing, _ := w.compare(w.v, isWithin)
	missing = append(missing, slices.DeleteFunc(w.unnamedDamage(w.v), func(f file) bool { return !isWithin(f.key) })...)
	for _, f := range missing {
		w.command.Lost = append(w.command.Lost, f.name())
	}
	for _, period := range periodsOf(missing) {
		w.what = append(w.what, "the missing files for "+period)
	}
}

// giveUp adds a node to the command, for all time if nothing that it may have is left. It returns the row there.
func (w *writeOff) giveUp(node *nodev1.UsageReporter, what string) *nodev1.UsageReporter {
	from, until := unreported(w.v, node)
	from, node = max(from, keptSince(w.v)), proto.CloneOf(node)
	if node.WrittenOff = spans(node.WrittenOff).with(w.from, w.until); spans(node.WrittenOff).cover(from, until) {
		node.WrittenOff = nil
	} else {
		what += ", for these hours only"
	}
	w.command.LostReporters, w.what = append(w.command.LostReporters, node), append(w.what, what)
	return node
}

func (w *writeOff) addKeeper(name string) {
	node := w.giveUp(cmp.Or(w.v.UsageKeeper(name), &nodev1.UsageReporter{Name: name, Keeper: true}), "whatever only "+name+" has")
	if len(node.WrittenOff) == 0 {
		node.History = w.v.Head.Position.History
	}
}

func (w *writeOff) addGate(gate *nodev1.UsageReporter) {
	at := w.v.Head.Position
	if w.mayBeRemembered(gate, at.Time) {
		w.heard = append(w.heard, gate.Name)
		return
	}
	node := w.giveUp(gate, store.Unreported(gate))
	isRestoresLoss := gate.Name == sinceBackup || gate.Name == sinceCopy
	switch {
	case isRestoresLoss && gate.Through <= w.backupTime(w.v): // it reaches back to the first loss, so no later sample may undo this
		given := &nodev1.WrittenOff{From: w.from, Until: w.until, LostBefore: versionOf(w.v)}
		if len(node.WrittenOff) == 0 {
			given.From, given.Until = 0, forEver
			w.command.Reporters = append(w.command.Reporters, &nodev1.UsageReporter{Name: lastRestore, Keeper: true, Done: true, Start: at.Resumed, History: at.History})
		}
		w.recent = append(w.recent, given)
	case pki.CheckName(gate.Name) == nil:
		w.recent = append(w.recent, &nodev1.WrittenOff{From: w.from, Until: min(w.until, at.Time), Start: gate.Start})
	}
}

func (w *writeOff) addRecent() {
	if len(w.recent) > 0 {
		all := slices.Concat(w.v.UsageKeeper(recentWriteOffs).GetWrittenOff(), w.recent)
		w.command.Reporters = append(w.command.Reporters, &nodev1.UsageReporter{Name: recentWriteOffs, Keeper: true, WrittenOff: all[max(len(all)-maxRecent, 0):]})
	}
}

func (w *writeOff) leftOut() error {
	if len(w.heard) == 0 {
		return nil
	}
	return fmt.Errorf("%w, since it is too soon to write off %s: ask again after %.0f s of silence, or bills could wait again",
		ErrLeftOut, some(slices.Compact(w.heard)), (sightsKept + noteEvery).Seconds())
}

// mayBeRemembered reports whether a keeper may still have an ask of a gate's, which it would take for its return from a write-off.
func (a *Archive) mayBeRemembered(gate *nodev1.UsageReporter, now clock.UnixMillis) bool {
	last := max(gate.Through, gate.Leased)
	if pki.CheckName(gate.Name) != nil || last > now { // the row is no one gate's, or the log's time has been put back
		return false
	} else if len(a.Members()) > 1 {
		last += noteEvery.Milliseconds() // another keeper tells the log of asks only so often
	}
	l := &a.writer.lanes
	l.mu.Lock()
	defer l.mu.Unlock()
	if s := l.seen[gate.Name][gate.Start]; s != nil {
		last = max(last, s.last)
	}
	return last > gate.Through+store.LeaseLag.Milliseconds() && now-last <= sightsKept.Milliseconds()
}
