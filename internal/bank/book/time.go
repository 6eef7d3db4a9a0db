package book

import (
	"math"
	"time"
)

// A Time is a moment, in Unix milliseconds.
type Time int64

// Never is later than any other time.
const Never Time = math.MaxInt64

// Add returns the time that is d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d/time.Millisecond) }

// Sub returns how long after u the time is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Millisecond }

// A Window is one period of a limit. It includes Start and excludes End.
type Window struct{ Start, End Time }

// A Period is a length of time, in seconds. Its windows begin at multiples of it in Unix time, except for Month's.
type Period uint32

// Month stands for the months of the calendar, in UTC. Its value is the length of the longest month, so it
// compares like any other period. No limit has a fixed window as long.
const Month Period = 31 * 24 * 60 * 60

// Open stands for a limit on the calls that are open at once, which has no windows.
const Open = Month + 1

// Duration returns the length of a window. For Month it is that of the longest.
func (p Period) Duration() time.Duration { return time.Duration(p) * time.Second }

// Fleeting reports whether the period is so short that losing all of one costs little.
func (p Period) Fleeting() bool { return p <= 10 }

// At returns the window that includes t.
func (p Period) At(t Time) Window {
	if p == Month {
		return monthAt(t)
	}
	length := Time(p) * 1000
	start := t - t%length
	return Window{start, start + length}
}

// monthStarts holds the start of each month from January 1970 to 2170, since package time takes ten times as long.
var monthStarts = func() (starts [200 * 12]Time) {
	for i := range starts {
		starts[i] = Time(time.Date(1970, time.Month(i+1), 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	}
	return starts
}()

func monthAt(t Time) Window {
	// No month begins more than a few days from where it would if all were of average length.
	const average = 2_629_746_000
	n := min(max(t/average, 1), Time(len(monthStarts)-3))
	if t < monthStarts[n] {
		n--
	} else if t >= monthStarts[n+1] {
		n++
	}
	return Window{monthStarts[n], monthStarts[n+1]}
}
