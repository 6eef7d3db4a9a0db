// Package watermark lets goroutines wait until a rising number, such as a version, has reached some value.
package watermark

import (
	"container/heap"
	"sync"
	"time"
)

// Waiters holds the calls that wait for a version. They are kept in order, and an update wakes
// only those that it satisfies, so that forged tokens for the far future cost the feed nothing.
type Waiters struct {
	sync.Mutex            // guards the rest, and each waiter's index
	reached    uint64     // the latest version that checks can see
	queue      waiterHeap // lowest version first; all are above reached
}

type waiter struct {
	version uint64
	index   int // in the heap, or -1
	woken   chan struct{}
}

// Await returns once the version is reached, or after the timeout.
func (ws *Waiters) Await(version uint64, timeout time.Duration) {
	ws.Lock()
	if version <= ws.reached {
		ws.Unlock()
		return
	}
	w := &waiter{version: version, woken: make(chan struct{})}
	heap.Push(&ws.queue, w)
	ws.Unlock()

	select {
	case <-w.woken:
	case <-time.After(timeout):
		ws.Lock()
		defer ws.Unlock()
		if w.index >= 0 {
			heap.Remove(&ws.queue, w.index)
		}
	}
}

// Reach wakes those who wait for version or less.
func (ws *Waiters) Reach(version uint64) {
	ws.Lock()
	defer ws.Unlock()
	ws.reached = version
	for len(ws.queue) > 0 && ws.queue[0].version <= version {
		close(heap.Pop(&ws.queue).(*waiter).woken)
	}
}

// Len returns how many are waiting.
func (ws *Waiters) Len() int {
	ws.Lock()
	defer ws.Unlock()
	return len(ws.queue)
}

type waiterHeap []*waiter

func (h waiterHeap) Len() int           { return len(h) }
func (h waiterHeap) Less(i, j int) bool { return h[i].version < h[j].version }

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *waiterHeap) Push(x any) {
	w := x.(*waiter)
	w.index, *h = len(*h), append(*h, w)
}

func (h *waiterHeap) Pop() any {
	last := len(*h) - 1
	w := (*h)[last]
	w.index, (*h)[last], *h = -1, nil, (*h)[:last]
	return w
}
