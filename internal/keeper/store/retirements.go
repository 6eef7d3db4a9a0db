package store

import "container/heap"

// A retirement is the key of a row in the table retirements.
type retirement struct {
	at      uint64 // the log's time
	account uint32
}

func (r retirement) row() []byte { return retirements.row(number(r.at), number(r.account)) }

// retirementQueue holds the keys of the table retirements in memory, with the lowest first. Whatever writes that table must keep it in step.
//
// The table itself cannot serve as the queue. Until it compacts them, Pebble steps over every deleted row before the
// first live one, so giving out 15,000 retired accounts took the square of that many steps, and half a minute.
type retirementQueue struct {
	heap   []retirement
	places map[retirement]int // in heap
}

func (v *View) loadRetirements() *retirementQueue {
	q := &retirementQueue{places: map[retirement]int{}}
	for key := range v.under(retirements.row()) {
		q.add(retirement{numberIn(key[1:]), uint32(numberIn(afterNumber(key[1:])))})
	}
	return q
}

func (q *retirementQueue) add(r retirement) {
	if _, found := q.places[r]; !found {
		heap.Push(q, r)
	}
}

func (q *retirementQueue) remove(r retirement) {
	if i, found := q.places[r]; found {
		heap.Remove(q, i)
	}
}

// firstBefore returns the lowest retirement, if that is before a time.
func (q *retirementQueue) firstBefore(at uint64) (r retirement, found bool) {
	if len(q.heap) == 0 || q.heap[0].at >= at {
		return r, false
	}
	return q.heap[0], true
}

// The rest is heap.Interface.

func (q *retirementQueue) Len() int { return len(q.heap) }

func (q *retirementQueue) Less(i, j int) bool {
	a, b := q.heap[i], q.heap[j]
	return a.at < b.at || a.at == b.at && a.account < b.account
}

func (q *retirementQueue) Swap(i, j int) {
	q.heap[i], q.heap[j] = q.heap[j], q.heap[i]
	q.places[q.heap[i]], q.places[q.heap[j]] = i, j
}

func (q *retirementQueue) Push(r any) {
	q.places[r.(retirement)] = len(q.heap)
	q.heap = append(q.heap, r.(retirement))
}

func (q *retirementQueue) Pop() any {
	last := q.heap[len(q.heap)-1]
	q.heap = q.heap[:len(q.heap)-1]
	delete(q.places, last)
	return last
}
