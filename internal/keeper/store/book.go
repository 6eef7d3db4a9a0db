package store

import (
	"google.golang.org/protobuf/proto"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file keeps the book of quota in step with limits and plans, and saves it.

// Book returns what a keeper needs to know of the book, as of the last Apply.
func (s *Store) Book() *book.Summary { return s.bookSummary.Load() }

// putBookAccount makes or edits a limit's account. One whose limit was deleted comes back with all that it had spent,
// unless it has retired. slot is zero for a tenant's own limit.
func (t *txn) putBookAccount(tenant string, l *tollgatev1.Limit, slot uint32) uint32 {
	name, spec := accountName(tenant, l), book.SpecOf(l)
	spec.Slot, spec.Home = slot, t.activeHome(t.homeAfterEntry(tenant))
	id, retires := t.accountNamed(name)
	switch {
	case id == 0:
		id = t.unusedAccount()
		t.book.Create(id, spec)
	case t.hasRetired(retires):
		t.book.Create(id, spec)
	default:
		t.book.Edit(id, spec)
	}
	if retires != 0 {
		t.forgetRetirement(retirement{retires, id})
	}
	t.set(name, number(id))
	return id
}

// activeHome returns a declared home, or "" if that region is retired.
func (t *txn) activeHome(home string) string {
	if t.ledger.RegionSettings().Retires(home) {
		return ""
	}
	return home
}

func (t *txn) putBookSlots(slots ...*nodev1.Slot) {
	for _, s := range slots {
		t.book.PutSlot(s.Number, book.SpecOf(s.Limit))
	}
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
