package offheap

import (
	"runtime/debug"
	"slices"
	"testing"
	"weak"
)

func TestDroppedArenasAreCollectedThoughTheHeapDoesNotGrow(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	const size = 4 << 20
	var held []weak.Pointer[Arena]
	for range 300 {
		a := new(Arena)
		a.Alloc(size)
		a.Drop()
		held = append(held, weak.Make(a))
	}
	held = slices.DeleteFunc(held, func(a weak.Pointer[Arena]) bool { return a.Value() == nil })
	if bytes := len(held) * size; bytes > 3*droppedPerCollection {
		t.Errorf("%d MiB of dropped arenas are still mapped", bytes>>20)
	}
}
