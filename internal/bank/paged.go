package bank

import "math"

// pageSize keeps a page of the largest rows under a few hundred kilobytes.
const pageSize = 1024

// A paged is an array that grows without moving. If its items hold no pointers, the collector never reads them.
type paged[T any] struct {
	pages  []*[pageSize]T
	warmed uint32 // every page below this item is there
}

// at returns an item, which is zero at first.
func (p *paged[T]) at(i uint32) *T {
	if item := p.find(i); item != nil {
		return item
	}
	p.add(i, new([pageSize]T))
	return p.find(i)
}

func (p *paged[T]) add(i uint32, page *[pageSize]T) {
	if more := int(i/pageSize) + 1 - len(p.pages); more > 0 {
		p.pages = append(p.pages, make([]*[pageSize]T, more)...)
	}
	p.pages[i/pageSize] = page
}

// find returns nil in place of making a page.
func (p *paged[T]) find(i uint32) *T {
	if page := int(i / pageSize); page < len(p.pages) && p.pages[page] != nil {
		return &p.pages[page][i%pageSize]
	}
	return nil
}

// size is above the index of every item that there is.
func (p *paged[T]) size() uint32 { return uint32(len(p.pages)) * pageSize }

// A sparse is a paged whose items get a place only once they are used, and until then cost four bytes.
// The first few may lie in the order of their indexes instead, which saves a miss of the cache.
type sparse[T any] struct {
	items  paged[T]
	direct uint32   // how many do; it never changes
	places []uint32 // of the rest
	placed uint32   // how many of those have one
}

// busyAccounts is how many a book may have that are all called. In a larger one most are idle, and the busy ones would be on every page.
const busyAccounts = 1 << 18

// byAccount returns a table for what nearly every call needs.
func byAccount[T any]() sparse[T] { return sparse[T]{direct: busyAccounts} }

// noPlace is beyond every page.
const noPlace = math.MaxUint32

// at returns an item, which is zero at first.
func (s *sparse[T]) at(i uint32) *T {
	if item := s.find(i); item != nil {
		return item
	} else if i < s.direct {
		return s.items.at(i)
	}
	for uint32(len(s.places)) <= i-s.direct {
		s.places = append(s.places, noPlace)
	}
	s.places[i-s.direct] = s.direct + s.placed
	s.placed++
	return s.items.at(s.places[i-s.direct])
}

// find is at, but returns nil for an item that has no place or no page. It is small enough to be inlined.
func (s *sparse[T]) find(i uint32) *T {
	if i >= s.direct {
		if i -= s.direct; int(i) >= len(s.places) {
			return nil
		}
		i = s.places[i]
	}
	if pages := s.items.pages; int(i/pageSize) < len(pages) && pages[i/pageSize] != nil {
		return &pages[i/pageSize][i%pageSize]
	}
	return nil
}

// size is above the index of every item that there is.
func (s *sparse[T]) size() uint32 { return min(s.items.size(), s.direct) + uint32(len(s.places)) }

// A queue is first in, first out, and reuses its memory.
type queue[T any] struct {
	items []T
	head  int
}

func (q *queue[T]) len() int { return len(q.items) - q.head }

func (q *queue[T]) all() []T { return q.items[q.head:] }

func (q *queue[T]) front() *T { return &q.items[q.head] }

func (q *queue[T]) push(item T) {
	if len(q.items) == cap(q.items) && q.head > len(q.items)/2 {
		n := copy(q.items, q.all())
		clear(q.items[n:])
		q.items, q.head = q.items[:n], 0
	}
	q.items = append(q.items, item)
}

func (q *queue[T]) pop() (item T) {
	item, *q.front() = *q.front(), item
	if q.head++; q.len() == 0 {
		q.items, q.head = q.items[:0], 0
	}
	return item
}

// first returns up to so many from the front.
func (q *queue[T]) first(n int) []T { return q.all()[:min(n, q.len())] }
