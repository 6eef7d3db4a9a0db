package bank

import (
	"sync"
	"unsafe"
)

// Memory that has never been touched is slow, above all in a virtual machine. A region whose tenants all begin at once would
// pay for that under its locks, just when its bank is busiest. So pages are made ahead of need, with no lock held.

// spareItems are kept ready, however many are in use.
const spareItems = 16 * pageSize

// Warm makes the next page of each table that lacks one. Call it now and then.
func (n *Node) Warm() {
	n.mu.Lock()
	size, v := n.book.Size(), n.copy
	if n.bank != nil {
		v = n.bank.vault
	}
	n.mu.Unlock()
	if v != nil {
		v.rows.warm(&n.mu, size)
	}
	if !n.self.Keeper && !n.front {
		n.purse.cells.warm(&n.purse.mu, size)
		n.purse.asides.warm(&n.purse.mu, size)
	}
}

// warm makes the first page that is missing below some size. The lock guards the array.
func (s *sparse[T]) warm(lock sync.Locker, size uint32) {
	p := &s.items
	lock.Lock()
	size = min(size, max(s.direct+s.placed+spareItems, busyAccounts))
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
