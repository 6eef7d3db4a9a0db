package descriptor

import (
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
)

// A Unit is the length of a window, by its number in Envoy's protocol.
type Unit uint8

// The units.
const (
	NoUnit Unit = iota
	Second
	Minute
	Hour
	Day
	Month
	Year // no limit can have it, since banks remember a month at most
	Week

	// Units is above them all, for tables indexed by Unit.
	Units
)

const day = 24 * time.Hour

// LongestWindow is that of a month which is not the calendar's.
const LongestWindow = 30 * day

var (
	unitNames   = [Units]string{Second: "second", Minute: "minute", Hour: "hour", Day: "day", Week: "week", Month: "month", Year: "year"}
	unitWindows = [Units]time.Duration{Second: time.Second, Minute: time.Minute, Hour: time.Hour, Day: day, Week: 7 * day, Month: LongestWindow}
)

func (u Unit) String() string { return unitNames[u] }

// WindowSeconds returns the length of a unit's windows, or zero if no limit can have it.
func (u Unit) WindowSeconds() uint32 { return uint32(unitWindows[u] / time.Second) }

// UnitOf returns the unit of a limit's window, or NoUnit.
func UnitOf(l *tollgatev1.Limit) Unit {
	for u := Second; u < Units; u++ {
		if l.GetWindowSeconds() == u.WindowSeconds() && l.GetWindowSeconds() > 0 && !l.CalendarMonth {
			return u
		}
	}
	if l.GetCalendarMonth() && l.WindowSeconds == 0 {
		return Month
	}
	return NoUnit
}
