package store

import (
	"math"

	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file applies commands to the book of quota, and saves it.

// Book returns what a keeper needs to know of the book, as of the last Apply.
func (s *Store) Book() *book.Summary { return s.bookSummary.Load() }

// applyBank applies a command about quota. A keeper passes on no grants from a gate.
func (t *txn) applyBank(c *nodev1.BankCommand) Result {
	if c.Grants != nil {
		return Result{Version: t.head.Version, Granted: t.book.Grant(c.Grants, math.MaxUint64)}
	}
	t.book.Apply(c)
	t.addAlerts()
	return Result{Version: t.head.Version}
}

// summarize publishes what other goroutines may know of the book.
func (s *Store) summarize() {
	s.bookSummary.Store(s.book.Summary())
	s.accounts.Store(s.book.NextID())
}

func (t *txn) saveBook() {
	t.book.Save(func(key []byte, row *nodev1.BookUpdate) {
		if row == nil {
			t.delete(bookRows.row(key))
		} else {
			t.put(bookRows.row(key), row)
		}
	})
}

func (v *View) loadBook() *book.Ledger {
	l := book.NewLedger()
	for part := range v.BookParts {
		l.Load(part)
	}
	return l
}

// BookParts yields a snapshot of the book.
func (v *View) BookParts(yield func(*nodev1.BookUpdate) bool) {
	var rows []byte // messages that are laid end to end decode as one
	flush := func() bool {
		part := new(nodev1.BookUpdate)
		v.check(proto.Unmarshal(rows, part))
		rows = rows[:0]
		return v.err == nil && yield(part)
	}
	for _, value := range v.under(bookRows.row()) {
		if rows = append(rows, value...); len(rows) >= partBytes && !flush() {
			return
		}
	}
	if len(rows) > 0 {
		flush()
	}
}
