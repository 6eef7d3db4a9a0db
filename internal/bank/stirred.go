package bank

// At a cold start thousands of hops wait for recalls, and nearly every message ends a few of those waits. To price them all again
// for each would take longer the further the bank fell behind. So it notes which accounts something has happened to.

// stirred is a set of accounts, which may seem to have others too.
type stirred struct {
	bits [stirredWords]uint64
	any  bool
}

const stirredWords = 256

func (s *stirred) add(id uint32) { s.bits[id/64%stirredWords] |= 1 << (id % 64); s.any = true }

func (s *stirred) has(id uint32) bool { return s.bits[id/64%stirredWords]>>(id%64)&1 != 0 }

func (s *stirred) addAll() {
	for i := range s.bits {
		s.bits[i] = ^uint64(0)
	}
	s.any = true
}

// hasOf reports whether it has any account of a hop.
func (s *stirred) hasOf(h *hop) bool {
	for i := range h.items {
		if s.has(h.items[i].account) {
			return true
		}
	}
	return false
}
