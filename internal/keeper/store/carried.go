package store

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tollgate/tollgate/internal/quota/account"
	"github.com/tollgate/tollgate/internal/sys/release"
)

// A new history closes every window that the one before it may have used. But a cluster that was stopped and
// migrated has lost no change, so its long windows open again wherever it is known what they had spent.

// Carried says what the long windows of a cluster had spent when it stopped. Package migrate works it out.
type Carried struct {
	// Accounts has every account that may have spent, by its name in the table accountNames. That includes deleted limits.
	Accounts map[string]Spending
	// AllListedAfter is when the cluster last lost changes. An account that is not listed has spent nothing of a window that starts later.
	AllListedAfter account.Time
	// UnusedAfter is a little after the stop. No account has spent anything of a window that starts later.
	UnusedAfter account.Time
}

// Spending is the most that an account has spent of the window that begins at Start. If that is not known, it is zero.
type Spending struct {
	Start account.Time
	Units int64
}

// carriedRecord is the row that has the rest of a Carried. It holds for only one epoch, since a later one may follow a loss.
type carriedRecord struct {
	history                     uint64
	epoch                       uint64 // zero until the clocks have been read
	allListedAfter, unusedAfter account.Time
}

func (t *txn) carriedRecord() (r carriedRecord, found bool) {
	value, found := t.get(carried.row())
	next := func() (n uint64) {
		n, value = numberIn(value), afterNumber(value)
		return n
	}
	return carriedRecord{next(), next(), account.Time(next()), account.Time(next())}, found
}

func (t *txn) putCarriedRecord(r carriedRecord) {
	var value []byte
	for _, n := range []uint64{r.history, r.epoch, uint64(r.allListedAfter), uint64(r.unusedAfter)} {
		value = append(value, number(n)...)
	}
	t.set(carried.row(), value)
}

// FinishMigration takes a state that has just been restored to the newest format, so that no older release will misread
// what is carried. If c is nil, open windows stay closed, as after any restore.
func (s *Store) FinishMigration(c *Carried) error {
	t := s.begin()
	defer t.batch.Close()
	t.enterFormat(release.Format)
	t.put(heads.row(), t.head)
	if c != nil {
		t.putCarriedRecord(carriedRecord{history: t.head.Position.History, allListedAfter: c.AllListedAfter, unusedAfter: c.UnusedAfter})
		for name, spent := range c.Accounts {
			t.set(carried.row([]byte(name)), append(number(int64(spent.Start)), number(spent.Units)...))
		}
	}
	if t.err != nil {
		return t.err
	}
	return errors.Join(t.batch.Commit(pebble.NoSync), s.Sync(), s.load())
}

// enterEpochWithCarried is called in the entry that begins an epoch. It opens the carried windows in the first
// one that follows a reading of the clocks, since until then the log's time is that of the old state.
func (t *txn) enterEpochWithCarried(history uint64) {
	r, migrated := t.carriedRecord()
	used := t.entry.Used
	clocksUnread := len(used) > 0 && used[len(used)-1].To == math.MaxInt64
	switch {
	case !migrated:
	case r.history != history || r.epoch != 0:
		t.deleteRange(carried.row(), prefixEnd(carried.row()))
	case !clocksUnread:
		r.epoch = t.ledgerEntry.Epoch
		t.putCarriedRecord(r)
		t.scanPrefix(accountNames.row(), func(name, value []byte) bool {
			t.openCarried(name, uint32(numberIn(value)))
			return t.err == nil
		})
	}
}

// openCarried opens the present window of an account, if only a migration has closed it. name is its row in accountNames.
func (t *txn) openCarried(name []byte, id uint32) {
	long := t.ledger.Long()
	a := long.Account(id)
	if a == nil {
		return
	}
	w := a.Period.At(t.ledgerEntry.Time)
	if !long.Closed(a, w) {
		return
	}
	r, _ := t.carriedRecord()
	if r.epoch != t.ledgerEntry.Epoch {
		return
	}
	row := carried.row(name[1:])
	spent, listed := t.get(row)
	switch {
	case w.Start > r.unusedAfter, !listed && w.Start > r.allListedAfter:
		t.ledger.CarrySpent(id, w, 0)
	case listed && account.Time(numberIn(spent)) == w.Start:
		t.ledger.CarrySpent(id, w, int64(numberIn(afterNumber(spent))))
	default:
		return
	}
	if listed {
		t.delete(row)
	}
}
