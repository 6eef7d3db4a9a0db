package table

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// A shard is one mapping, probed linearly. It is never more than 90% full. The zero shard has no slots.
type shard[R Row] struct {
	slots  []slot[R]
	memory *offheap.Mapping // which the slots lie in
}

type slot[R Row] struct {
	row R // the first word is stored last, and publishes the id
	id  ID
}

func newShard[R Row](slots int) *shard[R] {
	memory := offheap.Map(slots * int(unsafe.Sizeof(slot[R]{})))
	return &shard[R]{unsafe.Slice((*slot[R])(unsafe.Pointer(&memory.Bytes[0])), slots), memory}
}

func (s *shard[R]) home(hash uint64) int { return homeAmong(len(s.slots), hash) }

func (s *shard[R]) homeAddress(hash uint64) prefetch.Address {
	return prefetch.At(unsafe.SliceData(s.slots)) + prefetch.Address(s.home(hash))*prefetch.Address(unsafe.Sizeof(slot[R]{}))
}

// homeAmong scales a hash to a slot. That suits any size, and keeps the order of rows
// from one size to the next, so a rebuild reads and writes memory in sequence.
func homeAmong(slots int, hash uint64) int {
	i, _ := bits.Mul64(hash, uint64(slots))
	return int(i)
}

// find returns the slot of an id and its row, or the empty slot where it would go and the zero row.
func (s *shard[R]) find(hash uint64, id *ID) (at *slot[R], row R) {
	for i := s.home(hash); ; i++ {
		if i == len(s.slots) {
			i = 0
		}
		at = &s.slots[i]
		if atomic.LoadUint64(&at.row[0]) == 0 {
			return at, row
		}
		if at.id == *id {
			for w := range len(row) {
				row[w] = atomic.LoadUint64(&at.row[w])
			}
			return at, row
		}
	}
}

// firstEmpty is find for an id that the shard does not have, while the shard has no readers.
func (s *shard[R]) firstEmpty(hash uint64) *slot[R] {
	i := s.home(hash)
	for s.slots[i].row[0] != 0 {
		if i++; i == len(s.slots) {
			i = 0
		}
	}
	return &s.slots[i]
}

func (s *slot[R]) publish(row R) {
	for w := len(row) - 1; w >= 0; w-- {
		atomic.StoreUint64(&s.row[w], row[w])
	}
}

// all yields every slot that has a row to the writer.
func (s *shard[R]) all(yield func(*slot[R]) bool) {
	for i := range s.slots {
		if at := &s.slots[i]; at.row[0] != 0 && !yield(at) {
			return
		}
	}
}
