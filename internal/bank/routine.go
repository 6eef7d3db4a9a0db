package bank

import (
	"github.com/tollgate/tollgate/internal/bank/book"
	"github.com/tollgate/tollgate/internal/bank/tuning"
)

// A window of a second opens for nearly every call of a small tenant, and nearly always with what the last one had.
// So a cell notes that, and opens the next with no look at the book. Whatever changes the book, the float or the seats has it look again.

// A routine says that each window that ends by some time opens with so many units.
type routine struct {
	units float64
	until book.Time
}

func (c *cell) routine() routine     { return routine{c.tap.Flow, book.Time(c.tap.Room)} }
func (c *cell) setRoutine(r routine) { c.tap = book.Share{Flow: r.units, Room: float64(r.until)} }

// routineLasts keeps a time exact as a float.
const routineLasts book.Time = 3600_000

// noteRoutine is for a window's cell that has been brought up to a time, under that time's regime.
func (p *purse) noteRoutine(id uint32, c *cell, a *book.Account, r *book.Regime, t book.Time) {
	c.setRoutine(routine{})
	if a.Period.Fleeting() && !r.HasRivals() && !c.frozen && !c.hasAdvance && r.Since <= t && p.asides.at(id).float.from <= t {
		part, seatedUntil := p.sealedPart(id, a, r, t)
		c.setRoutine(routine{part.Flow, min(r.Until, seatedUntil, t+routineLasts)})
	}
}

// roll opens the window of a time by a cell's routine, if that will do.
func (p *purse) roll(c *cell, t book.Time) bool {
	if c.bucket || c.generation != p.generation || t < c.latest.asOf || t > min(p.horizon, p.leaseEnds) {
		return false
	}
	r, w := c.routine(), c.period.At(t)
	isNext := w.Start == c.latest.asOf
	if w.End > r.until || !isNext && t-w.Start <= edgeReach*p.tolerance || !p.book.IsOrdinary(w) {
		return false
	}
	if c.earlier = c.latest; !isNext {
		c.earlier = lot{}
	}
	c.latest, c.until, c.inLot, c.low = lot{level: level{w.End, r.units}}, w.End, 0, tuning.LowWater(r.units)
	return true
}
