package bank

import (
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// While a change waits for its seal, each gate and each pool has the least that any prospect gives it (book/doubt.go), and no share
// moves. A window that opens meanwhile has an advance, and gets the rest when the seal comes. They take the least under a regime
// that is outdated too, but shares may move then, and what its windows have not opened with is never dealt.
//
// A float that a notice has set is nothing under the new terms, and is kept back under the old. So nobody could use that share.
// The bank takes such a float away, and its calls hop until the seal.

// An advance is what the latest window of a row has opened with, while its regime is in doubt.
type advance struct {
	lot          book.Time // zero if there is none
	held, pooled float64
}

func (a *advance) code(c *coder) {
	if number(c, &a.lot); a.lot != 0 {
		c.units(&a.held)
		c.units(&a.pooled)
	}
}

// leastPart returns the least of the parts that the prospects give the gate.
func (p *purse) leastPart(id uint32, a *book.Account, t book.Time, part book.Share) book.Share {
	for r := range p.book.Prospects(id, t) {
		other, _ := p.sealedPart(id, a, &r, t)
		part = smaller(part, other)
	}
	return part
}

// completeAdvance gives a cell's latest window the rest of its part, if that is now known.
func (p *purse) completeAdvance(id uint32, c *cell, a *book.Account) {
	if r, dealtAt, ok := p.book.OpeningOutlook(id, a.Period.At(c.latest.asOf-1)); ok && !r.InDoubt {
		part, _ := p.part(id, a, &r, dealtAt)
		c.latest.left += max(part.Flow-p.asides.at(id).advance, 0)
		c.hasAdvance = false
	}
}

// reportDoubt has the bank look at an account whose float nobody may be able to use.
func (p *purse) reportDoubt(id uint32, c *cell) {
	if !c.isLow && p.asides.at(id).float.Share != (book.Share{}) {
		c.isLow, p.low = true, append(p.low, id)
	}
}

// leastPool returns the least that the prospects give the pool, and the region.
func (b *bank) leastPool(e entry, t book.Time, pool tap, held book.Share) (tap, book.Share) {
	for r := range b.book.Prospects(e.id, t) {
		d := division{Regime: r}
		b.divide(e, &d)
		other := b.pooled(e, t, &d)
		pool.Share, pool.most, held = smaller(pool.Share, other.Share), min(pool.most, other.most), smaller(held, d.held)
	}
	return pool, held
}

// completeAdvance gives a row's latest pool the rest of its units, if those are now known.
func (b *bank) completeAdvance(e entry) {
	p, was := &e.latest, e.advance
	opened, inDoubt, ok := b.opening(e, b.window(e, p))
	if !ok || inDoubt {
		return
	}
	if p.had += max(opened.had-was.held, 0); !p.isBlank {
		p.left += max(opened.left-was.pooled, 0)
	}
	e.advance, p.gates = advance{}, mayHold
	b.changed(e, p)
}

// foresee is divideAt for what is safe under every prospect. If the regime is in doubt, it divides by the one that is sealed.
func (b *bank) foresee(e entry, t book.Time, d *division) (ok bool) {
	if d.Regime, ok = b.book.Outlook(e.id, t); ok {
		b.divide(e, d)
	}
	return ok
}

// withdrawsFloat reports whether an account's float should be taken away until a seal. A lasting window's is too small to matter.
func (b *bank) withdrawsFloat(e entry) bool {
	if e.float.Share == (book.Share{}) || !e.Bucket && !e.Period.Fleeting() {
		return false
	}
	r, ok := b.book.Outlook(e.id, b.changesFrom(e))
	return ok && r.HasRivals()
}

// subjectTerms returns the lowest terms that subjects may have at a time. Its deal is the sealed one, unless another may have ended the line's turn.
func (b *bank) subjectTerms(id uint32, t book.Time) (least book.Regime, ok bool) {
	if least, ok = b.book.Outlook(id, t); ok && least.HasRivals() {
		return b.leastTerms(id, t, least), true
	}
	return least, ok
}

func (b *bank) leastTerms(id uint32, t book.Time, least book.Regime) book.Regime {
	for r := range b.book.Prospects(id, t) {
		if least.Limit, least.Burst = min(least.Limit, r.Limit), min(least.Burst, r.Burst); r.Deal.Lines[b.region] != b.line {
			least.Deal = r.Deal
		}
	}
	return least
}

// refuseOverdealt refuses a charge if one of its limits has just begun to be enforced, and more may be dealt of it (book/sudden.go).
func (p *purse) refuseOverdealt(ch *Charge, t book.Time) (refused bool) {
	for i := range ch.Items {
		if item := &ch.Items[i]; !item.Shadow && t <= p.horizon && p.book.IsOverdealt(item.Account, t) {
			p.refuseAlone(ch, item, t)
			ch.Outcome, ch.RetryIn = Empty, time.Second
			return true
		}
	}
	return false
}

// refuseAlone makes an item the only one that has refused a charge, with nothing left.
func (p *purse) refuseAlone(ch *Charge, item *Item, t book.Time) {
	for i := range ch.Items {
		ch.Items[i].Refused = false
	}
	a := p.book.Account(item.Account)
	if item.Refused, item.Window, item.Remaining, item.Period, item.RefillIn = true, a.Period.At(t), 0, 0, 0; a.Bucket {
		item.Window, item.Period = book.Period(1).At(t), a.Period
	}
}
