package store

import "hash/maphash"

// maxSeenBytes holds the fingerprints of about eight million sessions.
const maxSeenBytes = 64 << 20

// seenSessions tells that a session is new without reading its row, which would cost five times as much as writing it.
//
// For each minute of expiry that had no sessions when this process first wrote one, it keeps a fingerprint of every row
// written since. It is only a cache, so keepers need not agree on it: where it cannot tell, the row is read.
type seenSessions struct {
	seed    maphash.Seed
	minutes map[uint64]*fingerprints // nil for a minute that has rows from before
	bytes   int
}

func newSeenSessions() *seenSessions {
	return &seenSessions{seed: maphash.MakeSeed(), minutes: map[uint64]*fingerprints{}}
}

// add must be told of every row that is written, and reports whether it is surely new.
// isEmpty is asked at most once for each minute, before any of its rows is added.
func (s *seenSessions) add(minute uint64, row []byte, isEmpty func() bool) bool {
	set, asked := s.minutes[minute]
	if !asked {
		if isEmpty() {
			set = new(fingerprints)
		}
		s.minutes[minute] = set
	}
	if set == nil {
		return false
	}
	before := set.bytes()
	added := set.add(max(uint32(maphash.Bytes(s.seed, row)), 1))
	s.bytes += set.bytes() - before
	return added
}

// trim forgets everything if there is too much. Rows are then read until new sessions expire in a new minute.
func (s *seenSessions) trim() {
	if s.bytes > maxSeenBytes {
		*s = *newSeenSessions()
	}
}

func (s *seenSessions) forgetBefore(minute uint64) {
	for m, set := range s.minutes {
		if m < minute {
			s.bytes -= set.bytes()
			delete(s.minutes, m)
		}
	}
}

// fingerprints is a set of random numbers other than zero. It takes half the memory of a map.
type fingerprints struct {
	slots []uint32 // a power of two of them, at most three quarters full; zero is a free one
	used  int
}

func (f *fingerprints) bytes() int {
	if f == nil {
		return 0
	}
	return 4 * len(f.slots)
}

// add reports whether n is new.
func (f *fingerprints) add(n uint32) bool {
	if 4*f.used >= 3*len(f.slots) {
		f.grow()
	}
	mask := uint32(len(f.slots) - 1)
	for i := n & mask; f.slots[i] != n; i = (i + 1) & mask {
		if f.slots[i] == 0 {
			f.slots[i] = n
			f.used++
			return true
		}
	}
	return false
}

func (f *fingerprints) grow() {
	old := f.slots
	*f = fingerprints{slots: make([]uint32, max(2*len(old), 8))}
	for _, n := range old {
		if n != 0 {
			f.add(n)
		}
	}
}
