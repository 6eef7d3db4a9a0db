package offheap

import (
	"runtime"
	"sync"
	"sync/atomic"
	"unsafe"
)

// An Arena hands out memory to one writer, and takes none back: all of it is unmapped once nobody
// holds the arena. The zero Arena is empty.
type Arena struct {
	mappings []*Mapping
	free     []byte // the rest of the last mapping
	used     int
}

const (
	cacheLine = 64
	// Mappings double in size, so that a small arena takes no huge page.
	firstMapping   = 64 << 10
	largestMapping = 32 << 20
)

// Rounded returns how much of an arena an allocation takes.
func Rounded(size int) int { return (size + cacheLine - 1) &^ (cacheLine - 1) }

// Alloc returns zeros that begin at a cache line.
func (a *Arena) Alloc(size int) []byte {
	taken := Rounded(size)
	if taken > len(a.free) {
		m := Map(max(taken, min(firstMapping<<min(len(a.mappings), 10), largestMapping)))
		a.mappings, a.free = append(a.mappings, m), m.Bytes
	}
	b := a.free[:size:size]
	a.free, a.used = a.free[taken:], a.used+taken
	return b
}

// Clone copies a string into the arena. The copy is good only while the arena is held.
func (a *Arena) Clone(s string) string {
	b := a.Alloc(len(s))
	return unsafe.String(unsafe.SliceData(b), copy(b, s))
}

// Holds reports whether a string lies in the arena, which may be nil.
func (a *Arena) Holds(s string) bool {
	if a == nil || s == "" {
		return false
	}
	for _, m := range a.mappings {
		if uintptr(unsafe.Pointer(unsafe.StringData(s)))-uintptr(unsafe.Pointer(&m.Bytes[0])) < uintptr(len(m.Bytes)) {
			return true
		}
	}
	return false
}

// Used returns how many bytes the arena has handed out. It may be nil.
func (a *Arena) Used() int {
	if a == nil {
		return 0
	}
	return a.used
}

// droppedPerCollection is how many bytes of arenas are worth a collection.
const droppedPerCollection = 64 << 20

var (
	dropped    atomic.Int64 // since Drop last began a collection
	collecting sync.Mutex   // held during that one
)

// Drop says that the writer has no more use for an arena. The collector goes only by the heap, and so could leave
// any number of those mapped. So Drop begins a collection now and then, and waits only if the last has yet to end.
func (a *Arena) Drop() {
	if dropped.Add(int64(a.used)) < droppedPerCollection {
		return
	}
	dropped.Store(0)
	collecting.Lock()
	go func() {
		defer collecting.Unlock()
		runtime.GC()
	}()
}
