package store

import "github.com/cockroachdb/pebble/v2"

// To move a file down a level, Pebble rewrites all that lies between its first row and its last. So rows that come and go are kept
// in other files than the millions that stay. Any release can read files that end anywhere. journal/decisions/churn.md has the figures.

// endOfFile returns the key before which a file must end, given its first, or nil.
func (s *Store) endOfFile(first []byte) (pebble.SpanPolicy, []byte, error) {
	for _, next := range [][]byte{keyIndex.row(), prefixEnd(keys.row()), sessions.row(), s.endOfSessions(first), prefixEnd(sessions.row())} {
		if string(first) < string(next) {
			return pebble.SpanPolicy{}, next, nil
		}
	}
	return pebble.SpanPolicy{}, nil, nil
}

// endOfSessions parts sessions by how long they have left: a file has none with over twice as long as its first.
// Otherwise one brief session would make a file of new ones overlap all that are live.
func (s *Store) endOfSessions(first []byte) []byte {
	const leastMinutes = 3
	swept := s.head.Load().GetSwept()
	ahead := max(numberIn(first[1:])/minute, swept) - swept
	return sessions.row(number((swept + max(2*ahead, leastMinutes)) * minute))
}
