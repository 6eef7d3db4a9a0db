package migrate

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/keeper/migrate/format4"
)

// makeEarlyAccounts is readAccounts for formats 3 to 5, which had only windows, and numbers their accounts afresh.
// Format 5 left it to gates to know what they had spent, so its windows stay closed.
func (s *state) makeEarlyAccounts() error {
	specs, spending := map[string]book.Spec{}, map[string]format4.Spending{}
	for _, l := range s.limits {
		specs[accountName(l)] = book.SpecOf(l)
	}
	var old format4.Ledger
	for _, row := range s.oldLedger {
		if s.head.Format != 4 {
			break
		} else if err := old.Load(row); err != nil {
			return err
		}
	}
	if old.VoidUntil() != 0 {
		s.closed = append([]int64{0, old.VoidUntil()}, s.closed...)
	}
	for w := range old.Spent() {
		spending[accountName(&tollgatev1.Limit{Tenant: w.Tenant, Name: w.Name, WindowSeconds: uint32(w.Seconds)})] = w
	}
	// The two ledgers also name limits that were deleted, and that may come back while their windows are open.
	names := slices.Concat(slices.Collect(maps.Keys(specs)), slices.Collect(maps.Keys(spending)), slices.Collect(maps.Keys(s.names)))
	slices.Sort(names)
	for i, name := range slices.Compact(names) {
		spec, isLive := specs[name]
		a := &account{uint32(i + 1), spec, book.Balance{Created: s.head.Position.Index, Deleted: !isLive, KnownFrom: s.stop().Add(stopMargin)}}
		key, value := string(accountNames)+name, number(uint64(a.id))
		if a.Deleted {
			if len(name) < 8 {
				return errCorrupt
			}
			a.Period = max(book.Period(binary.BigEndian.Uint32([]byte(name[len(name)-4:]))), 1)
			retires := number(uint64(a.Period.At(a.KnownFrom).End.Add(retiresAfter)))
			s.added[string(retirements)+string(retires)+string(value)], value = []byte(key), append(value, retires...)
		}
		if w := spending[name]; w.Start != 0 && a.isLong() {
			s.addWindow(a, a.Period.At(book.Time(w.Start*1000)), book.WindowBalance{Spent: w.Units}, true, false)
			a.KnownFrom = book.Time(w.Start*1000) + book.Time(min(len(a.Windows), 1))
		}
		s.added[key], s.accounts = value, append(s.accounts, a)
	}
	return nil
}

// retiresAfter is how long after its window's end a deleted limit's account may go to another.
const retiresAfter = 2 * time.Minute
