package bank

import "github.com/tollgate/tollgate/internal/bank/book"

// Nearly every settlement changes a pool, and a row takes the backups several times as long to read as the settlement took the bank.
// So if settlements are all that has changed a lasting window since they had its row, they are sent only what is left and what is used.

// An adjustment is that.
type adjustment struct {
	account    uint32
	lot        book.Time
	left, used float64
}

func (a *adjustment) code(c *coder) {
	number(c, &a.account)
	number(c, &a.lot)
	c.units(&a.left)
	c.signed(&a.used)
}

// adjust is changed, for a pool that a settlement has paid into or out of.
func (b *bank) adjust(e entry, p *pile) {
	t := b.tabs.at(e.id)
	if !isLasting(e.Account) || t.lot != p.asOf || b.closing != open {
		b.changed(e, p)
		return
	}
	b.audit(e, p)
	if e.flush, b.wantsFlush = b.flushed+1, true; !t.isAdjusted {
		t.isAdjusted, b.adjusted = true, append(b.adjusted, e.id)
	}
}

// flushAdjustments comes before the rows of a flush, and may add to those.
func (b *bank) flushAdjustments(m *draft) {
	for _, id := range b.adjusted {
		r, t := b.rows.at(id), b.tabs.at(id)
		p := &r.latest
		isPlain := p.asOf == t.lot && t.debt == 0 && r.advance.lot == 0 && p.left >= p.till
		if t.isAdjusted = false; isPlain && t.isBacked && t.backedHad == p.had && !r.isDirty {
			(&adjustment{id, p.asOf, p.left - p.till, p.used}).code(m.add(adjustmentKind))
			continue
		}
		t.isBacked, t.backedHad = isPlain, p.had
		b.touchRow(id, r)
	}
	b.adjusted = b.adjusted[:0]
}

// readAdjustment skips a row that a copy has yet to come to.
func (v *vault) readAdjustment(c *coder) {
	var a adjustment
	a.code(c)
	if r := v.rows.find(a.account); r != nil && r.latest.asOf == a.lot && !c.failed {
		r.latest.used, r.latest.left = a.used, a.left
	}
}
