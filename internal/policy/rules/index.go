package rules

import (
	"encoding/binary"
	"math/bits"
)

// An index maps guards to the offsets of records. It is built once, in linear time, as bytes:
//
//	buckets: filter(4) first entry(4), and one more to mark the end
//	entries: part of the guard(4) offset(4), bucket by bucket
//
// The filter is a Bloom filter, so that nearly every guard that is absent costs one read.
type index struct {
	bytes   string
	buckets uint32
}

const (
	cellSize         = 8 // of a bucket, and of an entry
	entriesPerBucket = 2
)

// An entry files the record at an offset under a guard.
type entry struct {
	guard  guard
	offset uint32
}

func bucketsFor(entries int) uint32 { return uint32(entries/entriesPerBucket + 1) }
func indexSize(entries int) int     { return (int(bucketsFor(entries)) + 1 + entries) * cellSize }

func (g guard) bucket(of uint32) int { return int(uint64(g) >> 32 * uint64(of) >> 32) }
func (g guard) check() check         { return check(g >> 16) }

// A check is the part of a guard that an entry holds.
type check uint32

// filter returns the three bits that a guard has in its bucket's filter. Two are from above a window's gram, which many may share.
func (c check) filter() uint32 { return 1<<(c>>11&31) | 1<<(c>>16&31) | 1<<(c>>21&31) }

// passes is false for nearly every guard that a bucket with this filter does not hold.
func (c check) passes(filter uint32) bool { return c.filter()&^filter == 0 }

// writeIndex fills indexSize bytes, which must be zero.
func writeIndex(to []byte, entries []entry) {
	le, buckets := binary.LittleEndian, bucketsFor(len(entries))
	for _, e := range entries { // first each bucket holds its count,
		cell := to[e.guard.bucket(buckets)*cellSize:]
		le.PutUint32(cell, le.Uint32(cell)|e.guard.check().filter())
		le.PutUint32(cell[4:], le.Uint32(cell[4:])+1)
	}
	end := buckets + 1
	for i := range int(buckets) + 1 { // then its end,
		cell := to[i*cellSize:]
		end += le.Uint32(cell[4:])
		le.PutUint32(cell[4:], end)
	}
	for _, e := range entries { // and it is filled backward, which leaves its start
		cell := to[e.guard.bucket(buckets)*cellSize:]
		at := le.Uint32(cell[4:]) - 1
		le.PutUint32(cell[4:], at)
		le.PutUint64(to[at*cellSize:], uint64(e.offset)<<32|uint64(e.guard.check()))
	}
}

// mayHold is false for nearly every guard that the index does not hold.
func (x *index) mayHold(g guard) bool {
	return g.check().passes(read32(x.bytes[g.bucket(x.buckets)*cellSize:]))
}

// bucket returns the entries among which a guard's are.
func (x *index) bucket(g guard) string {
	cell := x.bytes[g.bucket(x.buckets)*cellSize:]
	return x.bytes[read32(cell[4:])*cellSize : read32(cell[cellSize+4:])*cellSize]
}

// offsets yields those that are filed under a guard, and perhaps a few others.
func (x *index) offsets(g guard) func(yield func(uint32) bool) {
	return func(yield func(uint32) bool) {
		for entries := x.bucket(g); entries != ""; entries = entries[cellSize:] {
			if check(read32(entries)) == g.check() && !yield(read32(entries[4:])) {
				return
			}
		}
	}
}

// count returns how many records are filed under a guard. A large count is only an upper bound.
func (x *index) count(g guard) (n int) {
	const few = 16
	if !x.mayHold(g) {
		return 0
	}
	if most := len(x.bucket(g)) / cellSize; most > few {
		return most
	}
	for range x.offsets(g) {
		n++
	}
	return n
}

// lowest returns the place of the lowest bit that is set.
func lowest(set uint64) int { return bits.TrailingZeros64(set) }
