package escrow

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

const (
	// AskEvery is how often to call Wants, even if nothing is Pending.
	AskEvery = 10 * time.Millisecond

	maxNotes = 4096
	maxAsks  = 256 // unanswered at once
	// With so many unanswered, even what is urgent waits for an answer or a tick. So the slower the
	// keeper or the way to it, the fewer and larger are the messages.
	hurriedAsks = 2
)

// An ask is a Wants that has been sent.
type ask struct {
	seq    uint64
	slices []*slice
}

// A word is what the keeper has said of a slice unasked, and has yet to be answered.
type word uint8

const (
	nothing    word = iota
	offered         // there is more to be had
	spare           // give back what you will not use at once
	everything      // give it all back
)

// Connect says that the gate has a new connection to a keeper, or None. What was asked on the old
// one will not be answered. The slices in hand stay good.
func (s *Slices) Connect(keeper Reach) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, a := range append(s.asks, ask{slices: s.queue}) {
		for _, sl := range a.slices {
			sl.queued, sl.asked, sl.need = false, false, 0
			sl.low.Store(sl.units.Load())
			sl.wake()
		}
	}
	s.keeper, s.asks, s.queue = keeper, nil, nil
	s.link.Add(1)
}

// Pending signals that Wants has something urgent to send.
func (s *Slices) Pending() <-chan struct{} { return s.pending }

func (s *Slices) enqueue(sl *slice, now clock.Instant) {
	s.join(sl, now)
	s.hurry(sl.queued && sl.urgent())
}

func (s *Slices) hurry(urgent bool) {
	if s.urgent = s.urgent || urgent; s.urgent && len(s.asks) < hurriedAsks {
		signal(s.pending)
	}
}

// join puts a slice in the queue, unless it is there already or awaits an answer.
func (s *Slices) join(sl *slice, now clock.Instant) {
	if !sl.queued && !sl.asked && s.keeper != None {
		sl.queued, sl.since, s.queue = true, now.Mono, append(s.queue, sl)
	}
}

func (s *Slices) want(sl *slice, now clock.Instant) {
	sl.more = true
	s.enqueue(sl, now)
}

// A note says that a call has found a slice low, or lacking.
type note struct {
	debit
	lacking bool
}

// tell has a note read, now or with the next message. A call does not wait for the lock: whoever holds
// it may have lost its core, and every call behind this one on a stream would wait too.
func (s *Slices) tell(n note, now clock.Instant) {
	if !s.mu.TryLock() {
		select {
		case s.notes <- n:
			return
		default:
			s.mu.Lock()
		}
	}
	defer s.mu.Unlock()
	s.read(n, now)
}

func (s *Slices) read(n note, now clock.Instant) {
	if n.lacking {
		if n.meter.learn(n.of); !n.asked {
			n.need = max(n.need, n.cost())
		}
	}
	s.want(n.slice, now)
}

func (s *Slices) readNotes(now clock.Instant) {
	for range len(s.notes) {
		s.read(<-s.notes, now)
	}
}

// Wants returns the next message for the keeper, or nil. It is good until the next call.
func (s *Slices) Wants(now clock.Instant) *nodev1.Wants {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keeper == None || len(s.asks) == maxAsks {
		return nil
	}
	s.readNotes(now)
	s.prefetch(now)
	n := min(len(s.queue), MaxWants)
	if n == 0 {
		return nil
	}
	s.seq++
	a := ask{s.seq, s.queue[:n:n]}
	s.asks, s.queue = append(s.asks, a), s.queue[n:]
	s.urgent = s.urgent && len(s.queue) > 0
	m := &s.message
	m.Seq, m.Wants = s.seq, m.Wants[:0]
	for i, sl := range a.slices {
		m.Wants = append(m.Wants, &s.wants[i])
		s.describe(sl, now, &s.wants[i])
	}
	return m
}

// describe writes the want of one slice, which then awaits its answer.
func (s *Slices) describe(sl *slice, now clock.Instant, w *nodev1.Want) {
	m := sl.meter
	rate := m.rate(sl.need, now)
	w.Back = sl.giveBack(sl.surplus(rate))
	has := sl.units.Load()
	w.Account, w.Start, w.Limit, w.Rate, w.Refused = string(m.id), sl.start, sl.limit, float32(rate), sl.refused.Swap(0)
	w.Has, w.Need = max(0, has), max(0, sl.need-has)
	wantsMore := w.Need > 0 || sl.word == offered || sl.more && sl.word == nothing
	w.More = wantsMore && !s.leaving
	if inUse := m.seen > 0 && m.idle <= 0; inUse && w.More && s.keeper == Far {
		w.Need = max(w.Need, m.cost-has) // no call will wait for it, so it has to be here first
	}
	sl.queued, sl.asked, sl.more, sl.word = false, true, false, nothing
}

// giveBack takes units out of a slice before the keeper is told of them. It gives none if a call got there first.
func (sl *slice) giveBack(units int64) int64 {
	if units > 0 && sl.take(units) {
		return units
	}
	return 0
}

// Receive takes a message from the keeper. An answer that is repeated or overtaken is ignored.
func (s *Slices) Receive(m *nodev1.Grants, now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.asks) > 0 && s.asks[0].seq <= m.GetSeq() {
		a := s.asks[0]
		s.asks = s.asks[1:]
		for i, sl := range a.slices {
			if a.seq == m.GetSeq() && i < min(len(m.Units), len(m.Elsewhere), len(m.Supply)) {
				sl.receive(m.Units[i], m.Elsewhere[i], m.Supply[i], now)
				sl.link.Store(s.link.Load())
			}
			sl.asked, sl.need = false, 0
			sl.wake()
			if sl.word != nothing {
				s.enqueue(sl, now)
			}
		}
	}
	s.heed(m, now)
	s.readNotes(now)
	s.hurry(s.due(now) && now.Mono-s.calendar[0].at > 2*AskEvery) // a backlog goes at the keeper's pace
}

// heed takes what the keeper has said unasked.
func (s *Slices) heed(m *nodev1.Grants, now clock.Instant) {
	for _, o := range m.GetOffers() {
		if sl := s.find(o.GetAccount(), o.GetStart()); sl != nil {
			sl.supply.Store(int32(nodev1.Supply_SUPPLY_MORE))
			sl.word = max(sl.word, offered)
			s.enqueue(sl, now)
		}
	}
	for _, r := range m.GetRecalls() {
		if sl := s.find(r.GetAccount(), r.GetStart()); sl != nil {
			if sl.word, sl.keep = max(sl.word, spare), min(r.GetKeep(), maxUnits); r.GetAll() {
				sl.word = everything
			}
			s.enqueue(sl, now)
		}
	}
}

func (s *Slices) find(account string, start int64) *slice {
	if m := s.byID[ID(account)]; m != nil {
		if sl := m.slots[start/m.seconds&3].Load(); sl != nil && sl.start == start {
			return sl
		}
	}
	return nil
}

func (sl *slice) receive(units, elsewhere int64, supply nodev1.Supply, now clock.Instant) {
	sl.elsewhere.Store(elsewhere)
	has, cost := sl.units.Add(units), sl.meter.cost
	sl.fed = sl.fed || has > 0
	if supply == nodev1.Supply_SUPPLY_SPENT && has < 0 && sl.units.CompareAndSwap(has, 0) {
		sl.refused.Add(-has / cost) // calls in shadow that turn out to have been over
	}
	sl.quietUntil.Store(int64(now.Mono + sl.quiet(supply)))
	sl.supply.Store(int32(supply))
	sl.low.Store(sl.lowWater(has))
}

// Shed gives back what the gate will not use at once of its long windows. A gate that begins to drain
// does so, in case its keeper is stopping too and will be gone by the last call.
func (s *Slices) Shed(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recallAll(spare, longWindow, now)
}

// Surrender has every slice of a current window given back, for a gate that is shutting down.
func (s *Slices) Surrender(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calendar, s.leaving = nil, true
	s.recallAll(everything, 0, now)
}

// recallAll acts as if the keeper had recalled every slice of a window that is longer than so many seconds.
func (s *Slices) recallAll(how word, longerThan int64, now clock.Instant) {
	for _, m := range s.byID {
		for i := range m.slots {
			if sl := m.slots[i].Load(); sl != nil && m.seconds > longerThan && (sl.start+m.seconds)*1e9 > now.Wall {
				sl.word, sl.keep = max(sl.word, how), 0
				s.enqueue(sl, now)
			}
		}
	}
}

// Forfeit drops every unit in hand, after a restore: the ledger that lent them is gone.
func (s *Slices) Forfeit() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range s.byID {
		for i := range m.slots {
			if sl := m.slots[i].Load(); sl != nil {
				sl.units.Store(0)
			}
		}
	}
	s.link.Add(1)
}

// Settled reports whether the gate has nothing to tell its keeper and nothing to hear.
func (s *Slices) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.queue)+len(s.asks) == 0
}
