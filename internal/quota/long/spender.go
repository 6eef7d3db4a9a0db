package long

import (
	"slices"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
)

// A gate takes part in long windows as a spender, whose row is in its region's. These are a spender's states.
//
//	state     its gate                                  it ends when
//	live      is in the roster                          the gate leaves the roster, or closing begins
//	away      has left the roster                       the gate is back, or closing begins
//	closing   may spend no more under this number       its use of the last account is recorded (tenure.go)
//	absentee  was closed unasked, and may be alive      it says what it spent, or is given up (absentee.go)
//
// Until it is closed, a spender can also be doubted, if its broker lacks its marks (doubt.go).
// A gate that stops before it has been listed has no row, and reports to the log itself (unlisted.go).

// IsLive reports whether the log takes a spender's gate to be spending. Any other has a horizon of its own.
func IsLive(s *nodev1.SpenderRow) bool { return s.Horizon == 0 }

// IsClosing reports whether the log has recorded a spender's final use of some accounts.
func IsClosing(s *nodev1.SpenderRow) bool { return s.Recorded != 0 }

// IsDoubted reports whether the log knows that a spender's marks are lacking.
func IsDoubted(s *nodev1.SpenderRow) bool { return s.Doubted != 0 }

// WithinHorizon reports whether a spender was live late enough to be granted units of a window that is dealt at some time.
func WithinHorizon(s *nodev1.SpenderRow, dealt int64) bool { return IsLive(s) || dealt <= s.Horizon }

// Spender finds a spender in a region's row, or returns nil.
func Spender(r *nodev1.RegionRow, number uint32) *nodev1.SpenderRow {
	i, found := slices.BinarySearchFunc(r.GetSpenders(), number, func(s *nodev1.SpenderRow, number uint32) int { return int(s.Number) - int(number) })
	if !found {
		return nil
	}
	return r.Spenders[i]
}

// Absentee finds an absentee in a region's row, or returns nil.
func Absentee(r *nodev1.RegionRow, number uint32) *nodev1.AbsenteeRow {
	for _, a := range r.GetAbsentees() {
		if a.Number == number {
			return a
		}
	}
	return nil
}

// ListSpenders brings the regions' spenders into line with a new roster.
func (l *Writer) ListSpenders() {
	for region := range l.regionNames() {
		if !l.spendersMatch(region) {
			l.editRegion(region, l.matchSpenders)
		}
	}
}

// shouldBeLive reports whether a spender's gate is in the roster, and the spender has not begun to close.
func (l *Record) shouldBeLive(s *nodev1.SpenderRow) bool {
	_, up := l.Deal.Find(s.Incarnation)
	return up && !IsClosing(s)
}

// spendersMatch reports whether matchSpenders would change nothing.
func (l *Writer) spendersMatch(region int) bool {
	r, unlisted := l.regions[region], 0
	for g := range l.Deal.Gates() {
		if g.Region == region {
			unlisted++
		}
	}
	for _, s := range r.GetSpenders() {
		if IsLive(s) != l.shouldBeLive(s) {
			return false
		}
		if IsLive(s) {
			unlisted--
		}
	}
	return r != nil && unlisted == 0
}

// matchSpenders gives each gate of the roster a spender that has not begun to close, and fixes the horizons of all others.
func (l *Writer) matchSpenders(r *nodev1.RegionRow) {
	listed := map[uint64]bool{}
	for _, s := range r.Spenders {
		if l.shouldBeLive(s) {
			s.Horizon = 0
			listed[s.Incarnation] = true
		} else if IsLive(s) {
			s.Horizon = max(r.Horizon, 1) // zero would mean that it is live
		}
	}
	for g := range l.Deal.Gates() {
		if g.Region == int(r.Region) && !listed[g.Incarnation] && len(r.Spenders) < MaxSpenders {
			r.LastSpender++
			r.Spenders = append(r.Spenders, &nodev1.SpenderRow{Number: r.LastSpender, Incarnation: g.Incarnation, Name: g.Name})
		}
	}
}
