package reporter

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/usage"
)

const (
	// backlogDir has a file for each part, followed by a checksum.
	backlogDir = "unentered-usage"
	// dropsDir has the parts that tell of dropped counts.
	dropsDir = "dropped-usage"
	// sampleFile, beside those folders, has the gate's sample, followed by a checksum.
	sampleFile = "usage-sample"

	// maxBacklogBytes, with partOverhead for each part, is a day of parts if few tenants call.
	maxBacklogBytes, partOverhead = 64 << 20, 1 << 10
	// countsBytes is the most that a row takes besides its tenant's name, however far its counts rise.
	countsBytes = 55
	// streamsInReport is less than a keeper takes. A gate has a stream for each start since it last reached one.
	streamsInReport = 512

	// A part is owed once its oldest call is owedAfter old, which leaves keepers time to note it before a crash may no longer lose it.
	// It is never owed before the disk has had savedWithin to take it.
	owedAfter, savedWithin = usage.CrashLoss - 2*time.Second, 200 * time.Millisecond

	// enteredPoll is how often a gate that is stopping asks whether its parts are entered.
	enteredPoll = 100 * time.Millisecond
)

// A backlog keeps a gate's counts, as numbered parts, until the log has them. A part that may be sent never changes, and the log takes
// each number of a stream once. So it does not matter how often a part is sent, to which keeper, or from which copy of the disk.
type backlog struct {
	dir     string // the data folder; empty if the gate has no disk
	stream  uint64 // of this start
	log     *slog.Logger
	changed chan struct{}
	loading atomic.Bool // the disk may have parts that are not here yet, so the gate can claim nothing
	starts  *starts
	spare   spare
	// misleads is set while the disk lacks parts and cannot be made to say so, as when it is read-only or hangs.
	misleads atomic.Bool

	// The reporter's goroutine has these to itself.
	made     uint64                       // changed under mu, since promise reads it
	held     map[string]map[uint64]uint64 // how far each keeper last said that it has each stream
	madeAt   map[uint64]time.Duration     // of this stream's parts, by number
	now      func() time.Duration
	sealedAt time.Duration // when counts were last made into parts, so the next have no earlier call
	sumOf    map[tenantHour]*sum
	filling  map[usage.Hour]*sum

	mu       sync.Mutex                       // guards this group
	drops    map[usage.Hour]*nodev1.UsagePart // as keepDrops has it
	oldDrops []*nodev1.UsagePart              // that earlier starts left, which wait for sealDrops too
	sums     map[uint64]*nodev1.UsagePart     // by stream; as keepSums has it
	parts    []*nodev1.UsagePart              // by stream, and in order
	recent   []madePart                       // that are yet to become owed, in order
	owed     *nodev1.UsageMark                // the latest that has, unless it is known to be entered; or nil
	dropped  *nodev1.UsageMark                // a part that was never made, which stands for counts that had no room; or nil
	spared   []string                         // the spare's files that have been taken up
	promised uint64                           // the number of the last part that promise has named; or zero
	sample   *nodev1.SheetName                // which claims show, so that a restored cluster can tell if it has lost counts; or nil

	// Only the goroutine of keepOnDisk uses these.
	onDisk       map[string]*nodev1.UsagePart // by partName
	sampleOnDisk *nodev1.SheetName
}

type madePart struct {
	owedAt time.Duration
	mark   *nodev1.UsageMark
}

// A sum is a cumulative stream, to which some rows of one hour belong.
type sum struct {
	stream uint64
	bytes  int // the most that its rows can take
}

func newBacklog(data string, log *slog.Logger) *backlog {
	b := &backlog{dir: data, log: log, changed: make(chan struct{}, 1), stream: rand.Uint64(), held: map[string]map[uint64]uint64{}, onDisk: map[string]*nodev1.UsagePart{}}
	b.madeAt, b.now = map[uint64]time.Duration{}, func() time.Duration { return 0 }
	b.drops = map[usage.Hour]*nodev1.UsagePart{}
	b.starts = &starts{data: data, own: b.stream}
	return b
}

// partName returns the path of a part's file in the data folder.
func partName(p *nodev1.UsagePart) string {
	switch {
	case p.Dropped:
		return fmt.Sprintf("%s/%016x", dropsDir, p.Stream)
	case p.Cumulative: // so that each replaces the last in one step
		return fmt.Sprintf("%s/%016x.sum", backlogDir, p.Stream)
	}
	return fmt.Sprintf("%s/%016x.%d", backlogDir, p.Stream, p.Number)
}

func (b *backlog) list() []*nodev1.UsagePart {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.parts)
}

func (b *backlog) isEmpty() bool { return len(b.list()) == 0 }

// hasOnlyCopy reports whether there is a part that no keeper has said that it holds.
func (b *backlog) hasOnlyCopy() bool {
	receipts := slices.Collect(maps.Values(b.held))
	return slices.ContainsFunc(b.list(), func(p *nodev1.UsagePart) bool {
		return !slices.ContainsFunc(receipts, func(held map[uint64]uint64) bool { return held[p.Stream] >= p.Number })
	})
}

func (b *backlog) isFull() bool {
	size := 0
	for _, p := range b.list() {
		size += len(p.Rows) + partOverhead
	}
	return size >= maxBacklogBytes
}

func (b *backlog) change(edit func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	edit()
	select {
	case b.changed <- struct{}{}:
	default:
	}
}

// add gives some parts the next numbers of this start's stream.
func (b *backlog) add(parts []*nodev1.UsagePart) {
	if len(parts) == 0 {
		return
	}
	b.change(func() {
		for _, p := range parts {
			b.made++
			b.madeAt[b.made] = b.noteMade(b.stream, b.made)
			p.Stream, p.Number = b.stream, b.made
		}
		b.parts = append(b.parts, parts...)
	})
}

// keepSums puts on the disk the rows that are adding up while the backlog is full. They are not sent until sealSums or the next start.
// A row is always in the same cumulative stream, whose part is numbered by its counts. So if a copy of the disk sends an earlier
// one, the later is still taken, and replaces it.
func (b *backlog) keepSums(rows map[tenantHour]usage.Counts) {
	if b.sumOf == nil {
		b.sumOf, b.filling = map[tenantHour]*sum{}, map[usage.Hour]*sum{}
	}
	sums := map[uint64]*nodev1.UsagePart{}
	for row, c := range rows {
		s := b.sumOf[row]
		if s == nil {
			if s = b.filling[row.hour]; s == nil || s.bytes >= reportBytes {
				s = &sum{stream: rand.Uint64()}
			}
			s.bytes += len(row.tenant) + countsBytes
			b.sumOf[row], b.filling[row.hour] = s, s
		}
		p := sums[s.stream]
		if p == nil {
			p = &nodev1.UsagePart{Stream: s.stream, Hour: int64(row.hour), Cumulative: true}
			sums[s.stream] = p
		}
		p.Rows = usage.AppendRow(p.Rows, row.tenant, c)
		p.Number += c.Progress()
	}
	b.change(func() {
		for stream, p := range b.sums {
			if sums[stream].GetNumber() == p.Number { // so it need not be written again
				sums[stream] = p
			}
		}
		for stream, p := range sums {
			if p != b.sums[stream] {
				b.noteMade(stream, p.Number)
			}
		}
		b.sums = sums
	})
}

// keepDrops puts on the disk a part for each hour of which counts were dropped. Asks tell of those counts sooner, but no receipt says that
// the log has heard an ask. A part outlasts this start, and no claim takes effect before it is entered.
//
// Like a sum, it is not sent until sealDrops, so a long outage makes one for each hour. Its number rises with
// each drop, so that the write-off of one that a copy of the disk has sent does not cover later drops.
func (b *backlog) keepDrops(hours map[usage.Hour]bool) {
	for hour := range hours {
		b.change(func() {
			before := b.drops[hour]
			b.drops[hour] = &nodev1.UsagePart{
				Stream: cmp.Or(before.GetStream(), rand.Uint64()), Number: before.GetNumber() + 1, Hour: int64(hour),
				Cumulative: true, Dropped: true, DroppedBy: b.stream,
			}
		})
	}
}

// sealDrops lets those parts be sent. They go first, as sums do. The disk has nothing to change.
func (b *backlog) sealDrops() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.parts, b.oldDrops = slices.Concat(b.oldDrops, slices.Collect(maps.Values(b.drops)), b.parts), nil
	clear(b.drops)
}

func (b *backlog) hasUnsealedDrops() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.drops)+len(b.oldDrops) > 0
}

// noteMade returns the time. The caller holds mu.
func (b *backlog) noteMade(stream, number uint64) time.Duration {
	now := b.now()
	b.recent = append(b.recent, madePart{max(b.sealedAt+owedAfter, now+savedWithin), &nodev1.UsageMark{Stream: stream, Number: number}})
	return now
}

// owes returns the part that asks for proofs are to name, so that the log can tell if it is lost; or nil.
func (b *backlog) owes() *nodev1.UsageMark {
	b.mu.Lock()
	defer b.mu.Unlock()
	for ; len(b.recent) > 0 && b.now() >= b.recent[0].owedAt; b.recent = b.recent[1:] {
		b.owed = b.recent[0].mark
	}
	return cmp.Or(b.dropped, b.owed)
}

// promise names the next part before it is made. While the log lacks that, no later start can end the wait for this one.
func (b *backlog) promise() *nodev1.UsageMark {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.promised = b.made + 1
	return &nodev1.UsageMark{Stream: b.stream, Number: b.promised}
}

// keepPromise makes that part, with no rows, if no calls have.
func (b *backlog) keepPromise(hour usage.Hour) {
	b.mu.Lock()
	isDue := b.promised > b.made
	b.mu.Unlock()
	if isDue {
		b.add([]*nodev1.UsagePart{{Hour: int64(hour)}})
	}
}

func (b *backlog) hasDropped() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.dropped != nil
}

// sealSums lets the parts of sums be sent. They go first, so that this start's own stream stays in one piece.
func (b *backlog) sealSums() {
	b.change(func() {
		b.parts = append(slices.Collect(maps.Values(b.sums)), b.parts...)
		b.sums, b.sumOf, b.filling = nil, nil, nil
	})
}

func (b *backlog) lastSample() *nodev1.SheetName {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.sample
}

// next returns a report with the first parts that a keeper lacks, and whether it leaves out none.
func (b *backlog) next(keeper string) (report *nodev1.UsageReport, whole bool) {
	report, whole = new(nodev1.UsageReport), true
	size, mark := 0, (*nodev1.UsageMark)(nil)
	for _, p := range b.list() {
		if mark == nil || mark.Stream != p.Stream {
			if len(report.Streams) == streamsInReport {
				return report, false
			}
			mark = &nodev1.UsageMark{Stream: p.Stream}
			report.Streams = append(report.Streams, mark)
		}
		if p.Number > b.held[keeper][p.Stream] {
			if whole = whole && size < reportBytes; whole {
				sent := &nodev1.UsagePart{Stream: p.Stream, Number: p.Number, Follows: mark.Number, Hour: p.Hour, Rows: p.Rows, Cumulative: p.Cumulative, Dropped: p.Dropped, DroppedBy: p.DroppedBy}
				if at, known := b.madeAt[p.Number]; known && p.Stream == b.stream {
					sent.AgeNanos = int64(max(b.now()-at, 1))
				}
				report.Parts = append(report.Parts, sent)
				size += len(p.Rows) + 64 // for the rest of the part
			}
		}
		mark.Number = p.Number
	}
	return report, whole
}

// hear forgets the parts that a receipt says are entered, and reports whether its keeper holds all the rest.
func (b *backlog) hear(keeper string, receipt *nodev1.UsageReceipt) (holdsAll bool) {
	byStream := func(marks []*nodev1.UsageMark) map[uint64]uint64 {
		numbers := map[uint64]uint64{}
		for _, m := range marks {
			numbers[m.Stream] = m.Number
		}
		return numbers
	}
	entered, held := byStream(receipt.Entered), byStream(receipt.Held)
	b.held[keeper] = held
	maps.DeleteFunc(b.madeAt, func(number uint64, _ time.Duration) bool { return number <= entered[b.stream] })
	b.change(func() {
		had := len(b.parts)
		b.recent = slices.DeleteFunc(b.recent, func(p madePart) bool { return p.mark.Number <= entered[p.mark.Stream] })
		b.parts = slices.DeleteFunc(b.parts, func(p *nodev1.UsagePart) bool { return p.Number <= entered[p.Stream] })
		if receipt.Sample != nil && len(b.parts) < had { // a keeper that has entered nothing lately may give an older one
			b.sample = receipt.Sample
		}
		if b.owed.GetNumber() <= entered[b.owed.GetStream()] {
			b.owed = nil
		}
	})
	if b.owes() != nil && !b.isFull() { // keepers enter parts again, so they have noted any that were dropped
		b.change(func() { b.dropped = nil })
	}
	return !slices.ContainsFunc(b.list(), func(p *nodev1.UsagePart) bool { return p.Number > held[p.Stream] })
}

// offer gives a keeper the backlog, and reports whether there is no need to try another.
// In the last round it waits until the log has it all, since the gate's disk may never be seen again.
func (r *Reporter) offer(ctx context.Context, v *visit) (taken bool) {
	conn, last := v.conn, v.last
	keeper := conn.Peer().Name
	for {
		var ticket nodev1.UsageTicket
		if !r.awaitTicket(conn, &ticket) || ticket.Format == 0 { // a keeper that knows no format has no state yet
			return false
		}
		loading := r.backlog.loading.Load()
		report, whole := r.backlog.next(keeper)
		if whole && !loading && r.hasSealedAll() {
			report.Claim = r.claim(last)
		}
		var receipt nodev1.UsageReceipt
		if !r.send(v, report, &receipt) {
			return false
		}
		holdsAll := r.backlog.hear(keeper, &receipt)
		switch progress := len(report.Parts) > 0 && r.backlog.held[keeper][report.Parts[0].Stream] >= report.Parts[0].Number; {
		case receipt.Refused && (holdsAll || !last || !progress): // a keeper that is stopping too saves what it holds
			return false
		case holdsAll && (!last || r.backlog.isEmpty()):
			return true
		case !progress:
			if v.isStuck = true; !clock.Sleep(ctx, enteredPoll) {
				return false
			}
		}
	}
}

// hasSealedAll reports whether the parts that may be sent have every count, and tell of every drop.
func (r *Reporter) hasSealedAll() bool {
	owesDrops := len(r.droppedIn) > 0 || r.backlog.hasUnsealedDrops()
	return len(r.unreported) == 0 && !owesDrops
}

func (r *Reporter) claim(last bool) *nodev1.UsageClaim {
	b := r.backlog
	r.awaited.Store(true)
	return &nodev1.UsageClaim{
		AgeNanos: int64(r.clock.Now().Mono - r.takenAt), Start: b.stream, Made: proto.Uint64(b.made), Sample: b.lastSample(), AnswersFor: b.starts.endedBefore(),
		// A last claim ends the wait for this gate, and while the log's time stands still the store cannot tell that counts were dropped before it.
		Last: last && !b.hasDropped(),
	}
}
