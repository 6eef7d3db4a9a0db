package table

import (
	"errors"
	"runtime"
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
)

// A table is saved as pieces, each of which holds the living rows of a stretch of one shard, as they lie in memory.
// A piece also has the table's seed and the shard's size. So restoring it writes memory in sequence, which is
// several times faster than putting the same rows in any other order.
type pieceHeader struct {
	seed  [3]uint64
	slots uint64 // in the shard
	shard uint32
	first uint32 // 1 if the piece begins its shard
}

const (
	headerSize = int(unsafe.Sizeof(pieceHeader{}))
	// pieceSlots is how many slots go into one piece. That takes about 0.1 ms.
	pieceSlots = 8192
)

// A Cursor is how far the saving of a table has got. The zero value is at the start.
type Cursor[R Row] struct {
	shard int
	in    *offheap.Mapping // the shard's, when the cursor entered it
	slot  int
}

// AppendPiece appends the next piece to b, and reports whether there was one. Only the writer may call it.
//
// The table may change between pieces. Each row is then saved as it was at some moment, or not at all if it
// came meanwhile. A shard that has been rebuilt is saved again from its start.
func (t *Table[R]) AppendPiece(b []byte, c *Cursor[R]) ([]byte, bool) {
	for c.shard < shardCount && t.shard(c.shard).memory == nil {
		*c = Cursor[R]{shard: c.shard + 1}
	}
	if c.shard == shardCount {
		return b, false
	}
	s := t.shard(c.shard)
	header := pieceHeader{seed: t.seed, slots: uint64(len(s.slots)), shard: uint32(c.shard)}
	if s.memory != c.in {
		c.in, c.slot, header.first = s.memory, 0, 1
	}
	b = append(b, bytesOf(&header)...)
	for end := min(c.slot+pieceSlots, len(s.slots)); c.slot < end; c.slot++ {
		if at := &s.slots[c.slot]; at.row[0] != 0 && !t.dead(at.row[0]) {
			unmarked := *at
			unmarked.row[0] ^= marksOf(unmarked.row)
			b = append(b, bytesOf(&unmarked)...)
		}
	}
	if c.slot == len(s.slots) {
		*c = Cursor[R]{shard: c.shard + 1}
	}
	runtime.KeepAlive(s)
	return b, true
}

var errPiece = errors.New("a piece of a table is malformed or out of order")

// Restore takes in the next piece of a saved table. The table must have no readers, and no rows but those of earlier pieces.
func (t *Table[R]) Restore(piece []byte) error {
	const mostSlots = 1 << 28
	var header pieceHeader
	size := int(unsafe.Sizeof(slot[R]{}))
	if copy(bytesOf(&header), piece) < headerSize || (len(piece)-headerSize)%size != 0 ||
		header.shard >= shardCount || header.slots == 0 || header.slots > mostSlots || header.seed != t.seed && t.Len() > 0 {
		return errPiece
	}
	i, rows := int(header.shard), piece[headerSize:]
	t.seed = header.seed
	if header.first == 1 {
		fresh := newShard[R](int(header.slots))
		t.replace(i, fresh, 0)
		go fresh.memory.Populate() // which takes the page faults off this goroutine
	}
	s := t.shard(i)
	if t.used[i]+len(rows)/size >= len(s.slots) {
		return errPiece
	}
	for ; len(rows) > 0; rows = rows[size:] {
		next := (*slot[R])(unsafe.Pointer(&rows[0]))
		at, old := s.find(t.hash(&next.id), &next.id)
		*at = *next
		if old[0] == 0 {
			t.used[i]++
		}
	}
	runtime.KeepAlive(s)
	return nil
}

func bytesOf[T any](v *T) []byte { return unsafe.Slice((*byte)(unsafe.Pointer(v)), unsafe.Sizeof(*v)) }
