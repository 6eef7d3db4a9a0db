package book

import (
	"math"
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A migration writes a new book, and carries a stopped cluster's accounts into it. One rule gives them their balances:
// a carried account has nothing from before its birth.
//
//   - A bucket is empty at its birth. So one that had saved some units is born as long before the stop as those take to refill.
//   - A window that began before the birth is closed. If it is known what that had spent, it is reopened with no grant.
//
// What subjects had used is not in the log. Gates bring it to their banks (bank/carried.go).

// carriedLine holds what crashes had taken from a window before the migration, so that an operator can grant it again.
// It also holds what forgotten lines have moved (forgotten.go).
const carriedLine Line = math.MaxUint32

// A Stop is what a migration knows of the whole of a stopped cluster.
type Stop struct {
	// Entry is the last. Its Epoch is the one that the book is for, and its Closed is what the stopped cluster had closed.
	Entry
	Carried *nodev1.BookCarried
	// ReopenedAfter is zero unless an operator has reopened the closed windows that begin later, and those of accounts that are yet to be made.
	ReopenedAfter Time
}

// A Balance is how an account stood at the stop.
type Balance struct {
	Created uint64
	Deleted bool
	// KnownFrom is when a bucket is taken to have been empty. Windows that begin earlier are closed, unless Windows opens them.
	// For a limit that each subject has, it is only when the account was made.
	KnownFrom Time
	Windows   []WindowBalance
}

// A WindowBalance is what had left one window.
type WindowBalance struct {
	End Time
	// IsOpen is false if more may have been spent than is known.
	IsOpen bool
	// Lost may have been spent too. Replaced is how much of that an operator has granted again.
	Spent, Lost, Replaced int64
	// Again is what an operator has granted in place of what a restore closed.
	Again int64
}

// NewCarriedLedger returns a ledger in the middle of an entry. Give it its slots, regions and accounts, and then call End.
// It has no deal, so its first holds from the beginning of time, and buckets go on filling through the stop.
func NewCarriedLedger(s Stop) *Ledger {
	l := NewLedger()
	l.Begin(Entry{Index: s.Index, Time: s.Time, Epoch: s.Epoch})
	b := l.book
	if b.closed, b.carried = slices.Clone(s.Closed), s.Carried; s.ReopenedAfter != 0 {
		b.reopenedBy, b.reopenedAfter = s.Index, s.ReopenedAfter
	}
	l.publish(headRow, 0)
	return l
}

// Carry is Create for an account of the stopped cluster.
func (l *Ledger) Carry(id uint32, s Spec, had Balance) {
	l.Create(id, s)
	a, p := l.book.accounts[id], l.book.past(id)
	a.Created, a.Born, a.deleted = had.Created, max(had.KnownFrom, 1), had.Deleted
	for _, w := range had.Windows {
		r := p.reopening(w.End)
		if r.SpentEarlier = bounded(w.Spent); !w.IsOpen {
			continue
		}
		if r.At, r.Again = l.book.time, bounded(w.Again); w.Lost > 0 {
			p.moves = append(p.moves, move{end: w.End, line: carriedLine, drawn: bounded(w.Lost), replaced: bounded(min(w.Replaced, w.Lost))})
		}
	}
	l.setAccount(id, a, p)
}

// Carried returns nil unless a migration has carried accounts into this epoch. The caller must not change it.
func (b *Book) Carried() *nodev1.BookCarried { return b.carried }

// IsCarried reports whether a migration has carried an account into this epoch.
func (b *Book) IsCarried(a *Account) bool { return b.carried != nil && a.Created <= b.carried.Through }

// BeginsFull reports whether a bucket is full when it is first dealt. It is not if it may have been spent from before this book.
func (b *Book) BeginsFull(a *Account) bool {
	return (a.Born != 0 || !b.FollowsAnEpoch()) && !b.IsCarried(a)
}

// isCarriedPast reports whether the book was written for the epoch after some other. A new history is in that other
// only until it has read the clocks, and has no horizon meanwhile.
func (b *Book) isCarriedPast(epoch uint64) bool { return b.carried != nil && b.epoch == epoch+1 }
