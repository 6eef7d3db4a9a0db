package migrate

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/policy"
	"github.com/tollgate/tollgate/internal/replog"
	"github.com/tollgate/tollgate/internal/replog/logtime"
)

// This file writes a book in the place of the old ledger. Accounts keep their IDs, and every edit that was pending holds from the start.

// stopMargin is how far past the log's time any of the old formats had dealt windows.
const stopMargin = 10 * time.Second

// A naming is a row of accountNames.
type naming struct {
	id      uint32
	deleted bool
}

// An account is one as it is to be carried.
type account struct {
	id uint32
	book.Spec
	book.Balance
}

func (a *account) isLong() bool {
	return a.Burst == 0 && !a.PerSubject && a.Period.Duration() >= time.Hour
}

// isClosed reports whether the window at some time stays closed.
func (a *account) isClosed(t book.Time) bool {
	w := a.Period.At(t)
	return w.Start < a.KnownFrom && !slices.ContainsFunc(a.Windows, func(had book.WindowBalance) bool { return had.End == w.End && had.IsOpen })
}

// closedWindows counts the long windows that were open at the stop, and stay closed.
func (s *state) closedWindows() (n int) {
	for _, a := range s.accounts {
		if a.isLong() && !a.Deleted && a.isClosed(s.stop()) {
			n++
		}
	}
	return n
}

func (s *state) stop() book.Time { return book.Time(s.head.Position.Time) }

// accountName returns a limit's key in accountNames.
func accountName(l *tollgatev1.Limit) string {
	spec := book.SpecOf(l)
	kind := uint64(spec.Period)
	if spec.Burst > 0 {
		kind |= 1 << 32
	}
	return l.GetTenant() + "\x00" + l.GetName() + "\x00" + string(number(kind)) + policy.PerOf(l)
}

// sameEpoch has the book written for the epoch in which the cluster stopped.
const sameEpoch = 0

// convertQuota writes the book for some epoch. A keeper that finds itself in any other closes every open window.
func (s *state) convertQuota(epoch uint64) (err error) {
	at := s.head.Position
	for _, span := range logtime.Used(at) {
		s.closed = append(s.closed, span.From, span.To)
	}
	carried := &nodev1.BookCarried{Through: at.Index + at.Skipped, Epoch: cmp.Or(s.ledger.epoch(), replog.Epoch(at.History, at.GetTimekeeping().GetEra()))}
	if s.dropped = []byte{oldLedger, ledgerRows}; s.isEarly() {
		s.dropped, err = append(s.dropped, accountNames, retirements), s.makeEarlyAccounts()
	} else {
		err = s.readAccounts()
	}
	if err != nil {
		return err
	}
	regions, err := s.convertRegions()
	if err != nil {
		return err
	}
	isRetired := func(name string) bool {
		return regions[name] != nil && regions[name].State != tollgatev1.RegionState_REGION_STATE_ACTIVE
	}
	carried.CountedUntil = s.countedUntil()
	maps.DeleteFunc(carried.CountedUntil, func(name string, _ int64) bool { return isRetired(name) })

	l := book.NewCarriedLedger(book.Stop{
		Entry:   book.Entry{Index: carried.Through, Time: s.stop(), Epoch: cmp.Or(epoch, carried.Epoch), Closed: s.closed},
		Carried: carried, ReopenedAfter: s.ledger.reopenedAfter(),
	})
	for _, name := range slices.Sorted(maps.Keys(regions)) {
		l.SetWeight(name, uint8(regions[name].Weight))
		l.SetRetiring(name, isRetired(name))
	}
	for number, limit := range s.slots {
		l.PutSlot(number, book.SpecOf(limit))
	}
	for _, a := range s.accounts {
		if isRetired(a.Home) {
			a.Home = ""
		}
		l.Carry(a.id, a.Spec, a.Balance)
	}
	l.End()
	l.Save(func(key []byte, row *nodev1.BookUpdate) {
		err = errors.Join(err, s.put(string(bookRows)+string(key), row))
	})
	return err
}

// convertRegions gives a row to each region that an operator has weighed or retired.
func (s *state) convertRegions() (map[string]*tollgatev1.Region, error) {
	regions := map[string]*tollgatev1.Region{}
	for _, value := range s.ledger.settings.All(1) { // regions
		r := new(tollgatev1.Region)
		if dropOldFields.Unmarshal(value, r) != nil || s.put(string(regionRows)+r.Name, r) != nil {
			return nil, errCorrupt
		}
		regions[r.Name] = r
	}
	return regions, nil
}

// countedUntil returns, for each region that has had gates, a time after which they decided no call.
func (s *state) countedUntil() map[string]int64 {
	until, unrecorded := map[string]int64{}, s.ledger.unrecorded(s.stop())
	for _, name := range s.ledger.head.All(5) { // regions
		until[string(name)] = int64(cmp.Or(max(s.ledger.stops[string(name)], unrecorded[string(name)]), s.stop()))
	}
	return until
}
