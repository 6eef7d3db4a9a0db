package bank

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// stubs say which tickets have been settled, for as long as a ticket lasts. Each takes a bit, and a page on which all are
// settled takes none. They are only ever added to, so a copy may be told of any in any order.
type stubs struct {
	minutes  []*stubMinute // in order
	pages    int
	outboxes map[book.NodeID]*outbox

	// Backups do not have these. They are for the next flush.
	changed []*stubPage
	firsts  []gateFirsts
}

// A stubMinute has those of the calls of one minute, which are forgotten together.
type stubMinute struct {
	start book.Time
	pages []*stubPage // in the order in which they were made
	byKey map[pageKey]*stubPage
}

type pageKey struct {
	run    uint64
	number uint32
}

type stubPage struct {
	pageKey
	minute  book.Time
	words   *[pageWords]uint64 // nil once every bit is set
	settled int
	changed uint64 // a bit for each word, since the last flush
}

const (
	minute      book.Time = 60 * 1000
	pageWords             = 64
	pageTickets           = 64 * pageWords
	// mostStubPages is for two million tickets a second. They take 1.2 GB if each page has one that is never settled.
	mostStubPages = 1 << 21
	// stubsLast leaves a margin for an heir whose clock is behind.
	stubsLast = TicketLasts + 2*minute
)

func (s *stubs) findMinute(start book.Time) (i int, found bool) {
	return slices.BinarySearchFunc(s.minutes, start, func(m *stubMinute, start book.Time) int { return cmp.Compare(m.start, start) })
}

func (s *stubs) find(key pageKey, start book.Time) *stubPage {
	if i, found := s.findMinute(start); found {
		return s.minutes[i].byKey[key]
	}
	return nil
}

// page makes the page if need be. It returns nil if there is no room.
func (s *stubs) page(key pageKey, start book.Time) *stubPage {
	p := s.find(key, start)
	if p != nil || s.pages >= mostStubPages {
		return p
	}
	i, found := s.findMinute(start)
	if !found {
		s.minutes = slices.Insert(s.minutes, i, &stubMinute{start: start, byKey: map[pageKey]*stubPage{}})
	}
	p, m := &stubPage{pageKey: key, minute: start, words: new([pageWords]uint64)}, s.minutes[i]
	m.pages, m.byKey[key] = append(m.pages, p), p
	s.pages++
	return p
}

func (id TicketID) page() pageKey { return pageKey{id.Run, id.Serial / pageTickets} }

func (id TicketID) bit() (word int, bit uint64) {
	return int(id.Serial % pageTickets / 64), 1 << (id.Serial % 64)
}

// has reports whether the ticket of a call at some time has been settled.
func (s *stubs) has(id TicketID, at book.Time) bool {
	p := s.find(id.page(), at-at%minute)
	word, bit := id.bit()
	return p != nil && (p.words == nil || p.words[word]&bit != 0)
}

// add fails if there is no room.
func (s *stubs) add(id TicketID, at book.Time) (ok bool) {
	p := s.page(id.page(), at-at%minute)
	if p == nil {
		return false
	} else if p.changed == 0 {
		s.changed = append(s.changed, p)
	}
	word, bit := id.bit()
	p.changed |= 1 << word
	p.set(word, bit)
	return true
}

func (p *stubPage) set(word int, settled uint64) {
	if p.words == nil {
		return
	}
	p.settled += bits.OnesCount64(settled &^ p.words[word])
	if p.words[word] |= settled; p.settled == pageTickets {
		p.words = nil
	}
}

// write writes some of a page's words. A page that is full is written with none.
func (p *stubPage) write(m *draft, words uint64) {
	c := m.add(stubsKind)
	c.word(&p.run)
	number(c, &p.number)
	number(c, &p.minute)
	if p.words == nil {
		words = 0
	}
	for number(c, &words); words != 0; words &= words - 1 {
		c.word(&p.words[bits.TrailingZeros64(words)])
	}
}

func (s *stubs) readPage(c *coder) {
	var key pageKey
	var start book.Time
	var words uint64
	c.word(&key.run)
	number(c, &key.number)
	number(c, &start)
	number(c, &words)
	p := s.page(key, start)
	if p == nil || c.failed {
		c.fail()
		return
	} else if words == 0 {
		p.words = nil
	}
	for ; words != 0; words &= words - 1 {
		var settled uint64
		c.word(&settled)
		p.set(bits.TrailingZeros64(words), settled)
	}
}

// An outbox has the answers that a gate may not have had. If it asks again, it is told again which of its settlements came first.
type outbox struct {
	answers queue[firsts] // in order
	usedAt  book.Time
}

type firsts struct{ serial, bits uint64 }

type gateFirsts struct {
	firsts
	gate    book.NodeID
	through uint64 // as in a settlingHead
	at      book.Time
}

func (f *gateFirsts) code(c *coder) {
	number(c, &f.gate)
	number(c, &f.serial)
	number(c, &f.bits)
	number(c, &f.through)
	number(c, &f.at)
}

// noteFirsts returns all that have come first in a gate's Settling, now or when it was sent before.
func (s *stubs) noteFirsts(gate book.NodeID, head *settlingHead, bits uint64, now book.Time) (all uint64) {
	f := gateFirsts{firsts{head.serial, bits}, gate, head.through, now}
	if bits != 0 {
		s.firsts = append(s.firsts, f)
	}
	return s.addFirsts(&f)
}

func (s *stubs) addFirsts(f *gateFirsts) (all uint64) {
	d := s.outboxes[f.gate]
	if d == nil && (f.bits == 0 || len(s.outboxes) >= mostSeats) {
		return f.bits
	} else if d == nil {
		if d = new(outbox); s.outboxes == nil {
			s.outboxes = map[book.NodeID]*outbox{}
		}
		s.outboxes[f.gate] = d
	}
	for d.usedAt = max(d.usedAt, f.at); d.answers.len() > mostSettlings || d.answers.len() > 0 && d.answers.front().serial <= f.through; {
		d.answers.pop()
	}
	i, found := slices.BinarySearchFunc(d.answers.all(), f.serial, func(f firsts, serial uint64) int { return cmp.Compare(f.serial, serial) })
	if !found && f.bits == 0 {
		return 0
	} else if !found {
		d.answers.push(firsts{})
		answers := d.answers.all()
		copy(answers[i+1:], answers[i:])
		answers[i] = firsts{serial: f.serial}
	}
	d.answers.all()[i].bits |= f.bits
	return d.answers.all()[i].bits
}

func (s *stubs) readFirsts(c *coder) {
	var f gateFirsts
	if f.code(c); !c.failed {
		s.addFirsts(&f)
	}
}

// flush writes what has changed.
func (s *stubs) flush(m *draft) {
	for i, p := range s.changed {
		p.write(m, p.changed)
		p.changed, s.changed[i] = 0, nil
	}
	for i := range s.firsts {
		s.firsts[i].code(m.add(firstsKind))
	}
	s.changed, s.firsts = s.changed[:0], s.firsts[:0]
}

// A stubCursor is how far a copy has come.
type stubCursor struct {
	minute book.Time // Never at the end
	page   int
}

// writeNext writes the next pages of a copy, until the message has so many bytes. The outboxes come last.
func (s *stubs) writeNext(m *draft, at *stubCursor, bytes int) {
	for at.minute != book.Never && len(m.b) < bytes {
		switch i, found := s.findMinute(at.minute); {
		case i == len(s.minutes):
			s.writeOutboxes(m)
			at.minute = book.Never
		case !found:
			*at = stubCursor{minute: s.minutes[i].start}
		case at.page >= len(s.minutes[i].pages):
			*at = stubCursor{minute: at.minute + minute}
		default:
			s.minutes[i].pages[at.page].write(m, math.MaxUint64)
			at.page++
		}
	}
}

func (s *stubs) writeOutboxes(m *draft) {
	for _, gate := range slices.Sorted(maps.Keys(s.outboxes)) {
		d := s.outboxes[gate]
		for _, f := range d.answers.all() {
			(&gateFirsts{firsts: f, gate: gate, at: d.usedAt}).code(m.add(firstsKind))
		}
	}
}

// forget drops those of tickets that are too old to be settled.
func (s *stubs) forget(now book.Time) {
	for len(s.minutes) > 0 && now-s.minutes[0].start > stubsLast {
		s.pages -= len(s.minutes[0].pages)
		s.minutes = slices.Delete(s.minutes, 0, 1)
		maps.DeleteFunc(s.outboxes, func(_ book.NodeID, d *outbox) bool { return now-d.usedAt > TicketLasts })
	}
}
