package bank

import "github.com/tollgate/tollgate/internal/bank/book"

// What no call is waiting for is done once a beat, so that it shares one round of notices, one flush and one letter.
// It is done in slices, and the node answers hops between them.

type working struct {
	wishes  queue[wish]
	newAsks queue[newAsk]
	due     queue[dueReview]

	slices   int      // that have been done in this beat; zero between beats
	accounts []uint32 // room to work in
}

// A wish is for a new float.
type wish struct {
	account uint32
	float   book.Share
}

// A dueReview is of an account that wanted to ask too soon after its last ask.
type dueReview struct {
	account uint32
	at      book.Time
}

const (
	// sliceSize is how many accounts are fetched and worked on together, which takes about 50 µs.
	sliceSize = 32
	// After mostSlices the beat ends and its results leave, and the rest waits a millisecond.
	mostSlices = 64
)

// work does one slice, and reports whether the beat should have another.
func (b *bank) work() (again bool) {
	if b.time == 0 || !b.hasWork() {
		return false
	}
	b.slices++
	b.accounts = b.accounts[:0]
	switch {
	case b.wishes.len() > 0:
		for _, w := range b.wishes.first(sliceSize) {
			b.accounts = append(b.accounts, w.account)
		}
		b.fetch(b.accounts)
		for range b.accounts {
			w := b.wishes.pop()
			if e, ok := b.entry(w.account); ok {
				b.setFloat(e, w.float)
			}
		}
	case b.newAsks.len() > 0:
		asks := b.newAsks.first(sliceSize)
		for i := range asks {
			b.accounts = append(b.accounts, asks[i].account)
		}
		b.fetch(b.accounts)
		for range b.accounts {
			b.weighAsk(b.newAsks.front())
			b.newAsks.pop()
		}
	default:
		for b.isReviewDue() && len(b.accounts) < sliceSize {
			b.accounts = append(b.accounts, b.due.pop().account)
		}
		b.fetch(b.accounts)
		for _, id := range b.accounts {
			b.rows.at(id).isDue = false
			if e, ok := b.entry(id); ok {
				b.review(e)
			}
		}
	}
	return b.slices < mostSlices && b.hasWork()
}

func (b *bank) hasWork() bool { return b.wishes.len() > 0 || b.newAsks.len() > 0 || b.isReviewDue() }

func (b *bank) isReviewDue() bool { return b.due.len() > 0 && b.due.front().at <= b.time }

// endWork ends the beat's slices, and reports whether they have left any.
func (b *bank) endWork() (more bool) {
	b.slices = 0
	return b.hasWork()
}
