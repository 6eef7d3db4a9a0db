package table

import (
	"runtime"
	"sync/atomic"
)

// Marks are the bits of a one-word row that anybody may change beside the writer. They cost a reader
// no cache miss, since it has just read the row. The writer keeps them when it replaces a row, and does not save them.
//
// They are hints: a mark is lost if it is made at the moment that the writer replaces the row or rebuilds its shard.
const Marks uint64 = 7 << 60

func marksOf[R Row](row R) uint64 {
	if len(row) > 1 {
		return 0
	}
	return row[0] & Marks
}

// Mark replaces the marks of an id's row, if it has one.
func (t *Table[R]) Mark(id ID, marks uint64) {
	h := t.hash(&id)
	if s := t.shard(int(h % shardCount)); s.memory != nil {
		if at, row := s.find(h, &id); row[0] != 0 {
			atomic.CompareAndSwapUint64(&at.row[0], row[0], row[0]&^Marks|marks)
		}
		runtime.KeepAlive(s)
	}
}

// A MarkCursor is how far a walk through the marks has got. The zero value is at the start.
type MarkCursor struct{ shard, slot int }

// WalkMarks looks at the next so many slots, and replaces the marks of each marked row with what visit
// returns. It reports whether it has come to the end, and then the cursor is at the start again.
// It may run beside the writer. A walk can miss a row that a rebuild moves, which the next walk then finds.
func (t *Table[R]) WalkMarks(c *MarkCursor, slots int, visit func(id ID, marks uint64) uint64) (ended bool) {
	for ; c.shard < shardCount; c.shard, c.slot = c.shard+1, 0 {
		s := t.shard(c.shard)
		for ; c.slot < len(s.slots); c.slot++ {
			slots--
			if slots < 0 {
				return false
			}
			at := &s.slots[c.slot]
			word := atomic.LoadUint64(&at.row[0])
			if word&Marks == 0 {
				continue
			}
			if id := at.id; id != (ID{}) { // the memory of a shard that was rebuilt may have just become zeros
				if marks := visit(id, word&Marks); marks != word&Marks {
					atomic.CompareAndSwapUint64(&at.row[0], word, word&^Marks|marks)
				}
			}
		}
		runtime.KeepAlive(s)
	}
	*c = MarkCursor{}
	return true
}
