package data

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tollgate/tollgate/lab/scenario"
)

// drawSizes gives each of the group's tenants a size, and divides the group's traffic by those. Each doubling is as likely as the next.
func (g *Group) drawSizes(r *rand.Rand) {
	if g.SizesUpTo <= 1 {
		return
	}
	var sums []float64
	total := 0.0
	for range g.Size {
		size := math.Pow(float64(g.SizesUpTo), r.Float64())
		total += size
		g.sizes, sums = append(g.sizes, size), append(sums, total)
	}
	g.Callers.Copies = total
	g.Callers.Draw = func(r *rand.Rand) int {
		tenant, _ := slices.BinarySearch(sums, r.Float64()*total)
		return tenant
	}
}

// Sized multiplies a number by the size of one of the group's tenants.
func (g *Group) Sized(tenant int, n scenario.Number) scenario.Number {
	if g.sizes == nil {
		return n
	}
	return n * scenario.Number(g.sizes[tenant])
}
