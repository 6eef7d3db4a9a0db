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

// Prefetch starts to fetch what charging some accounts will read, so that their cache misses overlap.
func (t *Table) Prefetch(ids []uint32, now clock.Instant) {
	for len(ids) > 0 {
		n := min(len(ids), fetchedTogether)
		t.prefetchSome(ids[:n], account.TimeOf(now.Wall))
		ids = ids[n:]
	}
}

const (
	fetchedTogether = 32
	// standingLines is how many cache lines of an account's terms hold its limit and its weights. dealingLines also hold its edits.
	standingLines, dealingLines = 3, 5
	bucketLines                 = (unsafe.Offsetof(book{}.terms) - unsafe.Offsetof(book{}.bucket)) / cacheLine
)

func (t *Table) prefetchSome(ids []uint32, at account.Time) {
	var books [fetchedTogether]*book
	var heads, buckets, refills [fetchedTogether]prefetch.Address
	for i, id := range ids {
		books[i] = t.book(id)
		heads[i] = prefetch.At(books[i])
	}
	prefetch.EachToWrite(heads[:len(ids)], 1)
	// Only its first line says what else of a book will be read.
	lines := make([]prefetch.Address, 0, 3*fetchedTogether)
	now, nBuckets, nRefills := second.Number(at), 0, 0
	for _, a := range books[:len(ids)] {
		if a == nil {
			continue
		}
		number, shape := now, a.shape.Load()
		period := account.Period(shape)
		if shape >= bucketShape {
			period, buckets[nBuckets] = second, prefetch.At(&a.bucket)
			nBuckets++
			if shape != bucketShape|now { // the first call of a second carries units over, and reads more of the terms
				lines, refills[nRefills] = append(lines, prefetch.At(&a.balances[shape%keptWindows])), prefetch.At(&a.terms)+cacheLine
				nRefills++
			}
		} else if period > second {
			number = period.Number(at)
		}
		if lines = append(lines, prefetch.At(&a.balances[number%keptWindows])); !period.Long() {
			lines = append(lines, prefetch.At(&a.meter))
		}
	}
	prefetch.EachToWrite(lines, 1)
	prefetch.EachToWrite(buckets[:nBuckets], bucketLines+1)
	prefetch.Each(refills[:nRefills], dealingLines-1)
}

// PrefetchTerms starts to fetch what Demand reads of some accounts, and their limits and weights.
// With dealing, it also fetches the rest of what it takes to deal a window.
func (t *Table) PrefetchTerms(ids []uint32, dealing bool) {
	lines := uintptr(standingLines)
	if dealing {
		lines = dealingLines
	}
	var heads, terms [fetchedTogether]prefetch.Address
	for some := range slices.Chunk(ids, fetchedTogether) {
		n := 0
		for _, id := range some {
			if a := t.book(id); a != nil {
				heads[n] = prefetch.At(a)
				terms[n] = heads[n] + prefetch.Address(unsafe.Offsetof(a.terms))
				n++
			}
		}
		prefetch.EachToWrite(heads[:n], headSize/cacheLine)
		prefetch.Each(terms[:n], lines)
	}
}

// PrefetchWhole starts to fetch all of an account, for an edit.
func (t *Table) PrefetchWhole(id uint32) { prefetch.Value(t.book(id)) }
