package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/keeper/store/format4"
	compiler "github.com/tollgate/tollgate/internal/policy/rules"
	"github.com/tollgate/tollgate/internal/quota/ledger"
)

// This file brings across the state of a build from before the first release. Those builds cannot run beside
// this one, and applied the same entries differently, so their state is not migrated by the log as in format.go.
// One copy is converted and founds a new history, as a backup does, and the other keepers copy that.

const (
	// FirstReleased is the oldest format in which the first release runs.
	FirstReleased = 6
	// oldestConverted is the oldest format that can be brought across.
	oldestConverted = 3
	// stopMargin is how far past the log's time any of those formats had dealt windows.
	stopMargin = 10 * time.Second
)

// A Stopped is the state on the disk of a keeper that is not running. It is never written.
type Stopped struct {
	*View
	db *pebble.DB
}

// OpenStopped reads the state in dir, in any format that can be converted.
func OpenStopped(fs vfs.FS, dir string) (*Stopped, error) {
	opts := (&Store{dir: dir, failed: make(chan struct{})}).options(fs, slog.Default())
	opts.ReadOnly = true
	db, err := pebble.Open(dir, opts)
	if err != nil {
		return nil, fmt.Errorf("the state in %s cannot be opened (is its keeper still running?): %w", dir, err)
	}
	root, err := db.NewIter(nil)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s := &Stopped{newView(root, nil), db}
	if value, found := s.get(heads.row()); found {
		s.Head, err = parseHead(value, oldestConverted)
	}
	if err = errors.Join(err, s.err); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close lets go of the disk.
func (s *Stopped) Close() error { return errors.Join(s.root.Close(), s.db.Close()) }

// Migrate is Restore for the last state of a cluster from before the first release, whose gates had stopped.
// Nothing was spent after that state, so long windows open again wherever it says what they had spent.
func (s *Store) Migrate(state io.Reader, refound func(*nodev1.Position) *nodev1.Position) (lost *nodev1.VersionRange, err error) {
	return s.restore(state, refound, true)
}

// convert rewrites rows that have just been installed, from the format that old names.
func (s *Store) convert(old *nodev1.Head, stopped bool) error {
	t := s.begin()
	defer t.batch.Close()
	var spent format4.Ledger
	if stopped && old.Format == 4 {
		t.scanPrefix(carried.row(), func(_, value []byte) bool {
			t.check(spent.Load(value))
			return t.err == nil
		})
	}
	// Limits get new accounts at the first entry. Every window that the old ones could have used is closed then.
	for _, table := range []table{carried, ledgerRows, accountNames, retirements} {
		t.deleteRange(table.row(), prefixEnd(table.row()))
	}
	if stopped {
		t.set(carried.row(), number(old.Position.Time))
		for w := range spent.Spent() {
			t.set(carried.named(w.Tenant, w.Name), append(number(w.Start*1000), number(w.Units)...))
		}
	}
	t.weighRules()
	if t.err != nil {
		return t.err
	}
	if err := t.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return errors.Join(s.indexKeys(), s.Sync(), s.load())
}

// weighRules gives each rule the weight that a keeper now notes when it is put, and each tenant the sum.
func (t *txn) weighRules() {
	sums := map[string]uint64{}
	t.scanPrefix(rules.row(), func(key, value []byte) bool {
		c := t.changeIn(value)
		rule := c.GetPutRule()
		report, _ := compiler.Check(rule.GetCedar()) // a rule that no longer compiles has a weight too
		if rule != nil {
			rule.Weight = uint32(report.Weight)
			sums[rule.Tenant] += uint64(rule.Weight)
			t.set(key, append(number(numberIn(value)), t.encode(c)...))
		}
		return true
	})
	for tenant, sum := range sums {
		t.set(tenantCount{weightKind, tenant}.row(), number(sum))
	}
}

// carrySpent opens the long windows of a migrated cluster, in the entry that begins an epoch. It waits for the
// epoch that follows the first reading of the clocks, since until then the log's time is that of the old state.
func (t *txn) carrySpent() {
	used := t.entry.Used
	stop, migrated := t.get(carried.row())
	if !migrated || len(used) > 0 && used[len(used)-1].To == math.MaxInt64 {
		return
	}
	unusedFrom := ledger.Time(numberIn(stop)).Add(stopMargin)
	t.scanPrefix(limits.row(), func(_, value []byte) bool {
		l := t.changeIn(value).GetPutLimit()
		id, _ := t.account(l)
		w := ledger.TermsOf(l).Period.At(t.ledgerEntry.Time)
		if row, found := t.get(carried.named(l.GetTenant(), l.GetName())); found && ledger.Time(numberIn(row)) == w.Start {
			t.ledger.CarrySpent(id, w, int64(numberIn(row[8:])))
		} else if w.Start > unusedFrom {
			t.ledger.CarrySpent(id, w, 0)
		}
		return true
	})
	t.deleteRange(carried.row(), prefixEnd(carried.row()))
}
