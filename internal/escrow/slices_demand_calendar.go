package escrow

import (
	"container/heap"
	"hash/crc32"
	"time"

	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/policy"
)

const (
	// linger is for how many seconds after its last call a meter goes on getting slices.
	linger = 60
	// maxAhead is how many messages a call may find ahead of its own, on their way to a near keeper.
	maxAhead = 3
)

// The calendar says when to get each busy meter a slice of its next window.
type calendar []appointment

type appointment struct {
	at    time.Duration
	start int64
	meter *meter
}

func (c calendar) Len() int           { return len(c) }
func (c calendar) Less(i, j int) bool { return c[i].at < c[j].at }
func (c calendar) Swap(i, j int)      { c[i], c[j] = c[j], c[i] }
func (c *calendar) Push(a any)        { *c = append(*c, a.(appointment)) }
func (c *calendar) Pop() any          { *c = (*c)[:len(*c)-1]; return nil }

// appointment spreads meters over the seconds in which their next window is frozen but has not begun.
func (m *meter) appointment(start int64, now clock.Instant) appointment {
	return appointment{now.Mono + time.Duration(start*1e9-now.Wall) - m.early, start, m}
}

// early is how long before each window to ask for it.
func early(id ID, seconds int64) time.Duration {
	return time.Duration(lastCall+int64(crc32.ChecksumIEEE([]byte(id)))%(foresight(seconds)-lastCall)) * time.Millisecond
}

// Expect takes news of a limit for a call to it, so that the real first call finds a slice. A gate
// that has just started cannot know which tenants are quiet, and finds out within two minutes.
func (s *Slices) Expect(l *policy.Limit, now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	m := s.meter(l)
	if m.learn(l); !m.booked {
		m.booked, m.idle = true, -2*m.seconds
		heap.Push(&s.calendar, appointment{now.Mono, now.Wall / 1e9, m})
	}
	if latest := &(*s.latest.Load())[l.Number]; latest.Load() == nil { // or its first call would need the lock
		latest.Store(s.cut(m, now.Wall/1e9/m.seconds, now))
	}
}

// enrol puts a meter that has had a call in the calendar.
func (s *Slices) enrol(m *meter, now clock.Instant) {
	if !m.booked {
		m.booked, m.seenBooked = true, m.wanted()
		heap.Push(&s.calendar, m.appointment((now.Wall/1e9/m.seconds+1)*m.seconds, now))
	}
}

func (s *Slices) due(now clock.Instant) bool {
	return len(s.calendar) > 0 && s.calendar[0].at <= now.Mono && (s.keeper == Far || len(s.asks) < maxAhead)
}

// prefetch keeps the appointments that are due, behind any call that is waiting. A meter that has
// gone quiet leaves the calendar, and costs nothing until it sees another call.
func (s *Slices) prefetch(now clock.Instant) {
	for n := len(s.queue); n < MaxWants && s.due(now); n++ {
		m := s.calendar[0].meter
		next := max(s.calendar[0].start, now.Wall/1e9) / m.seconds
		if m.booked = m.lively(next); !m.booked {
			heap.Pop(&s.calendar)
			continue
		}
		m.slots[(next-2)&3].Store(nil)
		sl := s.cut(m, next, now)
		sl.more = true
		s.join(sl, now)
		s.calendar[0] = m.appointment((next+1)*m.seconds, now)
		heap.Fix(&s.calendar, 0)
	}
}

// lively reports whether to ask for a slice of the nth window. Without a call since the last
// appointment, that is worth doing only while the keeper has units to give.
func (m *meter) lively(n int64) bool {
	if seen := m.wanted(); seen != m.seenBooked {
		m.seenBooked, m.idle = seen, 0
		return true
	}
	m.idle += m.seconds
	last := m.slots[(n-1)&3].Load()
	return m.idle <= 0 || m.idle < linger && last != nil && last.fed
}
