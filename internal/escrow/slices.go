package escrow

import (
	"sync"
	"sync/atomic"
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/policy"
)

// Patience is the longest that a call should wait for a keeper of its own region.
const Patience = 100 * time.Millisecond

// Slices is the tier in a gate: the units that it has in hand, for each limit and window.
//
// A call that finds units costs two atomic writes a limit and takes no lock, and so does one that
// finds the limit known to be spent. The lock is for getting more, which is meant to happen before
// any call needs it: when a slice runs low, and shortly before each window begins. What is
// left to wait for the keeper is a tenant's first call in a minute or more, and the last few units of
// a share, which are too few to spread over several gates.
//
// It is safe for concurrent use.
type Slices struct {
	tolerance int64
	latest    atomic.Pointer[[]atomic.Pointer[slice]] // that a call was charged to, by the limit's number
	link      atomic.Uint32                           // counts connections
	pending   chan struct{}
	notes     chan note // left by calls that found the lock taken

	_        [64]byte // keeps the lock off the cache line that every charge reads
	mu       sync.Mutex
	meters   []*meter           // by the limit's number
	names    map[string]*[]byte // few, and so always in the cache
	byID     map[ID]*meter
	keeper   Reach
	queue    []*slice // to tell the keeper of
	urgent   bool     // something in the queue is
	asks     []ask    // not yet answered, oldest first
	seq      uint64
	calendar calendar
	leaving  bool // it has surrendered, and takes nothing more

	message nodev1.Wants // used again and again, since it would be most of a gate's garbage
	wants   [MaxWants]nodev1.Want
}

// Reach is where a gate's keeper is.
type Reach int

// Only a keeper that is Near is ever waited for.
const (
	None Reach = iota
	Near
	Far
)

// A meter is a gate's record of one account. All but its slots are guarded by the lock.
type meter struct {
	slots   [4]atomic.Pointer[slice] // by the window's number
	id      ID
	name    *[]byte
	seconds int64
	early   time.Duration // how long before a window it asks for a slice

	limit, cost int64 // as last known
	seen        int64 // units that calls have wanted, but for those still noted in its slices
	gauge       gauge
	booked      bool  // it is in the calendar
	seenBooked  int64 // seen, at its last appointment
	idle        int64 // seconds of windows without a call
}

// A slice is a gate's units of one window. It is good only under the limit that it was cut for:
// an edit makes a new slice, which is how a lowering reaches units already handed out.
//
// It is two cache lines long, and a call that finds units touches only the first.
type slice struct {
	start, limit int64
	units        atomic.Int64 // negative only for a shadow limit, which spends first and asks after
	low          atomic.Int64 // below this, ask for more
	seen         atomic.Int64 // units that calls have wanted, since the meter last took them
	elsewhere    atomic.Int64
	name         *[]byte
	meter        *meter

	supply     atomic.Int32  // a nodev1.Supply
	link       atomic.Uint32 // on which it was heard
	quietUntil atomic.Int64  // before this monotonic time, asking again is pointless
	refused    atomic.Int64  // calls, since the keeper was last told

	// Guarded by the lock.
	need, keep          int64
	since               time.Duration // when it was queued
	answered            chan struct{}
	queued, asked, more bool
	fed                 bool // it has been granted units
	word                word
}

// NewSlices returns a gate's slices, of which it has none yet. Tolerance is how far its clock may be
// from the true time.
func NewSlices(tolerance time.Duration) *Slices {
	s := &Slices{
		tolerance: int64(tolerance), pending: make(chan struct{}, 1), notes: make(chan note, maxNotes),
		byID: map[ID]*meter{}, names: map[string]*[]byte{},
	}
	s.latest.Store(new([]atomic.Pointer[slice]))
	return s
}

// A Bill is the outcome of a charge. Reuse one, and a charge allocates nothing.
type Bill struct {
	Reason     policy.Reason // Allowed, LimitReached, ShareEmpty or QuotaUnavailable
	RetryAfter uint32        // seconds, for a refusal
	Lines      []Line        // the limits charged, or those that refused; never a shadow limit
	Shadowed   bool          // allowed, but a shadow limit would have refused

	due []debit
}

// A Line is the window of the gate's clock, for one limit.
type Line struct {
	Limit     *policy.Limit
	Name      []byte
	Start     int64
	Remaining int64 // the most that can be left, anywhere, as far as the gate has heard
}

type debit struct {
	*slice
	of      *policy.Limit
	current bool // the window of the gate's clock, and not its neighbour at an edge
}

func (d debit) cost() int64 { return int64(d.of.Cost) }

func (d debit) line(remaining int64) Line { return Line{d.of, *d.name, d.start, remaining} }

// Charge spends from every limit or from none, and never blocks.
//
// If the caller may wait, and a keeper in the region may have what is lacking, it returns a channel
// and the bill is not final. Charge again once the channel is closed, or without waiting once
// Patience has run out.
func (s *Slices) Charge(limits []*policy.Limit, now clock.Instant, mayWait bool, b *Bill) (answered <-chan struct{}) {
	*b = Bill{Reason: policy.Allowed, Lines: b.Lines[:0], due: b.due[:0]}
	for _, l := range limits {
		if !l.Shadow {
			s.debits(l, now, b)
		}
	}
	if !take(b.due) {
		return s.lack(now, mayWait, b)
	}
	for _, d := range b.due {
		left := s.spent(d, now)
		if d.current {
			b.Lines = append(b.Lines, d.line(min(d.elsewhere.Load()+left, d.limit-d.cost())))
		}
	}
	for _, l := range limits {
		if l.Shadow {
			b.Shadowed = s.shadow(l, now) || b.Shadowed
		}
	}
	return nil
}

// debits adds every window in which the true time may lie.
func (s *Slices) debits(l *policy.Limit, now clock.Instant, b *Bill) {
	sl, seconds := s.current(l, now), int64(l.WindowSeconds)
	b.due = append(b.due, debit{sl, l, true})
	if into := now.Wall - sl.start*1e9; into < s.tolerance {
		b.due = append(b.due, debit{s.slice(sl.meter, l, sl.start/seconds-1, now), l, false})
	} else if seconds*1e9-into <= s.tolerance {
		b.due = append(b.due, debit{s.slice(sl.meter, l, sl.start/seconds+1, now), l, false})
	}
}

// take spends all the debits or none. It looks first, so that a flood refused by one limit does not
// keep borrowing the last unit of another.
func take(due []debit) bool {
	for _, d := range due {
		if d.units.Load() < d.cost() {
			return false
		}
	}
	for i, d := range due {
		if !d.take(d.cost()) {
			for _, d := range due[:i] {
				d.units.Add(d.cost())
			}
			return false
		}
	}
	return true
}

func (sl *slice) take(units int64) bool {
	for {
		has := sl.units.Load()
		if has < units {
			return false
		}
		if sl.units.CompareAndSwap(has, has-units) {
			return true
		}
	}
}

// spent notes a debit that has been taken, and returns what is left of its slice.
func (s *Slices) spent(d debit, now clock.Instant) int64 {
	if d.current {
		d.seen.Add(d.cost())
	}
	left := d.units.Load()
	if low := d.low.Load(); left < low && d.low.CompareAndSwap(low, 0) {
		s.tell(note{debit: d}, now)
	}
	return max(0, left)
}

// shadow counts a call that has been allowed, and reports whether the limit would have refused it.
func (s *Slices) shadow(l *policy.Limit, now clock.Instant) (over bool) {
	d := debit{s.current(l, now), l, true}
	if d.take(d.cost()) {
		s.spent(d, now)
		return false
	}
	d.seen.Add(d.cost())
	if over = d.state() == nodev1.Supply_SUPPLY_SPENT; over {
		d.refused.Add(1)
	} else {
		d.units.Add(-d.cost())
	}
	s.remind(d, now)
	return over
}

func (sl *slice) state() nodev1.Supply { return nodev1.Supply(sl.supply.Load()) }

// current returns the slice of the window of the gate's clock.
func (s *Slices) current(l *policy.Limit, now clock.Instant) *slice {
	var m *meter
	seconds, second := int64(l.WindowSeconds), now.Wall/1e9
	if latest := *s.latest.Load(); int(l.Number) < len(latest) {
		if sl := latest[l.Number].Load(); sl != nil {
			if sl.limit == int64(l.Units) && sl.start <= second && second < sl.start+seconds {
				return sl
			}
			m = sl.meter
		}
	}
	if m == nil {
		s.mu.Lock()
		m = s.meter(l)
		s.mu.Unlock()
	}
	sl := s.slice(m, l, second/seconds, now)
	(*s.latest.Load())[l.Number].Store(sl)
	return sl
}

func (s *Slices) meter(l *policy.Limit) *meter {
	if int(l.Number) >= len(s.meters) {
		s.meters = append(s.meters, make([]*meter, 2*int(l.Number)+64-len(s.meters))...)
		latest := make([]atomic.Pointer[slice], len(s.meters))
		for i := range *s.latest.Load() {
			latest[i].Store((*s.latest.Load())[i].Load())
		}
		s.latest.Store(&latest)
	}
	if s.meters[l.Number] == nil {
		if name := []byte(l.Name); s.names[l.Name] == nil {
			s.names[l.Name] = &name
		}
		m := &meter{id: NewID(l.Tenant, l.Name, l.WindowSeconds), name: s.names[l.Name], seconds: int64(l.WindowSeconds)}
		m.early = early(m.id, m.seconds)
		s.meters[l.Number], s.byID[m.id] = m, m
	}
	return s.meters[l.Number]
}

func (m *meter) learn(l *policy.Limit) { m.limit, m.cost = int64(l.Units), int64(l.Cost) }

// slice returns the slice of the nth window since 1970, which may be a new and empty one.
func (s *Slices) slice(m *meter, l *policy.Limit, n int64, now clock.Instant) *slice {
	if sl := m.slots[n&3].Load(); sl != nil && sl.start == n*m.seconds && sl.limit == int64(l.Units) {
		return sl
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m.learn(l)
	s.enrol(m, now)
	return s.cut(m, n, now)
}

// cut makes sure that a slot has the right slice. Units cut for a higher limit go back to the keeper.
func (s *Slices) cut(m *meter, n int64, now clock.Instant) *slice {
	old := m.slots[n&3].Load()
	if old != nil && old.start == n*m.seconds && old.limit == m.limit {
		return old
	}
	sl := &slice{meter: m, name: m.name, start: n * m.seconds, limit: m.limit}
	sl.elsewhere.Store(sl.limit)
	switch m.wanted(); {
	case old == nil || old.start != sl.start:
	case old.limit < sl.limit:
		sl.units.Store(old.units.Swap(0))
		sl.elsewhere.Store(old.elsewhere.Load() + sl.limit - old.limit)
		sl.low.Store(sl.units.Load())
	default:
		old.word = everything
		s.enqueue(old, now)
	}
	m.slots[n&3].Store(sl)
	return sl
}
