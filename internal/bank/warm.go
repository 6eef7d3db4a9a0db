package bank

import (
	"sync"
	"unsafe"
)

// Memory that has never been touched is slow, above all in a virtual machine. A region whose tenants all begin at once would
// pay for that under its locks, just when its bank is busiest. So pages are made ahead of need, with no lock held.

const (
	// mostWarm is for how many accounts. Beyond that most are idle, and their pages are not worth having.
	mostWarm = 1 << 18
	// spareRows are kept ready however many are in use.
	spareRows = 16 * pageSize
)

// Warm makes the next page of each table that lacks one. Call it now and then.
func (n *Node) Warm() {
	n.mu.Lock()
	size, v, rows := min(n.book.Size(), mostWarm), n.copy, uint32(0)
	if n.bank != nil {
		v = n.bank.vault
	}
	if v != nil {
		rows = min(n.book.Size(), max(mostWarm, v.rows.used+spareRows))
	}
	n.mu.Unlock()
	if v != nil {
		v.rows.items.warm(&n.mu, rows)
	}
	if !n.self.Keeper && !n.front {
		n.purse.cells.warm(&n.purse.mu, size)
		n.purse.asides.warm(&n.purse.mu, size)
	}
}

// warm makes the first page that is missing below some size. The lock guards the array.
func (p *paged[T]) warm(lock sync.Locker, size uint32) {
	lock.Lock()
	for p.warmed < size && p.find(p.warmed) != nil {
		p.warmed += pageSize
	}
	first := p.warmed
	lock.Unlock()
	if first >= size {
		return
	}
	page := new([pageSize]T)
	const smallestPage = 4096
	for i, step := 0, max(smallestPage/int(unsafe.Sizeof(page[0])), 1); i < pageSize; i += step {
		page[i] = *new(T)
	}
	lock.Lock()
	defer lock.Unlock()
	if p.find(first) == nil {
		p.add(first, page)
	}
}
