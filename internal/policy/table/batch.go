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
	far    [FetchedTogether]uint8 // the places of the ids that FindNear has left
	farLen int
}

// LocateAll starts to fetch a batch's slots. In a large table that is nearly all of the cost, so do something else before FindNear.
func (t *Table[R]) LocateAll(b *Batch[R]) {
	for i := range b.IDs[:b.Len] {
		b.hashes[i], b.homes[i] = t.locate(&b.IDs[i])
	}
	prefetch.Each(b.homes[:b.Len], probeLines)
}

// FindNear sets most rows of a batch that has been located: nine in ten are in the lines that have been fetched.
// The rest, and ids that are absent, would each wait for more lines in turn. So it starts to fetch those, and leaves them to FindFar.
func (t *Table[R]) FindNear(b *Batch[R]) {
	var further [FetchedTogether]prefetch.Address
	far, n := &b.far, 0
	for i, hash := range b.hashes[:b.Len] {
		at := &t.shards[hash%shardCount]
		if s := at.Load(); s == nil || !s.findNear(hash, &b.IDs[i], &b.Rows[i]) || at.Load() != s {
			far[n], further[n] = uint8(i), b.homes[i]+probeLines*cacheLine
			n++
		}
	}
	prefetch.Each(further[:n], furtherLines)
	b.farLen = n
}

// FindFar sets the other rows.
func (t *Table[R]) FindFar(b *Batch[R]) {
	for _, i := range b.far[:b.farLen] {
		b.Rows[i] = t.find(b.hashes[i], &b.IDs[i])
	}
}

const (
	cacheLine    = 64
	probeLines   = 3 // from an id's home, which hold the slots among which most rows are found
	furtherLines = 4
)

// findNear is find among the slots that are sure to lie in probeLines. It compares them all, which is quicker than to guess where to stop.
func (s *shard[R]) findNear(hash uint64, id *ID, row *R) bool {
	const surelyFetched = (probeLines-1)*cacheLine + 8
	size := unsafe.Sizeof(slot[R]{})
	near, home := int((surelyFetched+8)/size), s.home(hash)
	if home+near > len(s.slots) {
		return false
	}
	first, want, alike := unsafe.Pointer(&s.slots[home]), binary.LittleEndian.Uint64(id[:]), uint(0)
	for i := near - 1; i >= 0; i-- {
		differs := binary.LittleEndian.Uint64((*slot[R])(unsafe.Add(first, uintptr(i)*size)).id[:]) ^ want
		_, same := bits.Sub64(differs, 1, 0)
		alike = alike<<1 | uint(same)
	}
	at := (*slot[R])(unsafe.Add(first, uintptr(bits.TrailingZeros(alike|1<<(near-1)))*size))
	for w := range len(*row) {
		(*row)[w] = atomic.LoadUint64(&at.row[w])
	}
	return (*row)[0] != 0 && at.id == *id
}
