package broker

import "time"

// A delayQueue holds items until a fixed time after each was pushed.
type delayQueue[T any] struct {
	delay time.Duration
	items []delayed[T] // in the order in which they are due
}

type delayed[T any] struct {
	item T
	due  time.Duration
}

func (q *delayQueue[T]) push(item T, now time.Duration) {
	q.items = append(q.items, delayed[T]{item, now + q.delay})
}

func (q *delayQueue[T]) ready(now time.Duration) bool {
	return len(q.items) > 0 && q.items[0].due <= now
}

func (q *delayQueue[T]) pop() T {
	item := q.items[0].item
	q.items = q.items[1:]
	if len(q.items) == 0 {
		q.items = nil // so that a burst's array is freed
	}
	return item
}

// takeFirst removes up to so many items from the front of a queue.
func takeFirst[T any](queue *[]T, most int) []T {
	n := max(min(most, len(*queue)), 0)
	first := (*queue)[:n:n]
	*queue = (*queue)[n:]
	if len(*queue) == 0 {
		*queue = nil
	}
	return first
}

// growTo returns a slice that is indexed by account, long enough to have the given one.
func growTo[T any](byAccount []T, id uint32) []T {
	if lacking := int(id) + 1 - len(byAccount); lacking > 0 {
		return append(byAccount, make([]T, lacking)...)
	}
	return byAccount
}
