package escrow

import (
	"time"

	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
)

const (
	// AskEvery is how often to call Wants, even if nothing is Pending.
	AskEvery = 10 * time.Millisecond

	maxAsks = 256 // unanswered at once
	// With so many unanswered, even what is urgent waits for an answer or a tick. So the slower the
	// keeper or the way to it, the fewer and larger are the messages.
	hurriedAsks = 2

	// How long a gate takes its keeper's word that there is nothing to be had.
	emptyFor = 10 * time.Millisecond
	dryFor   = TickEvery
	spentFor = 250 * time.Millisecond

	// keepFor is how many seconds of its demand a gate keeps when its slice is recalled.
	keepFor = 0.25
	// refillAt is how many it has left when it asks for more.
	refillAt = 1.0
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

// urgent reports whether a call is waiting, here or at another gate, or soon will be. Anything else
// shares a message with others, since a message costs far more than a want.
func (sl *slice) urgent() bool {
	switch {
	case sl.answered != nil || sl.word == everything || sl.word == spare && sl.keep == 0:
		return true
	case sl.word == spare || sl.state() == nodev1.Supply_SUPPLY_DRY || sl.state() == nodev1.Supply_SUPPLY_SPENT:
		return false
	}
	return sl.need > 0 || float64(sl.units.Load()) < 3*AskEvery.Seconds()*sl.meter.gauge.rate
}

func (s *Slices) want(sl *slice, now clock.Instant) {
	sl.more = true
	s.enqueue(sl, now)
}

// remind asks on behalf of calls that do not wait, and only so often however many they are.
func (s *Slices) remind(d debit, now clock.Instant) {
	if until := d.quietUntil.Load(); int64(now.Mono) >= until && d.quietUntil.CompareAndSwap(until, int64(now.Mono+emptyFor)) {
		s.mu.Lock()
		defer s.mu.Unlock()
		if d.meter.learn(d.of); !d.asked {
			d.need = max(d.need, d.cost())
		}
		s.want(d.slice, now)
	}
}

// await asks for what a call lacks. It returns nil if the answer is not worth waiting for.
func (s *Slices) await(lacking []debit, now clock.Instant) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keeper != Near {
		return nil
	}
	for _, d := range lacking {
		d.meter.learn(d.of)
		if d.units.Load() >= d.cost() {
			return closed // the answer came while we waited for the lock
		}
		overdue := (d.queued || d.asked) && now.Mono-d.since > Patience
		if overdue || d.state() == nodev1.Supply_SUPPLY_UNKNOWN && int64(now.Mono) < d.quietUntil.Load() {
			return nil
		}
	}
	last := lacking[len(lacking)-1]
	if last.answered == nil {
		last.answered = make(chan struct{})
	}
	for _, d := range lacking {
		if !d.asked {
			d.need += d.cost()
			s.want(d.slice, now)
		}
	}
	return last.answered
}

func (sl *slice) wake() {
	if sl.answered != nil {
		close(sl.answered)
		sl.answered = nil
	}
}

// Wants returns the next message for the keeper, or nil. It is good until the next call.
func (s *Slices) Wants(now clock.Instant) *nodev1.Wants {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keeper == None || len(s.asks) == maxAsks {
		return nil
	}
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

func (s *Slices) describe(sl *slice, now clock.Instant, w *nodev1.Want) {
	m := sl.meter
	cost, rate := m.cost, 0.0
	if wanted := m.wanted() + sl.need; wanted > 0 { // the gauge starts with the first call
		if rate = m.gauge.read(wanted, cost, now.Mono); m.seconds > longWindow {
			rate = min(rate, m.gauge.proven(cost))
		}
	}
	if w.Back = 0; sl.word >= spare {
		var keep int64
		if sl.word == spare {
			keep = max(sl.keep, demand(rate, keepFor, 0, cost))
		}
		if back := sl.units.Load() - keep - sl.need; back > 0 && sl.take(back) {
			w.Back = back
		}
	}
	has := sl.units.Load()
	w.Account, w.Start, w.Limit, w.Rate, w.Refused = string(m.id), sl.start, sl.limit, float32(rate), sl.refused.Swap(0)
	w.Has, w.Need = max(0, has), max(0, sl.need-has)
	w.More = !s.leaving && (w.Need > 0 || sl.word == offered || sl.more && sl.word == nothing)
	if s.keeper == Far && w.More && m.seen > 0 && m.idle <= 0 {
		w.Need = max(w.Need, cost-has) // no call will wait for it, so it has to be here first
	}
	sl.queued, sl.asked, sl.more, sl.word = false, true, false, nothing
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
	var quiet time.Duration
	switch {
	case supply == nodev1.Supply_SUPPLY_SPENT:
		quiet = spentFor
		if has < 0 && sl.units.CompareAndSwap(has, 0) { // calls in shadow that turn out to have been over
			sl.refused.Add(-has / cost)
		}
	case supply == nodev1.Supply_SUPPLY_MORE || sl.need == 0: // the keeper must hear of the first call that goes without
	case supply == nodev1.Supply_SUPPLY_DRY:
		quiet = dryFor
	default:
		quiet = emptyFor
	}
	sl.quietUntil.Store(int64(now.Mono + quiet))
	sl.supply.Store(int32(supply))
	sl.low.Store(sl.lowWater(has))
}

// lowWater is how few units a slice may come down to before the keeper hears of it again.
func (sl *slice) lowWater(has int64) int64 {
	m := sl.meter
	switch {
	case m.seconds <= briefWindow && has <= fewCalls*m.cost && sl.state() != nodev1.Supply_SUPPLY_MORE:
		return 0 // there is nothing to ask for, and no time to draw
	case m.gauge.at == 0:
		return has // the first call starts the gauge
	}
	// When half is gone, but not while what is left would outlast a change of keeper.
	low := min((has-sl.need+1)/2, 2*m.cost+demand(m.gauge.rate, refillAt, 3, m.cost))
	if m.seconds <= briefWindow || m.gauge.rate == 0 { // or as soon as more is gone than the gauge explains
		low = max(low, has-sl.need-fewCalls/2*m.cost-demand(m.gauge.rate, float64(m.seconds), 3, m.cost))
	}
	return low
}

// Shed gives back what the gate will not use at once of its long windows. A gate that begins to drain
// does so, in case its keeper is stopping too and will be gone by the last call.
func (s *Slices) Shed(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.giveBack(spare, longWindow, now)
}

// Surrender has every slice of a current window given back, for a gate that is shutting down.
func (s *Slices) Surrender(now clock.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calendar, s.leaving = nil, true
	s.giveBack(everything, 0, now)
}

func (s *Slices) giveBack(how word, longerThan int64, now clock.Instant) {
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
