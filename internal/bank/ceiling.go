package bank

import "github.com/tollgate/tollgate/internal/bank/book"

// A bank whose key is stolen can give any amount, or deposit any for others to draw, and no node can tell. So a line takes
// no more of a window than the whole limit, which honest banks never make it pass.

// excess returns how many of some units are beyond that.
func (b *bank) excess(e entry, p *pile, units float64) float64 {
	return min(max(p.had+units-float64(b.book.Ceiling(e.id, b.window(e, p))), 0), units)
}

// credit adds a gift or a draw to a window's pool.
func (b *bank) credit(e entry, p *pile, units float64) {
	units -= b.excess(e, p, units)
	p.left, p.had = p.left+units, p.had+units
}

// awaitsRaise reports whether a gift is too large, and so recent that it may come of a raise which this book lacks.
func (b *bank) awaitsRaise(e entry, g *gift) bool {
	p := e.pile(g.lot)
	return p != nil && b.excess(e, p, g.units) > 0 && b.book.Horizon() < g.at.Add(2*book.Lead)
}
