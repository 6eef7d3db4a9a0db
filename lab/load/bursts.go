package load

import (
	"math/rand/v2"
	"time"

	"github.com/tollgate/tollgate/lab/data"
	"github.com/tollgate/tollgate/lab/scenario"
	"github.com/tollgate/tollgate/lab/wan"
)

// addBursts puts the client's part of a group's bursts on its agenda. A gate's first client sends them.
// Those of all regions draw the same bursts, and each keeps the calls for its own gate.
func (c *client) addBursts(g *data.Group, number int) {
	if c.nth > 0 {
		return
	}
	r := c.sharedByAll(forBursts, number)
	for _, b := range g.Bursts {
		for at := range b.Times(c.Scenario.Duration) {
			for tenant := range int(g.Size) {
				c.addBurst(r, g, tenant, b, at+time.Duration(r.Float64()*float64(b.Within)))
			}
		}
	}
}

func (c *client) addBurst(r *rand.Rand, g *data.Group, tenant int, b scenario.Burst, begins time.Duration) {
	if b.Least > 0 {
		b.Calls -= scenario.Number(r.Float64()) * (b.Calls - b.Least)
	}
	calls := g.Sized(tenant, b.Calls).Int()
	if b.Over > 0 {
		b.Gap = time.Duration(r.Float64() * float64(b.Over) / float64(max(calls, 1)))
	}
	a := arrival{at: c.Start + int64(begins), group: g, tenant: tenant}
	if b.Retry {
		a.retry = mayRetry
	}
	region := g.Callers.HomeOf(tenant, begins)
	for range calls {
		if b.Everywhere {
			region = r.IntN(len(wan.Regions))
		}
		gate := int(r.Float64() * float64(c.neighbours)) // one draw, however many gates this region has
		if region == c.region && gate == c.gate && a.at < c.end {
			c.agenda.add(a)
		}
		a.at += int64(b.Gap)
	}
}
