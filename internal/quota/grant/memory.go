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
	// How many cache lines there are from a book's bucket to the end of the terms that every charge of it reads, and to the end of all.
	bucketLines = (termsAt+unsafe.Offsetof(account.Account{}.Bucket)+unsafe.Sizeof(account.Bucket{})-1)/cacheLine - bucketLine + 1
	refillLines = (termsAt+unsafe.Sizeof(account.Account{})-1)/cacheLine - bucketLine + 1
	termsAt     = unsafe.Offsetof(book{}.terms)
	bucketLine  = unsafe.Offsetof(book{}.bucket) / cacheLine
)

func (t *Table) prefetchSome(ids []uint32, at account.Time) {
	var books [fetchedTogether]*book
	var wanted, buckets, carried, terms [fetchedTogether]prefetch.Address
	for i, id := range ids {
		books[i] = t.book(id)
		wanted[i] = prefetch.At(books[i])
	}
	prefetch.EachToWrite(wanted[:len(ids)], headSize/cacheLine)
	// Only its head says what else of a book will be read.
	now, nBuckets, nRefills := second.Number(at), 0, 0
	for i, a := range books[:len(ids)] {
		if a == nil {
			continue
		}
		number := now
		if shape := a.shape.Load(); shape >= bucketShape {
			buckets[nBuckets] = prefetch.At(&a.bucket)
			nBuckets++
			if shape != bucketShape|now { // the first call of a second carries units over, and reads all of the terms
				carried[nRefills], terms[nRefills] = prefetch.At(&a.balances[(now-1)%keptWindows]), prefetch.At(&a.bucket)+prefetch.Address(bucketLines*cacheLine)
				nRefills++
			}
		} else if period := account.Period(shape); period > second {
			number = period.Number(at)
		}
		wanted[i] = prefetch.At(&a.balances[number%keptWindows])
	}
	prefetch.EachToWrite(wanted[:len(ids)], 1)
	prefetch.Each(buckets[:nBuckets], bucketLines)
	prefetch.Each(carried[:nRefills], 1)
	prefetch.Each(terms[:nRefills], refillLines-bucketLines)
}

// PrefetchWhole starts to fetch all of an account, for the holder.
func (t *Table) PrefetchWhole(id uint32) { prefetch.Value(t.book(id)) }

// PrefetchDemand starts to fetch what Terms and Demand read.
func (t *Table) PrefetchDemand(id uint32) {
	a := t.book(id)
	prefetch.Value((*[headSize]byte)(unsafe.Pointer(a)))
	prefetch.Value(&a.terms)
	prefetch.Value(&a.held)
}
