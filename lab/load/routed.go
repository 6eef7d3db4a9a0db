package load

import (
	"math/rand/v2"
	"time"
)

// With affinity and n gates, all but one in n of a client's calls cross the network, which on some machines
// is the limit long before the gates are. So the calls can be routed in advance: each client then draws only
// those that the whole region would route to its own gate, at their full rate. Every gate gets the same
// traffic as before, and the latencies leave out the hop from the router. The few calls that the mix aims at
// some other tenant still cross the network.

// routerTaught is the time at which a router stands still, once it has counted enough calls to know the busy tenants.
const routerTaught = time.Minute

// findOwnTenants weighs the crowd's tenants by their calls that are routed to the client's gate, as a part of what the region is offered.
// It teaches the client's router a sample of the region's calls, and then asks it about every tenant.
func (c *client) findOwnTenants() *lottery {
	const sample = 200_000
	crowd, r := c.Data.Crowd, rand.New(rand.NewPCG(c.Scenario.Seed, uint64(c.region))) // the same at every gate
	for taught := 0; taught < sample; {
		if rank := crowd.Draw(r); crowd.Arrives(r, rank, 0, c.region) {
			c.router.Route(c.tags.crowd[rank], 0)
			taught++
		}
	}
	weights := make([]float64, len(c.tags.crowd))
	for rank, tag := range c.tags.crowd {
		first, calls := c.router.Route(tag, routerTaught)[0], c.Data.Share(rank)*crowd.Chance(rank, 0, c.region)
		if c.router.Spreads(tag) {
			calls /= float64(len(c.routed))
		} else if c.routed[first] != c.links[0] {
			continue
		}
		weights[rank] = calls
	}
	return newLottery(weights)
}
