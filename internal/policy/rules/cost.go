package rules

import "time"

// Cost bounds how long one core takes to compile a rule and file it. Length alone says little:
// a byte costs most where it makes another member of a set or another part of a pattern. The
// compiler visits each term once, and refuses a rule that repeats more terms than this pays for.
// BenchmarkHostile shows the costliest rules at twice their Cost.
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
