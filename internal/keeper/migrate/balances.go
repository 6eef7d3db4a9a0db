package migrate

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file finds the most that each account of formats 6 to 10 can have spent. Where that cannot be known, its window stays closed.

// firstWithHandovers is the first format in which the log knew that it had all of a stopped gate's short windows and buckets.
const firstWithHandovers = 8

func (s *state) readAccounts() error {
	own, live := map[uint32]book.Spec{}, map[uint32]bool{}
	for _, l := range s.limits {
		own[s.names[accountName(l)].id] = book.SpecOf(l)
	}
	for _, n := range s.names {
		live[n.id] = !n.deleted
	}
	unrecordedUntil := s.stop().Add(stopMargin)
	if s.head.Format >= firstWithHandovers {
		unrecordedUntil = slices.Max(append(slices.Collect(maps.Values(s.ledger.unrecorded(s.stop()))), 0))
	}
	for i, row := range s.ledger.accounts {
		a := &account{id: uint32(row.Int(1)), Spec: s.ledger.specOf(row)}                              // id
		if a.Created, a.Deleted = uint64(row.Int(3)), !live[a.id]; int(a.id) != i+1 || a.Period == 0 { // created
			return errCorrupt
		}
		home, slot := a.Home, uint32(row.Int(30))
		if limit := s.slots[slot]; limit != nil {
			a.Spec = book.SpecOf(limit)
			a.Slot = slot
		} else if spec, ok := own[a.id]; ok {
			a.Spec = spec
		}
		switch a.Home = home; {
		case a.PerSubject:
			a.KnownFrom = s.ledger.bornAt(row)
		case a.Burst > 0:
			s.findBucket(a, unrecordedUntil)
		case a.isLong():
			s.findLongWindows(a)
		default:
			s.findShortWindows(a, unrecordedUntil)
		}
		s.accounts = append(s.accounts, a)
	}
	s.forgetEarlierMigration()
	return nil
}

// addWindow adds what is known of the window at the stop, or of the next.
func (s *state) addWindow(a *account, w book.Window, had book.WindowBalance, isKnown, isReopened bool) {
	wasClosed := s.wasClosed(w)
	isUsed := had != book.WindowBalance{}
	if had.End, had.IsOpen = w.End, isKnown && (!wasClosed || isReopened); isUsed || wasClosed && had.IsOpen {
		a.Windows = append(a.Windows, had)
	}
	if isUsed || wasClosed || !isKnown {
		a.KnownFrom = max(a.KnownFrom, w.Start+1)
	}
}

// windowsAtStop returns the window that is open at the stop, and the next if a gate whose clock was ahead may have used that.
func (s *state) windowsAtStop(a *account) []book.Window {
	w := a.Period.At(s.stop())
	if a.KnownFrom = max(a.KnownFrom, w.Start); w.End > s.stop().Add(stopMargin) {
		return []book.Window{w}
	}
	return []book.Window{w, a.Period.At(w.End)}
}

// findLongWindows goes by the shares. The log records what a gate has spent, or may have, once that gate has stopped or died.
// While any gate's record is still open, that gate may have spent all that was left, in entries that this keeper never saw.
func (s *state) findLongWindows(a *account) {
	for _, w := range s.windowsAtStop(a) {
		had, isReopened := s.ledger.longWindow(a, w)
		s.addWindow(a, w, had, !s.ledger.hasSpenders, isReopened)
	}
}

// findShortWindows goes by what gates handed over as they stopped. They handed over nothing of a window of a second.
func (s *state) findShortWindows(a *account, unrecordedUntil book.Time) {
	if a.Period == 1 {
		a.KnownFrom = max(s.stop().Add(time.Second), unrecordedUntil)
		return
	}
	a.KnownFrom = unrecordedUntil
	for _, w := range s.windowsAtStop(a) {
		var had book.WindowBalance
		for _, h := range s.ledger.handovers[int64(a.id)] {
			if h.end == w.End {
				had.Spent += h.spent
			}
		}
		s.addWindow(a, w, had, w.Start >= unrecordedUntil, false)
	}
}

// findBucket goes by the units that gates handed over. They handed over none of a bucket that fills within ten seconds.
func (s *state) findBucket(a *account, unrecordedUntil book.Time) {
	var units int64
	first, last := book.Never, book.Time(0)
	for _, h := range s.ledger.handovers[int64(a.id)] {
		units, first, last = units+h.units-h.spent, min(first, h.end), max(last, h.end) // spent is what a shadow owes
	}
	if a.KnownFrom = max(s.stop(), unrecordedUntil); units <= 0 || s.head.Format < firstWithHandovers {
		return
	}
	// While some of the units lay in the log, the gates that still ran may have saved a refill for which the bucket had no room.
	asOf := max(a.KnownFrom, last+(last-first))
	saved := min(float64(units)/float64(fineUnit(a.Spec)), float64(a.Burst))
	a.KnownFrom = asOf - book.Time(math.Min(saved/float64(max(a.Limit, 1))*float64(a.Period)*1000, float64(asOf)))
}

// wasClosed reports whether a restore had closed a window, and no operator had reopened all that begin so late.
func (s *state) wasClosed(w book.Window) bool {
	const margin = 5 * time.Second
	if after := s.ledger.reopenedAfter(); after != 0 && w.Start > after {
		return false
	}
	for span := range slices.Chunk(s.closed, 2) {
		if book.Time(span[0]) < w.End.Add(margin) && w.Start.Add(-margin) <= book.Time(span[1]) {
			return true
		}
	}
	return false
}

// forgetEarlierMigration lets limits that are yet to be made open their windows, if an earlier migration has closed those and no restore.
// That left a row of four numbers, which are a history, an epoch, the end of what restores had closed, and its own time.
// Any other row is of a limit that has spent and has no account.
func (s *state) forgetEarlierMigration() {
	if len(s.oldLedger) != 1 || len(s.oldLedger[0]) != 32 || binary.BigEndian.Uint64(s.oldLedger[0][8:]) != s.ledger.epoch() {
		return
	}
	if s.closed = []int64{0, int64(binary.BigEndian.Uint64(s.oldLedger[0][16:]))}; s.closed[1] == 0 {
		s.closed = nil
	}
}
