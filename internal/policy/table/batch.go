package table

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A Batch is some ids that are looked up together, so that their cache misses overlap. The zero Batch is empty.
type Batch[R Row] struct {
	Len  int
	IDs  [FetchedTogether]ID
	Rows [FetchedTogether]R // after FindNear and FindFar, what Get would return

	hashes [FetchedTogether]uint64
	homes  [FetchedTogether]prefetch.Address
	far    uint64 // a bit for each id that FindNear has left
}

// LocateAll starts to fetch a batch's slots. In a large table that is nearly all of the cost, so do something else before FindNear.
func (t *Table[R]) LocateAll(b *Batch[R]) {
	d := t.shards.Load()
	for i := range b.IDs[:b.Len] {
		hash := t.hash(&b.IDs[i])
		b.hashes[i], b.homes[i] = hash, d[hash%shardCount].homeAddress(hash)
	}
	prefetch.Each(b.homes[:b.Len], probeLines)
}

// FindNear sets most rows of a batch that has been located: nine in ten are in the lines that have been fetched.
// The rest, and ids that are absent, would each wait for more lines in turn. So it starts to fetch those, and leaves them to FindFar.
func (t *Table[R]) FindNear(b *Batch[R]) {
	// It compares every slot that is sure to have been fetched, which is quicker than to guess where to stop.
	const surelyFetched, mostAlike = (probeLines-1)*cacheLine + 8, 7
	size, d, missed := unsafe.Sizeof(slot[R]{}), t.shards.Load(), uint64(0)
	for i, hash := range b.hashes[:b.Len] {
		s, id := &d[hash%shardCount], &b.IDs[i]
		home := s.home(hash)
		if home+mostAlike >= len(s.slots) {
			missed |= 1 << i
			continue
		}
		first, want := unsafe.Pointer(&s.slots[home]), binary.LittleEndian.Uint64(id[:])
		heads := unsafe.Add(first, unsafe.Offsetof(slot[R]{}.id))
		alike := placeIf(heads, 1, size, want) | placeIf(heads, 2, size, want)
		if 5*size+unsafe.Offsetof(slot[R]{}.id) < surelyFetched {
			alike |= placeIf(heads, 3, size, want) | placeIf(heads, 4, size, want) | placeIf(heads, 5, size, want)
		}
		at, row := (*slot[R])(unsafe.Add(first, alike*size)), &b.Rows[i]
		for w := range len(*row) {
			(*row)[w] = atomic.LoadUint64(&at.row[w])
		}
		differs := (binary.LittleEndian.Uint64(at.id[:]) ^ want) | (binary.LittleEndian.Uint64(at.id[8:]) ^ binary.LittleEndian.Uint64(id[8:]))
		missed |= uint64(oneIf(differs != 0)|oneIf((*row)[0] == 0)) << (i % 64)
	}
	if t.shards.Load() != d {
		missed = 1<<b.Len - 1
	}
	further := make([]prefetch.Address, 0, FetchedTogether)
	for b.far = missed; missed != 0; missed &= missed - 1 {
		further = append(further, b.homes[bits.TrailingZeros64(missed)]+probeLines*cacheLine)
	}
	prefetch.Each(further, furtherLines)
}

// placeIf returns n if the nth id after some one begins with a word, and otherwise zero.
func placeIf(heads unsafe.Pointer, n, size uintptr, word uint64) uintptr {
	return n * oneIf(binary.LittleEndian.Uint64((*ID)(unsafe.Add(heads, n*size))[:]) == word)
}

func oneIf(b bool) (n uintptr) {
	if b {
		n = 1
	}
	return n
}

// FindFar sets the other rows.
func (t *Table[R]) FindFar(b *Batch[R]) {
	for far := b.far; far != 0; far &= far - 1 {
		i := bits.TrailingZeros64(far)
		b.Rows[i] = t.find(b.hashes[i], &b.IDs[i])
	}
}

const (
	cacheLine    = 64
	probeLines   = 3 // from an id's home, which hold the slots among which most rows are found
	furtherLines = 4
)
