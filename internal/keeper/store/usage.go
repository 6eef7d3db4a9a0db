package store

import (
	"iter"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
	"github.com/tollgate/tollgate/internal/wire/pki"
)

// The store holds no count of usage. It says which files must exist, which parts of each gate's stream are in them,
// and how far each gate has reported. Package archive explains the whole.

const (
	// GateGoneAfter is how long a gate must go with no lease and no word, before it counts as silent.
	GateGoneAfter = 2 * time.Minute
	// maxOwed bounds the parts that a gate's row names, of which it has one for each stream. The latest are kept.
	maxOwed = 8
	// LeaseLag is how much later than a gate's last claim another keeper may think that it saw its lease.
	LeaseLag = 5 * time.Second
	// claimJitter is how far two claims' times can be out of order, since each is taken from the log's time as its keeper had it.
	claimJitter = time.Second

	// usageSweep is how many rows of each kind one command looks at, to delete those that have expired.
	usageSweep = 32
)

func sheetKind(hourly bool) []byte {
	if hourly {
		return []byte{'h'}
	}
	return []byte{'d'}
}

func sheetRow(s *nodev1.SheetName) []byte {
	return usageSheets.row(sheetKind(s.Hourly), number(s.Number), number(s.Id))
}

func reporterRow(keeper bool, name string) []byte {
	if keeper {
		return usageNodes.row([]byte("k" + name))
	}
	return usageNodes.row([]byte("g" + name))
}

// UsageSheet returns the version of a sheet that the store names, or nil.
func (r *reader) UsageSheet(of *nodev1.SheetName) *nodev1.SheetName {
	if s := new(nodev1.SheetName); r.read(sheetRow(of), s) {
		return s
	}
	return nil
}

// UsageEntered returns the last part of a stream that has been entered, or zero.
func (r *reader) UsageEntered(stream uint64) uint64 {
	return r.readNumber(usageStreams.row(number(stream)))
}

// UsageReporter returns the row of a keeper or a gate, or nil.
func (r *reader) UsageReporter(keeper bool, name string) *nodev1.UsageReporter {
	if row := new(nodev1.UsageReporter); r.read(reporterRow(keeper, name), row) {
		return row
	}
	return nil
}

// UsageSheets yields the name of every sheet.
func (v *View) UsageSheets() iter.Seq[*nodev1.SheetName] {
	return func(yield func(*nodev1.SheetName) bool) {
		for _, value := range v.under(usageSheets.row()) {
			s := new(nodev1.SheetName)
			if v.decode(value, s); !yield(s) {
				return
			}
		}
	}
}

// UsageGates returns the row of every gate that may hold counts, or did lately.
func (v *View) UsageGates() (gates []*nodev1.UsageReporter) {
	for _, value := range v.under(reporterRow(false, "")) {
		row := new(nodev1.UsageReporter)
		v.decode(value, row)
		gates = append(gates, row)
	}
	return gates
}

// Epoch returns the epoch that the state has reached.
func (v *View) Epoch() uint64 {
	return replog.Epoch(v.Head.Position.GetHistory(), v.Head.Position.GetTimekeeping().GetEra())
}

// Supersedes reports whether a file says more than the store's name for its sheet, which may be nil.
func Supersedes(file, named *nodev1.SheetName) bool {
	return named == nil || file.Version > named.Version || file.Version == named.Version && named.Lost
}

// UpTo returns the time up to which a node has reported. A time that is yet to come is from before the log's was put back, and says nothing.
func UpTo(r *nodev1.UsageReporter, now clock.UnixMillis) clock.UnixMillis {
	if r.GetThrough() > now {
		return 0
	}
	return r.GetThrough()
}

// IsSilent reports whether nothing has been heard of a gate for GateGoneAfter.
func IsSilent(gate *nodev1.UsageReporter, now clock.UnixMillis) bool {
	last := max(gate.Through, gate.Leased)
	return last > now || now-last > GateGoneAfter.Milliseconds()
}

// IsGone reports whether a keeper may have a gate's row deleted: the gate is silent, and has stopped, died or been written off.
func IsGone(gate *nodev1.UsageReporter, now clock.UnixMillis) bool {
	return IsSilent(gate, now) && gate.Done
}

// HasRestarted reports whether the sight of a gate shows that it has started again since it stopped.
// Just after the stop only the number of its start can show that, since the sight may be of the one before.
func HasRestarted(row, sight *nodev1.UsageReporter) bool {
	if sight.Start != 0 && sight.Start == row.Stopped {
		return false
	}
	isAnother := sight.Start != 0 && sight.Start != row.Start
	return row.Done && (sight.Leased > row.Through+LeaseLag.Milliseconds() || isAnother && sight.Leased >= row.Through-claimJitter.Milliseconds())
}

// OtherGates returns the name of the row that the silent gates of a gate's region share once they are too many, and that
// stands for a backlog which a gate has lost. No gate can have it.
func OtherGates(gate string) string { return pki.Region(gate) + "/(other gates)" }

// mergeGate makes bills wait for a region's shared row, for all the time for which they waited for one gate's.
func (t *txn) mergeGate(gate *nodev1.UsageReporter) {
	t.delete(reporterRow(false, gate.Name))
	gate.Name, gate.Leased, gate.Owed = OtherGates(gate.Name), max(gate.Through, gate.Leased), nil
	if others := t.UsageReporter(false, gate.Name); others != nil && !others.Done {
		gate.Through, gate.Leased = min(gate.Through, others.Through), max(gate.Leased, others.Leased)
	}
	t.put(reporterRow(false, gate.Name), gate)
}

// usage carries out a command about usage. Unless it is an operator's, it makes no version, and gates hear nothing of it.
func (t *txn) usage(author *nodev1.Author, c *nodev1.UsageCommand) Result {
	if len(c.Drafts) > 0 && (c.Epoch != t.ledgerEntry.Epoch || t.entry.Time > c.Deadline) {
		return refuse(Precondition, "the drafts may have been deleted")
	}
	for _, run := range c.Runs {
		if entered := t.UsageEntered(run.Stream); entered < run.Follows || entered >= run.First {
			return refuse(Conflict, "part %d of a stream is not the next after part %d", run.First, entered)
		}
	}
	for _, run := range c.Runs {
		t.advanceStream(run.Stream, run.Last, run.Day)
	}
	day := int64(0)
	for _, names := range [][]*nodev1.SheetName{c.Drafts, c.Adopted} {
		for _, s := range names {
			if Supersedes(s, t.UsageSheet(s)) {
				t.put(sheetRow(s), s)
			}
			if s.Hourly {
				day = max(day, s.Number/24)
			} else {
				day = max(day, s.Number)
			}
		}
	}
	for _, mark := range c.AdoptedMarks {
		t.advanceStream(mark.Stream, mark.Number, day)
	}
	for _, r := range c.Reporters {
		t.noteReporter(r)
	}
	for _, name := range c.Gone {
		if gate := t.UsageReporter(false, name); gate != nil && IsGone(gate, t.entry.Time) {
			t.delete(reporterRow(false, name))
		}
	}
	for _, name := range c.Merged {
		if gate := t.UsageReporter(false, name); gate != nil && !gate.Done && IsSilent(gate, t.entry.Time) {
			t.mergeGate(gate)
		}
	}
	t.sweepUsage()
	if c.Note == "" {
		return Result{Version: t.head.Version}
	}
	t.writeOff(c)
	return t.addToAudit(author, "", c.Note)
}

// advanceStream raises a stream's row. That lasts until its latest day expires, since until then an old disk could bring its parts again.
func (t *txn) advanceStream(stream, part uint64, day int64) {
	row := usageStreams.row(number(stream))
	value, _ := t.get(row)
	t.set(row, append(number(max(numberIn(value), part)), number(max(int64(numberIn(afterNumber(value))), day))...))
}

// noteReporter takes a claim, or the sight of a lease. Either may come late, by way of another keeper.
func (t *txn) noteReporter(news *nodev1.UsageReporter) {
	now := t.entry.Time
	news.Through, news.Leased = min(news.Through, now), min(news.Leased, now)
	row, owed := t.UsageReporter(news.Keeper, news.Name), news.Owed
	news.Owed = nil
	switch {
	case row == nil || news.Keeper || max(row.Through, row.Leased) > now:
		if row = news; row.Through == 0 {
			row.Through = row.Leased - LeaseLag.Milliseconds() // it decided nothing before its first lease
		}
	case news.Start != 0 && news.Start == row.Stopped: // that start has said all that it will, whatever time this has
	case news.Stopped != 0 && news.Stopped == row.Start && news.Through <= row.Through: // a keeper that is out of touch has dated it
		row.Done = true
	case news.Through != 0 && max(news.Through-row.Through, row.Through-news.Through) <= claimJitter.Milliseconds():
		row.Through, row.Done = max(row.Through, news.Through), row.Done || news.Done // a gate that starts again claims later than this
		if news.Done {
			row.Start = news.Start
		}
	case news.Through > row.Through:
		t.keepLostBacklog(row, news.Through)
		row.Through, row.Done, row.Start = news.Through, news.Done, news.Start
	case HasRestarted(row, news):
		row.Done = false
	}
	if row.Done && news.Stopped != 0 && news.Stopped == row.Start {
		row.Stopped = news.Stopped
	}
	for _, part := range owed {
		row.Owed = append(slices.DeleteFunc(row.Owed, func(p *nodev1.OwedPart) bool { return p.Stream == part.Stream && p.At <= part.At }), part)
	}
	row.Owed = slices.DeleteFunc(row.Owed, func(p *nodev1.OwedPart) bool {
		return p.At < row.Through || p.At > now || t.UsageEntered(p.Stream) >= p.Number
	})
	row.Owed = row.Owed[max(len(row.Owed)-maxOwed, 0):]
	row.Leased, row.History = max(row.Leased, news.Leased), news.History
	t.put(reporterRow(row.Keeper, row.Name), row)
}

// keepLostBacklog is told that a gate claims to have nothing left from before a time. If a part that it had by then is not entered,
// it has lost that, as with its disk. Bills for that time must then go on waiting, until they are written off.
func (t *txn) keepLostBacklog(gate *nodev1.UsageReporter, through clock.UnixMillis) {
	for _, p := range gate.Owed {
		if !gate.Done && p.At < through && t.UsageEntered(p.Stream) < p.Number {
			t.mergeGate(&nodev1.UsageReporter{Name: gate.Name, Through: gate.Through, Leased: p.At, History: gate.History})
		}
	}
}

// writeOff marks what an operator has given up, unless there has been news of it since the keeper looked.
func (t *txn) writeOff(c *nodev1.UsageCommand) {
	for _, s := range c.Lost {
		if t.UsageSheet(s).GetVersion() <= s.Version {
			s.Lost = true
			t.put(sheetRow(s), s)
		}
	}
	for _, r := range c.LostReporters {
		if t.UsageReporter(r.Keeper, r.Name).GetThrough() == r.Through {
			r.Done = true
			t.put(reporterRow(r.Keeper, r.Name), r)
		}
	}
}

// sweepUsage deletes a few rows that have expired. Streams are in no order of time, so each command looks at others.
func (t *txn) sweepUsage() {
	// A day's grace keeps the store from dropping a name that a keeper a moment behind would adopt again.
	firstDay := max((t.entry.Settled-usage.KeepDays.Milliseconds())/(24*time.Hour).Milliseconds()-2, 0)
	firstHour := max((t.entry.Settled-usage.KeepHours.Milliseconds())/time.Hour.Milliseconds()-2, 0)
	var expired [][]byte
	sweep := func(from, to []byte, isExpired func(value []byte) bool) {
		seen := 0
		t.scan(from, to, func(key, value []byte) bool {
			if isExpired(value) {
				expired = append(expired, append([]byte(nil), key...))
			}
			seen++
			return seen < usageSweep
		})
	}
	for hourly, first := range map[bool]int64{false: firstDay, true: firstHour} {
		sweep(usageSheets.row(sheetKind(hourly)), usageSheets.row(sheetKind(hourly), number(first)), func([]byte) bool { return true })
	}
	isOver := func(value []byte) bool { return int64(numberIn(afterNumber(value))) < firstDay }
	somewhere := usageStreams.row(hash(string(number(t.entry.Index))))
	sweep(usageStreams.row(), somewhere, isOver)
	sweep(somewhere, prefixEnd(usageStreams.row()), isOver)
	for _, key := range expired {
		t.delete(key)
	}
}
