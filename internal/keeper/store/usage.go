package store

import (
	"cmp"
	"iter"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/usage"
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
	// heardFor is how long a start that has been replaced must go unheard, before it is taken to have ended.
	// It is also how late a running keeper may date an ask, since a lane ends after a shorter silence. A later date only makes bills wait for more.
	heardFor = 3 * time.Second
	// MaxStarts bounds the rows of one gate.
	MaxStarts = 16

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

func bucketRow(bucket int64) []byte { return usageNodes.row([]byte("b"), number(bucket)) }

// UsesBucket returns the row of a file of last uses, which is empty if the log has not heard of it.
func (r *reader) UsesBucket(bucket int64) *nodev1.UsesBucket {
	row := &nodev1.UsesBucket{Number: bucket}
	r.read(bucketRow(bucket), row)
	return row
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

// Epoch returns the epoch that the state has reached.
func (v *View) Epoch() uint64 {
	return replog.Epoch(v.Head.Position.GetHistory(), v.Head.Position.GetTimekeeping().GetEra())
}

// Supersedes reports whether a file says more than the store's name for its sheet, which may be nil.
func Supersedes(file, named *nodev1.SheetName) bool {
	return named == nil || file.Version > named.Version || file.Version == named.Version && named.Lost
}

// LacksSheet reports whether the store names neither a version of a sheet nor a later one.
func (r *reader) LacksSheet(s *nodev1.SheetName) bool {
	return r.UsageSheet(s).GetVersion() < s.Version
}

// IsUnentered reports whether the store lacks a part.
func (r *reader) IsUnentered(p *nodev1.OwedPart) bool { return r.UsageEntered(p.Stream) < p.Number }

// usage carries out a command about usage. Unless it is an operator's, it makes no version, and gates hear nothing of it.
func (t *txn) usage(author *nodev1.Author, c *nodev1.UsageCommand) Result {
	if len(c.Drafts) > 0 && (c.Epoch != t.book.Book().Epoch() || t.entry.Time > c.Deadline) {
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
	var noted []string
	for _, r := range c.Reporters {
		if t.noteReporter(r); !r.Keeper {
			noted = append(noted, r.Name)
		}
	}
	slices.Sort(noted)
	for _, name := range slices.Compact(noted) { // once for each, since that writes all of its rows, and a thief can make up starts
		t.compareStarts(name)
	}
	for _, name := range c.Gone {
		for _, gate := range t.usageStarts(name) {
			if IsSilent(gate, t.entry.Time) && t.IsOver(gate, t.entry.Time) {
				t.letGo(gate)
			}
		}
	}
	for _, name := range c.Merged {
		for _, gate := range t.usageStarts(name) {
			if IsSilent(gate, t.entry.Time) && !t.IsOver(gate, t.entry.Time) {
				t.delete(reporterRow(gate))
				t.mergeGate(gate)
			}
		}
	}
	for _, b := range c.Buckets {
		t.noteBucket(b)
	}
	t.sweepUsage()
	if c.Note == "" {
		return Result{Version: t.head.Version}
	}
	t.writeOff(c)
	return t.addToAudit(author, "", c.Note)
}

// noteBucket takes a larger size, or a loss, after which the size begins again.
func (t *txn) noteBucket(news *nodev1.UsesBucket) {
	if row := t.UsesBucket(news.Number); news.LostAt > row.LostAt || news.LostAt == row.LostAt && news.Bytes > row.Bytes {
		t.put(bucketRow(news.Number), news)
	}
}

// advanceStream raises a stream's row. That lasts until its latest day expires, since until then an old disk could bring its parts again.
func (t *txn) advanceStream(stream, part uint64, day int64) {
	row := usageStreams.row(number(stream))
	value, _ := t.get(row)
	t.set(row, append(number(max(numberIn(value), part)), number(max(int64(numberIn(afterNumber(value))), day))...))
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
		switch row := t.usageReporter(r); {
		case row.GetThrough() != r.Through:
		case len(r.WrittenOff) == 0:
			r.Done = true
			t.put(reporterRow(r), r)
		default: // only some times are given up
			row = cmp.Or(row, r)
			row.WrittenOff = r.WrittenOff
			t.put(reporterRow(row), row)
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
