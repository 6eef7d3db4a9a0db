package ledger

import "time"

// A Time is a moment, in Unix milliseconds.
type Time int64

// TimeOf converts a reading of a wall clock, in Unix nanoseconds.
func TimeOf(wall int64) Time { return Time(wall / int64(time.Millisecond)) }

// Add returns the time that is d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d/time.Millisecond) }

// Sub returns how long after u the time is.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t-u) * time.Millisecond }

// A Window is one period of a limit. It includes Start and excludes End.
type Window struct{ Start, End Time }

// A Period is the length of an account's windows, in seconds. Windows begin at multiples of it in Unix time.
type Period uint32

// Duration returns the length of a window.
func (p Period) Duration() time.Duration { return time.Duration(p) * time.Second }

// Number returns how many windows had ended by t. Consecutive windows have consecutive numbers.
func (p Period) Number(t Time) uint32 { return uint32(t/1000) / uint32(p) }

// Window returns the window with the given number.
func (p Period) Window(number uint32) Window {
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
