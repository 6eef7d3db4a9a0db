package bank

import (
	"slices"
	"time"

	"github.com/tollgate/tollgate/internal/bank/book"
)

// This file keeps the sales of a gate that is between two sessions (receipts.go).

// parkedFor outlasts any hop of theirs that could be sent again.
const parkedFor = time.Second

// mostParked bounds the sales that a backup keeps for all gates together.
const mostParked = 16 * mostUnconfirmed

type parkedSales struct {
	gate  book.NodeID
	sales queue[sale]
	since time.Duration
}

type gateSale struct {
	gate book.NodeID
	sale
}

func (s *gateSale) code(c *coder) {
	number(c, &s.gate)
	number(c, &s.hop)
	number(c, &s.account)
	c.flags(&s.isPaid, &s.isStake)
	c.units(&s.units)
	number(c, &s.at)
	number(c, &s.lots[0])
	number(c, &s.lots[1])
	number(c, &s.placeEnds)
	if number(c, &s.debt); s.debt != 0 || s.placeEnds != 0 || s.isStake {
		c.word(&s.subject)
		number(c, &s.forgiven)
	}
}

// flushSales puts each sale in the flush that has its row, so an heir has both or neither.
func (b *bank) flushSales(m *draft) {
	for i := range b.unflushed {
		b.unflushed[i].code(m.add(saleKind))
	}
	b.unflushed = nil
}

func (v *vault) readSale(c *coder) {
	var s gateSale
	if s.code(c); v.refuses(c, s.account) {
		c.fail()
		return
	}
	if s.debt != 0 {
		if s.subjects = *v.subjects.at(s.account); s.subjects == nil {
			return
		}
	}
	all := len(v.parked)
	for i := range v.parked {
		all += v.parked[i].sales.len()
	}
	if all >= mostParked || len(v.parked) >= mostSeats {
		return // it then stays sold
	}
	i := v.parkedIndex(s.gate)
	if i < 0 {
		i, v.parked = len(v.parked), append(v.parked, parkedSales{gate: s.gate})
	}
	if sales := &v.parked[i].sales; sales.len() < mostUnconfirmed {
		sales.push(s.sale)
	}
}

func (v *vault) parkedIndex(gate book.NodeID) int {
	return slices.IndexFunc(v.parked, func(p parkedSales) bool { return p.gate == gate })
}

func (b *bank) inheritSales() {
	for i := range b.parked {
		b.parked[i].since = b.awake
		for _, s := range b.parked[i].sales.all() {
			for _, p := range b.pilesOf(&s) {
				if p != nil && s.isPaid {
					p.unconfirmed += s.units
				}
			}
		}
	}
}

func (b *bank) park(g *guest) {
	if g.sales.len() > 0 {
		b.parked = append(b.parked, parkedSales{g.ID, g.sales, b.awake})
	}
}

func (b *bank) unpark(gate book.NodeID) (sales queue[sale]) {
	if i := b.parkedIndex(gate); i >= 0 {
		sales = b.parked[i].sales
		b.parked = slices.Delete(b.parked, i, i+1)
	}
	return sales
}

// tendParked makes the sales of a gate that has not come back final, since nobody knows what its callers were told.
func (b *bank) tendParked() {
	b.parked = slices.DeleteFunc(b.parked, func(p parkedSales) bool {
		if b.awake-p.since < parkedFor {
			return false
		}
		for _, s := range p.sales.all() {
			b.endSale(s, false)
		}
		return true
	})
}
