package bank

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

// A sparse is a paged whose items take memory only once they are used. Each of the others costs four bytes.
type sparse[T any] struct {
	places paged[uint32] // one more than where each is in items, or zero
	items  paged[T]
	used   uint32
}

// at returns an item, which is zero at first.
func (s *sparse[T]) at(i uint32) *T {
	place := s.places.at(i)
	if *place == 0 {
		s.used++
		*place = s.used
	}
	return s.items.at(*place - 1)
}

// find returns nil if at has never been called for an item.
func (s *sparse[T]) find(i uint32) *T {
	if place := s.places.find(i); place != nil && *place != 0 {
		return s.items.find(*place - 1)
	}
	return nil
}

// size is above the index of every item that there is.
func (s *sparse[T]) size() uint32 { return s.places.size() }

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
