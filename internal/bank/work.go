package bank

import (
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// What no call is waiting for is done once a beat, so that it shares one round of notices, one flush and one letter.
// It is done in slices, and the node answers hops between them.

type working struct {
	wishes              queue[wish]
	urgentAsks, newAsks queue[newAsk]
	due                 queue[dueReview]

	slices        int // that have been done in this beat; zero between beats
	workedFrom    time.Duration
	caughtUpAt    time.Duration // when the node last had no errands
	runs          int           // since then
	strainedUntil time.Duration
	accounts      []uint32 // room to work in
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
	// Slices grow once the bank is so many behind. Trades are what ends a flood of hops, so those must not crowd them out.
	slicesBehind, largestSlice = 16, 1024
	// After longestWork the beat ends, so that its results leave and leases are renewed. The rest waits a millisecond.
	longestWork = 3 * time.Millisecond
	// A bank is behind if its errands have not run out for so long, and through so many runs. What a stall has left takes fewer.
	behindAfter, behindRuns = 30 * time.Millisecond, 16
	// It then counts as strained for so long.
	strainLasts = 300 * time.Millisecond
)

// notePace is told whether any errands are left.
func (b *bank) notePace(hasErrands bool) {
	if b.runs++; !hasErrands || b.caughtUpAt == 0 {
		b.caughtUpAt, b.runs = b.awake, 0
	} else if b.runs >= behindRuns && b.awake-b.caughtUpAt > behindAfter {
		b.strainedUntil = b.awake + strainLasts
	}
}

func (b *bank) isStrained() bool { return b.awake < b.strainedUntil }

// work does one slice, and reports whether the beat should have another.
func (b *bank) work() (again bool) {
	if b.time == 0 || !b.hasWork() {
		return false
	}
	if b.slices++; b.slices == 1 {
		b.workedFrom = b.awake
	}
	left := min(max((b.wishes.len()+b.urgentAsks.len()+b.newAsks.len())/slicesBehind, sliceSize), largestSlice)
	left -= b.grantWishes(left)
	left -= b.weighAsks(&b.urgentAsks, left)
	b.weighAsks(&b.newAsks, min(left, largestSlice/4))
	b.reviewDue(sliceSize) // these make asks, so they are not hurried
	return b.awake-b.workedFrom < longestWork && b.hasWork()
}

// grantWishes does up to so many, and returns how many.
func (b *bank) grantWishes(most int) int {
	b.accounts = b.accounts[:0]
	for _, w := range b.wishes.first(most) {
		b.accounts = append(b.accounts, w.account)
	}
	b.fetch(b.accounts)
	for range b.accounts {
		w := b.wishes.pop()
		if e, ok := b.entry(w.account); ok {
			b.setFloat(e, w.float)
		}
	}
	return len(b.accounts)
}

// weighAsks is like grantWishes. It first drops those that are too old.
func (b *bank) weighAsks(q *queue[newAsk], most int) int {
	for q.len() > 0 && b.time-q.front().cameAt > askLasts {
		q.pop()
	}
	asks := q.first(most)
	b.accounts = b.accounts[:0]
	for i := range asks {
		b.accounts = append(b.accounts, asks[i].account)
	}
	b.fetch(b.accounts)
	for range asks {
		b.weighAsk(q.front())
		q.pop()
	}
	return len(asks)
}

func (b *bank) reviewDue(most int) {
	for b.accounts = b.accounts[:0]; b.isReviewDue() && len(b.accounts) < most; {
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

func (b *bank) hasWork() bool {
	return b.wishes.len() > 0 || b.urgentAsks.len() > 0 || b.newAsks.len() > 0 || b.isReviewDue()
}

func (b *bank) isReviewDue() bool { return b.due.len() > 0 && b.due.front().at <= b.time }

// endWork ends the beat's slices, and reports whether they have left any.
func (b *bank) endWork() (more bool) {
	b.slices = 0
	return b.hasWork()
}
