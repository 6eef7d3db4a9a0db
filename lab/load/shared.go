package load

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/tollgate/tollgate/lab/data"
)

// ring holds the latest values added to it. Readers take no lock.
type ring[T any] struct {
	slots []atomic.Pointer[T]
	added *atomic.Int64
}

func newRing[T any](size int) ring[T] {
	return ring[T]{make([]atomic.Pointer[T], size), new(atomic.Int64)}
}

func (g ring[T]) add(v T) { g.slots[g.nextSlot()].Store(&v) }

// nextSlot returns where a value is to be added.
func (g ring[T]) nextSlot() int { return int((g.added.Add(1) - 1) % int64(len(g.slots))) }

func (g ring[T]) len() int { return min(int(g.added.Load()), len(g.slots)) }

// at returns the value with i newer ones after it, or nil if there is none yet.
func (g ring[T]) at(i int) *T {
	if slot, ok := g.slotOf(i); ok {
		return g.slots[slot].Load()
	}
	return nil
}

// slotOf returns where that value is.
func (g ring[T]) slotOf(i int) (slot int, ok bool) {
	n := int(g.added.Load()) - 1 - i
	return n % len(g.slots), n >= 0
}

// recent draws a value, the newer the likelier.
func (g ring[T]) recent(r *rand.Rand) *T { return g.at(data.Zipf(r, max(1, g.len()))) }

// highest is a number that only rises.
type highest struct{ atomic.Uint64 }

func (h *highest) raise(v uint64) {
	for old := h.Load(); v > old && !h.CompareAndSwap(old, v); old = h.Load() {
	}
}
