package grant

import (
	"unsafe"

	"github.com/tollgate/tollgate/internal/policy/offheap"
	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/clock"
	"github.com/tollgate/tollgate/internal/sys/prefetch"
)

// This file is where accounts lie in memory, and how they are fetched from it. Nothing in it changes a result.

const (
	chunkSize = 1024
	cacheLine = 64
	// headSize is the part of a book that every charge reads.
	headSize = unsafe.Offsetof(book{}.balances)
)

// A chunk is chunkSize books, each of which begins at a cache line.
type chunk []struct {
	book
	_ [cacheLine - unsafe.Sizeof(book{})%cacheLine]byte
}

// book returns nil if the ID is beyond the table.
func (t *Table) book(id uint32) *book {
	if chunks := *t.chunks.Load(); int(id/chunkSize) < len(chunks) {
		return &chunks[id/chunkSize][id%chunkSize].book
	}
	return nil
}

// grow adds a chunk. A large table takes memory for many at once, so that they can lie on huge pages:
// on small ones, the walk of the page tables costs a charge more than its cache misses do.
func (t *Table) grow() {
	const mostSpare = 16 // chunks
	chunks := *t.chunks.Load()
	if len(t.spare) == 0 {
		t.spare = make(chunk, chunkSize*min(1+len(chunks)/2, mostSpare))
		offheap.UseHugePages(unsafe.Slice((*byte)(unsafe.Pointer(&t.spare[0])), uintptr(len(t.spare))*unsafe.Sizeof(t.spare[0])))
	}
	chunks, t.spare = append(chunks, t.spare[:chunkSize]), t.spare[chunkSize:] // readers of the old slice never look past its length
	t.chunks.Store(&chunks)
}

// PrefetchHead starts to fetch what any charge of an account reads.
func (t *Table) PrefetchHead(id uint32) {
	prefetch.ToWrite((*[headSize]byte)(unsafe.Pointer(t.book(id))))
}

// bucketShape is the shape of a bucket's book. That of any other is its period.
const bucketShape = 1 << 31

func (a *book) noteShape() {
	if a.isBucket {
		a.shape.Store(bucketShape)
	} else {
		a.shape.Store(uint32(a.period))
	}
}

// PrefetchBalance starts to fetch the rest of what a charge will read. Only the head says what that is, so give it time to arrive.
func (t *Table) PrefetchBalance(id uint32, now clock.Instant) {
	a := t.book(id)
	if a == nil {
		return
	}
	switch shape := a.shape.Load(); shape {
	case 0:
	case bucketShape: // the first call of a second carries units over, by the terms
		prefetch.ToWrite(&a.balances[secondOf(now)%keptWindows])
		prefetch.Value(&a.balances[(secondOf(now)-1)%keptWindows])
		prefetch.Bytes(unsafe.Pointer(&a.bucket), unsafe.Sizeof(a.bucket)+unsafe.Sizeof(a.terms))
	default:
		prefetch.ToWrite(&a.balances[account.Period(shape).Number(account.TimeOf(now.Wall))%keptWindows])
	}
}

// PrefetchWhole starts to fetch all of an account, for the holder.
func (t *Table) PrefetchWhole(id uint32) { prefetch.Value(t.book(id)) }

// prefetchAllBalances starts to fetch an account's head and every balance, for a caller that has nothing to do between two steps.
func (t *Table) prefetchAllBalances(id uint32) {
	prefetch.ToWrite((*[headSize + unsafe.Sizeof(book{}.balances)]byte)(unsafe.Pointer(t.book(id))))
}
