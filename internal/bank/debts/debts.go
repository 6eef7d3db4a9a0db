// Package debts is a hash table of what each subject owes a limit. All the debts of a table can be lowered at once.
package debts

import (
	"cmp"
	"math"
	"math/bits"
	"unsafe"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A Table is not safe for concurrent use. A row whose debt is paid is free for another subject.
//
// A large one has many segments, which grow one at a time, so no call waits for more than one of those to be copied.
type Table struct {
	// A row's debt is by how much its mark is above paid. No mark is above top. All three wrap round.
	paid, top uint64

	lone   [1]segment // is here, so that it costs no miss of the cache
	many   []segment  // in place of that once the table is split
	seed   uint64     // chooses a subject's segment
	size   int64      // of all segments together, in rows
	round  uint32     // a segment that was found to be full is not looked through again until this has changed
	memory *Memory

	nextToTidy uint32
	tidyAt     int64
}

type row struct {
	subject uint64
	mark    uint64 // zero if the row has never been used
}

const rowBytes = int64(unsafe.Sizeof(row{}))

// A segment is probed in line, and always has a row that has never been used.
type segment struct {
	rows   []row
	used   int32  // how many have been
	fullIn uint32 // the round in which it last had no room
}

const (
	leastRows    = 4
	splitAt      = 8192 // rows of a lone segment
	manySegments = 1024
	// ownRows is how many rows a table may have however little memory is left.
	ownRows = 512
)

// Memory is what all of a node's tables share.
type Memory struct {
	most, used int64  // rows
	seed       uint64 // chooses a subject's place in a segment
}

// NewMemory returns room for so many bytes of tables. Callers must be unable to guess the seed.
func NewMemory(bytes int64, seed uint64) *Memory { return &Memory{most: bytes / rowBytes, seed: seed} }

// Used returns the size of all tables, in bytes.
func (m *Memory) Used() int64 { return m.used * rowBytes }

// Allows reports whether something else that counts subjects may grow from so many bytes, as a table would. Add counts what it takes, or gives back.
func (m *Memory) Allows(bytes, more int64) bool { return m.allows(bytes/rowBytes, more/rowBytes) }

// Add takes a multiple of 16.
func (m *Memory) Add(bytes int64) { m.used += bytes / rowBytes }

// allows reports whether a table may grow. None gets more than half as much as stays free, so the first to be flooded stops
// at a third of all, and each that follows leaves room for the next.
func (m *Memory) allows(size, more int64) bool {
	return more <= 0 || size+more <= ownRows || 2*(size+more) <= m.most-m.used-more
}

// New returns an empty table.
func New(m *Memory) Table {
	r := Table{seed: ^m.seed, round: 1, memory: m}
	r.resize(&r.segments()[0], leastRows)
	return r
}

// Free gives the memory back. Nothing may be added afterwards.
func (r *Table) Free() {
	r.memory.used -= r.size
	r.size = 0
}

// Highest returns a bound on the debts, which is zero if there are none.
func (r *Table) Highest() int64 { return int64(r.top - r.paid) }

// Forgive lowers every debt.
func (r *Table) Forgive(units int64) { r.paid += uint64(min(units, r.Highest())) }

func (r *Table) debtOf(row *row) int64 {
	if debt := row.mark - r.paid; row.mark != 0 && debt <= r.top-r.paid {
		return int64(debt)
	}
	return 0
}

// scatter maps a subject to a number below n, in a way that only one who knows the seed can foresee.
func scatter(subject, seed uint64, n int) int {
	high, low := bits.Mul64(subject^seed, 0x9e3779b97f4a7c15)
	high, low = bits.Mul64(high^low^bits.RotateLeft64(seed, 32), 0xbf58476d1ce4e5b9)
	place, _ := bits.Mul64(high^low, uint64(n))
	return int(place)
}

func (r *Table) segments() []segment {
	if r.many == nil {
		return r.lone[:]
	}
	return r.many
}

func (r *Table) segmentOf(subject uint64) *segment {
	if r.many == nil {
		return &r.lone[0]
	}
	return &r.segments()[scatter(subject, r.seed, len(r.segments()))]
}

// A Place is where a subject's debt is kept, or can be. It is good until the table next changes.
type Place struct {
	segment *segment
	row     *row
}

// Find returns a subject's debt. If the subject has no row, the place is a free one, and may need MakeRoom.
func (r *Table) Find(subject uint64) (p Place, debt int64) {
	p.segment = r.segmentOf(subject)
	all := p.segment.rows
	for i := scatter(subject, r.memory.seed, len(all)); ; i++ {
		if i == len(all) {
			i = 0
		}
		row := &all[i]
		if row.subject == subject && row.mark != 0 {
			return Place{p.segment, row}, r.debtOf(row)
		}
		if p.row == nil && r.debtOf(row) == 0 {
			p.row = row
		}
		if row.mark == 0 {
			return p, 0
		}
	}
}

// fits reports whether so many rows in use leave a segment quick to search.
func fits(used, size int) bool { return used*5 <= size*4 }

// sizeFor returns the size of a segment that has just been made for so many debts.
func sizeFor(debts int) int { return max(2*debts, leastRows) }

// MakeRoom returns a place that can be set, given the one that Find returned. It fails if the table is full, unless it is to insist.
func (r *Table) MakeRoom(p Place, subject uint64, insist bool) (Place, bool) {
	s := p.segment
	if p.row.mark != 0 || fits(int(s.used)+1, len(s.rows)) {
		return p, true
	}
	if s.fullIn == r.round && !insist {
		return p, false
	}
	debts := r.debtsIn(s) + 1
	size := max(sizeFor(debts), len(s.rows)) // what it needed once, it will most likely need in the next window
	mayGrow := insist || r.memory.allows(r.size, int64(size-len(s.rows)))
	switch {
	case mayGrow && size > splitAt && len(r.segments()) == 1:
		r.split()
	case mayGrow:
		r.resize(s, size)
	case fits(debts+debts/8, len(s.rows)):
		r.resize(s, len(s.rows))
	default:
		s.fullIn = r.round
		return p, false
	}
	p, _ = r.Find(subject)
	return r.MakeRoom(p, subject, true)
}

// Set gives a subject a debt, which is above zero.
func (r *Table) Set(p Place, subject uint64, debt int64) {
	if p.row.mark == 0 {
		p.segment.used++
	}
	if r.paid+uint64(debt) == 0 {
		debt++
	}
	*p.row = row{subject, r.paid + uint64(debt)}
	r.top = r.paid + uint64(max(debt, r.Highest()))
}

// Put gives a subject a debt, or none, however full the table is.
func (r *Table) Put(subject uint64, debt int64) {
	if p, had := r.Find(subject); debt > 0 {
		p, _ = r.MakeRoom(p, subject, true)
		r.Set(p, subject, debt)
	} else if had > 0 {
		p.row.mark = cmp.Or(r.paid, math.MaxUint64) // either has been paid, and zero would mean that the row is unused
	}
}

// Lower takes some units off one subject's debt, and returns what is left of that.
func (r *Table) Lower(subject uint64, units int64) int64 {
	_, debt := r.Find(subject)
	debt = max(debt-units, 0)
	r.Put(subject, debt)
	return debt
}

// Address returns where Find will begin to look for a subject.
func (r *Table) Address(subject uint64) prefetch.Address {
	rows := r.segmentOf(subject).rows
	return prefetch.Element(rows, uint32(scatter(subject, r.memory.seed, len(rows))))
}

// Segments returns how many segments the table has. That rises once at most, and subjects then move between them.
func (r *Table) Segments() int { return len(r.segments()) }

// Each calls see for each subject of a segment that has a debt.
func (r *Table) Each(segment int, see func(subject uint64, debt int64)) {
	for _, row := range r.segments()[segment].rows {
		if debt := r.debtOf(&row); debt > 0 {
			see(row.subject, debt)
		}
	}
}

func (r *Table) debtsIn(s *segment) (debts int) {
	for i := range s.rows {
		if r.debtOf(&s.rows[i]) != 0 {
			debts++
		}
	}
	return debts
}

// resize makes a segment anew, with only the rows that have debts.
func (r *Table) resize(s *segment, size int) {
	old := s.rows
	*s = segment{rows: make([]row, size)}
	r.size += int64(size - len(old))
	r.memory.used += int64(size - len(old))
	for i := range old {
		if r.debtOf(&old[i]) != 0 {
			r.insert(s, old[i])
		}
	}
}

// insert adds a row to a segment that has room, and lacks its subject.
func (r *Table) insert(s *segment, row row) {
	i := scatter(row.subject, r.memory.seed, len(s.rows))
	for s.rows[i].mark != 0 {
		if i++; i == len(s.rows) {
			i = 0
		}
	}
	s.rows[i] = row
	s.used++
}

func (r *Table) split() {
	old := r.segments()[0].rows
	r.Free()
	r.lone[0], r.many = segment{}, make([]segment, manySegments)
	for i := range old {
		if r.debtOf(&old[i]) != 0 {
			r.segmentOf(old[i].subject).used++
		}
	}
	for i := range r.segments() {
		r.resize(&r.segments()[i], sizeFor(int(r.segments()[i].used)))
	}
	for i := range old {
		if r.debtOf(&old[i]) != 0 {
			r.insert(r.segmentOf(old[i].subject), old[i])
		}
	}
}

// Tidy has the segments that were full looked through again. Given the time in milliseconds, it now and then makes one smaller that is mostly free.
func (r *Table) Tidy(now int64) {
	// To read every row takes long, so a whole table is read in no less than 10 s.
	const eachRowEvery = 10_000
	if r.round++; now < r.tidyAt {
		return
	}
	r.tidyAt, r.nextToTidy = now+eachRowEvery/int64(len(r.segments())), (r.nextToTidy+1)%uint32(len(r.segments()))
	if s := &r.segments()[r.nextToTidy]; len(s.rows) > ownRows {
		if size := sizeFor(r.debtsIn(s)); 4*size < len(s.rows) {
			r.resize(s, 2*size)
		}
	}
}
