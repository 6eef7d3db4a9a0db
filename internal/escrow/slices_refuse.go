package escrow

import (
	nodev1 "github.com/tollgate/tollgate/api/tollgate/node/v1"
	"github.com/tollgate/tollgate/internal/clock"
	"github.com/tollgate/tollgate/internal/policy"
)

// What becomes of a call that finds no units. Nothing here spends any.

// lack deals with a call that one of its slices cannot pay for.
func (s *Slices) lack(now clock.Instant, mayWait bool, b *Bill) <-chan struct{} {
	lacking, hopeless := b.due[:0], false
	for _, d := range b.due {
		if d.units.Load() < d.cost() {
			lacking, hopeless = append(lacking, d), hopeless || s.hopeless(d.slice, now)
		}
	}
	if len(lacking) == 0 && mayWait { // units came, or another call put some back
		return closed
	}
	if mayWait && !hopeless {
		if answered := s.await(lacking, now); answered != nil {
			return answered
		}
	}
	b.Reason, b.RetryAfter = policy.QuotaUnavailable, 1
	for _, d := range lacking {
		if !hopeless || s.hopeless(d.slice, now) {
			s.refuse(d, now, b)
		}
	}
	return nil
}

var closed = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

// hopeless reports whether a call need not wait to hear that the keeper has nothing: it has promised
// to say when that changes, or has said it lately, or to many calls.
func (s *Slices) hopeless(sl *slice, now clock.Instant) bool {
	switch sl.state() {
	case nodev1.Supply_SUPPLY_SPENT:
		return true
	case nodev1.Supply_SUPPLY_DRY:
		return sl.link.Load() == s.link.Load() || sl.refused.Load() > 4
	case nodev1.Supply_SUPPLY_EMPTY:
		return int64(now.Mono) < sl.quietUntil.Load() || sl.refused.Load() > 4
	}
	return false
}

// refuse puts a debit that cannot be paid on the bill, and sees that the keeper hears of it.
func (s *Slices) refuse(d debit, now clock.Instant, b *Bill) {
	state, line := d.state(), d.line(0)
	line.Start = now.Wall / 1e9 / d.meter.seconds * d.meter.seconds
	if len(b.Lines) == 0 || b.Lines[len(b.Lines)-1].Limit != d.of {
		b.Lines = append(b.Lines, line)
		d.seen.Add(d.cost())
	}
	d.refused.Add(1)
	s.remind(d, now)
	switch {
	case state == nodev1.Supply_SUPPLY_SPENT && d.current:
		wait := ((d.start+d.meter.seconds)*1e9 + s.tolerance - now.Wall + 1e9 - 1) / 1e9
		b.Reason, b.RetryAfter = policy.LimitReached, max(b.RetryAfter, uint32(min(wait, d.meter.seconds)))
	case b.Reason != policy.LimitReached && state != nodev1.Supply_SUPPLY_MORE && state != nodev1.Supply_SUPPLY_UNKNOWN:
		b.Reason = policy.ShareEmpty
	}
}

// remind asks on behalf of calls that do not wait, and only so often however many they are.
func (s *Slices) remind(d debit, now clock.Instant) {
	if until := d.quietUntil.Load(); int64(now.Mono) >= until && d.quietUntil.CompareAndSwap(until, int64(now.Mono+emptyFor)) {
		s.tell(note{debit: d, lacking: true}, now)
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
