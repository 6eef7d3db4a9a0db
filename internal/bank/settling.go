package bank

import (
	"math"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// This file is a gate's part in settlement. A call that can be settled pays its estimate like any other cost, and its ticket
// says what it has paid. So to give a ticket takes no message, and any gate of the region can bring one to the bank (settlements.go).

const (
	// TicketLasts is for how long after its call a ticket can be settled.
	TicketLasts book.Time = 60 * 60 * 1000
	// SettleTimeout is the longest that settlements keep their callers. It outlasts most takeovers.
	SettleTimeout = time.Second
	// MaxSettling is how many settlements go together.
	MaxSettling = 64
	// mostSettlings bounds those that a gate keeps for a bank that does not answer.
	mostSettlings = 1 << 16
)

// A TicketID is never given twice. Those of one run should be consecutive, since the bank keeps a bit for each.
type TicketID struct {
	Run    uint64
	Serial uint32
}

// A Payee says which bank has been paid. Lines are numbered again after an epoch that has lost entries.
type Payee struct {
	Epoch  uint32 // its low bits
	Line   book.Line
	Tenure uint32
}

// A Hold is what a call has paid to one limit, until it is settled.
type Hold struct {
	Account    uint32
	Seconds    uint16 // for so long after the call, units can come back
	PerSubject bool
	Created    uint64    // as in the account
	Lot        book.Time // the end of the window that has paid; zero if there is no window
	Subject    uint64
	Units      int64
	Cost       int64 // in a Settlement, what the call really cost
}

// A Settlement says what the holds of one call have come to.
type Settlement struct {
	ID    TicketID
	Payee // as in the Charge, like At
	At    book.Time
	Holds []Hold
}

func (s *Settlement) code(c *coder) {
	c.word(&s.ID.Run)
	number(c, &s.ID.Serial)
	number(c, &s.Epoch)
	number(c, &s.Line)
	number(c, &s.Tenure)
	number(c, &s.At)
	length(c, &s.Holds, mostItems)
	for i := range s.Holds {
		h := &s.Holds[i]
		number(c, &h.Account)
		number(c, &h.Created)
		number(c, &h.Seconds)
		number(c, &h.Lot)
		number(c, &h.Units)
		number(c, &h.Cost)
		if c.flags(&h.PerSubject); h.PerSubject {
			c.word(&h.Subject)
		}
	}
}

// A Settling is some settlements on their way to the bank. From Settle until Answered it belongs to the node.
type Settling struct {
	// Late is called if the bank has not answered within SettleTimeout. The settlements may still take effect, so the gate goes on asking.
	// Answered is called once it has the outcomes. Neither may block, and the two may run at once.
	Late, Answered func()

	Outcomes
	IsLate bool // Late has been called, or is about to be

	settlements    coder
	count          int
	serial         uint64
	at             book.Time
	ends           time.Duration
	late, answered Charge // carry those calls out of the node's lock, as a hop's Done is
}

// Outcomes have a bit for each settlement, in the order in which they were added. One that is in none had been settled before.
type Outcomes struct {
	// First are those that have taken effect. For each ticket, that is said to only one Settling.
	First  uint64
	Old    uint64 // the line has no record of the ticket's time, so nothing has changed
	Failed uint64 // nothing has changed, and a later try may succeed
}

func (o *Outcomes) code(c *coder) {
	number(c, &o.First)
	number(c, &o.Old)
	number(c, &o.Failed)
}

// Add adds a settlement, and keeps none of its memory.
func (s *Settling) Add(one *Settlement) {
	if s.count++; s.count > MaxSettling {
		panic("bank: too many settlements together")
	}
	one.code(&s.settlements)
}

// Reset readies it for reuse, which must not follow Late.
func (s *Settling) Reset() {
	s.settlements.b, s.count, s.Outcomes = s.settlements.b[:0], 0, Outcomes{}
}

// Settle brings settlements to the bank. Any call of the node may be the one that calls Late or Answered, with no lock of the node's held.
func (n *Node) Settle(s *Settling, now Instant) {
	if !n.try(now, func(now Instant) { n.settle(s, now) }) {
		n.mu.leaveSettling(s, now)
	}
}

func (n *Node) settle(s *Settling, now Instant) {
	n.withPurse(func() {
		t := &n.teller
		s.at, s.ends = now.Wall, now.Awake+SettleTimeout
		if n.closed || t.settlings.unsent.len()+t.settlings.sent.len() >= mostSettlings {
			t.answerSettling(s, Outcomes{Failed: math.MaxUint64})
			return
		}
		t.settlings.unsent.push(s)
		t.sendSettlings()
	})
}

// settlings are the teller's. One that has been sent is sent again in each session until it is answered,
// since only that answer says whether the bill must change.
type settlings struct {
	unsent, sent queue[*Settling] // in order
	last         uint64           // the serial of the last that has been sent
	timely       uint64           // none of those after this one is late
}

// A settlingHead comes before the settlements of a Settling.
type settlingHead struct {
	serial  uint64
	through uint64 // the gate has had the answers up to this one
	at      book.Time
}

func (h *settlingHead) code(c *coder, settlements *[]byte) {
	number(c, &h.serial)
	number(c, &h.through)
	number(c, &h.at)
	c.bytes(settlements)
}

func (t *teller) sendSettlings() {
	for all := &t.settlings; all.unsent.len() > 0 && t.session == welcomed; {
		s := all.unsent.pop()
		all.last++
		s.serial = all.last
		all.sent.push(s)
		t.writeSettling(s)
	}
}

func (t *teller) writeSettling(s *Settling) {
	head := settlingHead{s.serial, t.settlings.last - uint64(t.settlings.sent.len()), s.at}
	head.code(t.out.add(settlingKind), &s.settlements.b)
}

// repeatSettlings is called as a session begins.
func (t *teller) repeatSettlings() {
	for _, s := range t.settlings.sent.all() {
		t.writeSettling(s)
	}
	t.sendSettlings()
}

// takeSettled reads the bank's answer. Those come in order.
func (t *teller) takeSettled(c *coder) {
	var serial uint64
	var outcomes Outcomes
	number(c, &serial)
	if outcomes.code(c); !c.failed && t.settlings.sent.len() > 0 && (*t.settlings.sent.front()).serial == serial {
		t.answerSettling(t.settlings.sent.pop(), outcomes)
	}
}

func (t *teller) answerSettling(s *Settling, outcomes Outcomes) {
	s.Outcomes, s.answered.Done, s.answered.ends = outcomes, s.Answered, s.ends
	t.done = append(t.done, &s.answered)
}

// expireSettlings lets the callers go that would be kept too long by the next tick.
func (t *teller) expireSettlings(awake time.Duration) {
	all, due := &t.settlings, awake+tuning.Beat
	for all.unsent.len() > 0 && (*all.unsent.front()).ends <= due {
		t.answerSettling(all.unsent.pop(), Outcomes{Failed: math.MaxUint64})
	}
	sent := all.sent.all()
	for _, s := range sent[len(sent)-int(min(all.last-all.timely, uint64(len(sent)))):] {
		if s.ends > due {
			break
		}
		all.timely, s.IsLate, s.late.Done, s.late.ends = s.serial, true, s.Late, s.ends
		t.done = append(t.done, &s.late)
	}
}

// dropSettlings is called when no bank will answer them.
func (t *teller) dropSettlings() {
	for _, q := range [...]*queue[*Settling]{&t.settlings.sent, &t.settlings.unsent} {
		for q.len() > 0 {
			t.answerSettling(q.pop(), Outcomes{Failed: math.MaxUint64})
		}
	}
}

// A lot's spent counts only units that cannot come back, since it tells a caller that a limit is reached.
// A shown is what a caller that is allowed is told in its place. It counts the holds too.
type shown struct {
	lot            // its left is not used
	seconds uint16 // the longest hold since the last report
}

// shownOf returns that of a cell, as of its latest lot.
func (p *purse) shownOf(id uint32, c *cell) *shown {
	s := p.shown.at(id)
	if c.bucket {
		s.spent -= float64(c.flow) * float64(c.latest.asOf-s.asOf)
	} else if s.asOf != c.latest.asOf {
		s.spent = 0
	}
	s.asOf, s.spent = c.latest.asOf, max(s.spent, c.latest.spent)
	return s
}

// noteHold is called for an item that has a hold, once it has been paid and described. lot is the end of the window that has paid.
func (p *purse) noteHold(ch *Charge, item *Item, lot book.Time) {
	a, c := p.book.Account(item.Account), item.cell
	if a == nil {
		return
	} else if a.Bucket || a.Period == book.Open {
		lot = 0
	}
	ch.Payee = Payee{uint32(p.book.Epoch()), p.line, p.book.Post(p.region).Tenure}
	ch.Holds = append(ch.Holds, Hold{Account: item.Account, Seconds: item.Hold, PerSubject: item.PerSubject, Created: a.Created, Lot: lot, Subject: item.Subject, Units: item.Cost})
	if item.PerSubject {
		return
	}
	s, final := p.shownOf(item.Account, c), c.latest.spent
	s.spent, s.seconds, c.hasHolds = s.spent+float64(item.Cost), max(s.seconds, item.Hold), true
	c.latest.spent = s.spent
	item.describe(ch.At)
	c.latest.spent = final
}

// reportHolds returns for how long the units of a cell's report may come back.
func (t *teller) reportHolds(id uint32, c *cell) (seconds uint16) {
	if c.hasHolds {
		s := t.shown.at(id)
		seconds, s.seconds, c.hasHolds = s.seconds, 0, false
	}
	return seconds
}

// A standing tells a gate what to show of an account.
type standing struct {
	account uint32
	lot     book.Time // a window's end
	spent   float64   // of the window, with its holds; or what the pool of a bucket lacks
	gained  bool      // units have come back, so the bank is worth asking again
}

func (s *standing) code(c *coder) {
	number(c, &s.account)
	number(c, &s.lot)
	c.units(&s.spent)
	c.flags(&s.gained)
}

func (t *teller) takeStanding(s *standing) {
	c := t.cells.find(s.account)
	if c == nil || c.period == 0 {
		return
	}
	if s.gained {
		t.noteGain(s.account)
		c.dry = false
	}
	if c.bucket {
		t.shownOf(s.account, c).spent = s.spent + max(c.tap.Room-c.latest.left, 0)
	} else if s.lot == c.latest.asOf {
		t.shownOf(s.account, c).spent = s.spent
	}
}
