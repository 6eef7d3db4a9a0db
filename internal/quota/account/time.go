package account

import (
	"time"

	tollgatev1 "github.com/tollgate/tollgate/api/tollgate/v1"
	"github.com/tollgate/tollgate/internal/sys/clock"
)

// A Time is a moment, in Unix milliseconds.
type Time int64

// TimeOf converts a reading of a wall clock, in Unix nanoseconds.
func TimeOf(wall clock.UnixNanos) Time { return Time(wall / int64(time.Millisecond)) }

// Add returns the time that is d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d/time.Millisecond) }

// Sub returns how long after u the time is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Millisecond }

// A Window is one period of a limit. It includes Start and excludes End.
type Window struct{ Start, End Time }

// A Period is the length of an account's windows, in seconds. Windows begin at multiples of it in Unix time.
// The exception is Month.
type Period uint32

// Month stands for the months of the calendar, in UTC. Its value is the length of the longest month, so it
// compares and scales like any other period. No limit can have a fixed window of that length.
const Month Period = 31 * 24 * 60 * 60

// PeriodOf returns the period of a limit's account.
func PeriodOf(l *tollgatev1.Limit) Period {
	if l.GetCalendarMonth() {
		return Month
	} else if l.GetBurst() > 0 {
		return 1 // see Bucket
	}
	return Period(max(l.GetWindowSeconds(), 1))
}

// Duration returns the length of a window. For Month it is that of the longest.
func (p Period) Duration() time.Duration { return time.Duration(p) * time.Second }

// Number returns how many windows had ended by t. Consecutive windows have consecutive numbers.
func (p Period) Number(t Time) uint32 {
	if p == Month {
		return monthNumber(t)
	}
	return uint32(t/1000) / uint32(p)
}

// Window returns the window with the given number.
func (p Period) Window(number uint32) Window {
	if p == Month {
		return month(number)
	}
	start := Time(number) * Time(p) * 1000
	return Window{start, start + Time(p)*1000}
}

// At returns the window that includes t.
func (p Period) At(t Time) Window { return p.Window(p.Number(t)) }

// Ending returns the window that ends at the given time, if there is one.
func (p Period) Ending(end Time) (Window, bool) {
	if p == 0 || end <= 0 {
		return Window{}, false
	}
	w := p.At(end - 1)
	return w, w.End == end
}

// monthStarts holds the start of each month from January 1970, as far as a period can count, which is to 2106.
var monthStarts = func() (starts [138 * 12]Time) {
	for i := range starts {
		starts[i] = Time(time.Date(1970, time.Month(i+1), 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	}
	return starts
}()

func month(number uint32) Window {
	number = min(number, uint32(len(monthStarts)-2))
	return Window{monthStarts[number], monthStarts[number+1]}
}

func monthNumber(t Time) uint32 {
	// No month begins more than a few days from where it would if all were of average length.
	const averageSeconds, margin = 2_629_746, 15 * 24 * 60 * 60
	number := uint32((uint64(uint32(t/1000)) + margin) / averageSeconds)
	if number > 0 && t < monthStarts[number] {
		number--
	}
	return number
}

// Long reports whether the period's windows are long: an hour or more.
func (p Period) Long() bool { return p >= 3600 }

// Long reports whether the window lasts an hour or more.
func (w Window) Long() bool { return w.End.Sub(w.Start) >= time.Hour }
