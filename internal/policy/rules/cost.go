package rules

import "time"

// Cost estimates how long one core takes to compile a rule and file it. Length alone says little:
// a byte takes from 15 ns to 1 µs, and most of all where it makes another member of a set or
// another part of a pattern. journal/booking.md has the measurements.
func Cost(text string) time.Duration {
	cost := 6 * time.Microsecond
	for _, c := range []byte(text) {
		switch {
		case c == ',', c == '*':
			cost += 3500 // twice what was measured, since a few such rules fill an edit
		case c <= ' ', c >= 0x80, '0' <= c && c <= '9', 'a' <= c|0x20 && c|0x20 <= 'z':
			cost += 30
		default:
			cost += 280
		}
	}
	return cost
}
