package bank

import (
	"slices"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// A gate may give a hop up while its receipt is on the way, and the caller then gets nothing for the units. So a sale is final only
// once the gate has confirmed it. Until then the bank does not say that those units are spent, and it takes them back if the
// gate has given the hop up.
//
// When a session ends, the gate gives up the hops on their way and sends them again in the next. So their sales wait a moment for that,
// and a bank that hands over passes them to its heir.

// A confirmation says that a gate has answered the callers of all its hops up to some id.
type confirmation struct {
	through uint64
	givenUp []uint64 // in order, and perhaps beyond through: the hops whose receipts it will ignore
}

func (f *confirmation) code(c *coder) {
	number(c, &f.through)
	length(c, &f.givenUp, mostUnconfirmed)
	for i := range f.givenUp {
		number(c, &f.givenUp[i])
	}
}

// mostUnconfirmed bounds the sales that a gate can keep in doubt. Older ones are final.
const mostUnconfirmed = 1 << 16

// confirm tells the bank which hops have ended since it was last told.
func (t *teller) confirm() {
	f, through := &t.confirmation, t.lastHop-uint64(t.sent.len())
	if t.session != welcomed || f.through == through && len(f.givenUp) == 0 {
		return
	}
	slices.Sort(f.givenUp)
	f.through, f.givenUp = through, f.givenUp[max(len(f.givenUp)-mostUnconfirmed, 0):]
	f.code(t.out.add(confirmationKind))
	f.givenUp = f.givenUp[:0]
}

// A sale is the units of one item that have left with a receipt: its cost if it was paid, or else what its hop had brought.
type sale struct {
	hop     uint64
	account uint32
	isPaid  bool
	units   float64
	at      book.Time    // of the hop
	lots    [2]book.Time // the ends of a window's piles

	// These are set for a subject. forgiven is as the table had it then.
	subjects          *subjects
	subject, forgiven uint64
	debt              int64
	isStake           bool // its limit is global, and at is then by the bank's clock

	placeEnds book.Time // of an open call, with its subject
}

// noteSale is called for each item of a receipt.
func (b *bank) noteSale(g *guest, h *hop, item *hopItem, p *payment, isPaid bool) {
	s := sale{hop: h.id, account: item.account, isPaid: isPaid, units: item.brought, at: h.at}
	if isPaid {
		s.units = item.cost
	}
	if s.units == 0 {
		return
	}
	if c := &p.count; c.subjects != nil {
		s.subjects, s.subject, s.forgiven, s.debt = c.subjects, c.subject, c.paid, c.cost
	} else if c.account != nil {
		s.subject, s.isStake, s.at = c.subject, true, c.answer(b.time, false).at
	} else if p.place.ends != 0 {
		s.subject, s.placeEnds = p.place.subject, p.place.ends
	}
	for i, pile := range p.piles {
		if pile != nil && !p.Bucket {
			if s.lots[i] = pile.asOf; isPaid {
				pile.unconfirmed += s.units
			}
		}
	}
	if b.closing != open {
		b.unflushed = append(b.unflushed, gateSale{g.ID, s})
	}
	if g.sales.push(s); g.sales.len() > mostUnconfirmed {
		b.endSale(g.sales.pop(), false)
	}
}

func (b *bank) takeConfirmation(g *guest, f *confirmation) {
	if len(f.givenUp) > 0 {
		isGivenUp := func(hop uint64) bool { _, found := slices.BinarySearch(f.givenUp, hop); return found }
		b.dropWaiting(g, isGivenUp)
		for i, s := range g.sales.all() {
			if isGivenUp(s.hop) {
				b.endSale(s, true)
				g.sales.all()[i] = sale{}
			}
		}
	}
	for g.sales.len() > 0 && g.sales.front().hop <= f.through {
		b.endSale(g.sales.pop(), false)
	}
}

// endSale makes a sale final, or undoes it.
func (b *bank) endSale(s sale, undo bool) {
	switch {
	case s.lots[0] != 0:
		b.endSaleOfWindow(&s, undo)
	case !undo || s.units == 0:
	case s.placeEnds != 0:
		b.openCalls.add(place{subjectKey{s.account, s.subject}, s.placeEnds}, -1)
	case s.isStake:
		b.refundStake(subjectKey{s.account, s.subject}, s.at, s.units)
	case s.subjects != nil:
		b.refundSubject(&s)
	default:
		b.refundBucket(&s)
	}
}

// pilesOf returns those of a sale's piles that are still open.
func (b *bank) pilesOf(s *sale) (piles [2]*pile) {
	for i, end := range s.lots {
		for _, p := range b.rows.at(s.account).piles() {
			if p.asOf == end && end != 0 {
				piles[i] = p
			}
		}
	}
	return piles
}

func (b *bank) endSaleOfWindow(s *sale, undo bool) {
	e := entry{s.account, b.book.Account(s.account), b.rows.at(s.account)}
	for _, p := range b.pilesOf(s) {
		if p == nil || e.Account == nil {
			continue
		}
		if s.isPaid {
			p.unconfirmed -= s.units
			if p.isAwaited {
				b.stirred.add(e.id)
			}
		}
		if undo {
			if p.left += s.units; s.isPaid {
				p.used -= s.units
			}
			b.changed(e, p)
		}
	}
}

// refundBucket gives back only what the bucket cannot have refilled since. Without the sale, it might have been too full for that (rule 3).
func (b *bank) refundBucket(s *sale) {
	var d division
	e, ok := b.entry(s.account)
	if !ok || !b.divideAt(e, e.latest.asOf, &d) || d.Since > s.at-2*b.tolerance || b.isBlank(e, s.at-2*b.tolerance) {
		return
	}
	refilled := d.Whole.Flow * float64(e.latest.asOf-s.at+4*b.tolerance)
	e.latest.credit(s.units-refilled, b.pooled(e, e.latest.asOf, &d).Room, 0)
	b.changed(e, &e.latest)
}

// refundSubject takes off a subject's debt what has not been forgiven since.
func (b *bank) refundSubject(s *sale) {
	if table, forgiven := s.subjects, s.subjects.paid-s.forgiven; *b.subjects.at(s.account) == table && forgiven < uint64(s.debt) {
		b.touchSubject(table, s.subject, table.debts.Lower(s.subject, s.debt-int64(forgiven)))
	}
}

// awaitsConfirmations reports whether a payment that is short will find its window spent, once the gates have confirmed their sales.
// It should wait for that, since its caller would be told to try again.
func (b *bank) awaitsConfirmations(p *payment, cost float64) bool {
	pile := p.short
	if pile.unconfirmed == 0 {
		return false
	}
	r, ok := b.book.RegimeAt(p.id, b.time)
	left := float64(r.Limit+b.book.UsableRaise(p.id, b.window(p.entry, pile))) - b.spent(p.entry, pile)
	awaits := ok && left >= cost && left-pile.unconfirmed < cost
	pile.isAwaited = pile.isAwaited || awaits
	return awaits
}
