package rules

import (
	"encoding/binary"
	"unsafe"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A Block is some rules with their indexes, as one string that never changes:
//
//	the shapes of its guards(36) guard entries(4) where its records end(4) rules(4)
//	an index by guard, the records, an index by id, and a windowTable if it has that shape
//
// It holds no pointer and no address, so the collector never looks into it, and it can be copied
// into a larger record. Most calls read only its first line or two. The empty string has no rules.
type Block string

const (
	entriesAt   = shapesSize
	endAt       = entriesAt + 4
	rulesAt     = endAt + 4
	blockHeader = rulesAt + 4
)

// A record is a rule as a block holds it: its size(4) guards(2) program needs, and then each guard(8).
type record string

const (
	recordHeader = 6
	hasNeeds     = 1 << 31 // in the size
)

func newRecord(p program, n needs, guards []guard) record {
	size := recordHeader + len(p) + len(n) + 8*len(guards)
	marked := uint32(size)
	if n != "" {
		marked |= hasNeeds
	}
	b := binary.LittleEndian.AppendUint32(make([]byte, 0, size), marked)
	b = append(binary.LittleEndian.AppendUint16(b, uint16(len(guards))), p...)
	b = append(b, n...)
	for _, g := range guards {
		b = binary.LittleEndian.AppendUint64(b, uint64(g))
	}
	return record(b)
}

func (r record) program() program { return program(r[recordHeader:]) }

// needs returns a string that ends with the rule's needs, or is empty if it has none beyond its guards.
func (r record) needs() needs {
	if read32(string(r))&hasNeeds == 0 {
		return ""
	}
	return needs(r[:len(r)-8*r.guardCount()])
}

func (r record) guardCount() int { return read16(string(r[4:])) }

func (r record) guards(yield func(guard) bool) {
	rest := string(r[len(r)-8*r.guardCount():])
	for rest != "" && yield(guard(read64(rest))) {
		rest = rest[8:]
	}
}

func newBlock(records []record) Block {
	if len(records) == 0 {
		return ""
	}
	var used shapeSet
	guards, windows, tableSize := 0, 0, 0
	for _, r := range records {
		guards += r.guardCount()
		for g := range r.guards {
			windows += oneIf(g.kind() == byWindow)
		}
	}
	if windows > fewWindows {
		tableSize = windowTableSize(windows)
	}
	byGuard, byID := make([]entry, 0, guards), make([]entry, 0, len(records))
	start := blockHeader + indexSize(guards)
	end := start
	for _, r := range records {
		for g := range r.guards {
			if tableSize == 0 && g.kind() == byWindow {
				g = unguarded
			}
			used.add(g)
			byGuard = append(byGuard, entry{g, uint32(end)})
		}
		byID = append(byID, entry{idGuard(r.program().id()), uint32(end)})
		end += len(r)
	}
	b := used.append(make([]byte, 0, end+indexSize(len(byID))+tableSize))
	for _, n := range [...]int{len(byGuard), end, len(records)} {
		b = binary.LittleEndian.AppendUint32(b, uint32(n))
	}
	b = b[:start]
	writeIndex(b[blockHeader:], byGuard)
	for _, r := range records {
		b = append(b, r...)
	}
	writeIndex(b[len(b):cap(b)], byID)
	if tableSize > 0 {
		writeWindowTable(b[cap(b)-tableSize:cap(b)], byGuard)
	}
	return Block(unsafe.String(&b[0], cap(b)))
}

func (b Block) number(at int) int { return int(read32(string(b[at:]))) }

// word reads four bytes at an offset that the block's own header or index gave, and so checks no bounds.
func (b Block) word(at uint32) uint32 {
	return binary.LittleEndian.Uint32((*[4]byte)(unsafe.Add(unsafe.Pointer(unsafe.StringData(string(b))), at))[:])
}

// long is word for eight bytes.
func (b Block) long(at int) uint64 {
	return binary.LittleEndian.Uint64((*[8]byte)(unsafe.Add(unsafe.Pointer(unsafe.StringData(string(b))), at))[:])
}

// text is likewise for any number. It never points past the block's end, where the collector might find another object.
func (b Block) text(at, size uint32) string {
	return unsafe.String((*byte)(unsafe.Add(unsafe.Pointer(unsafe.StringData(string(b))), at*min(size, 1))), size)
}

// A bucket is one of a block's index by guard, and the next, which says where its entries end.
type bucket [2 * cellSize]byte

func (b Block) buckets() uint32 { return b.word(uint32(entriesAt))/entriesPerBucket + 1 }

// bucket returns a guard's, given the block's buckets.
func (b Block) bucket(g guard, of uint32) *bucket {
	return (*bucket)(unsafe.Add(unsafe.Pointer(unsafe.StringData(string(b))), blockHeader+g.bucket(of)*cellSize))
}

func (b *bucket) filter() uint32 { return binary.LittleEndian.Uint32(b[:]) }

// entries returns where in the block they begin and end.
func (b *bucket) entries() (at, end uint32) {
	le := binary.LittleEndian
	return uint32(blockHeader) + le.Uint32(b[4:])*cellSize, uint32(blockHeader) + le.Uint32(b[cellSize+4:])*cellSize
}

func (b Block) byGuard() index {
	return index{string(b[blockHeader:]), b.buckets()}
}

func (b Block) byID() index { return index{string(b[b.number(endAt):]), bucketsFor(b.number(rulesAt))} }

func (b Block) windows() windowTable {
	return windowTable(b[b.number(endAt)+indexSize(b.number(rulesAt)):])
}

// span returns where the records begin and end.
func (b Block) span() (start, end uint32) {
	if b == "" {
		return 0, 0
	}
	return uint32(blockHeader + indexSize(b.number(entriesAt))), uint32(b.number(endAt))
}

func (b Block) recordAt(offset uint32) record {
	return record(b[offset:][:read32(string(b[offset:]))&^hasNeeds])
}

// A Segment is a block that is too large to rebuild for every edit, less the rules that have been deleted from it.
type Segment struct {
	block   Block
	deleted deletions
	living  int // bytes of records
}

// Parts returns the segment's bytes, so that its owner can put equal copies in their place.
func (s *Segment) Parts() [2]*string { return [2]*string{(*string)(&s.block), (*string)(&s.deleted)} }

// leastRecord is a size that no record is under, so each has its own bit.
const leastRecord = recordHeader + headerSize

// deletions have a bit for each record of a block, by its offset. They are empty if none is set.
type deletions string

// noDeletions are those of a set's newest block.
var noDeletions deletions

func (d deletions) has(offset uint32) bool {
	return d != "" && d[offset/leastRecord/8]>>(offset/leastRecord%8)&1 != 0
}

func (d deletions) prefetch(offset uint32) {
	if d != "" {
		prefetch.Byte(string(d), int(offset/leastRecord/8))
	}
}

// all yields the records that have not been deleted.
func (s *Segment) all(yield func(record) bool) {
	for offset, end := s.block.span(); offset < end; {
		r := s.block.recordAt(offset)
		if !s.deleted.has(offset) && !yield(r) {
			return
		}
		offset += uint32(len(r))
	}
}

func (s *Segment) find(id string) (offset uint32, ok bool) {
	byID := s.block.byID()
	for offset := range byID.offsets(idGuard(id)) {
		if !s.deleted.has(offset) && s.block.recordAt(offset).program().id() == id {
			return offset, true
		}
	}
	return 0, false
}

// Header returns the first place that a search of the segment reads.
func (s *Segment) Header() prefetch.Address { return prefetch.In(string(s.block), 0) }
