package bank

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// When a cluster is migrated, what its subjects had used is on its gates' disks (book/carried.go). Each gate sends its file to the bank,
// which gives each subject the highest debt that it hears of. So a file may come twice, or overlap another.
//
// A file also says which times it has every charge of, for each part of the subjects. Until the files together cover all that
// bears on a limit, its subjects are refused. So a missing file costs calls, and never gives any.

const (
	// CarriedParts is into how many parts the subjects were divided.
	CarriedParts = 1024
	// awaitCarriedFor is how long a bank waits for its region's files.
	awaitCarriedFor = 5 * time.Minute
	// stoppedTogether is how long after a gate stopped the log may have heard of it, or a neighbour have taken its place.
	stoppedTogether book.Time = 60_000
	// debtsInRecord is about a full message.
	debtsInRecord = fullMessage / 12
)

// CarriedDebts are those of some of one account's subjects, in the units that a bank counts in.
type CarriedDebts struct {
	Account uint32
	Created uint64
	At      int64 // in Unix microseconds
	Refill  int64 // by which a bucket's fell each microsecond

	Subjects []uint64
	Debts    []int64 // the highest int64 stands for an empty bucket
}

func (d *CarriedDebts) code(c *coder) {
	number(c, &d.Account)
	number(c, &d.Created)
	number(c, &d.At)
	number(c, &d.Refill)
	if length(c, &d.Subjects, debtsInRecord); c.reading {
		d.Debts = make([]int64, len(d.Subjects))
	}
	for i := range d.Subjects {
		c.word(&d.Subjects[i])
		number(c, &d.Debts[i])
	}
}

// A CarriedSpan is a time of which a file has every charge, for one part of the subjects.
type CarriedSpan struct {
	Part        int
	From, Until book.Time
	// IsLast is set if it ends only because the gate stopped.
	IsLast bool
}

func codeSpans(c *coder, spans *[]CarriedSpan) {
	length(c, spans, 64*CarriedParts)
	for i := range *spans {
		s := &(*spans)[i]
		number(c, &s.Part)
		number(c, &s.From)
		number(c, &s.Until)
		c.flags(&s.IsLast)
	}
}

// WriteCarried returns a file for Node.Carry: the epoch, the records that the gate is to send, and a checksum.
func WriteCarried(epoch uint64, debts []CarriedDebts, spans []CarriedSpan) []byte {
	var file, record coder
	add := func(k kind, code func(*coder)) {
		record.b = record.b[:0]
		code(&record)
		number(&file, &k)
		file.bytes(&record.b)
	}
	file.word(&epoch)
	for _, all := range debts {
		for i := 0; i < len(all.Subjects); i += debtsInRecord {
			some, end := all, min(i+debtsInRecord, len(all.Subjects))
			some.Subjects, some.Debts = all.Subjects[i:end], all.Debts[i:end]
			add(carriedDebtsKind, some.code)
		}
	}
	add(carriedSpansKind, func(c *coder) { codeSpans(c, &spans) })
	return binary.LittleEndian.AppendUint32(file.b, crc32.ChecksumIEEE(file.b))
}

// A carriedFile is a gate's. unsent is what the bank of session has yet to be sent of it.
type carriedFile struct {
	epoch   uint64
	records []byte
	unsent  coder
	session uint32
}

// Carry gives a gate what WriteCarried returned. It keeps the bytes.
func (n *Node) Carry(file []byte) error {
	var epoch uint64
	body := file[:max(len(file)-crc32.Size, 0)]
	c := reader(body)
	if c.word(&epoch); c.failed || binary.LittleEndian.Uint32(file[len(body):]) != crc32.ChecksumIEEE(body) {
		return errWill
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.teller.carried = carriedFile{epoch: epoch, records: c.b}
	return nil
}

func (t *teller) beginCarried() {
	if f := &t.carried; f.epoch == t.book.Carried().GetEpoch() {
		f.unsent, f.session = reader(f.records), t.number
	}
}

// sendCarried writes the next records of the file, and reports whether there were any.
func (t *teller) sendCarried() (sent bool) {
	for f := &t.carried; f.session == t.number && len(f.unsent.b) > 0 && !t.out.full(); sent = true {
		var record []byte
		k := f.unsent.next()
		f.unsent.bytes(&record)
		c := t.out.add(k)
		c.b = append(c.b, record...)
	}
	return sent
}

// brought is a line's record of the files.
type brought struct {
	// The line has every charge from from on, of any window that began by until. Both are zero until the files reach the stop.
	from, until book.Time
	isOver      bool // it has stopped waiting for more
}

func (r *brought) code(c *coder) {
	number(c, &r.from)
	number(c, &r.until)
	c.flags(&r.isOver)
}

// gathering has the spans of the files that this tenure has had in full. An heir asks for them all again.
type gathering struct{ spans map[book.NodeID][]CarriedSpan }

// countedUntil returns a time after which the region counted no call before the migration. It is zero if it never did.
func (b *bank) countedUntil() book.Time {
	return book.Time(b.book.Carried().GetCountedUntil()[b.book.Regions()[b.region]])
}

func (b *bank) awaitsCarried() bool {
	b.brought.isOver = b.brought.isOver || b.awake-b.began > awaitCarriedFor
	return !b.brought.isOver && !b.followsALine && b.countedUntil() != 0
}

func (b *bank) askForCarried(g *guest) {
	if g.noticed && b.awaitsCarried() {
		g.out.add(wantsCarriedKind)
	}
}

func (b *bank) takeCarriedDebts(c *coder) {
	var d CarriedDebts
	d.code(c)
	a := b.book.Account(d.Account)
	if c.failed || a == nil || a.Created != d.Created || !a.PerSubject || !b.book.IsCarried(a) || !b.awaitsCarried() {
		return
	}
	s, paid, empty := b.subjectsOf(d.Account, a.Created), int64(0), int64(mostDebt)
	if a.Bucket { // the table may be as of an earlier time or a later, and is refilled from there
		if s.asOf == 0 {
			s.asOf = micros(b.countedUntil()) * 1000
		}
		if r, ok := b.book.RegimeAt(d.Account, b.time); ok {
			d.Refill = min(d.Refill, r.Limit)
		}
		empty = product(b.book.Statement(d.Account, book.Window{}).Burst, fine(a))
		since := int64(s.asOf) - d.At
		paid = product(max(since, 0), d.Refill) - product(max(-since, 0), d.Refill)
	} else if w := a.Period.At(book.Time(d.At / 1000)); s.asOf > micros(w.Start)*1000 {
		return
	} else {
		b.enterWindow(s, a, w)
	}
	for i, subject := range d.Subjects {
		debt := d.Debts[i]
		if debt >= mostDebt {
			debt = empty
		}
		debt = min(debt-paid, mostDebt)
		if _, had := s.debts.Find(subject); debt > had {
			s.debts.Put(subject, debt)
			b.touchSubject(s, subject, debt)
		}
	}
	b.touchSubjects(s)
}

func (b *bank) takeCarriedSpans(gate book.NodeID, c *coder) {
	var spans []CarriedSpan
	if codeSpans(c, &spans); c.failed || !b.awaitsCarried() {
		return
	}
	if b.gathering.spans == nil {
		b.gathering.spans = map[book.NodeID][]CarriedSpan{}
	}
	b.gathering.spans[gate] = spans
	from, until := covered(slices.Concat(slices.Collect(maps.Values(b.gathering.spans))...), b.countedUntil())
	if r := &b.brought; from != 0 {
		r.from, r.until = min(cmp.Or(r.from, from), from), max(r.until, until)
		r.isOver = r.from == 1 && r.until >= b.countedUntil()
	}
}

// covered returns the time that some spans cover in every part, without a gap up to the stop. If there is none it returns zeros.
func covered(spans []CarriedSpan, stop book.Time) (from, until book.Time) {
	type run struct{ from, until, reach book.Time }
	var runs [CarriedParts]run
	slices.SortFunc(spans, func(a, b CarriedSpan) int { return cmp.Compare(a.From, b.From) })
	for _, s := range spans {
		r := &runs[s.Part%CarriedParts]
		if s.From > r.reach {
			r.from = s.From
		}
		if r.until, r.reach = max(r.until, s.Until), max(r.reach, s.Until); s.IsLast {
			r.reach = max(r.reach, s.Until+stoppedTogether)
		}
	}
	from, until = 1, book.Never
	for _, r := range runs {
		if r.reach < stop {
			return 0, 0
		}
		from, until = max(from, r.from), min(until, r.until)
	}
	return from, until
}

// lacksCarried reports whether an account's subjects must be refused, for lack of what they used before a migration.
// Once the wait is over, those of a bucket are taken to have been empty when the counts begin.
func (b *bank) lacksCarried(s *subjects, a *book.Account, r *book.Regime) bool {
	if !b.book.IsCarried(a) || b.followsALine { // such a line knows nothing of the time before it anyway
		return false
	}
	stop := b.countedUntil()
	if a.Born > stop {
		return false
	}
	if !a.Bucket {
		w := a.Period.At(b.time)
		isBrought := b.brought.from <= max(w.Start, a.Born) && w.Start <= b.brought.until
		return w.Start <= stop && !isBrought && b.book.Reopening(s.id, w).ZeroedAt == 0
	}
	from := cmp.Or(b.brought.from, stop)
	owed := product(r.Burst, fine(a)) - product(int64(max(b.time-from, 0))*1000, r.Limit)
	if from <= a.Born || owed <= 0 || s.reopened != 0 {
		return false
	} else if b.awaitsCarried() {
		return true
	}
	s.owed, s.reopened = min(s.owed+owed, mostDebt), b.time
	b.touchSubjects(s)
	return false
}
