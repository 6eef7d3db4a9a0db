package grant

import (
	"slices"
	"unsafe"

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

// A chunk is chunkSize books.
type chunk []alignedBook

// An alignedBook begins at a cache line.
type alignedBook struct {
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

// grow adds a chunk.
func (t *Table) grow() {
	chunks := append(*t.chunks.Load(), t.memory.Take(chunkSize)) // readers of the old slice never look past its length
	t.chunks.Store(&chunks)
}

// bucketShape is set in the shape of a bucket's book, whose other bits are those of bucket.at. Any other's shape is its period.
const bucketShape = 1 << 31

func (a *book) noteShape() {
	if a.isBucket {
		a.shape.Store(bucketShape | a.bucket.at)
	} else {
		a.shape.Store(uint32(a.period))
	}
}

const (
	fetchedTogether = 32
	// standingLines is how many cache lines of an account's terms hold its limit and its weights. dealingLines also hold its edits.
	standingLines, dealingLines = 3, 5
	bucketLines                 = (unsafe.Offsetof(book{}.terms) - unsafe.Offsetof(book{}.bucket)) / cacheLine
)

// A Fetcher fetches a list of accounts before each is charged.
//
// A core waits for a fetch that must walk the page tables, and overlaps only the walks that it sees close together. So the first
// line of every account is fetched at once. It drops fetches if too many are under way, so the rest come while earlier accounts are charged.
type Fetcher struct {
	table            *Table
	ids              []uint32
	at               account.Time
	reached, fetched int // places in ids
}

// Fetch begins to fetch some accounts.
func (t *Table) Fetch(ids []uint32, now clock.Instant) Fetcher {
	t.PrefetchHeads(ids)
	return Fetcher{table: t, ids: ids, at: account.TimeOf(now.Wall)}
}

// PrefetchHeads starts to fetch the first line of each account.
func (t *Table) PrefetchHeads(ids []uint32) {
	var heads [fetchedTogether]prefetch.Address
	for some := range slices.Chunk(ids, fetchedTogether) {
		for i, id := range some {
			heads[i] = prefetch.At(t.book(id))
		}
		prefetch.EachToWrite(heads[:len(some)], 1)
	}
}

// Reach is called before the next n accounts of the list are charged.
func (f *Fetcher) Reach(n int) {
	const ahead = 4
	for f.reached += n; f.fetched < min(f.reached+ahead, len(f.ids)); f.fetched++ {
		if a := f.table.book(f.ids[f.fetched]); a != nil {
			a.fetchRest(f.at)
		}
	}
}

// Prefetch fetches all that charging a few accounts will read.
func (t *Table) Prefetch(ids []uint32, now clock.Instant) {
	f := t.Fetch(ids, now)
	f.Reach(len(ids))
}

// fetchRest reads a book's first line, which says what else of it a charge will read.
func (a *book) fetchRest(at account.Time) {
	number, shape := second.Number(at), a.shape.Load()
	period := account.Period(shape)
	if shape >= bucketShape {
		period = second
		prefetch.ToWrite(prefetch.At(&a.bucket), bucketLines)
		if shape == bucketShape|number {
			prefetch.Line(&a.terms)
		} else { // the first call of a second carries units over, and reads more of the terms
			prefetch.Line(&a.balances[shape%keptWindows])
			prefetch.Bytes(unsafe.Pointer(&a.terms), dealingLines*cacheLine)
		}
	} else if period > second {
		number = period.Number(at)
	}
	prefetch.ToWrite(prefetch.At(&a.balances[number%keptWindows]), 1)
	if !period.Long() {
		prefetch.ToWrite(prefetch.At(&a.meter), 1)
	}
}

// PrefetchTerms starts to fetch what Demand reads of an account, and its limit and weights.
// With dealing, it also fetches the rest of what it takes to deal a window.
func (t *Table) PrefetchTerms(id uint32, dealing bool) {
	a, lines := t.book(id), uintptr(standingLines)
	if dealing {
		lines = dealingLines
	}
	if a != nil {
		prefetch.ToWrite(prefetch.At(a), headSize/cacheLine)
		prefetch.Bytes(unsafe.Pointer(&a.terms), lines*cacheLine)
	}
}

// PrefetchBalance may follow PrefetchTerms, once that has had time. It starts to fetch the open window's balance.
func (t *Table) PrefetchBalance(id uint32, now clock.Instant) {
	t.book(id).fetchRest(account.TimeOf(now.Wall))
}

// PrefetchWhole starts to fetch all of an account, for an edit.
func (t *Table) PrefetchWhole(id uint32) { prefetch.Value(t.book(id)) }
