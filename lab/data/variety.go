package data

import (
	"math"
	"math/rand/v2"

	"github.com/tollgate/tollgate/lab/record"
	"github.com/tollgate/tollgate/lab/scenario"
)

const regulars = 16

// Vary draws a call's address, user and cost. It draws nothing for a group that has no variety.
func (g *Group) Vary(r *rand.Rand, c *record.Call) {
	draw := func(among scenario.Number) uint32 {
		if r.Float64() < float64(g.Calls.Regulars) {
			return record.MadeUp + uint32(Zipf(r, min(among.Int(), regulars)))
		}
		return record.MadeUp + uint32(r.IntN(among.Int()))
	}
	if g.Calls.Addresses >= 1 {
		c.Address = draw(g.Calls.Addresses)
	}
	if g.Calls.Users >= 1 && r.IntN(20) > 0 {
		c.Attrs = draw(g.Calls.Users)
	}
	if g.Calls.CostUpTo < 1 {
		return
	}
	switch n := r.IntN(500); {
	case n == 0:
		c.Cost = math.MaxInt32 + 1
	case n > 100:
		c.Cost = 1 + uint32(Zipf(r, g.Calls.CostUpTo.Int()))
	}
}
